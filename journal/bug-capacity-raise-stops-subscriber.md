# Raising a capacity stops subscribers that keep a state machine

Found at 24f6fe1 by an independent model tester of the clients and consumers.

**Trigger.** Run the loop of docs/consuming.md with `state_machine_type`. Raise `max_sessions`, and do a rolling restart.

**Symptom.** `read_commands` throws "the cluster uses max_sessions=512, but this replica has max_sessions=256". 2 of 2 runs; a rolling restart alone passes.

**Cause.** src/stream/local_state.h sizes the instance once from the file, and src/session/replicated_state.cc throws. The audit's `GrowingState` grows instead.

**State.** Not reached: no fix was tried.
