# A corrupt file header blocked a restore

Found by an independent model tester of the backup tools. One flipped bit in the header of a directory's newest `.entries`
file failed `restore`, even if a snapshot covered all its entries.

**Cause.** Only the next file's name bounds a file's last index, so the newest one is always opened, and opening verified the header.

**Fix.** A reader that starts from a known entry needs no header. The name has the first index, and the checksum chain proves
the cluster and the history. All content then counts as synced, so an unreadable end above the snapshot is still an error. 
`read-archive` still reports the header.

**Cost.** None.

**Tests.** `ArchiveTest.ChecksumChainReplacesTheCorruptHeaderOfANewestFile`, `.CorruptHeaderHidesNeitherAnotherHistoryNorALostEnd`.
