# With one full observer, `archive --allow-gap` did not resume

Found by an independent model tester of the clients and consumers.

**Symptom.** After the log had wrapped, the archiver only logged "no node can serve the stream".

**Cause.** A node at `max_subscribers` was awaited without a limit, since it might retain the entry.

**Fix.** A full node now [says if it lacks the entry](../audit/full-observer-blocks-audit.md). That is not enough: its log often
starts a little earlier than the others', so the archiver would follow that start and never get a slot. With `--allow-gap` it
waits 3 s for a full node, as for a stopped one. Other consumers still wait for a slot, and skip nothing.

**Cost.** The gap can include entries that only the full node retains.

**Test.** `FullObserverTest.ArchiverPassesAGap`.
