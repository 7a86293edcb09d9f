# Behind a saturated link, commands waited for seconds

**Found by.** Runs on separate machines, and then an independent model tester with a link of 3 Mbit/s.

**Symptom.** 32 sessions sent four times what their link carried. Almost half of the commands took over 1 s, and 40% ended with `outcome_unknown`.

**Cause.** The library refused only at a rate that the leader stated, and the leader was idle.

**Fix.** Each session [limits its unfinished requests by their delay](../../standing-queues.md). 3 to 5% now take over 1 s, where the case allows 2%, so **it is still open.**

The link's buffer caps the delay at 60 ms. Sessions that have moved to TCP see no loss, so some keep the buffer full, while the others wait in TCP's backoff.

| Failed attempt | Late | Why it is not kept |
|---|---|---|
| Each session counts its own losses, and has a target of 50 ms | 1 to 3.5% | It [stopped sessions on slower or faulty links](slower-path-stops-a-session.md) |
| Sessions stay on datagrams during heavy loss | 10 to 12%, on a busy host | A silence of 1 s still moves them |
| When a loop keeps losing a quarter of its datagrams, all its sessions hold a queue of 10 ms for 10 s | 0 to 0.6% in over 15 runs | An independent model tester found 36 to 56% refusals on an idle cluster, after 1 s of loss on a path that had become 30 ms long, and on one of 400 ms |
| The same, only behind a queue of 25 ms | 0 to 0.2% | It measures that queue from the same outdated shortest delay |

Next, let the loop's sessions drain together, and keep the short target only if the round trip then falls.

**Cost.** What was accepted before the detection still has to cross the link, which took 5 s in this case.

**Tests.** `OverloadScenario.WaitIsBoundedOnTheSaturatedLinkOfAGateway`, and `BottleneckTest` with `NetworkInFrontOfTheLeader`.
