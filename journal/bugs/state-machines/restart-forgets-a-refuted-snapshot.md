# A restart forgot a refuted snapshot, and `recover` adopted it

**Found by** an independent model tester of the operator's tools, on real processes.

**Symptom.** A follower saved a snapshot with a flipped bit in a credit limit, and a state check declared it diverged. After a restart it was consistent again, and could lead. After the loss of three of
five voters, `recover` took that snapshot instead of the other survivor's, and the new cluster approved a post above the limit.

**Cause.** The verdict was only in memory. A state machine with tables computed no checksum for a replayed checkpoint, and `restore` ignored state records.

**Fix.** A node's replay and that of `restore` and `recover` compare the state with the first record of a majority after their snapshot (`ReplayCheck`). A node that differs is diverged again, so `recover` takes another survivor's snapshot.
`restore` fails. Storing the verdict was rejected: it needs a new file, and cannot tell whether the snapshot has the error, in which case only a rebuild helps, or a restart has removed it.

A restart had been the only way to recover from a sole survivor with such a snapshot. `--allow-unconfirmed-state` now accepts it, and `restore` has that flag too.

**Cost.** One state checksum in a restart or restore whose entries include a check, which [took 0.5 s for 182 MiB](diverged-state-enters-backup.md). Restarts were not timed. Each earlier `admin checksum` after the snapshot adds one, up to four in all.

**Not fixed.** The comparison is missed if four checkpoints without a record come first, or if the snapshot was saved at or after the checkpoint and no later check is in the log.
A node compares only once it knows that the record is committed; `restore` always does.

**Tests.** `RefutedSnapshotScenario`.
