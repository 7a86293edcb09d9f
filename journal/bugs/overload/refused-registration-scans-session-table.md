# A refused registration stalled all commits for a scan of the session table

Found by an independent model tester of the limits. With `max_sessions=524288` and 64 open sessions, a command beside a
registration that got `sessions_full` took 6,800 µs instead of 700.

**Cause.** `SessionEvictor` visited every slot of the capacity inside one poll of the sequencer.

**Fix.** Scans end at the highest slot that was ever used. A poll visits at most 256 slots in vain, for all its
registrations together. Later polls finish the scan, and keep up to 256 abandoned sessions for registrations, which check
each again. [bounded-steps.md](../../bounded-steps.md) has the other options.

**Siblings.** The expiry timer visited `max_sessions` × 40 ms / `session_timeout_ms` slots in one poll, which is 42,000
at the largest table and a timeout of 1 s. It now shares out its visits in the same way. Each applied registration
searched up to 16,384 bitmap words for the lowest free slot; with a second level it reads at most 258. A client agent visited
every connection slot for each leader notice, and for each reply while its output pool was full. It now has a bitmap of the
watchers, which it visits in bounded steps, and compares only the connections that have unsent replies.

**Cost.** A registration [waits for the scan](registration-refused-during-scan.md).

**Tests.** `SessionEvictorTest.*`, `WatcherSetTest.*` and `LargeSessionTableScenario.*`.
