# After a long outage, each dead node delayed a consumer by 9.6 s

Found by an independent model's reading of the code.

**Symptom.** A stream resumed only after the timeouts of the dead nodes before a live one. Python kept the long timeout
for good.

**Cause.** One timeout for all nodes doubled after each pass in which any node was silent.

**Fix.** The C++ stream waits 300 ms for a node once, and then dials it in the background. Python has a timeout for each
node, which decays; it tries silent nodes last, and connects for at most 2.4 s.

**Cost.** One socket for each silent node.

**Tests.** `FailoverTest.DeadNodeDoesNotDelayTheEndOfALongOutage`.
