# The archiver's reports took the slot that its download needed

Found by an independent model tester of the streams. With one free slot on each replica, `archive --allow-gap --to N` exited with
`too_many_subscribers`, without the snapshot that a restore needs.

**Cause.** A connection holds a slot from its handshake. The archiver dialed each replica for a report, and then blocked in the download
before it had sent the requests.

**Fix.** It finishes its reports before a download, and cancels those that are older than 1 s.

**Cost.** A silent replica delays each download by up to 1 s. An archiver that follows the log still needs a second slot, on any node
with the snapshot. It keeps its stream open, because another subscriber could take that slot and so cause a new gap.

**Test.** `AuditFaultTest.ArchiverDownloadsItsSnapshotWithTheLastSubscriberSlot`.
