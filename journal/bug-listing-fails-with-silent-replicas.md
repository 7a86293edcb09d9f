# The latest listing is "not retained" while a minority is silent

Found at 24f6fe1 by an independent model tester of the clients and consumers.

**Trigger.** Pause replicas 4 and 5 of five, write about 28,000 commands/s of 512 bytes, and run `ledger list` three times.

**Symptom.** With `segment_size_mib=16`, one of three listings exited 3 (`index_not_retained`) in each of 2 runs. With those replicas killed instead, all passed. The script uses 8 MiB segments, and depends on timing.

**Cause, by reading.** src/stream/remote_log.cc asks every replica in turn, and waits 2 s for each silent one after a majority has answered. src/audit/audit.cc then uses the 4 s old index, and does not retry once the snapshots have passed it.

**State.** Not reached: no fix was tried.
