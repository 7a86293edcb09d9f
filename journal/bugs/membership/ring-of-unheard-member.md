# A leader ignored the ring of a member that it had never heard

Left open when rings of different sizes were first fixed, and reproduced in the simulator. A member with a small ring was
down while the others restarted in turn. The leader then admitted more than that ring holds, and lost its other follower.
The returning member could not store the no-op that would commit those entries, so commits stopped.

**Cause.** A process knew a member's ring size only from that member's own frames.

**Fix.** Append requests have the smallest ring size of all members. A new leader assumes it for those that it has not heard.

That value is lost if all running members restart at once, so each replica stores it in `metadata.min_ring`.
Until it first differs from the replica's own size, `metadata.ring` has it.

**A fix that was replaced.** At first, a process started with the smallest possible ring. That limited the uncommitted entries to
512 KiB also with equal rings, so that a few milliseconds of disk jitter caused `busy` at the peak load. A model found that by reading.

**Cost.** One small synced write in the background when the size changes. Without either record, as at the first start after 0.2.0,
a leader assumes that the members it has not heard have no smaller ring than the others.

**What no leader can know.** An operator shrinks the ring of a stopped member. The leader admits the same entries as if it had
not, so that member may need its previous ring before it can complete a majority.

**Two failed attempts** at the shrunk ring, both implemented and run:

| Attempt | Result |
|---|---|
| A voter refuses to start with less than a quarter of its last run's smallest ring | The outage remains, since that voter still completes no majority. The start cannot tell whether a burst is pending, so it also refused six `RingSizeScenario` tests in which the smaller ring works. |
| A leader commits an entry of the directly preceding term once a majority has acknowledged it, since no term lies between the two | The scenario then commits, and the random runs found no violation. But it helps only after exactly one election, and it changes the commit rule: four `CommitTest` tests failed, among them `EntryOfAnEarlierTermIsNotCommittedByCounting`. Not kept, because nobody has checked the argument against recovery from old disks. |

A complete fix lets a follower release stored, uncommitted entries from its ring and read them back. That was not attempted.

**Tests.** `RingSizeScenario.LeaderRespectsTheRingOfAMemberThatItNeverHeard`, `SmallRingIsRespectedAfterARestartOfAllOtherMembers`,
`SmallRingIsRespectedAfterRepeatedRestarts`, `FollowerLearnsOfASmallRingFromItsLeader`,
`EqualRingsKeepTheirLimitAfterARestartOfAllOtherMembers` and `DirectoryWithoutRingRecordsAssumesEqualRings`.
`KnownIssueShrunkRingCompletesNoMajorityAfterABurst` is the expected failure for the shrunk ring, and checks the workaround.
