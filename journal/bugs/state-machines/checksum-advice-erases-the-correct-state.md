# `admin checksum` advised rebuilding the only correct voter

Found by an independent model tester of the state checks. After a memory error, a voter was rebuilt from the wrong state without a check. The nodes reported a dispute and refused backups,
but `admin checksum` and the runbook said to rebuild the minority. All voters and the next backup then had the wrong state.

**Cause.** The advice counted a copy as an independent vote.

**Change.** Both now exclude a dispute. The command still does not detect one itself, and no test in the project covers the advice.

**A second find, not fixed.** A node has one wait for all downloads. During a save of a state machine without tables, an archiver's download lets it time out, and later backups then share
that outcome: 7 of 12 had the wrong state, and none without the archiver. The next step is to give the archiver a backup's wait, and each kind of download its own. `tests/open_bugs/known/backup_shares_expired_wait.py` shows it.
