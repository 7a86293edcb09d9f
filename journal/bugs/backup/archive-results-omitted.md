# `read-archive --results` omitted commands silently

Found by an independent model tester of the backup tools. For a restored cluster's archive that began after later
snapshots, it printed none of 10 commands and exited with 0.

**Cause.** Without `--from`, it started after the first snapshot instead of at the first stored entry. The archive has
every entry, so it rightly has no gap file, but no node still had the state below them.

**Fix.** It starts at the first stored entry. If that has no snapshot below it, it exits with 3 and names the lowest
valid `--from`.

**Cost.** An archive that starts with a gap needs `--from` with `--results`.

**Test.** `AuditFaultTest.ResultsBelowTheFirstSnapshotOfAnArchiveAreNotOmittedSilently`.
