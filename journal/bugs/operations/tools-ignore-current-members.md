# Backups ignored the members that their configuration lacked

Found by an independent model tester of the operator's tools, and by one of durability. With a `cluster.toml` from
before a growth or a replacement, `recover`, `backup` and `ledger list` succeeded with 100 of 200 deposits.

**Cause.** They asked and counted only the nodes of the file.

**Fix.** Each log end carries the node's newest membership. `RemoteLog::read_log_ends` also asks the members that the
most advanced logs name, until none is new, and a majority is one of each such membership. Without one, those members
must be read or named as lost too.

Nodes of 0.2.0 send none. With five of them and a file of three, two just partitioned followers still gave 100 of 200
deposits. `MembershipScan` now reads it from a snapshot and the entries after it. The client channel reports it too, but needs
another certificate than a backup has.

**Cost.** Until one node is upgraded, `backup` and `ledger list` read the snapshot and the log twice.

**Test.** `IncompleteLogTest.MembersThatTheConfigurationLacksAreRead`, `LogEndSetTest.MajorityIsOfTheNewestMembership`,
`MembershipScanTest`.
