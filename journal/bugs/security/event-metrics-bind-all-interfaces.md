# The event server's metrics port ignored `metrics_host`

**Found by.** An independent model tester of the event server.

**Symptom.** With an address outside loopback, the unauthenticated port listened on all interfaces.

**Cause.** It used the rule of the authenticated ports.

**Fix.** It binds the first address of `metrics_host` that the machine has, as a node does.

**Test.** `test_metrics_port_is_bound_to_metrics_host`.
