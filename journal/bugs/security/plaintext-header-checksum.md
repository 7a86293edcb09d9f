# Plaintext peer headers had only the transport's checksum

**Found by.** An independent model review of the code. The simulator reproduced it.

**Symptom.** With one flipped bit in `commit_index`, a follower committed an entry that no replica had synced. Another flip
raised its term.

**Cause.** Only entries have a checksum. With `insecure = true`, nothing but the 16 bits of TCP or UDP covered the rest.

**Fix.** Such replicas [add a checksum](../../../docs/internals/peer-protocol.md#checksums) to each batch and datagram. It belongs to the carrier,
because frames are merged, split and copied on the way, and an append request has no room for a field that 0.2.0 would ignore.
The default cluster on loopback, where no link corrupts bytes, sends none.

Plaintext datagrams carry no sender id. Their socket is connected to the peer's address and port, and whoever can forge those can also
open a connection.

**Cost.** With `insecure = true`: 32 bytes per batch, 8 per datagram, and one pass over the bytes on each side. Frames from 0.2.0 stay unprotected.

**Tests.** `PeerChecksumScenario`, `PlaintextPacketTest`.

## Faults of the first fix

An independent model tester of the fix found these on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| On saturated links of 500 kB/s, 40 to 48 elections in 20 s instead of 3 to 15 | A follower used no frame until its batch of over 64 KiB had arrived | A batch ends at 8 KiB. The tester's case then had 8 elections | `PeerChecksumScenario.ChecksumDelaysAFrameByFewBytes` |
| One flipped bit turned a notice into a removal, or raised the term of a fetching replica | Stream headers had no checksum | Headers for nodes have one in their reserved bytes. A removal names the replica, since the id in a `Hello` has no checksum | `RemovedReplicaTest.Response*` |

**Cost.** Under a backlog, one write per 8 KiB with `insecure = true`. The stream checksum has 16 bits, so it misses one in 65,535 of the corrupt headers
that TCP has missed. Subscribers get none.
