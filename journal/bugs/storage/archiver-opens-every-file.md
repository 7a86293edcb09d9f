# An archiver opened every file at its start

**Found by.** An independent model review. With 15,000 files, which is about a day of the card peak, the start took 0.5 s, and 2.2 s without the page cache.

**Cause.** Two linear searches. `read_last_term_start` went back through all files of the last term. `find_missing_snapshot_index` read each header after the newest
snapshot, for a gap that a release before 0.3 had recorded only there.

**Fix.** The first is a binary search. For the second, I had planned a file that records a finished search. But no release wrote such a gap: 0.2.0 continues from a snapshot, and
0.3.0 has the `.pending` file. In case that file is deleted, the start still reads the oldest header, and the one after each `.gap` file.

| Files, on tmpfs | Opens before | After | `archive --to` without new entries, before | After |
|---|---|---|---|---|
| 10 | 20 | 6 | 19 to 21 ms | 20 to 23 ms |
| 1,356 | 2,712 | 13 | 59 to 64 ms | 31 to 34 ms |

**Cost.** The start no longer warns of every corrupt header; a reader still does. If an operator deletes a gap's `.gap` file and also its snapshot or `.pending` file, and keeps the entries
before it, the archiver does not store that snapshot again. The directory is still listed.

**Tests.** `ArchiveTest.StartOpensALogarithmicNumberOfFiles` replaces the expected failure. `StartOfTheLastTermIsFoundAtAndBetweenFileBoundaries` and
`MissingSnapshotIsRememberedWithoutThePendingFile` guard the results, which are unchanged.
