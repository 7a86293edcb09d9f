# Readers could not load a large snapshot

**Found by.** An independent model tester of large states. The audit failed with 100 million accounts after 36 s, and with 200 million after 74 s.

**Cause.** The audit and subscribers with a state machine ran `load_snapshot` on the connection. Indexing the accounts took longer than
`subscriber_timeout_ms`, and the node took the pause for a slow consumer.

| Option | Assessment |
|---|---|
| Index each block as it arrives | It fixes only the ledger, and no embedded state machine. |
| Download to a temporary file | It needs a directory with space for tens of gigabytes, and `/tmp` is often memory anyway. |
| **Download to memory, and free each 32 MiB chunk once it is read** | The reader needs the state in memory anyway, and its tables are touched only as they fill. So the peak is about the larger of the two. The checksum is verified before the state machine sees a byte. |

**Cost.** The download and the load no longer overlap.

**Test.** `CommandReaderTest.SlowLoadDoesNotTimeOutTheDownload`.
