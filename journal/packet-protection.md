# Review of the packet protection

Datagrams between clients and the leader, and between peers, are protected by flatlog's own code, because no library
lets several threads seal and open packets of one connection without allocating. Own cryptographic protocol code needs
a second reading. This one was made by a model that did not write the code, against the text of RFC 9001 sections 5.1
to 5.4, and quotations of RFC 9001 section 6.6 and appendix B.1, RFC 8446 section 7.5 and RFC 5705 section 4. It is
not an audit by a cryptographer.

## Result

No fault breaks confidentiality or integrity. Three smaller ones were fixed.

| Fault | Effect | Fix |
|---|---|---|
| The replay window is tagged with the low 8 bits of the channel's generation, and one counter gave the generations of all slots. | A worker that stalled between its lookup and its update, while the slot got a new channel, wrote the old packet number into the new window in 1 of 256 cases. The new channel then dropped every packet, and its session stayed on TCP. | Each slot counts its own generations. It now takes 256 replacements of one slot during one stall. |
| `PeerDatagramPath::peek_frame` read packets until one had a frame or the socket was empty. | A stream of invalid packets with a peer's source address kept a peer thread from sending heartbeats. | At most 16 packets in a call. |
| The client erased its keys when a channel closed, but not when its event loop was destroyed. | Keys stayed in freed memory. | The destructor erases them. |

## What was checked

| Rule | flatlog | Evidence |
|---|---|---|
| An exporter label is registered or starts with `EXPERIMENTAL` (RFC 5705). The exporter is used after the handshake (RFC 8446). | Conforms. There is no early data or resumption, and no packet is accepted before the handshake has verified both certificates. | Both sides' keys match those from a plain OpenSSL peer's exporter. |
| Each direction has its own secret; key and IV come from HKDF-Expand-Label with `quic key` and `quic iv` (5.1). | Conforms. One more expansion, with the direction as its label and the channel id or epoch as its context, gives the secret. | The vectors were generated with Python's HMAC and OpenSSL's cipher. A test compares them with OpenSSL's TLS13-KDF and EVP, and with the product. |
| The nonce is the IV XOR the big-endian packet number; the header is the associated data (5.3). | Conforms. The number has 64 bits instead of 62, and is sent whole. | The vectors include a number with a nonzero top byte. A change of any byte is rejected. |
| No nonce repeats under a key. | Client: one counter for each channel, and a retransmission is sealed again with a new number. Node: the worker's index is the top byte, and its counter never restarts. A worker's state is used under its lock, whichever thread runs it. Peer: one counter for each connection, which is attached once. | Scenario for channel replacement; ThreadSanitizer. |
| A packet counts as received only after it is authenticated. | Conforms, in the window of a channel and in the highest number of a peer. Between two workers with copies of one packet, a compare-and-swap decides. | Scenarios, a test with three threads, and the mutation `skip_replay_window`. |
| Nothing is answered before authentication. | The checks before the tag only drop packets. A reply goes to the connection's host. | Scenarios for changed, truncated, replayed and foreign packets; fuzzers. |
| At most 2^23 packets for a key, or 2^28 if none exceeds 2^11 bytes (6.6, B.1). | Clients and peers change keys after 2^22. The node does not count: each request in a packet can get a packet of its own, so 2^22 client packets bound it by 42 × 2^22, which is below 2^28. | A test crosses a peer's epoch. |

## Deviations that were kept

- **No header protection (5.4).** It hides packet numbers so that a connection cannot be linked across paths. A channel never
  changes hosts, and its TCP connection is visible anyway.
- **Failed authentications are not counted (6.6).** The limit is 2^52 for a connection. At ten million packets a second that
  takes 14 years, and a counter would let unauthenticated packets write to a cache line that all workers share.
- **The node accepts client packet numbers up to 2^24.** A client that ignores the rule to replace its channel can take the
  node's key to 42 × 2^24 packets. That weakens only its own channel.
- **New keys come from the same root, not from a chain (`quic ku`).** The root lives as long as the connection, so a
  process's memory reveals that connection's earlier datagrams too. Closed connections stay secret. Copies of keys on a
  worker's stack, and the last key schedule in its cipher, are overwritten by the next packet and not erased.
- **The client has no replay window.** It takes the first reply to a request number and ignores the rest. A replayed packet
  can only confirm a path that has already answered.
- **The client trusts the node not to repeat a channel id.** A node that did would repeat the client's nonces, but it holds
  the keys anyway.
- **A peer derives the key of an unauthenticated packet's epoch.** Accepting only the next epoch would avoid that, but would
  leave a path unusable for good after UDP was blocked for two epochs of pings.
- **The source port is not authenticated.** Whoever is on the path can race a copy from another port, and so divert the
  encrypted reply to that port of the same host. The client sees a loss, which the same party could cause directly.
