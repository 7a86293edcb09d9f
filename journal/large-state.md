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
