# An immediate restart failed the memory check

**Found by.** An independent model tester of leads.

**Symptom.** A killed replica of 5.2 GiB found 1,971 MiB available at its restart.

**Cause.** The memory holder frees the old address space after the process was collected, and the check read the figure
once.

**Fix.** The check repeats until the memory suffices, or has not grown by 64 MiB for 2 s.

**Cost.** A start that lacks memory fails 2 s later.

**Tests.** `ProcessMemoryTest.CheckWaitsForAsLongAsMemoryIsBeingFreed`.
