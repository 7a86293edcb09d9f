# A blocked standard error kept a client from reconnecting

Found by an independent model tester of the clients and consumers.

**Symptom.** After a certificate renewal, a TLS client whose standard error was a full pipe could not reach one of the replicas.

**Cause.** A network thread logged the reload with a blocking write, so all dials of that thread hung.

**Fix.** The default log sink drops a message if standard error is full or closed. The `flatlog` executable and a server's log queue keep
the blocking sink.

**Cost.** Such messages are lost. Another writer that fills the pipe between the poll and the write can still block the thread.

**Test.** `LoggingDeathTest`.
