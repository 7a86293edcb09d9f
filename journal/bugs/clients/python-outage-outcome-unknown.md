# An outage shorter than timeout_s ended Python commands as outcome_unknown

**Found by.** An independent model tester of the client fixes.

**Symptom.** After a partition of 8.5 s, a client with a timeout of 10 s needed 4 s to resume.

**Cause.** Each turn reused the replica's [background dial](dead-hosts-delay-python-client.md), which was in the kernel's SYN backoff.

**Fix.** An unanswered connect on the client channel is repeated every 200 ms on a second socket, [as in C++](short-outage-outcome-unknown.md).
That helps only below a round trip of 200 ms.

**Cost.** A second descriptor and five SYNs per second for each dial to a silent address.

**Test.** `test_unanswered_connect_is_repeated_within_one_dial`.
