# A path near the target delay kept a session limited

**Found by** an independent model tester of the overload control. It was a regression from 0.4.0.

**Symptom.** After the round trip of a session with 3,000 commands/s had grown to 265 ms, its library refused 56 to 84% for all of 40 s. At 230 ms after an outage, it refused most for 20 s. The cluster was idle.

**Causes.**

1. A limit holds a queue at 250 ms, so a path of that length looked like a queue. Only a delay above 281 ms counted as a path.
2. A datagram channel ends after about 180 ms of timeouts, and only its replies set the timeout. So on a path that had become longer, every new channel ended too. Since a session can use both transports
   at once, that also replaced the connection. Requests then took up to 1 s, which kept the limit low.

**Fix.**

1. While the delay is steady and 180 to 300 ms above normal, the limit aims 50 ms lower from 0.4 s on, and 250 ms higher from 1.7 s on. A change of 12 ms ends this probe, except for a rise shorter than 0.7 s.
   All sessions of a queue see that change, so their probes coincide. A delay that is still the same after 6 s counts as the path's.
2. After a channel has timed out, the round trip of the next channel request is a sample of the response time.

On real processes behind a link of 230 or 265 ms, refusals now end within 9 s at 3,000/s. Ten sessions with 100/s each had up to 1.2% refused after 6 s, and up to 42% with only the first fix.

| Failed attempt | Result |
|---|---|
| Only a lower target, and a path if the delay stays | Sessions at their minimum limit cannot shorten a queue, and raised their targets in turn. Model, 200 sessions: p99 of 1,435 ms instead of 295 |
| A path after 3 s | Model, 2% above the capacity: p99 of up to 900 ms |
| Every rise ends the probe | It passed in the model. On real processes, spikes kept ten sessions at 25% refusals |

**Cost.** The probes move a real queue. In the model, the worst second of a minute's overload of the network has a p99 that is 2 to 80 ms higher with up to 20 sessions, and up to 160 ms higher with 200 or 600.
The goodput is the same. A completion has one more comparison, which was not timed.

**Remains.** The first seconds have refusals, as on any path that becomes over 250 ms longer. With 0.2% loss at 275 ms, one session with 3,000/s keeps 45 to 88% refusals, and ten with 100/s up to 12%.
The library of 0.4.0 refuses none of the latter. For the former it commits about half, after 2 to 3.6 s. `KnownIssueLongPathWithLossesStaysLimited` shows it.

**Tests.** `OverloadControllerFewGatewaysTest.PathNearTheTargetDelayCarriesTheWholeLoad`, `OverloadControllerManyGatewaysTest` and `LateReplyScenario.SessionReturnsToDatagramsOnAPathThatHasBecomeLong`.
