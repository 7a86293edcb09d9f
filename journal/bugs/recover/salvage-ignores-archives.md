# `recover` did not join `--from` with a damaged log

Found by an independent model tester of the backup tools. With a backup that held the survivor's one corrupt entry,
`recover` kept 70,100 of 73,100 deposits. If the survivor had lost its snapshots, it failed.

**Cause.** The salvage ran on the nodes' data alone, and dropped what did not continue it before the restore read
`--from`.

**Fix.** The salvage starts from the newest snapshot of `--from` if the nodes do not reach it, and takes entries from
those directories like from a node.

**Cost.** The new cluster's `backup` directory gets a copy of that snapshot and those entries.

**Test.** `SalvageTest.BackupSuppliesACorruptEntry` and `.BackupSuppliesALostSnapshot`.
