# Client failover and request memory

## Problem

A failover must cost a client no more than the election itself, with up to 19,000 sessions, and the library
must say exactly whether each command can have been applied. A paused or partitioned leader sends nothing,
so its sockets never show the change.

## Options

Only the chosen options were built. The others were rejected by reasoning, not by measurement.

| Question | Rejected | Chosen |
|---|---|---|
| Learning of a new leader | A request timeout and `leader_id` hints: adds the timeout to each failover | One watch connection per loop and replica; the new leader's notice triggers the resend |
| After `not_leader` | Retry on a timer: a storm while no leader exists | Send nothing, and ask that replica for a fresh notice. The request is needed because the refusal can be older than the last notice, in which case no further notice would come |
| Replies that the old leader still owes | Keep reading them: needs input state for each standby socket | Close that socket, and count the attempts as possibly appended. A socket that owes nothing becomes a standby |
| Payload memory | Window times 4 KiB per session: 20 GB for 19,000 sessions of 256. A ring: one slow request blocks it | Chains of 128-byte blocks from one pool per loop |
| Timeouts | A scan of the sessions in each poll | Two heaps. A session's timer fires once per retransmission timeout, so a command never moves it |
| Duplicates in load tests | A second completion for a conflicting reply | One completion, after both replies, with a flag |

## Measurements

On the simulated network (20 to 100 µs one way), commands complete within 310 µs of the new leader's notice
being sent, which is three one-way messages, for a paused leader, a killed one and a transfer.

One loop ran against 3 real replicas in compact mode on tmpfs, with 200-byte commands. Other builds loaded
the machine (load average about 10), so these runs show function, not the floor.

| Load | Result |
|---|---|
| 250 sessions, 37,500/s, one write per command | All `ok`; 14 and 17 µs in the loop per command, in two runs |
| 8 sessions, 375,000/s, deferred sends, three runs | 225,000 to 307,000 `ok`/s with 1.1 to 1.3 µs of user time per `ok`, idle polling included. The single-threaded server refused the rest as `queue_full` |
| 250 sessions, 37,500/s, with a transfer, a 400 ms pause and a kill of the leader | 187,500 of 187,500 `ok`, 9,329 of them after a retry |

## What failed

- Standby sockets to a removed member stayed open, because the slot was only checked when it was next used.
- The redial delay after a leader closed a new connection was applied on a failed read, but not on a failed write.
- `get_statuses` took the membership from an unreachable node when all indexes were equal.
