# A leader sent no reply while its followers had applied more

**Found by.** An independent model tester of the result checks.

**Symptom.** The leader of an embedded state machine was slightly overloaded. It served and applied about 5,000 entries, but sent no
result for 2.4 to 2.7 s. A leader whose build is in the minority uses the same code.

**Cause.** The leader can compare a voter's checksum only at an index that it has applied, and kept only each voter's latest report.
It never reached the report of a voter that stayed ahead.

**Fix.** `ProbeQueue` keeps up to 256 reports of each voter until the leader has applied their indexes. Keeping only the oldest one
would release replies in bursts, one apply delay apart. The condition for a release is unchanged: an equal checksum on a majority.

**Cost.** 4 KiB per peer slot, and a second search of the held replies per voter and poll while builds may differ.

**Test.** `MixedBuildScenario.RepliesAreReleasedWhileTheFollowersAreAhead`.
