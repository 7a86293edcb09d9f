# A consumer crashed before its first entry

Found by the simulator.

**Symptom.** SIGSEGV in `EntryStream::leave_slow_source`.

**Cause.** A source sent a current heartbeat, and then its first entry when it was no longer current. The stream dropped
the connection, but still counted it as healthy.

**Fix.** The heartbeat has already tied that connection to the cluster's history, so the stream accepts the entry.

**Cost.** None.

**Tests.** In `FailoverTest`: `SourceThatWasCurrentOnTheConnectionServesTheFirstEntry`.
