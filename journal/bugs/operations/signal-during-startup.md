# SIGTERM during startup ended `serve` by the signal

**Found by.** An independent model reviewer, from the code.

**Symptom.** The exit status was 143 instead of the documented 0. While the disks were opened, the signal had no effect.

**Cause.** The signals were blocked at first, and had their default action during recovery.

**Fix.** A thread waits for them during the whole startup, and exits with status 0, which is as safe as a crash.

**Cost.** None.

**Tests.** `DaemonTest.SignalDuringStartupGivesStatus0`.
