# State machine versions and result checks

## Problem

An embedded state machine approved three payments of 800. After a rolling restart to a build with a limit of 1,000,
replay turned the total of 2,400 into 800. During the restart the answer depended on the leader, and every replica was
`verified`. Nothing in the log said which rules had applied, and nothing compared results.

## Where the version is stored

| Option | Result |
|---|---|
| A new entry type, or a longer settings payload | 0.1.2 subscribers and backups reject the entry as corrupt, although they need no state machine. Snapshots need a new format. |
| An unused header field of the settings entry | 0.1.2 accepts the entry, and then applies version 2's commands under version 1 without an error. |
| Added to `state_machine_id` | Chosen. No format changes. Whatever 0.1.2 only copies keeps working, and whatever applies entries refuses. The cost is that its message speaks of another state machine instead of a version. |

The leader raises the version only while every member's report is less than three election timeouts old. Reports survive
a process restart, so a member that was stopped for a rollback would otherwise count as upgraded.

## How results are compared

| Option | Result |
|---|---|
| Followers report checksums, and the leader compares them | Misses the case above. Once a majority replays differently, it agrees with itself and outvotes the replicas that are right. |
| The leader logs its own checksum | Catches that case. But one bit flip on the leader makes all the others diverge, for good. |
| The leader logs the checksum that a majority reported | Chosen. The log is the reference for replicas, observers, subscribers and restores alike. |
| Hold each reply until a majority confirms its result | The only one without any wrong reply. Followers apply after they learn of the commit, so it adds a round trip to every command. Not built. |

The records are no-ops that use header fields which 0.1.2 ignores. Comparing at a past index needs the checksum at that
index. Keeping one per command would add a store and about 500 KiB of cache footprint to the serial step, so replicas
note it only at records. That note is not in snapshots, which stay readable by 0.1.2. Instead, the last record after a
burst says that no command lies between it and the previous one, so a replica that starts between them can compare too.

Four rules came from asking what the plain majority rule would do:

- A replica that contradicts the log has no vote. Otherwise the rolling restart above ends with the last correct leader
  being outvoted.
- An outvoted leader keeps its vote. Otherwise, with a state machine that is not deterministic, the last leader would be
  a majority of one.
- With one of three replicas down and the other two in disagreement, the leader stops answering. Otherwise it would
  acknowledge results during a whole restart, and the returning replica could overrule all of them.
- A diverged replica stays in the cluster instead of exiting. Its log is intact, so it still counts for commits, and the
  correct minority keeps serving. It saves no snapshot, so the previous executable repairs it.

What remains: a leader that is in the minority answers until the next record's reports arrive, about a quarter of an
election timeout plus three heartbeat intervals.

## Cost

The code for a command is unchanged. A poll has one more load, and at the default timeouts 40 records per second join
300,000 commands. The builds before and after this change and that of [log time](log-time.md) ran alternately, three times
each, on a 32-core virtual machine:

| Measurement | Before | After |
|---|---|---|
| `ReplicatedState::apply_entry` in a loop, trivial state machine, ns per command | 26.2, 25.9, 23.0 | 28.0, 23.9, 21.5 |
| The same, ns per record | 15.0, 14.1, 13.0 | 16.3, 14.9, 13.4 |
| Peak for 4 s, 100,000 accounts, `emulated` profile: client p50 in µs | 110, 94, 81 | 94, 86, 82 |
| Client p99 in µs | 1,196, 178, 144 | 168, 150, 145 |
| Client p99.99 in µs | 7,242, 860, 1,810 | 700, 253, 3,932 |

The differences are within the variation between runs. Runs this short say little about p99.99.

## What the records broke

Four scenarios failed, because they took the cluster to be idle once a command was applied everywhere. The fixture now
waits for the command's record as well.
