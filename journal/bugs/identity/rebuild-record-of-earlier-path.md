# A stale rebuild record made the newest directory damaged

**Found by.** An independent model tester of the rebuild record. The other faults were leads from reading it.

**Symptom.** A replica was rebuilt, and then rebuilt under another `data_directory`. When its files moved back to the first
path, it was damaged. Also:

- A record that could not be removed or replaced, on a read-only `/var/tmp` or because root had written it, stopped a new
  cluster's first start, or damaged each later rebuild.
- A record of root was ignored by the service's user, and one of that user by `inspect` as root.
- Any user could prevent the record by creating its name first.
- The tests and `flatlog bench` left their records behind.

**Cause.** There was one record per path, with a fixed name, and a directory could not show that it was newer than a record.

**Fix.** The records are per `marker_directory`, like the marker, so one rebuild supersedes all earlier ones. This also covers
a changed `data_directory` that a deployment reverts together with the directory record. Each has a random name and a sequence number.
A start stores the id of the record that it found in `metadata.start`, so nothing has to be removed.

Dropping the second record would be simpler, but not as safe: a `cluster.toml` on the data volume, or a deployment that replaces
its directory, would again let old volumes resume.

**Cost.** A start lists `/var/tmp`. Records with the former name and format are ignored; the directory record still applies.

**Tests.** `RebuildRecordTest`, `RebuildRecordFilesTest`, `DirectoryCheckTest.RebuildRecordThatCouldNotBeReplacedDoesNotDamageALaterRebuild`.
