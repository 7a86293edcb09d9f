# Followers of a 0.1.x leader adopted a wall clock step

Found by an independent model reviewer of the argument in [log time](log-time.md). A leader of 0.1.2 had two upgraded followers. All wall
clocks stepped a day ahead, and the leadership was transferred. A hold of one hour expired after 3.1 s, as it does with 0.2.0.

**Cause.** The election after such a leader read the wall clocks, although the voters' monotonic clocks showed the step.

**Fix.** A voter records wall time minus monotonic time when it begins to follow a leader of 0.1.x. Its votes report no later wall time
than that offset gives. A step before the voter's start cannot be detected.

**Cost.** A forward correction under that leader is ignored too, as under any later leader. Log time can then lag by the time since the
last entry, until `admin adopt-wall-clocks`.

**Tests.** `VoterTest.VoteOmitsAWallClockStepUnderALeaderOfVersion01` and `SuccessorOfALeaderOfVersion01IgnoresAWallClockStep`.
