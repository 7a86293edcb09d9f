# The order in which the sequencer reads its queues

## Problem

With [bundles](client-packets.md#bundles), the sequencer saturates before the workers. A load just above its capacity then had a p99 of 140 to 400 ms, and no overload
started for 200 ms or more. A trace of the controller's samples showed a mean input delay of 2 to 5 ms, while single requests had waited for 40.

The sequencer took the same number of requests from each queue. So the busiest worker's queue had the whole backlog, filled its 4 MiB, and dropped
requests. Their sessions recovered one packet per timeout, and kept the rest in their own buffers, where the leader measures nothing.

## Choice

A queue is skipped while another one's first request is over 250 µs older. The mean delay is then everybody's, and all queues fill together.
