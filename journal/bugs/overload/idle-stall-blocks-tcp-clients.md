# Takeover did not hide the stall of an idle worker

Found by an independent model's review. In 9 to 23 of 40 stalls of `hot-client-0`, its TCP clients waited for the end of
the stall.

**Cause.** An idle worker spends much of its time in `has_input`, which held a lock on the agent's epoll instance. The
thread that took the agent over then found no input. The lock cannot simply go, because a second caller would sleep on
the kernel's mutex.

**Fix.** `has_input` has an epoll instance of its own, and answers true while another thread is in it.

**Cost.** Each client connection has two epoll watches. Adding or removing one can still wait for a thread that is
stalled inside the kernel's mutex.

**Tests.** `ConnectionTest.ThreadThatStallsInAnInputCheckHidesNoInput`.
