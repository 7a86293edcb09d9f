# A stale `diverged` state lets one voter of three outvote a correct leader (open)

**Found by.** An independent model tester of the leader's result checks.

**Symptom.** X diverges under leader A, which transfers to B. X is repaired and later stopped. A leads again, and B's results change.
A becomes `outvoted` instead of `disputed`, so it serves no client and saves no snapshot until a restart. No result was wrong.

**Cause.** `ResultAuditor::count_votes` reads the state from a peer's latest message. Followers exchange none, so A misses X's repair.

**Why it is open.** A cannot distinguish this from an X that was stopped while still diverged. If the state expired with the term, a
leader with an embedded state machine would wait for such voters, where it serves now. `HeldReplies` and `find_awaited_voter` read the
same state, so the change would also alter the quorum that releases replies. It was not tried.

**Test.** `DivergenceScenario.KnownIssueStaleDivergenceLetsOneVoterOutvoteTheLeader`, an expected failure.
