# Confirming a snapshot without log space

**Problem.** A snapshot waits for the result record that confirms it. A node with a full log cannot store that record, and only the snapshot
frees the log. So such a node, or one with a damaged file, published without confirmation, and could replace its last correct state by a diverged one.

## Options

| Option | Result |
|---|---|
| Always wait | 29 scenarios had refused commands, because their logs fill in 60 ms and two records took longer. A follower with a full ring waits forever. |
| Records may use the log's reserve | A follower must store every entry before the record, and the leader does not wait for a minority. |
| Ask the peers for their checksum at the snapshot's index | They have moved on. A checksum for each index costs 8 bytes per retained entry, and 0.3.0 has none. Not built. |
| Apply entries without storing them, until a record comes | The state then has no log behind it, and readers rely on committed entries being in the ring or on disk. Not built. |
| **Use the ring as look-ahead, and a notice when nothing commits** | Chosen. |

## The parts, and what fails without each

| Part | Without it |
|---|---|
| A record follows each 1/32 of the log or ring, and a follower reports at once instead of on its timer | The refusals above. With it, none of those scenarios changed. At the default sizes that is one record per 8 MiB, so only above 330 MB/s are there more than before. |
| A follower applies at most 1/8 of its ring beyond what its log can store, until a written snapshot waits | Its state is at the end of a full ring, where no later record fits. |
| The leader refuses commands once 3/4 of the smallest ring is unconfirmed | The distance to the next record has no bound. With the default ring, this takes 5 s without a majority's reports at 300,000 commands/s. |
| The leader announces a checksum that a majority's responses have | If the full follower is needed for the majority, no record commits. |
| A leader adopts the commit index of a follower without log space | A new leader cannot commit in its term, so it could stay behind that follower, and their checksums would never meet. |
| A follower with a full log may install a snapshot | I had missed this one. 2 of 1,100 random runs never recovered: the peers no longer retained the record, and an install waited for the blocked log writer. The writer now drains after the downloaded snapshot is published. |
| A full log that awaits a confirmation does not count as a stalled disk while there is no other leader | Missed too, and found by a later random run. The full voter had the latest log and did not campaign, so no leader could send a notice. |
| A truncation pauses a log writer that waits for space | Seed 1000040 never recovered. The record lay behind a conflict, the truncation waited for the log writer, and the writer for space. The first fix (5793217d) installed another node's snapshot instead, so it still stopped if no node had a later one, or if the conflict arrived in an append request. The pause replaces it. It is one atomic state, which the writer changes only when it starts or stops waiting. |

A notice is accepted only while the log is unusable. A record is better, because it also stops a later replay by a changed executable.

**Limits.** A log that a leader of 0.3.0 wrote has no bound on the distance between records, and the leader does not know an observer's ring. If
such a distance exceeds the ring of a node whose log is full, that node [needs another's snapshot](bugs/storage/small-ring-misses-the-confirmation.md). A second save after a failed read-back
has less look-ahead; a restart restores it. `SmallRingScenario.KnownIssueObserverWithAFullLogNeedsTheRecordInItsRing` is the expected failure; with a second instance, that scenario does not stall.

A leader of 0.3.0 sends no notice, so at first commits stopped if its majority needed the full follower.

| Substitute | Result |
|---|---|
| The voters' `status`, which has the result checksum | It needs a client's or an administrator's certificate, and a node has neither. |
| An uncommitted record in the follower's ring | It confirms only the index of the previous record, and the snapshot is usually later. |
| Upgraded followers exchange their checksums | They are a majority only if no voter of 0.3.0 is needed. |
| **The full follower forces an election** | Chosen, after I had rejected it because the follower must have the latest log. It has: either its ring holds all of the leader's entries, or that ring is full, and then has the record. As the leader it counts the checksums in the responses, which 0.3.0 sends too. `test_mixed_versions.py` runs it against that release. |

Without a majority nothing is confirmed, so a running survivor with a corrupt log could not publish the state that only its memory had. `recover` then failed, and a restart
lost every command after the corrupt entry. The rule stays, because publishing would replace the last confirmed state. Instead, `backup` and `recover` read the written file
when no majority answers and no node can serve an entry, and warn. `DisasterScenario.RecoveryHasTheStateThatOnlyTheMemoryOfASurvivorHolds` tests it.

Followers of 0.3.0 report only on their timer. While a majority needed one of them, the leader refused if 3/4 of the ring filled within a few heartbeat
intervals. With a ring of 2 MiB, heartbeats of 20 ms and about 35 MB/s, 27 to 42% of 16,000 commands got `ring_full` in four runs; with one follower
upgraded, none did. The leader now also counts the checksums in their responses, for which its replies wait anyway.

**Tests.** `SnapshotConfirmationScenario`, and `EmbeddedScenario.NearlyFullLogPublishesNoDivergedSnapshot` with the mutation `publish_unconfirmed_snapshot`.
