# Telling an overload from a stall or a slower path

This revises the detector and two parts of the controller of [admission by measured delay](overload.md). Model figures are from
`tests/simulation/overload_model.h`. Real ones are from a 32-vCPU machine with five replicas, 2,000 connections and the peak's mix, on
`emulated`, which is not durable.

## Problem

The first design refused too much, in four ways. Each now has a test that the first design fails.

| Fault | In the model, before | Now |
|---|---|---|
| A round trip that rises by 30 ms within 0.1 to 3 s | Up to 22,918 refusals at 30,000/s | None |
| A constant commit delay of 400 ms | 140,165 of 150,000 refused | None |
| Random stalls and dips of up to 25 ms, a quarter of the time | Refusals | None in 29 s |
| A gateway at a fifth of its share, with a disk stall of 5 ms every 400 ms | 2 to 68 refusals in 4 s, if a link or disk was the limit | At most 1% |

It also never refused fewer than 12 clients, and took up to 60 ms to detect a surge after a fall of the load. Its detector had five
separate allowances: for stalls, idle times, deficits, dips and the typical delay.

## One deficit

At an unchanged load, a request's delay equals the time by which the served requests are behind the usual rate. That holds whether the
leader, a disk or a worker stopped or slowed down. If the clients stopped, the same figure bounds their burst. So one deficit replaces four
allowances. It is computed when a queue starts, from the last 64 ms, so a fall of the load is forgotten after 128 ms.

- **Wrong: the usual rate from the same window.** After a rise of the load, the window's first half looked like a deficit of 12 ms. The rate
  now comes from the window before.
- **Wrong: holding the deficit's peak for the whole queue.** On a thread with rounds of 2 ms, an old peak hid a surge for 200 ms. The sessions moved to
  TCP meanwhile, and p99 was 30 ms instead of under 20. The peak now decays.
- **Wrong: the minimum of single samples as the standing queue.** With one queue in the UDP socket and another in the connections, some samples
  saw only the shorter one, and no overload ever started. The meter now averages over the last samples, by request.

## Growth

A commit delay that rises at 5% of the elapsed time and an overload of 5% give the same measurements. The detector tolerates 8%, and
needs faster growth in two periods in a row. The cost is that commits which fall behind by less queue for up to 200 ms, once, and a
lasting loss of capacity is detected after 160 to 240 ms instead of 60.

**Not built: holding requests to measure the unloaded delay.** That would separate the two cases without a refusal. But with a round
trip of 100 ms it holds 60,000 requests at the peak, which overflows the queues.

Growth is also what separates a few open-loop clients from a few that fill their windows, so it is the one rule that applies to fewer
than 12. It first applied as it does to many, which refused a window of 500 ms that was sent at once, and windows that fill slowly. So
the entries in flight must grow too, and the delay must exceed 200 ms. Up to eight connections of one client agent are paused by flow control, so their queue is in their own buffers, and the leader
sees no growth. There, an open-loop client differs from a bulk load only in its window, which stays its bound.

## Light connections

Three things refused them: the periodic drains, the limit of the entries in flight, and the client's pacer, which restarted with no
saved share whenever a quiet gateway learned the interval again.

- **Tried: no limit for requests within their share.** The backlog of an overload's start then drained only by the interval. On the model's
  slow link, p99 stayed above 100 ms for 300 ms, instead of 45 ms for 100. A stronger proportional term and no saved shares at the start still left 9 ms after 300 ms.
- **Chosen: the limit exempts connections whose mean gap is two intervals or more.** The gaps from before a surge first exempted nearly
  everybody: a real 1 Gbit/s run had a p99 of 105 ms at its start. The exemption now begins after four intervals.
- **The drains are gone.** The unloaded delay is the minimum, and rises only if the delay stays while the rate falls by a quarter. A rule
  that used only the delay's duration took a slowly draining queue for the path, and kept 49 ms.

## Goodput

The workers' capacity depends on the queue, because clients and workers batch by it: about 1,100,000/s at a median latency of 1 ms, 1,600,000/s at 3 ms,
and 2,000,000/s at a p99 of 20 to 50 ms. So the input delay's target is 1.75 ms instead of 0.75.

On a host with 10 to 25 s of steal per run, a controller that followed the mean delay settled at 640,000 to 950,000/s, because stalls alone
kept the mean at its target. The integral term now follows the minimum over one to two lags. The model did not reproduce that loss, and no host as
noisy was measured afterwards, so this change is reasoned and not shown.

When the interval limits only a few connections, the rate follows it weakly, and a mild overload oscillated between 2 and 7 ms. The gains now rise
as the limited fraction falls. [Client packets](client-packets.md#results) has the real runs.
