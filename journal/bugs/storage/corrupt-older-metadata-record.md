# A corrupt older metadata record passed the check

**Found by.** An independent model tester of the check after external writes.

**Symptom.** After a bit flip in the older record of each replica, commands were acknowledged without a warning, and
after a reboot all replicas were damaged.

**Cause.** The check needed one intact record. Without a marker recovery needs both, because the corrupt one may have
been the newer.

**Fix.** The check needs both records, the newer of this write generation, and no intact identity of another directory.

**Cost.** The node counts toward no command's commit until it writes that record again, as a restart does.

**Tests.** `ExternalWriteTest.EitherCorruptMetadataRecord*` and `OneIdentityOfAnotherDirectoryIsReported`.
