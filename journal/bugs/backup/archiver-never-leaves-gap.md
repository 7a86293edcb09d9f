# With one silent replica, the archiver skipped forever

Found by an independent model tester of the operator's tools.

**Symptom.** `archive --allow-gap` logged gap after gap, and stored no entry in 30 s.

**Cause.** It continued at the oldest retained index, as reported before a silent node's timeout of up to 9.6 s and a
further query of 2 s. That segment was recycled by then.

**Fix.** A node that has timed out is dialed in the background, and later passes do not wait for it, so the index is
milliseconds old. The silence is remembered across a seek. The archiver takes "there is a leader" from the same answers.

**Cost.** The first gap is decided after 3 s of a node's silence, and grows meanwhile.

**Tests.** `FailoverTest.NotRetainedNamesTheSilentNodeAfterWaitingForIt`.
