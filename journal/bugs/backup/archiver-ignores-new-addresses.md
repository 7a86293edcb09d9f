# A running archiver missed changed addresses

Found by an independent model tester of the runbook. After a rolling restart that moved every replica, the archiver stored nothing
for 10 s, which left a gap. If an observer fed it, its reports never reached a replica again.

**Cause.** It reloaded `cluster.toml` only after 10 s without any source.

**Fix.** It also reloads when a report fails, and takes the new address of that replica. The others keep theirs, because the file
changes before they move.

**Cost.** While a replica is down, the archiver reads the file every 2 s.

**Tests.** `BackupTest.ArchiverReportsToAMovedReplicaWhileAnObserverFeedsIt`, `.ArchiverKeepsTheAddressOfAReplicaThatHasNotMovedYet`.
