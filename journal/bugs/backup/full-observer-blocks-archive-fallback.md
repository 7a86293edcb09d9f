# With one full observer, an audit did not use its archive

Found by an independent model tester of the clients and consumers.

**Symptom.** After the log had wrapped, `tail --results --archive D --from 1` failed, although the archive had the range.

**Cause.** The audit opened the archive only after `IndexNotRetained`, which is withheld while a full node may have the entry.

**Fix.** After one pass in which a node lacked the entry and none sent it, the audit looks for a newer snapshot or an archive,
and again each second. Neither skips anything, so it need not wait for the other nodes.

**Cost.** None.

**Test.** `FullObserverTest.AuditReadsItsArchiveAlthoughTheObserverRetainsTheEntry`.
