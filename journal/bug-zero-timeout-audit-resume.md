# A resumed subscription with results replays one frame per read with timeout 0

Found at 24f6fe1 by an independent model tester of the clients and consumers.

**Trigger.** Write 100,000 commands of 512 bytes. Resume a C subscription with results at the last one; every 100 ms, read with timeout 0 until a read is empty.

**Symptom.** The command arrives after 44.8 s in 2 of 2 runs; without results after 0.2 s; with `tail --results` after 0.1 s.

**Cause.** src/audit/audit.cc does not count entries below `first_index_` as a backlog, so each read applies one frame and returns nothing.

**State.** Not reached: no fix was tried.
