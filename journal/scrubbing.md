# Rereading the files

## The problem

A store through an open `mmap`, an AIO write and a fault of the device cause no event. An independent model tester overwrote 64 bytes of a
segment through a mapping, and the node reported nothing. Such corruption stayed hidden until a restart, when the state in memory, from which
the node could have saved a snapshot, was gone. No design finds it before the next acknowledgement
([why](bugs/storage/external-write-unnoticed.md)), but rereading bounds how long it hides.

## Design

`StorageMonitor` runs the verifier of external writes over the metadata, the newest snapshot and the needed segments, and sleeps between
transfers. A finding only marks the file. The ordinary check reads it again and decides, so a read that the node's own write has torn reports
nothing, and there is one way to repair. Covered segments are skipped: no start needs them, and their readers verify them.

The file checks moved from the snapshotter to the same task, and run during those sleeps. Before, held acknowledgements waited for the
snapshotter to finish applying or loading. The move changed one thing by accident: the snapshotter noted the recovered index after a repair
had begun, and so did not count the first fetched results. `RejoinScenario.RebuiltReplicaReportsTheAgeOfOldResults` found that.

A corrupt metadata record first had no repair. An independent model tester flipped one bit in one of the two records: the voter then counted
toward no commit until a restart, and with that fault on all voters the cluster stopped, where 0.3.0 had kept serving. The disk thread now writes its
current state to both records. A repair in place by the monitor would have needed a lock against that thread, and the bytes of the older record.

## The rate

A probe made 16 KiB `O_DSYNC` writes in a loop, beside direct reads of 128 KiB from another file, on ext4 on a virtio disk. It alternated between
the rates every 150 ms, for three runs of 60 s. The 32-core host had a load average of 40 to 69, so the tails are the host's.

| Reads, MiB/s | Write p50, µs | p90 | p99 |
|---|---|---|---|
| 0 | 127, 130, 140 | 415, 534, 286 | 4,015, 4,101, 1,771 |
| 4 | 130, 133, 137 | 484, 488, 261 | 4,087, 4,005, 1,348 |
| 32 | 131, 141, 143 | 488, 517, 299 | 4,038, 4,003, 1,805 |
| 256 | 157, 152, 172 | 761, 749, 357 | 4,238, 4,314, 1,932 |

The probe shows the cost of 256 MiB/s, a few percent at the median for 32, and none for 4, which is the default. The effect on a cluster's
p99.99 on a quiet host has not been measured.

## What remains

A write through a mapping, by AIO or to the device is still found only by a pass. It leaves the same bytes and the same absence of events as a fault of the device, so only a read can find it, and
a read before an acknowledgement says nothing about the next moment. Every reader verifies what it reads, so such a write costs a copy and gives no wrong answer. A review proposed 32 MiB/s as the
default. That shortens the window without closing it, and adds 3 to 11 µs to the median write in the table above, so the default stays and `scrub_mib_per_s` remains the trade-off.

**Tests.** `ScrubTest`, `DiskErrorScenario.ScrubRepairsAllReplicasBeforeTheyRestart`, `OverwrittenFileTest.WriteThroughAMappingThatStaysOpen`.
