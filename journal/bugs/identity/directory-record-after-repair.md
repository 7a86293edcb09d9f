# The directory record rejected a repaired directory

**Found by.** An independent model tester of the check after external writes.

**Symptom.** A running node noticed a corrupt last batch header, saved a snapshot and cleared its warning. Its next
start was damaged: "it is not the directory on which this replica last ran".

**Cause.** The alarm stores the durable end of the log in the directory record, and nothing cleared it. The readable log
ended before that position.

**Fix.** A check that passes clears the position. The paths then lead to the open files again, so the record says what
it would have said without the alarm.

**Cost.** One more write of the record after each alarm.

**Tests.** `DirectoryCheckTest.CorruptLastHeaderThatTheRunningNodeRepairedIsNoDamage`.
