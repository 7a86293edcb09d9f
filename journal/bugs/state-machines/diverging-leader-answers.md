# A leader with diverging results answered until the next check

Known since the result checks were built. An independent model tester of the ledger measured that `ring_full` delayed the
check by up to 0.57 s.

**Cause.** A wrong result shows only in a second execution, and followers execute after the commit, which is when the leader
replies. The check's record also needed the same free space as a command.

**Fix.** Each append response has a build id, the applied index and the result checksum. The leader holds a reply until a
majority agrees: by having received the entry under the leader's build, or by an equal checksum. The id is in the response
itself, because a separate report can be lost, or outlive its process. Each held reply has the leader's checksum, so no
other history is needed. A follower with another build learns of each commit at once, and responds when it has applied.

Records now use the reserves of the ring and of the log. A probe is no longer replaced while a voter is still applying the
entries before it, which had suspended the check for as long as the voters lagged by two election timeouts.

| Alternative | Why not |
|---|---|
| Hold every reply | One more round trip for every command, also outside upgrades. |
| Hold until a record is committed | It works with 0.2.0 voters, but adds tens of milliseconds, which overloads an upgrade at the peak rate. |
| Always require a majority of the voters that have not diverged | With one diverged and one stopped voter of three, the correct leader would stop answering. |

**Cost.** 24 bytes per response and [memory for the replies](../overload/held-replies-overflow.md). One more round trip while the leader's build is in the minority.

An embedded state machine can also depend on chance, an argument, a file or a library that is loaded later, which no hash shows. So
its build id is now random, and each of its replies waits for a majority's checksum. That costs it one more round trip, and the
followers' apply time, at all times. The built-in state machines have no such input.

**What remains.** A leader still answers until the next check, typically 25 to 55 ms, in these cases:

- A memory error changes a result of a built-in state machine.
- The other voters run 0.2.0 or earlier. They send no checksum per response, so a right and a wrong result give the same messages
  until the next record. Waiting for it is the second alternative above.
- Diverged and [unheard](changed-leader-answers-alone.md) voters are a majority together, which is beyond the fault bound. No second execution exists.
- The voter that agreed gets another executable before it reports the next probe.

For an embedded state machine, later fixes cover [voters of 0.2.0](embedded-leader-trusts-old-voters.md) and
[unheard](embedded-leader-answers-alone.md) or [diverged](leader-answers-beside-diverged-voters.md) voters.
A [change to queries alone](embedded-queries-unchecked.md) is never detected.

**Tests.** `DivergenceScenario.LeaderWithAChangedExecutableGivesNoWrongAnswer`, `FullRingDoesNotDelayTheResultRecord`,
`ResultProbeScenario` and `MixedBuildScenario`. `EmbeddedUpgradeTest.LeaderThatDiffersOutsideItsExecutableGivesNoWrongAnswer`.
Equal build ids have [their own entry](memory-error-approves-payment.md).
