# Verification skipped the snapshot

Found by an independent model tester of the operator's tools. `read-archive` passed a backup whose snapshot was corrupt,
truncated or missing, and `restore` then failed.

**Cause.** It read only entries.

**Fix.** It also verifies every snapshot in its range, and fails if a backup lacks the snapshot that its entries follow.
It does so last, so that the commands of a damaged backup can still be extracted.

**Cost.** It reads the snapshots.

**Test.** `BackupTest.VerificationCoversTheSnapshot`.
