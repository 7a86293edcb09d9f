# Scale and separate machines

Problem: everything had run on loopback or in the simulator with delays below 0.1 ms. The
[runs of 0.1](scale-runs.md) were the first with real round trips and with more than a few consumers.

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

## Round trips of a failover (0.1.2)

Problem: with 10 ms of added delay (a round trip of 23 ms), a leader kill cost 143 to 166 ms. Log statements at each
stage showed six serial round trips on the new leader: the dial that confirms the exit, the pre-vote, the vote, the
first commit, the notice with the client's resend, and the command's commit. Two need not be serial.

Four clusters of six 2-core machines ran at once, as [scale-runs.md](scale-runs.md) describes. The two builds alternated on the same
machines, three runs each, with one gateway build. Cells are the median gap in ms, before and after. Steal, summed over
a gateway's two CPUs, was 1 to 30 s per run of 78 s, so only the 10 ms column resolves one round trip.

| Change | Fault, samples per side | No delay | 1 ms | 10 ms | Capped disks |
|---|---|---|---|---|---|
| e5d639c: announce the leader during its first commit | Kill, 3 | 39, 39 | 58, 56 | 156, 135 | 51, 55 |
| | Transfer, 7 to 9 | 28, 27 | 31, 29 | 113, 88 | 49, 49 |
| | Partition, 3 | 137, 127 | 147, 116 | 290, 212 | 136, 144 |
| 2c9bd86 with 76ff50b: pre-vote during the dial | Kill, 51 | 31, 32 | 45, 40 | 131, 110 | 59, 76 |
| 0.1.1 against 76ff50b | Kill, 3 | 33, 32 | 48, 45 | 147, 119 | 88, 62 |
| | Transfer, 6 to 9 | 26, 25 | 28, 29 | 108, 88 | 38, 43 |
| | Partition, 3 | 136, 132 | 160, 124 | 263, 289 | 138, 123 |

- Each change gains one round trip. All of these runs verified, with no miss and one term per election.
- The capped kill got worse with the pre-vote change. The difference is the candidate's write of its vote (median 10 and
  30 ms), which probably depends on the phase of the disk's throttle. An earlier, incomplete series had the opposite
  order (70, 54).
- The partition at 10 ms shows no reliable gain. Its first commit took one round trip in one set of three runs and about
  three in the other three sets, on either build. Suspected, not traced: the partition reaches the machines at
  different times, so logs differ, and the leader needs a rejection and then a resend on a cold TCP connection. Not
  tried: starting `next_index` at the commit index, which would avoid the rejection.

The first version of the pre-vote change reported the close of either connection to the leader, and failed
`LeaderCrashOnASlowNetworkSplitsNoVote` on seed 32. An append on the other connection followed the close and cancelled a
pre-vote to which the others had deferred. All waited for a timeout, and then split the vote. 76ff50b reports only the
connection that carries the appends. Simulator, 1,000 seeds, mean time from the crash to a new leader in ms, with split votes:

| One-way delay | Serial | Either connection | The appends' connection |
|---|---|---|---|
| 10 to 14 ms | 115.4 (0) | 90.6 (1) | 91.0 (0) |
| 10 to 10.5 ms | 98.5 (0) | 78.1 (0) | 78.1 (0) |
| 1 to 3 ms | 23.6 (0) | 18.9 (0) | 19.2 (0) |
| 20 to 100 µs | 7.0 (0) | 7.0 (0) | 7.0 (0) |

One series was discarded, because its load started late and outlasted the replicas. It showed that the verifier rejected
a correct `unknown_hold` after an outage, which ae681c7 fixes.

The loaded 2-core machine ran once each around e5d639c, before 76ff50b and at it: gaps of 60, 77 and 59 ms, no election.

## Follower faults with a disk per replica

Question: on one host these faults raise the p99 from about 1 ms to 3 ms or more. Is that the shared device?

The client's latency cannot answer it. [scale-runs.md](scale-runs.md) has the three runs (the first just before 76ff50b, the others at
it): the median ratio was 0.72 to 1.10 for every fault, but the network's own p99 of 20 ms would hide 2 ms. So the third run
also sampled `write_latency_seconds` of the replicas without a fault, during each window and for the 5 s before it:

| Fault | Mean write before, µs | During | Over 2 ms before | During |
|---|---|---|---|---|
| Pause | 423 | 412 | 1.6% | 1.2% |
| One killed | 414 | 413 | 1.6% | 1.4% |
| Two killed | 458 | 457 | 2.2% | 1.9% |
| One partitioned | 398 | 392 | 1.3% | 1.3% |
| Two partitioned | 445 | 453 | 1.9% | 1.8% |
| One slow disk | 402 | 402 | 1.4% | 1.2% |
| Two slow disks | 411 | 397 | 1.4% | 1.3% |
| One slow link | 422 | 400 | 1.5% | 1.1% |
| Two slow links | 365 | 363 | 1.0% | 1.0% |
| Leader's slow disk | 407 | 402 | 0.8% | 1.0% |
| Rebuild, once | 841 | 666 | 7.2% | 4.6% |

With their own disks, the healthy replicas' writes do not slow down, although they serve the catch-up. That agrees with
the shared device as the cause. It is no proof: the rate was a tenth of the peak, and no run shared a device on these machines.

In the first run, two rebuilds overlapped with the next three or four faults. One of those explains the window of 18 s for two partitioned
followers. The four rebuilds took 74 to 123 s. Two replayed the log, and two installed a
snapshot of 174 MB.

## Unexplained

- An earlier run with 100 million accounts at 30,000/s had 5 elections and 66,587 misses. Two followers had been killed and
  were still loading their state. 16 s after the kill, the leader had no quorum for 100 ms, stepped down and was reelected,
  five times in 5 s. Followers kept missing heartbeats for 25 s more, after all five were back. That suggests the leader's
  machine or network, but the run had no probe. Its other two such windows were normal (p99 29 and 44 ms). Five repeats on those machines
  had no miss or election, though two had 2.0 and 2.2 times the p99. The 11 windows above had none either.
  [failure-detection.md](failure-detection.md#five-re-elections-with-three-of-five-replicas) traces the mechanism.
- In six preliminary runs of 0.1.1, one kill and one partition took two elections (gaps of 143 and 388 ms). That did not
  recur in the 72 runs of the first table.
