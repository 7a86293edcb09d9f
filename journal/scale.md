# Scale and separate machines

Problem: everything had run on loopback or in the simulator with delays below 0.1 ms. The runs of
docs/scaling.md were the first with real round trips and with more than a few consumers.

## Method

One cluster of 128 machines ran the tree, four fault clusters (0, 1 and 10 ms, capped disks) and the loaded
host at once. A second one of 25 repeated the fault runs after the fixes. The tree figures are from the first
build. Faults were sent by a timeline on each machine and matched to the report's seconds.

## Findings

| Symptom | Cause | Change | Result |
|---|---|---|---|
| Leader kill at 10 ms: gaps of 283 and 444 ms; one of 168 ms at 1 ms | Followers start pre-votes 3.5 ms apart, which is less than the round trip, so several succeed and split the vote | A replica that grants a pre-vote defers, once per term | 143 to 166 ms. Simulator: 25 of 40 seeds split before, none after |
| 200 sessions took 33 s to open at 10 ms | One standby dial at a time per replica | Up to 8 | 2.3 s |
| Snapshots came in pairs, 10 ms apart | The snapshotter read `free_bytes` before the log writer had noticed the snapshot | It waits for `covered_index` | One each, in the simulator |
| One follower fed all of the leader's observers | Siblings had the same second parent | Each sibling has another | Unit test only |
| `status` listed observers as damaged | An empty disk starts so, and only voters are ever verified | The table shows no state for them | JSON and metrics still have it |
| subscriber-tree.toml did not finish its comparison in 30 s | 1,000 threads and 10 observers on the 3 background CPUs of dedicated mode (inferred, not profiled) | Compact threads above 64 subscribers | Verified |

Options for the split vote:

- Scale the 3.5 ms with the round trip. Not built: followers do not measure one, and they noticed the exit up
  to 20 ms apart in the logs, which reorders them anyway.
- Defer on every pre-vote. Not built: a pre-candidate that hears no response would suppress the others for
  ever. Hence once per term, which has its own scenario.

## What failed

- Subscriber lag between machines: their clocks differed by more than the lag, so most samples were 0.
- Summing `bytes_sent` of all sockets counted the tunnel twice. The leader's figures are the interface's.
- The cost of a child at 300,000/s. Between machines only about 225,000/s were accepted, so the figure is extrapolated from
  98,000/s. With everything on one machine, a later build with compact threads accepted only 26,000/s of
  300,000/s and refused the rest with `queue_full`.
- The first rerun used a build in which TLS peer connections were broken, and elected no leader.

## Open

One thread serves all of a node's children, which limits it to about 7 at the peak. That is near what a
10 Gbit/s link carries (11), so it stays. With 25 Gbit/s links, more stream threads would shrink the tree.

The 26,000/s above was a congestion collapse of compact mode. Each loop read about 1,500 requests and admitted 32,
so the queue never drained. Polling the sequencer up to 64 times in a row raised 19,000/s to 103,000/s (one
pair of 3 s runs on a busy host: 3 replicas, TLS, emulated, 100 connections, 300,000/s offered). It needs a
measurement on an idle host. `HotThreadTest.SequencerDrainsEachReadOfABurstWithoutQueueFull` is its regression test.
