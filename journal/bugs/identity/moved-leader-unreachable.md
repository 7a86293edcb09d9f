# Running clients could not reach a leader with a new address

Found by an independent model tester of the operator's tools.

**Symptom.** Once a replica that had moved to another address led, running clients committed nothing, although their
`cluster.toml` was current.

**Cause.** Clients read the file once, and the log has only the address with which a member was added.

**Fix.** While they find no leader, the C++ and Python clients reload the addresses, at most once per second. A client whose
file is outdated still cannot reach that replica, so the runbook updates the files first.

**Tests.** tests/clients/test_moved_replicas.py.
