# Results and expiries for consumers

## Problem

The log holds commands only. In `flatlog tail`, an approved hold and a declined one were the same line, and an expiry
had no line at all, so nobody could reconcile the ledger from its log. The fix could cost the leader nothing.

## Options

Only the last was built. The others were rejected on these estimates, for 300,000 commands/s.

| Option | Cost | Why not |
|---|---|---|
| Log each result in a later entry | 17 bytes per command, or 5 MB/s, copied in the serial step | It is work for the leader, and does nothing for the logs and archives that exist. |
| The background instance keeps results in a ring, which the stream server sends | About 10 MB/s, so 64 MiB hold 6 s | A consumer that is down for longer still needs a replay, so the logic would exist twice. The instance also stops for each snapshot. |
| The same, on disk | A second log on each follower, with its own recovery | More disk traffic beside the commits, and a new format. |
| Each node replays on demand | A third copy of the state for each consumer | Unbounded memory on replicas. |
| The consumer replays | One copy of the state in the consumer, and a snapshot download at its start | Chosen. It works for every stored log, archives included, and the listing is the same code. |

With 500,000 accounts and 2.6 million commands, `read-archive` took 1.08 to 1.23 s without results and 1.52 to 2.03 s
with them, in 160 MB: four times the peak rate or more. A live `tail --results` that ran through a rolling upgrade from
0.1.2, the switch to ledger version 2 and 20 s at 100,000 commands/s printed the same bytes as the archive's replay.

## What the replay needed

- **A snapshot below the first index.** Nodes served only their newest. A consumer that restarts just after the
  replicas' snapshots, or after `admin snapshot`, would have had none, although the log held all its entries. Nodes
  now serve the older slot too. Snapshots are up to 75% of the log apart, so the entries after the older one last until
  the newer one is about 25% old. After that a node still serves it, and the reader must ask for a newer one.
  A state file of the consumer's own was considered, but `tail` cannot know which printed lines its reader has stored,
  so the file could be ahead of the position. Archives and backups already are such files, and cover long outages.
- **Capacities.** An archive comes without `cluster.toml`, and a consumer's file may be stale. Reserving the maximum
  would scatter the hash indexes over untouched pages, one page for each key. The copy starts small, and moves to a
  larger instance through a snapshot in memory whenever the log raises a capacity.
- **Python.** A second ledger in Python would have to follow every rule and snapshot version. A binding to the C
  library would end the pure package. It runs the executable instead, and decodes 245,000 lines/s. Because a pipe can
  cut between two lines of one index, an expiry says whether it is the last.

## Rates of the finished commands

On a busy 32-core virtual machine, for 2.6 million commands of `workloads/peak.toml` over 500,000 accounts, with the
files on tmpfs and the output to `/dev/null`. Three runs, and one of Python's first million.

| Command | Time | Rate |
|---|---|---|
| `read-archive` | 1.1 to 1.2 s | 2.1 to 2.4 million/s |
| `read-archive --results` | 1.5 to 2.0 s, in 160 MB | 1.3 to 1.7 million/s |
| `AuditSubscription` | | 245,000/s |
| `ledger list --config` | 0.24 to 0.38 s | |
