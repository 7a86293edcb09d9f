# Snapshots of 50 million accounts on one host

## Problem

The first run of `fault-follower-rebuild.toml` on `disk` had 5.4 million misses, three elections and a commit gap of 8.4 s.

## Causes

- Funding runs faster than the peak, and left each snapshotter about 10 million entries behind when the load began.
- A save of 300 MB takes 10 s, and the ring held 2.4 s. Each snapshotter then read the log back from the shared disk.
- Five snapshotters shared two CPUs.
- The gap was a product fault. The leader looked only at its own free log space. When three followers had none, it
  kept admitting commands that could not commit, instead of answering `busy`.

## Changes

The leader now refuses commands when no majority reports log space. The benchmark waits for a fresh snapshot after
funding, sizes the ring to cover a save, and moves two CPUs from peer agents to the background. They were made
together, so their separate gains are unknown. The same workload then had no miss and no election, a client p99 of
1,065 µs outside the fault, and the follower was verified 43.5 s after it restarted.

Two stalls of the shared disk remained or were removed:

- A rejoining replica wrote its segments at full speed, which raised the commit p50 to 36 and 57 ms for two seconds in
  `failover.toml`. At the catch-up rate, the commit p99 of those seconds is mostly 0.9 to 2.5 ms, for 23 s.
- For the 3 s in which the benchmark deleted the wiped directory, on a filesystem mounted with `discard`, the commit
  p50 was 45 to 74 ms. It now renames the directory, and deletes it after the run.

That run also counted 104 page faults and 90 blocking switches on hot threads. I did not trace them. My guess is page
migration by the kernel while the restarted replica took 6 GiB of huge pages. [follower-faults.md](follower-faults.md) has later runs.

## Dividing the leader's CPUs

Socket calls, not consensus, saturate first. On `emulated` at the peak rate, one run of 4 or 5 s each:

| Case | 4 peer and 6 client threads, client p50 and p99 in µs | 2 and 8 |
|---|---|---|
| TLS | 1,475 and 6,095 | 180 and 1,139 |
| 19,000 connections (the first on an earlier commit) | 1,196 and 17,957 | 159 and 614 |

So client agents get 8 CPUs with TLS or above 8,192 connections.

## Twenty minutes at the peak

`soak.toml` at commit 7989ea6 verified with no miss; [performance.md](../docs/reference/performance.md) has the figures. The disk use
grew by 4 MiB a minute, and only in the snapshots, from 304.8 to 313.3 MB each. They encode balances compactly, so the
likely cause is that more accounts had changed. A build at the lowest priority shared two background CPUs for part of the run.

## Restart, rebuild and restore of 0.4.0

These are for 100 million open holds and 30 million accounts. Three replicas with 1 GiB logs shared one virtual disk and 32 CPUs, and
**the host was busy** (load average 37 to 61). Each figure is one run, in seconds.

```sh
scripts/measure_recovery.py /path/to/directory --commands version_2   # or card
```

| Operation | Version 2 holds, 1.9 GiB snapshot | Card holds with arbitrary ids, 2.6 GiB |
|---|---|---|
| Restart of a follower, with nothing to replay | 4.0, 4.2, 5.4 | 3.5, 4.1, 4.5 |
| Rebuild | 11.9, 14.2, 15.1 | 15.7, 16.0, 16.1 |
| Restore of all three | 15.4, 20.8 | 14.9, 18.2, 19.7 |
| `admin checksum` | 4.6, 4.7, 5.5 | 4.0, 4.1, 4.7 |
| `tail --results` for one index | 11.6, 16.6, 17.3 | 9.4, 9.7, 11.7 |

A rebuild of the card holds includes 10 s of download at the default `catch_up_mib_per_s`. The version 2 figures are from a build whose rebuild
read the snapshot twice, and whose restore did not overlap its writes.

With `--commands version_2 --expiring 10000000`, 10 million of the holds expire during a save of one replica that serves 50,000 commands/s.
In one run, the save was not aborted, no command was refused, and the hot path had no allocation, page fault or blocking switch.

## Overlapping a restore, and keeping a download's rate

A restore wrote 3 GiB of logs first, and then snapshots whose encoding, at about 570 MB/s per replica, left the disk idle. Now both run at once. A download lost the time of
each sync, because its pacing forgot delays above 2 ms: 11.3 s instead of 10.2 s. Now the writes between two syncs make up for it. Each change affects only its own row.

Card holds as above, on an otherwise idle host with 32 CPUs, old and new alternately. Unlike above, `flatlog bench` sent 20,000 commands/s during the rebuild, which
ends when the replica logs that it is verified. The first old run lost 82 s of CPU time to the hypervisor, and the others at most 3 s.

| | Before | After |
|---|---|---|
| Restore of all three, s | 23.8, 12.7, 13.3 | 12.4, 10.8, 12.3 |
| Rebuild, s | 20.2, 14.1, 20.0 | 16.4, 13.8, 17.2 |
| The clients' p99, ms | 13.8, 6.6, 6.8 | 10.6, 5.9, 7.0 |
| The clients' p99.9, ms | 19.8, 7.8, 47.4 | 32.4, 7.3, 12.1 |

The rebuild met its target of 15 s in one run of three. Its floor is 10.2 s of download at the default rate, and about 3 s to load. The slower runs also had slower
commits, so I take the shared disk for their limit; I did not trace them. These were considered, and not built:

| Option | Why not |
|---|---|
| A higher `catch_up_mib_per_s`, or larger writes | The commits of the serving replicas queue behind them on a shared disk. An operator with a disk per replica can raise the key. |
| No pacing while nothing commits | It helps only an idle cluster, such as that of the script. |
| Decode during the download | It saves about 1.5 s, since the index is built last. The state can be changed only after the log exists, which the download overlaps with. |
