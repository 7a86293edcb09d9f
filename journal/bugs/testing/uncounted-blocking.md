# Blocking in a follower's sequencer was not counted

Found by a model's review of the loosened tests. Since 5ffb08d a follower's sequencer runs on `disk-log`, none of whose
context switches were counted, by the node or by `trace_hot_path.py`.

**Cause.** The exemption was meant for the submission of a write, and covered the whole thread.

**Fix.** The back ends enclose that system call in a `WriteSubmissionScope`, and the node subtracts only the switches
inside it. `trace_hot_path.py` makes the same distinction from the kernel's stacks. The sequencer stays on that thread:
it is unlocked during a submission, so `hot-sequencer` takes it over after 24 µs.

In three runs at the peak on an idle host, no `disk-log` thread blocked outside a submission.

Moving the sequencer to `hot-sequencer` for good was tried and dropped. It would only help if the writer stopped while it holds the
sequencer's lock, where it makes no write; any thread that runs the sequencer can be preempted there.

**Cost.** Two `getrusage` calls per write.

**Tests.** `PollingThreadTest.BlockingIsCountedOutsideAWriteSubmission` and `BlockingIsNotCountedInsideAWriteSubmission`.
`HotThreadTest.FollowerRunsItsSequencerWhileAWriteSubmissionBlocks` holds a real follower inside `io_submit`.
