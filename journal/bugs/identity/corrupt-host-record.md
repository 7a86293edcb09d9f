# A corrupt host record is noticed only after a reboot

**Found by.** A model's review of the check after external writes.

**Symptom.** Another program corrupts `metadata.host`, and the node shows no warning. After a reboot the replica counts as moved.
No entry is lost.

**Cause.** Only a start read and wrote the file, and without it a reboot cannot be told from a move.

**Fix.** The periodic check reads the file after an event, a deletion or a replacement. It rewrites a record that does not name this host,
and logs a warning. In a directory that is being overwritten with another host's copy, that record would hide a move. So its checksum
includes the write generation, and it is valid only beside the metadata of this run. The next start writes an ordinary record.

**Cost.** One open file, and one path lookup per second. Corruption that no running node sees still counts as a move.

**Tests.** In `ExternalWriteTest`: `CorruptOrDeletedHostRecordIsNoMoveAfterAReboot`, `RepairedHostRecordDoesNotApplyToACopyFromAnotherRun`.
