# With one silent node, admin commands failed after succeeding

Found by an independent model tester of the operator's tools.

**Symptom.** With a paused observer, `transfer-leadership --timeout-ms 300` failed after 1.02 s, although the leader had
changed.

**Cause.** Each round of statuses waited 1 s for every node, whatever the command's timeout, and was then judged by
answers that were 1 s old.

**Fix.** Once a node has answered, a round waits for the others for a quarter of the timeout, or twice the time of that
answer. Shortening every round was rejected, because a short timeout would then cut off all handshakes.

**Cost.** With a timeout below 4 s, a slow node is left out sooner. If no node answers, a round still takes 1 s.

**Test.** `AdminClientTest.SilentNodeGetsOnlyTheStragglerTimeoutOnceAnotherHasAnswered`.
