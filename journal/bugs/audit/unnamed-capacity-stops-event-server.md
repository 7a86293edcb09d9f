# A capacity without a name stopped the event server of an embedded state machine

**Found by.** An independent model tester of the clients.

**Symptom.** `the cluster uses =5000, but this replica has =1000`, although `cluster.toml` had 5000.

**Cause.** The copy of the state got only the options in `capacity_names`, with values from the log.

**Fix.** Options that are neither a named capacity nor a parameter come from `cluster.toml`.

**Test.** `GrowingStateTest.UnnamedCapacityComesFromTheOptions`.
