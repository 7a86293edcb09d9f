# `recover` did not name the commands of a corrupt snapshot

Found by an independent model tester of the backup tools. The only survivor had two snapshots and no other file, and the newer
one was corrupt. `recover --lost-replicas` used the older one and exited with 0.

**Cause.** The salvage dropped a snapshot's intact header together with its corrupt content.

**Fix.** It keeps the highest such index. If the recovered log ends below it, `backup` and `recover` write all their files, name the
missing entries, and exit with 1.

**Cost.** None.

**Test.** `SalvageTest.CorruptSnapshotAboveTheRecoveredLogFailsTheRecovery`.
