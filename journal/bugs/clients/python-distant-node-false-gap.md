# A periodic Python subscriber reported a gap that a distant node could fill

Found by an independent model tester of consumers. With TLS, a round trip of 170 ms and a read every 3 s, it got `NotRetainedError`.

**Cause.** A node's timeout doubled once per pass, from 0.3 s. The 5 s wait ended before it covered a handshake.

**Fix.** Once a node has answered `not_retained`, each further attempt on a silent node has at least 2.5 s. A second tester
found that a short election timeout still limited the handshake, so that limit is now at least 2.5 s too.

**Cost.** While a gap is pending, a dead node delays the second pass by 2.5 s instead of 0.6 s.

**Test.** `test_periodic_reader_waits_for_the_handshake_of_a_distant_node`.
