# A consumer that stored each batch fell minutes behind

Found by an independent model tester of the clients and consumers.

**Symptom.** The documented loop, with a 10 ms transaction per batch at 2,000 commands/s, lagged by 34 s after 40 s, and fell out of a small log.

**Cause.** A node sends a frame every 400 µs while the socket accepts it, and each read returned one frame.

**Fix.** A read of a subscriber or an audit also returns the later frames that have arrived, until it has 1 MiB. A failure among them
does not affect that read: C++ handles it at the next one, and Python reconnects at the next one.

**Cost.** One more poll of the socket per read, and in C++ one copy of the entries. An independent model tester measured
1.6 to 3.2 MiB more resident memory per subscription, and 14 to 18% more subscriber CPU time in a replay.
The replay rates in docs/consuming.md were measured before this change. Nodes and the archiver still read single frames.

**Tests.** `SubscriberTest.ReadReturnsTheCommandsOfSeveralFrames`, `SubscriberTest.AuditReadReturnsTheEventsOfSeveralFrames` and
`test_read_returns_the_commands_of_all_frames_that_have_arrived`. `FailoverTest.FailureAfterMergedFramesIsReportedByTheNextRead` checks the position.
