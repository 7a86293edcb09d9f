# A change to queries alone was never detected

Known since the result checks were built, and kept as an expected failure.

**Symptom.** A leader whose embedded `execute_query` had changed without a new version gave its own answers for as long as it led.

**Cause.** Only the leader executed a query, so there was nothing to compare.

**Fix.** Every voter executes the query at one index, and the leader returns the result of a majority. The index is the leader's commit
index, which no follower has passed, because the request precedes the announcement of any later commit.

| Alternative | Why not |
|---|---|
| Compare only while build ids differ | Those of an embedded state machine are random, so they always differ. |
| Execute at each follower's present index | Under load the indexes, and so the results, would rarely match. |
| Put queries in the log | A new entry format, and a disk write for each read. |
| Mark a contradicted leader as outvoted | One query that reads a clock would then stop every replica in turn. |

**Cost.** Only for an embedded state machine: two new frame types, 1.3 MiB, an execution on each voter, and one more round trip for
each query. At 10,000 queries/s and as many commands on a loaded host, the median of a query was 1.2 to 1.6 ms below that of a command
before, and 0.3 to 0.6 ms below it afterwards (three alternating runs). At most 256 queries finish per round trip, so in an overload they can
wait longer than commands. Lost frames delay all queries by an election timeout. A query that is not deterministic gets `busy`, and one
that crashes the state machine stops all voters at once.

**What remains.** A voter of 0.2.0 cannot execute a query as a follower, and counts for the leader's result. Take two upgrades to the
same new executable, from one old executable with equal queries and from one with other queries. Their commands agree, so the leader gets
the same frames in both. It could only refuse every read in both, and an upgrade would then be an outage.

**Tests.** `EmbeddedScenario.LeaderWithAChangedQueryReturnsTheResultOfTheMajority` and the three tests after it,
`EmbeddedUpgradeTest.LeaderWithAChangedQueryGivesNoWrongAnswer`, and `RandomRunTest.EmbeddedStateMachineKeepsAllProperties`.
`KnownIssueVersion02VotersCheckNoQuery` is the expected failure.
