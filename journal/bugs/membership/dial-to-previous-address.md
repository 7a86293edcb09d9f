# Clients waited for a dial to a replica's previous address

Found by an independent model tester of the client libraries.

**Symptom.** After a move whose previous host dropped packets, the first failover to that replica stopped a C client for up
to 5 s. If only the address of its name had changed, that took up to 10 s.

**Cause.** A pending dial lasted until the handshake timeout, and the next one used the cached address again, because a name
was refreshed only by a new dial.

**Fix.** A watch abandons its dial when it gets another address. A connect that is unanswered polls the resolver every 100
ms, and also tries each new address. That is in the network layer, so it also covers peers and streams.

At first a watch abandoned any pending dial, so that a failover allocated while a silent, removed replica was still listed. A
tester of the fix found that.

**Tests.** `ReplicaWatchTest`, `test_c_client_abandons_a_dial_to_a_previous_address`,
`SilentAddressTest.UnansweredConnectDoesNotHideANewAddressOfTheName`.
