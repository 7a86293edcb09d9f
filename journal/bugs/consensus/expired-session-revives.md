# A session accepted commands after `session_expired`

Found by an independent model tester of consensus. A leader that was cut off answered a repeated `close_session` with `session_expired`, and the next
leader applied a delayed deposit of that session.

**Cause.** Admission answered from its uncommitted view. The same held for an expiry, an eviction, `result_discarded` from an uncommitted mark, and a deposed leader that lacked a newer session.

**Fix.** These refusals wait in the query queue: for the last entry if it can be their cause, and `session_expired` also for a read round. They are then decided from the applied state. If the
leader steps down first, they get `not_leader`.

**Cost.** One round trip for such a refusal, and none for a command that is accepted. A probe without a session is answered at once.

**Tests.** `SessionScenario.UncommittedCloseGivesNoSessionExpired`, `LeaderWithoutAMajorityCallsNoSessionExpired`, `UncommittedMarkGivesNoFinalReply` and `RepeatedCloseGetsSessionExpiredAfterTheCommit`.
