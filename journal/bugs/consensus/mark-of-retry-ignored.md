# A number below the mark of a retry was applied

Found by an independent model tester of consensus. A client gave up number 1, got `ok` for a retry of number 2 with mark 2, and the delayed number 1 was then applied.

**Cause.** Only a command's entry carried a mark, and a retry appends none.

**Fix.** If a retry's mark passes a number that is not applied, the leader appends a mark record, and answers after its commit. A cursor in the session skips each applied number once, so
an ordinary retry after a failover needs no entry. Keeping the mark only in the leader would lose it at an election. An attempt that is refused cannot store its mark, so the protocol now says that a mark holds once its attempt has got `ok`.

Version 0.4 ignores the record, so the leader writes none while it knows such a member. Requiring that all members are heard would disable the fix after every crash. An unheard old member can
later lead and log a lower mark. Applying therefore keeps the higher one, and checks only that the number's window slot has not been reused.

The first version applied commands twice in the simulator's random runs: a run of commands took the mark record of its first retry for that command, and continued after it.

**Cost.** Such a retry waits for a commit, and gets `busy` while the log is full.

**A regression.** An independent model tester showed that an unheard member which returns as 0.4 has another state checksum until the session's next command or its end. If it saves a snapshot and is upgraded
within that time, the next state comparison declares it diverged, and it needs a rebuild. Logging every mark again when a member's feature level rises would miss a comparison that ran while the member was down for its upgrade, which it
repeats when it catches up. Counting unheard members as old would bring the wrong answer back.

The fix takes the record out of the checksummed state. A session also keeps the mark of its last command, and snapshots and the checksum have the session as 0.4 computes it from that mark.
A snapshot stores a higher recorded mark in the terminator of the session's results, whose other fields 0.4 ignores, and the checksum has zeros there. That costs one store per command, into a cache line that
the command writes anyway. A node that has missed the record still lacks the mark if it leads before the session's next command.
Tests: `ReplicatedStateTest.MarkRecordIsInTheSnapshotButNotInTheChecksum`, and `tests/acceptance/test_state_upgrade.py` on real processes.

**Tests.** `SessionScenario.MarkOfARetrySurvivesAFailover`, `UncommittedMarkGivesNoFinalReply` and `RetryWhoseMarkPassesOnlyAppliedNumbersWaitsForNoCommit`.
