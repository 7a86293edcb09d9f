# The flood limit did not apply beside 32 TCP clients

Found by a model's independent check, after which `trace_pacing.py` was raised to 128 clients and the documents were
narrowed. An independent model tester of histories found it again, at 218 to 245 MB/s.

**Cause.** Each client agent counted only its own active connections. The rate also applied only to a connection with
over 1/8 of its agent's requests, and not in an overload, so nine equal floods escaped it.

**Fix.** The agents add up their counts once per period. The rate applies to every connection, also in an overload. The
check has 32 clients again.

**Cost.** Among 12 or more active clients, no connection is read faster than 82 MB/s with the default
`max_in_flight_kib`.

**Tests.** `ClientAgentTest.FloodIsLimitedBesideTheClientsOfAnotherAgent` and
`FlowControlTest.EachOfManyEqualFloodsIsLimited`.
