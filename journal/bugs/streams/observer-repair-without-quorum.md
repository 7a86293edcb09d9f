# An observer began its repair on the word of any leader

Found by an independent model's reading of the code.

**Symptom.** Not seen on a real cluster. A damaged observer could overwrite the last copy of entries while the leader
could not commit.

**Cause.** A staleness of 0 meant only that the source knew a leader's id.

**Fix.** The source must be current, which needs a commit in the leader's term, and 6 election timeouts after the
observer's start. A leader whose quorum was lost before that start has stepped down by then.

**Cost.** The repair starts 600 ms later.

**Tests.** `FailoverTest.ObserverIsRepairedOnlyUnderALeaderThatLasts`.
