# One failing query stopped a majority

**Found by.** An independent model tester of embedded state machines.

**Symptom.** `execute_query` threw for a missing key. The leader exited, and the client library retried on each successor, until three of
five voters were down. A result size above 64 did the same by an abort. A command with such a result aborted every replica at each start,
and the message named no index.

**Cause.** Queries were treated like commands, whose failure must stop the instance.

**Fix.** `ReplicatedState` wraps both query methods. A query is const, so its failure is only its client's: the reply is `invalid_request`
with `query_failed`, which no client retries, and the leader logs the cause at most once per second. If `get_query_deadline` throws, the
state machine's next deadline applies, which is the earliest that any query can have. `apply_command` and `advance_time` stay fail-stop,
because the state may be half changed, but the error names the index, session and sequence number.

**Rejected.** Turning a failed command into a result. Whether an exception occurs can depend on the host, as with `std::bad_alloc`, so
replicas would continue with different states.

**Cost.** None without an exception. An exception allocates, which `hot_path_allocations` shows.

**Tests.** `EmbeddedScenario.FailedQueryIsRefusedAndStopsNoReplica`, `StateMachineFailureTest`.
