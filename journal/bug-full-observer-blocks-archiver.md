# With one full observer, `archive --allow-gap` does not resume

Found at 24f6fe1 by an independent model tester of the clients and consumers.

**Trigger.** 3 replicas, 2 observers, `max_subscribers=4`. The log wraps while the archiver is down. Four `tail` processes fill one observer. Start the archiver with `--allow-gap`.

**Symptom.** For 40 s it only logs "no node can serve the stream"; the archive has 3,056 bytes, against 22.9 MB in the control. 2 of 2 runs.

**Cause.** src/stream/entry_stream_failover.cc leaves a full node undecided without a time limit. docs/stream-protocol.md describes that rule, but long-lived subscribers keep a node full indefinitely.

**State.** Not reached: no fix was tried.
