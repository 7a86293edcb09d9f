# Naming the cause of a stall

**Problem.** An independent model tester injected five causes of a 40 ms spike into 0.3.0: a paused leader, paused followers, slow peer links, a slow client link and slow
disks. None left a log line. A paused leader and a slow link moved the histograms alike, and paused followers looked like slow disks. The budget was 2% of p50.

## Options

Only the chosen ones were built.

| Question | Choice | Rejected |
|---|---|---|
| What is recorded | Only the exceptions: gaps between polls, and writes and applies above twice their median. | A trace of every batch on every hot thread, and a background thread that analyzes it. That is millions of stores per second, in every hot loop, for evidence that is summed anyway. |
| What a follower knows | The leader asks after a stall, with the ages of the period. The request takes as long as the entry did, so no clocks are compared. A voter that does not answer had no part in the commit. | Times in every acknowledgement: bytes on the limiting link, and a paused follower sends none. Reports pushed after each local delay: a chronically slow minority would send them constantly. |
| Who names the cause | The leader, so that the log and the metrics have it too. | The command, by joining all nodes' records. |
| The limit | Twice the median plus `stall_threshold_us`. | A fixed 1 ms, which makes every commit of a slow disk or a distant site a stall. |
| Blaming a follower | Only if the voters without a delay were no majority. | Any delay at that time, which blames the minority that the quorum hid. |
| The clients' network | A gap in steady traffic that is followed by retransmissions or a catch-up. | Any gap, which reports each pause of a batch job. Send times in requests need a new protocol and synchronized clocks. |
| A failover | The new leader records the time since the old one's last request. | Nothing: the retries commit quickly, so the longest stalls would have been the only invisible ones. |

## Wrong guesses

- Lost datagrams were first named `leader_queue`: the later requests of a session wait in the leader for the retransmission. Admission now reports that wait.
- Remembering only the longest such wait misnamed one stall in two simulated runs. The last 16 are kept.
- The scenario of lost requests expected 40 ms within 4, and failed when another change moved its schedule. The gap ends with a retransmission, up to 32 ms later.

## Results

On three real processes at 5,000 commands/s, one run named all five causes, with their replicas, and a failover. The client's fault was a pause of its process. Beside two voters of
0.3.0, a paused leader was named, and paused followers were `unknown`. [The last section](#the-cost-at-the-peak) has the cost.

Not built: a trace file, run-queue delays and page faults per stall, and the timing of queries.

## The cost at the peak

At the [peak](../docs/reference/performance.md) on `emulated`, which is not durable, the recorder's functions had 1.4% of the samples of the leader's spinning sequencer thread in `perf record`, and
under 0.1% of a follower's. On a 32-core AMD EPYC virtual machine, the quietest runs of `workloads/peak.toml`'s traffic had a p50 of 98 and 102 µs with it, and 106, 109 and
112 µs without. On a host that lost a quarter of its CPU time, p50 was 135, 155 and 198 µs with it, and 117 to 124 without. So the cost is not established.
`--set stall_threshold_us=0` repeats the comparison.

Separate runs cannot resolve 2%, so the recorder was then switched on and off [within a run](median-and-serial-step.md#method), on a quiet machine. Four pairs in three runs had a p50 of 98.1, 98.1, 90.3 and 90.9 µs with it, and 98.1, 98.3, 90.1 and 90.7
without: at most 0.3%.
