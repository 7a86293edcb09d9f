# The benchmark's generator and verifier

## Problem

The generator's own delay counts in the client p99.99, and every reply must be checked against a log that wraps during the run. Only 3 of 32 CPUs are free for background work, and five snapshotters use them too. The longest run has 360 million requests.

## Decisions

[instruments.md](instruments.md) has the later design of the generator's threads.

**The generator only fills a ring.** Each thread writes a 128-byte slot per request; the main thread removes finished slots in due order, 100 ms later, and does all statistics. The delay lets it classify a request by rollovers, snapshots and faults that the status poll reports afterwards. The order gives a watermark for free: the oldest unfinished due time bounds the index of every future reply, so the verifier can discard everything below it. Histograms on the generator threads were rejected without being built, because that classification is not known in time.

**One incremental verifier, not a deferred and an online one.** Storing the whole run costs 136 bytes per request, 49 GB for the soak. The model therefore always runs during the load, at idle priority if the backlog could not exceed 6 GiB. It costs roughly 1 µs per entry; a profile shows mostly hold table lookups.

**Real-time order from timestamps.** Checking a read against "the highest index acknowledged before it was sent" suggests a shared atomic, which nine threads would contend for. Instead the verifier walks the requests in index order and keeps the latest send time; a request that finished before that time is a violation. This covers commands as well as reads.

**A lease on account ranges for `--config`.** The first plan, a unique range per run, fails on the second run of `peak.toml`: the default table has 1,000,000 accounts and never deletes one. A range is now locked by a hold on a lock account, and reused.

**Freed memory is never returned to the kernel**, because `munmap` interrupts every CPU that runs a thread of the process. This was not measured by itself.

## Measurements

One run each, emulated profile, 9 pinned generator threads, with the first server that ran.

| Load | Generator lag p50 / p99 / p99.99, µs | Note |
|---|---|---|
| 300,000/s, 2,000 connections, 10 s | 2 / 66 / 6,914 | Commit p99.99 was 281 µs and client p99.99 9,503 µs. |
| 3,000,000/s, 64 connections, 3 s | 76 / 10,944 / 21,889 | All 3,000,000/s were offered; the server accepted 1,219,000/s. |

In the second run the generator threads had no allocation, page fault or voluntary switch, and 1,511 preemptions. The largest stalls, 15 to 30 ms, were about one second apart on one thread, which matches the kernel monitoring thread that the roofline describes. The generator threads now ask for nice -20; the gain is not yet measured.

## What failed

- An emulated log of 30% of memory (38 GB) took 38 s to format, because the first touch of a page is slow in a virtual machine. The limit is now 20%.
- The differential test against the real ledger found two errors in the model, neither in the ledger: a stale timer expired a new hold that reused a forgotten id, and a full account table was checked before an overflow.
- The first `--tls` run counted 1,757,442 hot-path allocations. The cpp-httplib shared library initializes OpenSSL before any static initializer of the executable, so the pool allocator was refused. It is now installed from `.preinit_array`; a shorter run counted 0.
