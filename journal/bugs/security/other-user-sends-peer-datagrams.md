# Any local user could send consensus frames to a plaintext cluster

**Found by.** An independent model that inspected the code.

**Symptom.** One datagram with a chosen source address raised every replica's term by 1,000.

**Cause.** The user was checked only for the TCP connection, and Linux lets every user send from any loopback address.

**Fix.** Each side sends a random secret on that connection, which seeds the checksums of the packets to it. A plain
token would not cover the other fragments of a packet.

**Cost.** A checksum for each packet. Replicas use only TCP towards 0.4.0 on such a cluster.

**Tests.** `PlaintextPacketTest.PacketWithoutTheSecretOfTheConnectionIsIgnored`.
