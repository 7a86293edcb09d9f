# A corrupt host record is noticed only after a reboot

**Status.** Open.

**Found by.** A model's review of the check after external writes.

**Symptom.** Another program corrupts `metadata.host`, and the node shows no warning. After a reboot the replica counts as moved.
No entry is lost.

**Cause.** Only a start reads and writes the file, and without it a reboot cannot be told from a move.

**Why it is not fixed.** No fix was tried. A running node could rewrite the file, but it must not do so in a directory that is
being overwritten with another host's copy, where the record would hide a move.

**Test.** `ExternalWriteTest.KnownIssueCorruptHostRecordIsAMoveAfterAReboot`.
