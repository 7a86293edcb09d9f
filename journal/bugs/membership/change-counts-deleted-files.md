# A membership change counted a voter with deleted files

**Found by.** An independent model tester of the fixes for deleted files.

**Symptom.** With one of three voters' files deleted, `admin remove` of another one was appended but never committed. Commands
got `busy`, and the restart that should have rebuilt that voter left no leader. `promote` did the same.

**Cause.** The checks of a change asked only whether voters keep up. The commit rule also needs their files.

**Fix.** Every change needs a majority of the new voters that answer, are undamaged and have no deleted file. A learner with
a deleted file is not promoted. The refusal is `replica_not_caught_up`.

**Cost.** None: such a change could not commit.

**Tests.** `DeletedFileScenario.RemovalLeavesAMajorityWithoutDeletedFiles`, `RemovalDoesNotCountALeaderWithADeletedFile`,
`LearnerWithADeletedFileIsNotPromoted` and `NoChangeIsAppendedThatCannotCommit`.

## Gaps of the first fix

An independent model tester of the fix found both.

| Symptom | Fix | Test |
|---|---|---|
| A voter counted for `recovery_timeout_ms` after its exit. The change could not commit, and blocked that voter's removal | A voter counts only while it would count for commands | `DeletedFileScenario.ChangeCountsNoVoterThatHasJustStopped` |
| A voter of 0.2.0 reports a deleted file as a full log, and counted | Such a voter does not count, also if its log is only full | `MembershipChangeTest.VoterOfAnEarlierVersionWithAFullLogDoesNotCount` |
