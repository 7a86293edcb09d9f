# The order in which the sequencer reads its queues

All runs of the new code had grouped gateways, whose sessions share datagrams, unless they are labelled as separate.

## Problem

With [bundles](client-packets.md#bundles), the sequencer saturates before the workers. A load just above its capacity then had a p99 of 140 to 400 ms, and no overload
started for 200 ms or more. A trace of the controller's samples showed a mean input delay of 2 to 5 ms, while single requests had waited for 40.

The sequencer took the same number of requests from each queue. So the busiest worker's queue had the whole backlog, filled its 4 MiB, and dropped
requests. Their sessions recovered one packet per timeout, and kept the rest in their own buffers, where the leader measures nothing.

## Choice

A queue is skipped while another one's first request is over 250 µs older. The mean delay is then everybody's, and all queues fill together.

Rejected unbuilt:

- **One queue for all workers.** The producers would contend at the peak too.
- **Clients report their own wait.** One gateway behind a bad link could then start an overload for all.

## What else hid the queue

Single runs on a noisy 32-vCPU host, with 2,000 connections on `emulated`, unless noted. Times are in ms.

| Finding | Evidence | Change |
|---|---|---|
| A session with 32 unsent requests moved to TCP, and stayed while any request was unanswered. Its small writes cost more than bundles, so the generator fell further behind and more sessions moved | One stall at 2,600,000/s left a p99 of 142 | It waits for its replies and returns, once at most 16 requests are left |
| Datagrams alone are no cure: the windows of the busiest sessions hid the queue for good | Without the move to TCP, p99 was 2,100 and no overload started | The move stays |
| The allowance for a disk, 16 times the median commit delay, also excused an input queue | Model, 1.5 times the capacity: p99 20 for 100 ms, with the input target of 1.75. Both changes: 12 for 60 ms | It applies only to the commit delay |
| A session spaced its packets by four queue delays, also in an overload | p99 from the submission to the leader's socket was 3.5 to 3.8, and 0.04 without | No spacing with bundles while it is throttled |
| Each fall of the interval moved the sessions' phases together | 1 Gbit/s: 36 to 446 requests per ms, and 137,000/s committed. With jitter: 128 to 174, and 145,000/s | Each limited request is delayed by up to one interval, which does not add up |
| The bound against clients that ignore the interval lowered it while the first replies were under way | 1 Gbit/s, from 100,000 to 3,000,000/s: the interval fell from 4.0 to 2.2, where 13 was right | The bound only stops a rise |
| The leader refused requests that had kept to an earlier, shorter interval, after their wait | 9,000 to 27,000 refusals in 0.7 s, with a median of 6 | It enforces a rise only after 8 ms and two delays |

## Results

Three alternating runs of 3861daef and of e1d03e22, which also has the other changes of that time, such as bundles of 8,900 bytes. The workloads are those of
`docs/reference/performance.md`. The hypervisor stole 0.02 to 0.9 s per run. Each cell has the three runs, in order.

| Case | 3861daef | Grouped gateways | Separate gateways |
|---|---|---|---|
| 300,000/s for 0.5 s, in the layout for high rates: p99 | 0.19, 0.18, 0.18 | 0.21, 0.18, 0.19 | |
| 1,200,000/s: p99 | 2.26, 2.05, 2.11 | 2.00, 0.53, 0.68 | 3.00, 1.49, 2.25 |
| The generator's lag there, p99 | 0.88, 0.85, 0.55 | 0.06, 0.06, 0.07 | 0.93, 0.61, 0.66 |
| 3,000,000/s: `ok` p99 | 98, 49, 342 | 7.9, 6.3, 21 | 20, 23, 23 |
| Millions committed per second | 1.71, 2.04, 2.19 | 1.81, 1.90, 2.24 | 1.84, 2.37, 2.03 |
| p99 of all `busy` | 33, 21, 296 | 0, 0, 10 | 0, 0, 0 |
| The generator's lag there, p99 | 11, 19, 11 | 0.13, 0.23, 0.53 | 5.7, 12, 11 |
| 1 Gbit/s: `ok` p99 | 14, 23, 20 | 19, 9.9, 10 | |
| Thousands committed per second | 137, 122, 120 | 156, 148, 147 | |
| The leader's `busy` p99 | 67, 28, 31 | 134, 90, 19 | |

**The gain at 1,200,000/s is that of bundles,** and separate gateways have none. The gain in the overload holds for them too, although their phase lasted only 1.5 s.

Each change by itself, in single runs on a host with 0.4 to 4.3 s of steal, with bundles of 1,400 bytes. They are of the second after the first 0.3 s at 3,000,000/s, with 4 workers and 12
generator threads of two groups each.

| Variant | `ok` p50 / p99 | Millions per second |
|---|---|---|
| All changes, twice | 2.1 / 5.2, and 2.2 / 6.0 | 2.20, 1.80 |
| Queues in equal turns | 1.9 / 7.9, with 13,569 retransmissions instead of 38, and a leader's `busy` p99 of 57 | 1.95 |
| No return from TCP | 2.4 / 6.6, which is within the noise | 1.94 |
| No bundles | 1.1 / 3.2 | 0.52 |
| An input target of 1.75 | 3.1 / 6.5 | 1.91 |
| Spacing of packets while throttled | 3.6 / 10.5 | 2.06 |
| **The benchmark's** earlier layout: 7 workers, and 9 threads of four groups | 4.5 / 12.1, of which the generator's lag was 1.2 / 5.4 | 1.92 |

The benchmark's present layout, 5 workers and 11 threads, had 3.5 / 9.6 there. It was chosen before bundles grew to 8,900 bytes. The generator now has time to spare, so more workers may commit more.

## Tried without gain

- **Halving the congestion window only when a retransmission is answered first.** That is no proof of a loss: after a pause, both copies wait in different sockets, and
  either can win. The window fell as before, so it was not committed.
- **A jitter that adds up,** a random walk of the phase, smoothed as well but changed a session's rate by 3%.
- **A proportional gain of 1 instead of 0.6** lowered the model's steady p99 from 2.9 to 1.9, but an overload of two gateways then had a p99 of 440.

## What still stands in the way

- **The start.** A burst of 4 ms is no overload, and what has arrived by the detection must be committed. At 1.5 times the capacity that is about 10 ms of work. At 20 times it
  was 7,755 entries, or 52 ms of a 1 Gbit/s link, whose queue then drops replies.
- **Stalls.** A saturated sequencer has no spare capacity, so each stall of the host delays all requests for several times its length. In one trace it ran at a quarter of its speed for
  25 ms, and the input delay reached 20.
- **An estimate that stays too high.** In one of the three runs on the link, the median stayed at 9.8, and p99 fell from 12.7 to 9.8 within 2 s. That is the decay of a revised unloaded delay. The guess is that refusals filled the link at the
  start, so the delay stayed while the rate fell. Four traced runs did not repeat it. In the model, a round trip of 5 ms for 120 ms of an overload leaves a p99 of 10. Requiring a larger fall of the rate changed nothing, and a longer
  duration only moved the threshold.
- **Few connections.** Flow control keeps the backlog of up to eight connections per client agent in their own buffers. A bulk load with a full window looks the same, so they are still not refused.
