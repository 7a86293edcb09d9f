# A leader ignored that a needed voter was fetching, or had a deleted file

Found by an independent model tester.

| Symptom | Test in `ProgressScenario` |
|---|---|
| With dead links and such a voter, the leader committed nothing and stayed, although others formed a healthy majority | `LeaderWithADeletedFileAndADeadLinkIsReplaced`, `LeaderThatNeedsAFollowerWithADeletedFileIsReplaced`, `LeaderThatNeedsAFetchingFollowerIsReplaced` |
| Commands got no reply until the needed follower had caught up | `MajorityThatNeedsAFetchingFollowerCausesBusy` |
| With a full log on the needed follower, the same as in the first row; found by a second tester | `LeaderThatNeedsAFollowerWithAFullLogIsReplaced` |
| With a deleted file on one follower, and the other stalled or exited, commands got no reply for 2 s; found by that tester | `DeletedFileAndAStalledDiskCauseBusy`, `DeletedFileAndAnExitCauseBusyAtOnce` |
| The leader stepped down when that follower had caught up | `EndOfANeededFetchCausesNoElection` |

**Cause.** `ProgressMonitor` knew one reason why a responding voter stores nothing: a stalled disk. It also counted the time of
the fetch as the delay of a delivery.

**Fix.** One predicate says whether a voter would count toward a new commit. Refusals, the step-down and the choice of the
successor all use it. The delivery timeout runs only while a majority satisfies it. While a voter has a deleted file, one that has
exited does not count as having log space.

**Cost.** The successor's report does not say how far behind a cut-off voter is. If that voter must fetch too, reads stop until
the first of the two has caught up.

## Bounds of refusals

`outcome_unknown` still comes one election timeout after the loss of the quorum, as in 0.2.0; only the documents had dropped
that bound (`CommandOfALeaderWithoutAQuorumEndsAfterOneElectionTimeout`).

0.2.0 never refused because of a stalled disk, and promised service with slow disks. So a refusal after one
`disk_stall_timeout_ms` cannot hold once writes are slower than that. Take two histories in which every write so far took 1.1 s.
In one the current write takes 1.1 s too, and in the other it never ends. The leader's input is the same for 1.1 s, and a refusal
at 0.5 s in the first would refuse about half of the commands for as long as the disks stay slow. Any bound must therefore exceed the
slowest write that is served in full, and four timeouts is that choice.
