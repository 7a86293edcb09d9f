# A diverged state stayed unnoticed, and entered backups

Found by an independent model tester of memory errors. A flipped bit in an account's credit limit changed no result, so no check saw it.
The node answered queries from it and saved it in its snapshots. On 0.4.0, 3 of 9 backups after such a flip in one of three
replicas restored the limit 1,049,576 instead of 1,000, on every replica, where no later check can find it.

**Cause.** Only results were compared by themselves. State checksums needed `flatlog admin checksum`.

**Options.**

- A checksum that each command updates. It adds work to every command, and misses a flip in a row that no command touches.
- Confirming each snapshot before its publication. Replicas save at different indexes, so every save of one would cost a pass over the state
  on all, and the log would be freed later. It would also cover a node's own restart, and a last survivor. Rejected on paper.
- Periodic comparisons alone. A backup between two of them still takes the flip, and so does a rebuild, which can make it the majority's state.

**Fix.** `StateAuditor`: periodic comparisons that take about 0.1% of the time, and one on demand when a snapshot is downloaded. The serving node
holds the last frame, so the comparison overlaps with the transfer, and backups, archivers and fetchers of 0.4.0 are protected without a change.
A snapshot is confirmed by any later checkpoint, because it and the log lead to the node's state there.

Observers are a subscriber's first choice, but send the leader nothing, so they cannot ask for a comparison. They answer `node_is_leader` for an
unconfirmed snapshot, which makes every existing client try the followers first.

**Cost.** Two entries per comparison, 24 bytes per settings report, and one test per entry that is not a command. While a checksum is computed, commands
record before-images, as during a save. Recent snapshots are downloaded from followers instead of observers. Measured on a heavily loaded host, with three
replicas on tmpfs:

| State | Backup with 0.4.0 | Backup now | Checksum per node | Resulting interval |
|---|---|---|---|---|
| Two accounts | 0.04 to 0.10 s | 0.07 to 0.13 s | Below 0.01 s | 60 s |
| 10 million accounts and 10 million holds (182 MiB) | 0.25 to 0.28 s | 0.61 to 0.63 s | 0.46 to 0.48 CPU-seconds | About 8 minutes |

The 4 to 5 s of journal/large-state.md for 100 million holds give the longest interval, one hour, and 0.13% of the time. The latency of commands during
a comparison was not measured.

**Not fixed.**

- Queries are answered from the wrong state until the next comparison, and again after a restart from a snapshot that has it.
- At first, embedded state machines and pinned observers were [not covered](unconfirmed-copies-enter-backups.md).
- A last survivor has nothing to compare with.
- Without a majority no state record commits, so a download waits 20 election timeouts. With `election_timeout_ms = 500`, a follower that needed a snapshot and
  completed the majority let the first command commit after 10.1 s instead of 0.1 s, and `recover` from one voter and an observer took 10.7 s instead of 1.5 s.

**At the peak.** `peak.toml` for 62 s after 5 s of warmup, which spans the shortest interval between checks, on `emulated` storage (not durable). 0.4.0 and 99ecb28a alternated on a 32-core virtual machine
whose CPUs waited 0.7 to 20 s per round for the host. p50 was 104, 103 and 102 µs against 103, 107 and 98, and p99.99 490, 1,163 and 326 µs against 778, 1,327 and 281. The tail followed that wait, so the runs
show no cost but cannot exclude one. `card-day.toml` for 5 s gave a p50 of 115, 111 and 112 µs against 118, 116 and 97. Every run was verified, with no miss, and no allocation or page fault on a hot thread.

**Tests.** tests/simulation/scenarios/state_check_test.cc.
