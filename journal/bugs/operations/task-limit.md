# At the limit of tasks, a subscriber or a sync stopped the replica

**Found by.** Two independent model testers, of the code and of leads.

**Symptom.** One `flatlog tail` stopped all three replicas in turn. A lagging follower exited with "Operation canceled"
from a healthy disk.

**Cause.** The read-ahead thread and io_uring's workers start at their first use, and both failures were fatal.

**Fix.** Without the thread, the caller reads synchronously. A write or sync that was cancelled, interrupted, refused
with `EAGAIN` or short is repeated once with a blocking call. A device error is never repeated. A thread that cannot
start with the replica gives a clear error; that exception used to wait forever for the threads that had started.

**Cost.** The log writer blocks for such a write.

**Tests.** `LinuxDiskTest.ReadAheadWorksAtTheLimitOfTasks`, `RetryingBackendTest`.
