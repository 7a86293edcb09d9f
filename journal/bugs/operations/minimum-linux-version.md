# The manual listed kernels on which flatlog cannot start

**Found by.** An independent model tester of leads, who injected the errors of older kernels.

**Symptom.** `serve` advised lowering the capacities, and a client aborted with an uncaught exception.

**Cause.** `MADV_POPULATE_WRITE` needs Linux 5.14, and `epoll_pwait2` 5.11. The latter was first called on a background
thread.

**Fix.** The manual states both minimums, and both errors name them. The network tries `epoll_pwait2` on its creator's
thread. No such kernel was booted.

**Cost.** One short wait per network thread that starts.

**Tests.** `ResourceLimitTest.OldKernelIsAnErrorOfTheCaller`.
