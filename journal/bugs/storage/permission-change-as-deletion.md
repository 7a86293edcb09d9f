# A permission change stopped the cluster

**Found by.** An independent model tester of the check for deleted files.

**Symptom.** After `chmod 750` of an ancestor directory, every node reported a deleted file. After
`chown -R USER DIRECTORY/*`, none could read its directory record.

**Cause.** Every error of the path lookup counted as a missing file. The record had mode 0600.

**Fix.** Ignoring `EACCES` would hide a volume with a private root that is mounted over an ancestor. So
`DirectoryAncestors` verifies the path in another way: the descriptor's link in `/proc` shows a rename, and each
component's inode, reached from above or through `..`, shows a mount. The record has mode 0644.

**Cost.** A few more system calls per log write in that state. A path with a symbolic link, or with an unsearchable
parent, cannot be verified, and still counts as deleted until the permission is back.

**Tests.** `ExternalChangeTest`.
