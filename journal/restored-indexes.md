# Subscribers of a restored cluster

## Problem

A restore loses the commands after some index R. In 0.1.2 the new cluster continued at R + 1. A subscriber that had read
up to N > R and resumed at N + 1 waited until the new log reached that index, and so skipped the new cluster's first
N − R commands without an error.

The documented position of a subscriber is one index, so nothing in a request tells which cluster it came from.

## Options

| Option | Result |
|---|---|
| Fail if the index is above the commit index | Covers only the time until the new log passes N. At 300,000 commands/s, a loss of one second is passed in one second. |
| Save a checksum or the cluster id with the index | Exact, and Python already offers it. But a program that saves only the index stays wrong, and that is the default. |
| Refuse a bare index above R on a restored cluster | Also refuses every subscriber of the new cluster, forever. |
| Never use the lost indexes again | Any client, 0.1.2 included, gets `not_retained`, at any later time. The `sequencer` state machine also stops giving out a number twice. |

The last one is built, with the first for positions from an unrelated cluster or from a restore by 0.1.2.

## The distance

It must be the same on every host that runs `restore --replica`, so it cannot depend on the time. 2^40 is 42 days at
the peak rate.

A subscriber at exactly R + 1 has missed nothing and should continue. The nodes do not store R, so the subscriber has to
recognize the start of the log from `first_available_index`. The first design used a constant distance D, and continued
if that index was its own plus D. That is wrong: once the new log has wrapped by w entries, a subscriber that had read
exactly w lost entries passes the test too. With a hash of the position and the cluster id in the distance, a false match
has probability 2^−44. Two restores of one backup also get different ranges.

The cost is that indexes are not consecutive across a restore, and grow by up to 1.9 × 10^13 with each. About 480
restores stay below 2^53, where JSON readers that use doubles lose precision.

# Backups without a leader

A follower learns of a commit one message after the client, and after a restart it knows only the commit index that its
last entry carries. A backup that stopped at the highest reported commit index therefore lacked the last acknowledged
commands. It now takes the most up-to-date log by Raft's election comparison, among those that contain the last
committed entry.

Those entries go into their own file type. As ordinary entries they would have made the backup conflict with the
archive whenever the old cluster recovered and a new leader replaced them.

# Gaps in the archive

`--allow-gap` continued after the newest snapshot, and once skipped 1.7 million entries that the nodes still served. It
now continues at the first retained entry. The checksum of the entry before that one is unknown, so the file's header
protects the first entry's header instead. Starting one entry later would have needed no new file version, but loses
that entry.

The entries are copied before the snapshot, because the nodes recycle their oldest segments during a download.

The first version skipped as soon as the reachable nodes lacked the entry. After a restart of all hosts, that can be one
node with a short log. The archiver now waits for a leader or for all replicas; without a leader nothing is recycled,
so the wait is free. With a leader it does not wait for a node that is down, since the log keeps wrapping.
