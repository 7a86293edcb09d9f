# A majority with one slow disk elected nobody

Found by an independent model tester of request histories. With writes of 3 s on one of two remaining replicas, the term rose
every 3 s, and there was no leader in 60 s.

**Cause.** A candidate discarded its ballot after at most 2.4 s, so each vote arrived too late.

**Fix.** The next pre-vote keeps the ballot, and a late vote wins it. The term, the vote and the log cannot change while a
replica is a pre-candidate, so this equals a longer timeout. An election can now last as long as an outage, so the delay
of the first quorum check, which follows that duration, is limited to 10 s and ends once the leader serves.

**Cost.** None.

**Test.** `ProgressScenario.VoteThatOutlastsTheElectionTimeoutElects`.
