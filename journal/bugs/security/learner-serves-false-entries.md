# A subscriber accepted false entries from the holder of a learner's key

**Found by.** A known issue of 0.4.0, which an independent model tester reproduced.

**Symptom.** About half of 40 subscriptions delivered a command that was never committed.

**Cause.** Among the readers of streams, only replicas checked the role.

**Fix.** `StreamConnection` refuses a learner's certificate for entries and snapshots, unless the caller has named that
node, as `tail --replica` does and `recover` does for a survivor.

**Cost.** Readers treat a learner as unreachable, so it takes no load off the voters, and a gap is reported after the
wait for a stopped node.

**Tests.** `LearnerCertificateTest.SubscriberReadsALearnerOnlyIfItNamesThatNode`.
