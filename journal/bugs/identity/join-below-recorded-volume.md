# `format --join` marked the mount point of a missing volume

**Found by.** A model's review of the known issues of 0.4.0.

**Symptom.** Each replica was rebuilt below its unmounted volume after `format --join`. The volumes returned, the records on the root filesystems were lost, and the balance was 100 instead of 200.

**Cause.** The mark overrode the location record, although that showed another volume at the same path. The error message recommended the command.

**Fix.** Such a directory needs `format --join --abandon-volume`. `serve` enforces that too, by the mark's content, because `format` may not see the state directory. The record now has a hash of
the configured path, so a changed `data_directory` still needs only `--join`. The loss remains possible if the operator abandons a volume and then mounts it again, or if the host has no record.

**Cost.** Giving up a volume takes one more option. So does a changed `data_directory` whose record 0.4.0 wrote.

**Tests.** `DirectoryRecordFileTest.JoinBelowTheRecordedVolumeMustAbandonIt`, `UnmountedVolumeTest`.
