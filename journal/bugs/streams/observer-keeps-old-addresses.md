# An observer stopped once all replicas had new addresses

Found by a model after the [same fix for clients](../identity/moved-leader-unreachable.md).

**Symptom.** It received no further entry until its restart, although its `cluster.toml` was current.

**Cause.** It read the file once, and the log has only the address with which a member was added.

**Fix.** An observer checks the file each second, and takes its sources from it if a node or address has changed.

**Cost.** One `stat` per second, and a reconnect after such a change.

**Test.** `SubscriberTest.ObserverFollowsAReplicaToANewAddress`.
