# `recover` selected a truncated backup, and created no cluster

Found by an independent model tester of the backup tools, as a regression of journal/bugs/streams/tail-replaces-corrupt-entry.md. `--from` named a
backup with a truncated `.entries` file, and the survivor held every entry.

**Cause.** If the directories were incomplete, `recover` restored only the one with the best uncommitted tail, which could be the damaged
one. No directory had everything, because `--from` was merged into the new backup only if a survivor was damaged. `recover` also
created no cluster if `--from` had a truncated `.uncommitted` file or snapshot, or a corrupt entry at an index of the survivor's tail.

**Fix.** `recover` always merges `--from` into its backup. If the directories are incomplete, it restores that backup alone, and exits
with 1. For that backup to be right by itself, the merge now:

- treats archived entries as committed, so that no tail outranks them;
- skips corrupt snapshots, and reads the intact entries of every `.uncommitted` file;
- continues an archive after a hole that the tail fills;
- ends the tail at the first index at which the archive has a different entry after its damage.

**Cost.** The new backup also gets a copy of the snapshot and the entries that `--from` has beyond undamaged survivors.

**Limits.** Nothing shows whether the tail's entries at the unreadable indexes were cancelled, so they are kept.

**Tests.** `DamagedSourceTest.SurvivorSuppliesTheRestOfATruncatedBackup`, `.CorruptArchiveStillCancelsTheTail`,
`IncompleteLogTest.UncommittedEntryOfASurvivorFillsAHoleInAnArchive`, `SalvageTest.TruncatedOlderSnapshotFailsACompletedRecovery`.
