# SIGKILL during startup marks an intact observer as damaged (open)

Found by an independent model tester of archives and observers, with repeated SIGKILL within 100 ms of the start. The next start logs
"is damaged". The observer still serves its entries. Version 0.2.0 has the same bug.

**Cause.** Each start of an observer saves a new incarnation id in `metadata` before the marker has it.

**Not fixed.** A fix changes either the marker comparison or when an observer takes a new incarnation id. Neither was attempted.

**Test.** `ExternalWriteTest.KnownIssueObserverThatIsKilledBeforeStoringItsMarkerIsDamaged`.
