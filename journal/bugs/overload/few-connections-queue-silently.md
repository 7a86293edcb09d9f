# The commands of a few clients waited instead of getting `busy`

**Found by.** An independent model tester of the known issues.

**Symptom.** Four sessions with windows of 8,192 sent 30,000 commands/s to disks with writes of 60 ms. The median `ok` took 0.9 to 1.6 s.

**Cause.** The leader paused their connections, so the queue was in the sockets and the library. It also exempted fewer than 12 clients, because it could not
tell them from bulk loads.

**Fix.** Each session [limits its unfinished requests by their delay](../../standing-queues.md), if its own backlog keeps rising. None takes over 1 s now, and the median 0.23 s.

**Cost.** A program that submits faster than the cluster commits now gets `queue_full` before its window is full, unless it sets `waits_in_overload`.

**Tests.** `OverloadScenario.WaitOfOneGatewayIsBounded`, `ConcurrencyLimitTest`, `OverloadControllerFewGatewaysTest`.

**Later.** With [a target of 300 ms](slower-path-stops-a-session.md), up to 10% took over 1 s, because the rate of a paused connection can halve at once. The target is 250 ms, and the limit also follows the rate: 0 to 3.7% on a busy host. The limit therefore also lasts 3 s instead of 1.
