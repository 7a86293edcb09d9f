# One rule for a leader without progress

## Problem

A leader refused commands only for the causes that it could name: voters that fetch, are unverified, or report a write older than `disk_stall_timeout_ms`. It ended accepted commands after 5 s
only during such a refusal, and no other request at all. Every cause outside the list was a silent queue: a write backlog on a steady disk, entries that do not arrive, a read round that unverified voters
cannot confirm. The list also needed a timer per voter, which had moved the refusal during a catch-up from one election timeout to 500 ms.

## Decision

Refusals depend on the time without a commit, and the deadline on nothing.

- **A commit is overdue** after one election timeout in which no majority kept up with the commit index, or after 200 ms in which an entry waited and none committed. Both limits are at least four times the
  last commit's latency. The next commit ends the refusal.
- **Every command, registration, close, held reply and query ends after 5 s.** An operator's request does not: its tool has its own timeout, and a refused retry would hide that the first attempt may commit.
- **A query** that waits for an overdue commit is refused at the next timer, and one whose read round stays unconfirmed meanwhile after an election timeout.

## Options

| Option | Outcome |
|---|---|
| Add `LogHealth::kBehind` to the list of causes | Fixes the write backlog only. Undelivered entries still waited until the step-down. By reasoning. |
| Count from the last commit | What 0.4.0 first did: on an idle cluster, the first command after an exit was refused at once. The limits now count from the last response of a majority that kept up, and from the start of the wait. |
| One limit of an election timeout for both | Rejected on paper. One fsync of 100 ms would refuse commands, and `disk_stall_timeout_ms`, with which operators describe their disks, would have no effect on it. |
| `disk_stall_timeout_ms` for the second limit | Passed all scenarios. But 0.4.0 refused after 200 ms if 12 clients were active, as an overload, so it would have been later for them. |
| **40% of it** | The same 200 ms for any number of clients. The scenarios of packet loss and slow disks pass unchanged. |

## Cost

A disk that suddenly takes over 200 ms causes refusals until its first slow write ends; with few clients that limit was 500 ms. A registration whose commit always takes over 5 s never completes.
The checks run once per heartbeat interval, and the query path lost one test. In three alternating runs of `peak.toml` for 3 s on `emulated` storage (not durable), p50 was 128, 131 and 127 µs against
122, 128 and 128 before. The new build had other changes too. Tests ran beside both, so their p99 of 0.3 to 3.5 ms against 0.2 to 3.0 can neither show nor exclude a cost.

## Results

Three or five voters as processes, with election timeouts of 0.5 or 1 s:

| Case | 0.4.0 | Now |
|---|---|---|
| A needed follower writes a backlog; 20 commands | No refusal; waits of 9 to 14 s | 15 `busy` at once, 5 `outcome_unknown` after 5.0 s |
| Queries while needed voters rejoin | They waited for the catch-up | `busy` after 0.5 s |
| Registration and close while a majority's disks stall for 20 s | They waited for the disks | `outcome_unknown` after 5.0 s |
