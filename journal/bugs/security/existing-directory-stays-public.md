# An existing data directory kept mode 0755

**Found by.** An independent model tester of deployments, on 0.4.0.

**Symptom.** Other users could list the data, archive and event directories, and read the files in `history/`.

**Cause.** Only a directory that flatlog created got mode 0700, and a mounted volume's exists already.

**Fix.** Opening such a directory for writing withdraws the access of other users, and `history/` is always private. A first version did so unconditionally, so that root with a mistyped `--directory`
would have closed `/tmp` or `/var/lib`. A directory that is sticky, or has an entry that admits other users, now keeps its mode with a warning.

**Cost.** None.

**Tests.** `DirectoryModeTest`.
