# A relay closed its healthy connection every 2 s

**Found by.** An independent model tester of consensus under link faults.

**Symptom.** Two followers used 8 to 10 connections in 10 s. A connection's datagram path ends with it, so while TCP between them was dropped, they elected no leader although UDP was open.

**Cause.** A dialed connection is closed if a send gets no input within `recovery_timeout_ms`, and a recipient of relayed entries responds only to the leader.

**Fix.** After each quarter of that time, the sender repeats its process notice, which every supported version answers on either transport. Exempting relayed entries from the timeout would have left a connection in TCP's backoff after a long partition.

**Cost.** Two frames of 32 bytes per 500 ms on such a connection.

**Test.** `SlowMinorityScenario.RelayKeepsItsConnectionWhileItWorks`.
