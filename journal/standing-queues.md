# One control for every queue

This replaces [admission by measured delay](overload.md) and [its detector](overload-detection.md). Model figures are from `tests/simulation/overload_model.h`, at a tenth of
production's rates and gateways. Real ones are from a shared 32-vCPU machine with five replicas and 2,000 separate gateways, on `emulated`, which is not durable. Times are in ms.

## Problem

The leader inferred an overload from four signs, and stated a request interval. It could not see a queue [in the network](bugs/overload/saturated-link-queues-silently.md),
[in a paused connection](bugs/overload/few-connections-queue-silently.md) or [among queries](bugs/overload/slow-queries-queue-silently.md). A rate also bounds no queue: when the
capacity fell, the wait grew until the next interval arrived through that same queue. And it refused idle sessions, which narrowed a promise.

## Choice

Each session limits its unfinished requests. A limit of requests bounds the queue by itself, needs no feedback to stop, and is never 0. The leader has the same detector,
because it has 2,000 times the samples, and refuses only clients that have no limit.

| Option | Why not |
|---|---|
| Refuse while the oldest request is older than a threshold | Unbuilt. A session then accepts for that time and waits for the replies, so the delay is the threshold times the overload's factor |
| CoDel's interval alone, 100 ms | Unbuilt. It refuses the backlog of a 40 ms stall from 72% of the capacity on, and the first 150 ms of a surge decide its p99 |
| Credits from the leader, as in Breakwater | Unbuilt. The leader does not see the network |
| Only the sessions detect | A session with 1,500 requests/s needs about 100 ms to tell a surge from a dip |
| A limit whenever a queue stands | It refuses pipelined callers, whose queue stands by choice. Their backlog never rises twice, so the limit waits for four rises |

## What went wrong

| Fault | Evidence | Change |
|---|---|---|
| A delay above 200 ms counted as a queue | Model: a round trip of 250 left 10 to 50% of the goodput for seconds | Only growth after the first step counts, or an overflow |
| Two rising periods counted as growth | Model: 173 refusals when writes went to 40. Simulator: refusals with writes of 150 | The growth must reach 50, plus twice the gap between completions |
| The leader took the top of a spike for the path | Model, a quarter of the capacity: p99 600 for 3 s | The delay must be steady for three times its length |
| The leader refused all late requests above a share of the present rate | Model, saturated workers: the goodput fell to 2% | The share is one of the overload's highest rate: 49% |
| The leader's refusals hid the queue from the sessions | Model: it refused 15,000/s for good | A refusal counts as a rise |
| The leader's target applied to the whole delay | 3,000,000/s: its own queue vanished, it stated no target, and p50 was the sessions' own 10 | It applies to the leader's part |
| A large surge was seen only after its delays had grown | Model, ten times the network's capacity: p99 1,624 | A session also predicts the wait from its backlog: 705 |
