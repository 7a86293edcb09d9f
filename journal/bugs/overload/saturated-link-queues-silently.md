# Behind a saturated link, commands waited for seconds

**Found by.** Runs on separate machines, and then an independent model tester with a link of 3 Mbit/s.

**Symptom.** 32 sessions sent four times what their link carried. Almost half of the commands took over 1 s, and 40% ended with `outcome_unknown`.

**Cause.** The library refused only at a rate that the leader stated, and the leader was idle.

**Fix.** Each session [limits its unfinished requests by their delay](../../standing-queues.md). From 1 to 3.5% now take over 1 s, where the case allows 2%, and the median `ok` 0.1 to 0.3 s.

**Failed attempts.** With the delay alone, 2 to 3% stayed late. The link's buffer capped the delay at 60 ms, so sessions without a loss saw no growth and kept it
full, while others waited in TCP's backoff. A lost request now counts as an overflow. Sessions that start in an overload also took it for the path, until
the registration gave the first sample.

**Still open.** The case failed in one of three runs of the final version. Sessions that have moved to TCP see no loss, so those at a steady 60 ms keep the buffer full, and the
others stay in TCP's backoff. Holding 10 ms instead of 50 failed in one of four runs, and lowered a saturated thread's goodput. Counting every repeated request as a loss left under 1% in most runs,
but refused requests on a slow disk. Next, keep a session on datagrams while its path has a queue.

**Cost.** What was accepted before the detection still has to cross the link, which took 5 s in this case.

**Tests.** `OverloadScenario.WaitIsBoundedOnTheSaturatedLinkOfAGateway`, and `BottleneckTest` with `NetworkInFrontOfTheLeader`.
