# `recover` refused a learner that had the only copy of acknowledged commands

**Found by.** An independent model tester of access control, before the release.

**Symptom.** In a TLS cluster, `recover` failed with "its log is not trusted" if a learner was the only survivor, or
was ahead of the surviving voter. Version 0.4.0 recovered the log.

**Cause.** The fix of [false entries from a learner](learner-serves-false-entries.md) exempted the requests to single
nodes, but a backup copies the snapshot and the committed entries through an ordinary stream.

**Fix.** A backup's streams accept learners if no majority answers and `--lost-replicas` is given.

**Cost.** Such a backup trusts a learner's key, as in 0.4.0.

**Tests.** `LearnerCertificateTest.RecoverReadsALearnerThatIsTheOnlySurvivor`.
