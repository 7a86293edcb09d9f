# A stale `diverged` state let one voter of three outvote a correct leader

**Found by.** An independent model tester of the leader's result checks.

**Symptom.** X diverges under leader A, which transfers to B. X is repaired and later stopped. A leads again, and B's results change.
A became `outvoted` instead of `disputed`, so it served no client and saved no snapshot until a restart. No result was wrong.

**Cause.** `ResultAuditor::count_votes` reads the state from a peer's latest message. Followers exchange none, so A missed X's repair.

**Fix.** A leader is outvoted only by half of the voters that may yet vote, which include a silent one whatever its last state. With an embedded
state machine they are [all voters](leader-answers-beside-diverged-voters.md). Letting the state expire instead would also have enlarged the
quorum that releases the replies of a built-in state machine.

**Cost.** A wrong leader in that position is `disputed` instead of `outvoted` until X returns.

**Tests.** `DivergenceScenario.StaleDivergenceDoesNotLetOneVoterOutvoteTheLeader` and `EmbeddedScenario.RepairOfADivergedVoterDecidesADispute`.
