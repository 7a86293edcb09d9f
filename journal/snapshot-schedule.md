# When to start a snapshot

## The problem

A snapshot started when 30% to 42% of the log was new, which gave 3 to 4 snapshots for each wrap. With 50 million
accounts they added 25% to the disk's traffic. The early start bought safety that was rarely used: the save was paced to
take a quarter of the log, and a third stayed free.

## Options

| Option | Result |
|---|---|
| A fixed threshold of 75% | Halves the bytes, but leaves an eighth of the log above the reserve for any save. That is under a second of the peak with the default log, and too little for a slow state machine. Not built. |
| Incremental or compressed snapshots | The first needs every user's state machine to track changes. The ledger's columns are already compact. Not built. |
| Headroom from the current log rate | A save that starts at night can meet the morning's peak. Not built. |
| Headroom from the highest rate so far and the last save | Chosen. |

The headroom is the largest of an eighth of the log, the snapshot's size, and what the highest rate writes in one
second plus 1.5 unpaced saves. The first two cover a peak that the process has not seen yet, as long as the snapshot can
be written as fast as the log. The threshold is never below the old one, which also applies until a save was measured.
The pacer finishes within two thirds of the headroom. Its rule to stop pacing below a quarter of free log had to go, since
every save now starts there.

## Measurements

`flatlog bench --profile emulated --replicas 3` with the mix of peak.toml, 200 connections, compact threads and 60 s. Sums
over the replicas, from one run each, with both versions running at once on a busy host. They count bytes, not time.

| Load | Version | Snapshots | For each wrap | Snapshot MB | Log MB | Ratio |
|---|---|---|---|---|---|---|
| 100,000/s, 1 million accounts, 1 GiB log | Before | 24 | 2.9 | 186 | 8,742 | 2.13% |
| | After | 11 | 1.4 | 86 | 8,632 | 1.00% |
| 300,000/s, 20 million accounts, 2 GiB log | Before | 22 | 2.8 | 2,798 | 17,153 | 16.3% |
| | After | 10 | 1.2 | 1,346 | 17,549 | 7.7% |

The first load had no refusal. In the second, the host could not carry the rate, and both versions refused about a tenth
of the requests. After the change, the report lists `queue_full` and `window_full`, and no `log_full`. The effect on the tail was not measured.

## Costs

- A restart replays up to twice as much log.
- A save has half as much log to spread over, so it writes up to twice as fast while it runs.
- The log after the older snapshot is usually recycled, so a corrupt newest snapshot needs a peer. A cluster of one
  replica has none, and keeps the early threshold.
- A download that starts late in the cycle has less time before the entries after its snapshot are recycled. It is then
  repeated with the new snapshot, at twice the rate.
- A full snapshot volume leaves less time before commands are refused.

## New segments

A rebuild created its segments at `catch_up_mib_per_s`, to spare the other replicas on its disk: 128 s for a 32 GiB log. A
node that is alone on its host has nobody to spare, and now writes 4 MiB at a time without a pause.
