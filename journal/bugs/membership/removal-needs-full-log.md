# A removal left no majority with log space

Found by an independent model tester of the membership fixes. One of three voters had a full log, and the removal of the healthy follower
was accepted. Commands then got `busy`.

**Cause.** Membership changes ignored full logs, which can store a change in their reserve.

**Fix.** A change is refused if a majority has space before it and none would after it. A cluster that is already full can still be changed.

**Test.** `MembershipChangeTest.RemovalThatLosesTheMajorityWithLogSpaceIsRefused`. `VoterOfAnEarlierVersionWithAFullLogDoesNotCount` expected
that removal to be accepted, and now compares the two versions in a cluster that is already full.

A second tester found that full logs and stalled disks were counted separately, so that one of each passed both checks. They are now also
counted together: `RaftTest.RemovalThatNeedsAFullLogOrAStalledDiskIsRefused`.
