# A running audit did not report a rollback

Found by an independent model tester of the clients. After a rollback of all disks it reported the cluster as
unavailable, which Python retries for good.

**Cause.** Its stream did not ask for the checks of a subscriber's position.

**Fix.** It does.

**Cost.** None.

**Test.** `DisasterTest.ArchiverFailsIfTheClusterWasRolledBack`.
