# A torn entry's payload stopped the archiver as a conflict

**Found by.** A model that read `find_unverified_headers`; a unit test reproduced it.

**Symptom.** After a power loss, the archiver refused the cluster's own entry with "the cluster's log differs", and recorded a conflict.

**Cause.** Beyond a torn header, the archiver searches for the headers of later entries, so that another history cannot overwrite them. It
can find one inside the torn entry's payload. That is harmless while the header lies wholly in the payload, because the cluster sends the
same bytes again. But a header that starts in the payload's last 56 bytes ends in the zeros after it, and the comparison needed 64 bytes of
new entries. The payload must hold a possible index and a matching checksum, so a client has to construct it.

**Fix.** Each of the two compared ranges needs only its own bytes, and the second ends with the payload's checksum. Skipping a torn entry's payload
was rejected, because its size is lost with its header.

**Test.** `ArchiveTest.HeaderInThePayloadOfATornEntryIsNoConflict`.
