# Two storage leads that showed no fault

Both are from independent model reviews. Nothing was changed.

**The race on `IORING_SQ_TASKRUN`** ([review.md](../../review.md)). With two writes in flight, the kernel may clear the flag after the second
completion has set it. That completion then waits for the writer's next system call or interrupt. It is late, never early or lost, so
no promise is affected. The writer now makes three system calls after each completion, which is when the flag can be lost, and each runs
the queued work. This is from reading, and was not reproduced.

**Page faults of hot threads in a rebuild** ([follower-faults.md](../../follower-faults.md)). One more rebuild, with 2,000,000 accounts on an
overloaded host, had none. The two earlier sightings remain untraced.
