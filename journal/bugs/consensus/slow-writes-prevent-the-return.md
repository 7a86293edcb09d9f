# A few slow writes prevented the return to a preferred voter

**Found by.** An independent model tester of the [fix for slow preferred voters](return-to-slow-disk.md).

**Symptom.** The preferred voter's writes took 40 ms for 0.1 s of every 4 s. It did not lead within 32 s. Before that fix, it led after 12 s.

**Cause.** Two successive slow writes restarted the whole `leader_return_delay_ms`.

**Fix.** Only slowness that lasts for `disk_stall_timeout_ms` restarts the delay. A shorter period postpones a transfer that is due until it ends.

**Cost.** Such a period may begin during the transfer, which then waits for up to three slow writes.

**Test.** `SlowMinorityScenario.ShortPeriodsOfSlowWritesDoNotPreventTheReturn`.
