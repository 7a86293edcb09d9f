# Raising a capacity stops subscribers that keep a state machine

Found by an independent model tester of the clients and consumers. After `max_sessions` was raised by a rolling restart,
`read_commands` threw "the cluster uses max_sessions=512, but this replica has max_sessions=256; set it to at least 512 and start again".

**Cause.** The subscriber sizes its instance once, from the file.

**A fix that was undone.** The subscriber copied its state into a larger instance, as the audit's `GrowingState` does. Another model
tester kept the reference from `get_state_machine()`, as 0.2.0 allows, and got SIGSEGV in place of the exception.

**Why it is a limit.** `StateMachineType::create` chooses the address, and fixes the capacities, so a larger instance is another object.
Callers cast the reference to their own type, so no proxy can stand in. Keeping the old instance would give them stale answers, and
the library cannot see whether a caller has kept a reference. docs/consuming.md says to raise the subscribers' capacities first.

**Test.** `CommandReaderTest.RaisedCapacityFailsTheReadAndKeepsTheStateMachine`.
