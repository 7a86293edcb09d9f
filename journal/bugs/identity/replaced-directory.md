# A replaced directory or a truncated segment went unnoticed

**Found by.** An independent model tester of durability; the truncation by another, who followed up leads.

**Symptom.** A volume was mounted 5 s after `serve` on each host. All replicas stayed verified and wrote to the hidden
files, and the next reboot took a balance from 200 to 100. After `truncate -s 0` on all segments, 1,000 more deposits
were acknowledged on logs that no restart could read.

**Cause.** The check for deleted files looked each name up through the directory's descriptor, which follows a renamed
or hidden directory, and compared only the inode.

**Fix.** `OpenFileMonitor` looks up the full path, and compares the size too. A truncation is remembered, because later
writes extend the file again. `cp` onto a segment keeps the inode and the size, so the periodic check also reads two
batch headers: the last one, and the last one of the previous check, since under load the last is always younger than
the copy. Listing and syncing use the descriptor, and a repair does not begin in a hidden directory.

Detection alone is too late for the commands between a copy and the rename that installs it. So the node also saves its
durable position in the [directory record](rebuilt-below-mount-point.md), and a shorter copy is damaged after a
reboot.

**Cost.** Up to two reads of 4 KiB per second. An overwrite in place, or the truncation of a segment that is not being
written, is found only by the periodic check.

**Tests.** `OpenFileTest`, `LinuxDiskTest.FileLosesItsPathWhenAParentDirectoryIsReplaced`,
`DirectoryCheckTest.CopyThatReplacedTheOpenFilesMustHaveTheirLog`,
`DeletedFileTest.RenamedDirectoryAcknowledgesNothingUntilItIsBack`.
