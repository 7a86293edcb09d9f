# Backups ignored the members that their configuration lacked

Found by an independent model tester of the operator's tools, and by one of durability. With a `cluster.toml` from
before a growth or a replacement, `recover`, `backup` and `ledger list` succeeded with 100 of 200 deposits.

**Cause.** They asked and counted only the nodes of the file.

**Fix.** Each log end carries the node's newest membership. `RemoteLog::read_log_ends` also asks the members that the
most advanced logs name, until none is new, and a majority is one of each such membership. Without one, those members
must be read or named as lost too.

**Cost.** Nodes of 0.2.0 send no membership, so the file decides until one node is upgraded.

**Test.** `IncompleteLogTest.MembersThatTheConfigurationLacksAreRead`, `LogEndSetTest.MajorityIsOfTheNewestMembership`.
