# Plaintext peer headers have only the transport's checksum

A lead from an independent model review of the code. It was not reproduced, and nothing was changed.

Entries have their own checksums, but the fields of an append request do not. A corrupt `commit_index` that passes the TCP or UDP
checksum would make a follower commit matched entries early. Plaintext peer datagrams also carry no sender id.

Neither can happen under the defaults. On loopback no link corrupts a packet, and between hosts `init` turns on TLS, which
authenticates every byte. It remains possible with `insecure = true`, where whoever reaches the port can send such a frame anyway.
