# An observer's certificate could commit any entry

Found by an independent model tester of TLS and access.

**Symptom.** One append request with an observer's key raised a balance from 100 to 1,000,100. One with the term 2^62 ended
elections for good.

**Cause.** Every node had the role `peer`, and Raft followed any sender, because a replica must be able to follow a leader
that its log does not list yet.

**Fix.** Three layers. An observer's certificate now has `OU=observer`, which the handshake refuses on the peer channel. It
keeps `OU=peer`, because clients and nodes of 0.2.0 require that of a node that they dial. Earlier certificates are refused
by the `[[observer]]` tables of the receiver's `cluster.toml`. Raft ignores a replica whose removal it knows to be committed,
hears any other non-voter only while it hears no leader, and limits such a sender's step of the term. Refusing every
non-member was rejected: a replica that missed `add-learner` and the new leader can be the only majority, and to that replica
the leader's frames equal those of a node that was never promoted. For the same reason a learner's key remains as sensitive
as a voter's.

**Tests.** `SenderAuthorityTest`, `TlsTest.ObserverOpensOnlyTheStreamChannel`, `ObserverCertificateTest`.
