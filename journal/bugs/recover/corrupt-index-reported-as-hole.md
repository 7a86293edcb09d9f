# A corrupt index was reported as a hole

Found by an independent model tester of the recovery tools. One flipped bit in an entry's index made `recover` list a recovered command for reconciliation.

**Cause.** The first entry of a detached chain has no verified header, and was trusted.

**Fix.** A successor proves that index. An entry without one is dropped if a recovered entry has its checksum, or if its log time precedes the last committed entry's. Repairing
the index on the node was rejected, because a survivor may run 0.4.0.

**Cost.** One more read of the backup's last two files for each damaged node.

**Tests.** `SalvageTest.CorruptIndexOfARecoveredEntryIsNoHole`.
