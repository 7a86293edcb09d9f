# Raising a capacity stopped subscribers that keep a state machine

Found by an independent model tester of the clients and consumers.

**Symptom.** After `max_sessions` was raised by a rolling restart, `read_commands` threw "the cluster uses max_sessions=512,
but this replica has max_sessions=256".

**Cause.** The subscriber sized its instance once, from the file.

**Fix.** It uses the audit's `GrowingState`, which copies the state into a larger instance when the log or a snapshot needs one.

**Cost.** A reference from `get_state_machine()` is invalid after such a read, which used to throw. The copy needs memory for
both instances and a snapshot.

**Tests.** In `CommandReaderTest`: `StateMachineGrowsWithTheClustersCapacities`,
`SnapshotReplacesTheStateMachineOnlyIfItNeedsMoreCapacity`.
