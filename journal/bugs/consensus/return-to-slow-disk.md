# A healthy leader handed over to a preferred voter with a slow disk

**Found by.** An independent model tester of consensus under disk faults.

**Symptom.** The preferred voter's writes took 400 ms, just below `disk_stall_timeout_ms`. The leader transferred leadership to it, and served nothing for three of those writes.

**Cause.** A disk was healthy unless it was stalled. The targets of a stopping leader and the successor of a fast handover were ranked in the same way. A slow link had the same effect.

**Fix.** The leader samples each voter's time from receiving an entry to storing it. A voter is slow if that exceeds twice a majority's by a quarter of the election timeout, or if its round trip does so by a whole one.
The margins differ because a distant preferred site is intended. Leadership does not return to a slow voter, and every other choice of a target ranks speed above priority. An operator can still name a slow target.

**Cost.** An idle cluster takes no samples, so it returns leadership regardless; otherwise one slow write would block the return for a minute. The round trip is the minimum of 5 to 10 s, so a link that has just become slow is missed.

**Tests.** `SlowMinorityScenario.LeadershipReturnsToAPreferredVoterOnlyWhileItIsFast`, `LeadershipReturnsIfAMajorityIsAsSlowOrTheClusterIsIdle` and `SuccessorHasAFastDiskWhateverItsPriority`.
