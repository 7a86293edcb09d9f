# One thread layout for any number of CPUs

Five replicas with the load of `peak.toml` on the `emulated` profile, which is not durable, on the quiet 32-vCPU machine. That machine is a new one for each
series, and they differ by up to 30%, so compare within a table. Latencies are the client's p50 / p99 in µs. [threading.md](threading.md) has the earlier options.

## Problem

Compact mode ran every agent but the log writer on one thread, on any host. That thread saturated at 105,000 to 116,000 commands/s, since a request and its reply cost
about 9 µs on loopback. Dedicated mode had the opposite fault: it spun on 6 of 8 CPUs. On separate machines whose network needs two CPUs in the kernel, it
committed half as much as compact mode.

## Design

Both modes now fill one `ThreadLayout` from the number of I/O threads, and `ThreadRuntime` assigns the agents by it. The modes differ in pinning, in sleeping, and in takeover.

- **The log writer's thread runs a worker if there are few.** On 2 CPUs, a third busy thread would wait for time slices of milliseconds. Workers are interchangeable, so the others
  read its socket while a submission blocks. Its client agent runs elsewhere, because nothing would read those connections.
- **A sleeping thread is woken only for queued input** (`Agent::has_queued_input`). The former rule, a wake-up after any work, would cost a system call per thread and loop.
- **Replicas that share a host and its whole affinity mask keep one worker.** Such a process cannot know how many clusters use the host, and tests run many.

Not built: symmetric threads that each try the sequencer's lock. They need no wake-ups, but a preempted holder makes the others spin.

## Small hosts

Each replica ran under its own `taskset`, and the generator spun on nine other CPUs. One run of 2 s each:

| CPUs | Layout | Offered | Committed | Latency |
|---|---|---|---|---|
| 2 | One worker, as before | 150,000/s | 105,000/s | 3,523 / 22,282 |
| 2 | Workers on both threads: chosen | 150,000/s | All | 733 / 2,277 |
| 2 | The same | 220,000/s | All | 2,277 / 8,061 |
| 2 | The same, with the shortest time slice | 150,000/s | All | 893 / 3,146 |
| 4 | One worker, as before | 300,000/s | 116,000/s | |
| 4 | One worker thread, and the log writer's | 300,000/s | 285,000/s | 2,089 / 8,651 |
| 4 | Two worker threads, and the log writer's: chosen | 300,000/s | All | 696 / 2,163 |
| 4 | The same, with the shortest time slice | 300,000/s | 298,000/s | 836 / 17,695 |

So leaving a CPU to the kernel does not pay on four. From five CPUs, the threads are fewer than the CPUs.

With TLS, five spinning threads had 249 / 746, and six with three workers 293 / 477. Neither approaches 250 µs, so `auto` no longer spins below 12 CPUs. `dedicated` still does, on five of eight.

## Large hosts

The aim was at most 8 spinning threads, since a bare probe lost only 2 µs with 4 workers and 2 peer threads. Three alternating runs of 3 s, with the changes of [commit-latency.md](commit-latency.md):

| Workers + peer threads | Spinning | p50 | p99 |
|---|---|---|---|
| 4 + 2 | 8 | 124, 120, 125 | 256, 238, 249 |
| 4 + 2, and a worker on the log writer's thread | 8 | 114, 119, 123 | 219, 262, 237 |
| 6 + 2: chosen | 10 | 114, 109, 115 | 216, 208, 222 |
| 6 + 4, as the benchmark had | 12 | 116, 114, 118 | 219, 239, 233 |

**The aim is missed by choice.** 4 + 2 was the default for a few commits, and these runs reversed that:

- On `disk`, replies come in bursts. p50 was 778 against 729 with 6 + 4, in one pair.
- On a slower machine, four workers were saturated: four runs had a p50 of 146 to 244, with up to 66 before the append and after the commit, instead of 12. 5 + 1 saturated the peer thread instead, at 163.
- A fifth worker on the log writer's thread recovers half of the loss, but each burst of replies then delays the leader's next write, which a bare majority waits for.

Six `leader_cpus` still select the layout of 8. Four peer threads gain nothing over two: they send smaller batches more often, which the followers pay for.

One result is open. With two followers killed, one run of 4 s had 117 / 823 with 4 + 2, and one had 109 / 227 with 6 + 4. The pair was not repeated, and 6 + 2 was not run, so it may be
the host, the workers, or a peer thread that serves a dead follower beside a live one.
