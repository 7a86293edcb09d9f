# How a follower that is behind catches up, and what follows from it

## Problem

A follower 2 s behind lacks 600,000 entries. The leader must not read a disk, grow a buffer or hold ring space for it.
Observers and subscribers need the same thing, the committed log from some index. These options were weighed on paper;
only the chosen ones were built.

## Options

1. **The leader pushes from ring, disk and snapshot**, through a background reader per follower. This is three more
   states per follower in the Raft core, and all of the work lands on the leader.
2. **The follower pulls committed entries from any node**, with the subscribers' protocol. The leader only sets a flag in
   its heartbeats. Committed entries are safe to take from anyone, provided that the follower first adopts the source's
   term; otherwise a deposed leader could contradict them, which looks like data loss and stops the replica.

I chose 2: one implementation serves followers, observers, subscribers, backups and the benchmark's verifier. At the
peak on `disk`, a follower paused for 2 s was caught up 1.2 s after it resumed, and the client p99 in that window was
844 µs against 1,679 µs in the rest of the run.

## Truncation

An append-only ring, in which a truncation appends entries with lower indexes, makes stale write completions
impossible. But truncated bytes would occupy the ring until the entries before them commit, and repeated elections
could fill it and deadlock. Instead a follower truncates only while its writer is idle, and answers busy until then.
That costs up to one heartbeat interval in a rare case.

## Recovery

The log on disk is larger than the ring, so recovery must apply while it reads, and must know what is committed. Each
entry records its distance from the commit index. This also bounds the uncommitted membership entries to one.

## Flooding

Only the session window bounded a client at first. A client with a window of 16,384 gave the others `busy` and a p99
of 60 to 230 ms (compact threads, busy host). A rate limit has no safe default, since one connection may carry the whole
peak. A limit of 64 KiB of unanswered requests per connection, enforced by not reading, gave the others a p99 of 1,114
µs during a flood on `disk`, against 876 µs outside it. In overload it made `busy` late (p99 885 ms), because requests waited
in the socket. So an agent that sees refusals answers the excess with `busy` instead (p99 41 ms, p50 5.6 ms).
