# The stalls that nothing hides

Times are in µs, at the peak on `emulated`, which is not durable, on quiet 32-vCPU AMD EPYC machines unless noted. Variants [alternate within one run](median-and-serial-step.md#method).

## Problem

With `thread-stalls.toml`, p99.9 was 1,950 against 0.3.0's 1,450. The pause between the leader's polls [had been turned off](commit-latency.md#what-the-pause-bought) for the median, and
the *share*, the part of its thread's time that the sequencer is inside a poll, had become 60 to 75%.

A stall of 2 ms inside a poll puts about 1,000 requests over 400, and a p99.9 has room for 30 per injected stall. With ten threads, p99.9 therefore rises steeply with any share above 30%.

## Fewer polls

| Option | Share | Polls per second | Change of p50 |
|---|---|---|---|
| None | 69% | 239,000 | |
| An acknowledgement or a local write starts a poll only if it completes a majority | 67% | 193,000 | +0.9 |
| That, and a request starts none within 2.5 of the last poll; 5; 7.5 | 61%; 57%; 56% | 157,000; 124,000; 111,000 | +3.1; +4.0; +5.3 |
| A pause of up to 8 for all input | 45% | 69,000 | +16 |
| The same with up to 12, in separate runs | 36 to 42% | 57,000 to 72,000 | +19 to +23 |

I expected the second and third rows to give a low share for free, since they never delay a commit. But a command costs over 1 inside the poll, so the commands alone take 35%.
A profile put 10% of the polls' time on the load of the previous entry's id in `send_append`. A private copy changed nothing, so that load probably waits for earlier stores.

## A faster recovery

On a development machine, the sequencer stopped for 2 ms inside a poll, 40 times per variant. The figures are the median stall's.

| Option | Requests over 400 | The 400th slowest | The slowest |
|---|---|---|---|
| None | 806 | 1,304 | 2,558 |
| A poll admits 16 requests per queue instead of 64; 8; 4 | 775; 825; 817 | 1,308; 1,374; 1,356 | 2,327; 2,256; 2,212 |
| A repeat that has waited gets no reply | 807 | 1,308 | 2,556 |
| At most 4 replies per send | 821 | 1,351 | 2,591 |
| Workers send a backlog of replies before they read | 802 | 1,322 | 2,542 |
| No retransmissions, as a bound | 803 | 1,315 | 2,586 |

The workers need 0.8 per reply, so no order of the work moves the middle of a stall's requests. Smaller polls help only the first ones, and their cost at high rates was not measured. None was kept.

## The choice: pause only on a noisy host

The pause costs every request, and pays only where threads stall. So the leader's spinning threads count their loops of over 1 ms, and it pauses while they have more than three per second.
Counting only the stalls inside polls would need no shared counter, but would take 15 times as long to see a noisy host. The log writer's thread is left out, since a submission may block.

Three alternating rounds of `thread-stalls.toml`, with the seeds 7, 8 and 9 and 15 s of stalls. The first run of 0.3.0 had 2.2 s of steal time, and the others at most 0.4 s.

| | p50 | p99 | p99.9 |
|---|---|---|---|
| 0.3.0 | 130, 118, 114 | 250, 223, 210 | 1,761, 426, 668 |
| `sequencer_pause_us = 0` | 100, 93, 92 | 201, 188, 185 | 1,835, 1,753, 1,876 |
| The default | 122, 112, 115 | 230, 231, 212 | 465, 1,221, 444 |

It also helps against real noise. On a development machine whose other work preempted the threads, 6,800 and 10,300 requests per million took over 1 ms without a pause, and 4,500 to 8,500 in four variants with one.
The price is that such a host has the longer median too.
