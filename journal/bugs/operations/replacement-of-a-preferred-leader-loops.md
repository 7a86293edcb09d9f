# Replacing the preferred leader transferred leadership for ever

Found by simulator seed 20602035. With a `leader_return_delay_ms` of a few milliseconds, leadership was back before `replace` saw its transfer succeed.

**Cause.** The exchange removed a voter only in a step that began with another leader.

**Fix.** If the leader outranks its successor, the exchange starts the transfer and removes the voter in the same step. A leader can commit its own removal.

**Cost.** None.

**Test.** `OperationsScenario.PreferredLeaderIsReplacedAlthoughLeadershipReturnsAtOnce`.
