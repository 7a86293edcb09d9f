# One observer's streams left no slot for another

Found by a model, and shown in the simulator.

**Symptom.** While one observer held many streams, another observer or a follower could not fetch from that node.

**Cause.** All nodes shared one pool of slots.

**Fix.** Each configured node and each member has two slots of its own, and uses the pool only beyond them. The id is the one
in the handshake, so this contains a faulty node, and not one that states other nodes' ids.

**Cost.** Up to two more connections for each node.

**Test.** `StreamScenario.StreamsOfOneObserverLeaveSlotsForAnother`.
