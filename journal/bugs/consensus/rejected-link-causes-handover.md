# One refused connection caused a handover

**Found by.** An independent model tester, by reading the code.

**Symptom.** A firewall reset the connections between the leader and its successor. The successor deposed the leader, which a majority heard.

**Cause.** A firewall's reset looks like an exit. The other voters adopted the successor's report of that exit, and confirmed the silence of a leader that they heard.

**Fix.** A voter adopts such a report only if its own connection from the leader has closed. Never adopting one is simpler, but a handover after a real exit would then wait for the dials of a majority instead of the first one.

**Cost.** None after a real exit, which closes all connections. A voter of 0.4.0 still adopts any report.

**Test.** `SlowMinorityScenario.RejectedSuccessorDoesNotTakeOver`.
