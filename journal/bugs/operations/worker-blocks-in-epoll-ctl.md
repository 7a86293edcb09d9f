# While clients reconnected, dedicated workers blocked on each other's epoll mutex

Found by an independent model tester of the system's limits.

**Symptom.** A few times per minute of a reconnect storm, a `hot-client` thread slept in `__mutex_lock` below `epoll_ctl` or
`epoll_wait`. A trace of the peak with TLS and 1,000 reconnections per second had two such stacks in 8 s.

**Cause.** Any worker calls `has_input` on another agent's second epoll instance. A flag excluded other such calls, but not the
`epoll_ctl` of the thread that added or removed a connection. Both take one kernel mutex, so a preempted thread blocked the other.

**Fix.** Every call on that instance takes the flag, and none waits for it. An addition or removal that finds it taken is queued, and a
later `wait_readable` applies it. Meanwhile `has_input` returns true, so no input is missed and further checks cannot starve the queue.
A released socket stays open until it has left the instance, because its `close` on the background thread would take the same mutex.

Rejected: spinning on the flag, which stalls for as long as sleeping does; and leaving the changes to the background thread, which is
preempted far more often while it holds the mutex.

**Cost.** One load of a flag per `has_input` and per `wait_readable`. A close can be delayed by the length of another worker's stall.

**Test.** `InputCheckTest` stops a thread inside `has_input`.
