# A successful transfer to a distant replica was reported as a timeout

Found by an independent model tester of deployments across sites. With TLS and a target 20 ms or more from the operator,
`admin transfer-leadership` moved leadership in under 0.1 s, waited for all of `--timeout-ms`, and exited with 1.

**Cause.** Each round of status requests gave the slower nodes a fixed time, here 75 ms, so that a silent node would not use up the
command's timeout. A new TLS connection and its request take about four round trips. Every other command that waits for a status
had the same limit at 1 s.

**Fix.** `AdminClient::wait_for_statuses` lets each round wait as long as all earlier ones took. A transfer is one such wait, and
is repeated only when an answering node still leads. `format` asks the other nodes for `recovery_timeout_ms` instead of 500 ms.

**Not chosen.** Polling each node independently would end sooner beside a silent node, but the callers' conditions compare the statuses of one
round, such as all checksums at one index.

**Test.** `AdminClientTest.WaitHearsANodeThatIsSlowerThanTheFirstRounds`.
