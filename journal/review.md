# Review against the dependencies and the manual

**Problem.** The simulator replaces the kernel and OpenSSL and runs on one thread, so it cannot find a wrong assumption
about them, or a race. The tests also set their own options, so they rarely use the defaults.

## Faults

| Fault | Found by | Fix |
|---|---|---|
| Two clusters with `init`'s defaults spin on the same CPUs. | Running them | The later replica is compact; see below. |
| `auto` spins under a CPU quota, which pauses the whole process once it is used up. | A caveat in the docs | Compact if the quota is below the CPU count. Tested on fixture files, not in a real control group. |
| The memory check ignores version 1 control groups, and the benchmark had a weaker copy of it. | Reading | One reader for both versions. |
| `init --hosts A,B` makes 2 replicas instead of 5, and so turns `allow_bare_majority` on. | Reading | Always 5, with a warning if one host's loss stops the cluster. |
| The `tsan` preset's `flatlog` cannot map the arena's 4 TiB. | Running it | 64 GiB in that build. |
| The default ledger sustains 3,300 holds/s, which only the ledger's page said. | Reading | Stated in the README and under sizing. |
| `init` does not sync the directory of `cluster.toml`. | Reading | It does; there is no test. |
| A device with blocks above 4,096 bytes would give a bare `EINVAL`. | Reading | The error names the limit. |
| `tail --from 0` is refused. | Running it | It starts at 1. |

## Two clusters on one host

One run each, at 3,000 requests/s against one of two clusters, on a host with a load average of about 45 on 32 CPUs:

| | p50 | Misses of 9,000 | Elections |
|---|---|---|---|
| Both dedicated | 839 ms | 118 | 3 |
| The measured one compact | 56 ms | 0 | 3 |

The host's load dominates the second row, so neither row is the product's latency.

A replica takes a read lock on one byte of `marker_directory` for each CPU on which it may spin. The cluster id selects
the byte, so the replicas of one cluster share `leader_cpus`, and a lock on any other byte is another cluster. An
exclusive lock for each replica's own CPUs was rejected, because it does not cover the shared ones. Lock files were
rejected, because they stay behind and belong to one user. `flatlog bench` has a private marker directory, so its own
cluster is not covered.

## No fault found

| Subject | Result |
|---|---|
| io_uring, against Linux's `io_uring/rw.c` | The kernel continues a short write to a regular file, and retries `EAGAIN` in a worker. Any other short result or error stops the replica without an acknowledgement, with AIO too. |
| OpenSSL | The key update follows `SSL_key_update(3)`. A retried write offers at least the same bytes, and the error queue is cleared before each call, so a connection can change threads. |
| Entry ring | Each reader either reads below the commit index, which it loads first, or compares the generation after its copy. |
| Record queue, seqlock, snapshot install | Read only. |
| Certificates | No role but `peer` can claim a `sender_id`, which now has a test. |
| `RemoveIPC` | A deleted marker makes the next start unverified, which costs availability only. |
| `/metrics` | Loopback by default. |
| Runbook and backup | Lost disk, member replacement, bare majority, backup, archive and restore work as written. |

ThreadSanitizer ran three replicas through a leader pause, partition and kill and a follower wipe: dedicated with TLS,
and compact without. Both runs verified; the first had 20% misses on the overloaded host. It reported the ring's
overwrite against earlier copies, which is by design, and two races inside libcrypto in the client's first concurrent
handshakes. Those match OpenSSL's cache of certificate extensions, whose atomics are not instrumented; that was not
confirmed with an instrumented build. Both kinds are suppressed.

## Left as it is

- `bench --config` with the peak workload fills a default cluster's hold table for 10 minutes. It warns rather than
  refuses, because the run is still verified.
- tmpfs needs Linux 6.6 for `O_DIRECT`, and Debian 12 ships 6.1, on which the `emulated` profile fails with that cause.
