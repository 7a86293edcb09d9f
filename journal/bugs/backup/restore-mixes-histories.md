# A restore dropped the shorter of two histories

Found by an independent model tester of the operator's tools. After a rollback of all disks, `restore` from a new backup
and the longer, old archive succeeded without the 500 newest deposits.

**Cause.** Files were compared only where reading passed from one to the next.

**Fix.** Each directory's last entry is first compared with every other directory that has its index. An archiver also
records a conflict in a file, because once the log had wrapped, its next start took the other history for a gap.

**Cost.** With several directories, up to one more file is read for each pair.

**Test.** `ArchiveTest.ShorterDirectoryOfAnotherHistoryIsRefused`,
`DisasterTest.ArchiverFailsIfTheClusterWasRolledBack`.
