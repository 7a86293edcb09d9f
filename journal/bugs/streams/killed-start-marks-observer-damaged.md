# SIGKILL during startup marks an intact observer as damaged

Found by an independent model tester of archives and observers, with repeated SIGKILL within 100 ms of the start. The next start logs
"is damaged". The observer still serves its entries. Version 0.2.0 has the same bug.

**Cause.** Each start of an observer saved a new incarnation id in `metadata` before the marker had it.

**Fix.** An observer whose marker is current keeps its incarnation id, as a replica does. The marker's metadata sequence number still
reveals a copy from an earlier run. The fix has no cost.

**Tests.** In `ExternalWriteTest`: `ObserverThatIsKilledBeforeStoringItsMarkerIsIntact`, `ObserverWithACopyFromItsPreviousRunIsDamaged`.
