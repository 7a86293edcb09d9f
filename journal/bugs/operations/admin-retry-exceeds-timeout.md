# An admin command's retry exceeded its timeout

Found by an independent model tester of the fix that added the retry. The leader died while `admin remove --timeout-ms 600` retried
`replica_not_caught_up`, and the command took 1,030 ms.

**Cause.** Each attempt had the whole timeout.

**Fix.** An attempt has the remaining time. Retries end after half of the timeout, so that the last refusal still arrives.

**Cost.** None.

**Test.** `AdminRetryTest.TimeoutIncludesTheRetriesOfARefusal`.
