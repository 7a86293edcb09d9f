# `max_replay_entries` made a short outage of an event server permanent

**Found by.** An independent model tester of the connectors.

**Symptom.** With `max_replay_entries = 2000`, an event server and `tail --results` exited with 3 after 7% of the log. By
calculation, the default of 50,000,000 covered 167 s at the peak, however large the log was.

**Cause.** A node keeps two snapshots, and a reader needs one at or below its position. The limit replaced them at any distance.

**Fix.** The limit starts a snapshot only once a quarter of the log follows the newest one.

**Rejected.** Overwriting the newer slot while the older one is within half of the log. When the older one must finally go, the
newer one is recent, so the reach still falls to `max_replay_entries` once per half log. A third file has the same gap. Both bounds
need four files, and a crash during each such save would replay from the old snapshot.

**Cost.** A restart replays up to a quarter of the log even if that is more than `max_replay_entries`: 24 GiB of a 96 GiB log.

**Tests.** `SnapshotBoundsTheReplayAfterAQuarterOfTheLogUnlessItIsLargerThanTheEntries`,
`test_killed_instance_continues_although_max_replay_entries_is_exceeded`.
