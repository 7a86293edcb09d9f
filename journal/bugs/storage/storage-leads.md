# Storage leads that were not fixed

All are from independent model reviews.

**The race on `IORING_SQ_TASKRUN`** ([review.md](../../review.md)). With two writes in flight, the kernel may clear the flag after the second
completion has set it. That completion then waits for the writer's next system call or interrupt. It is late, never early or lost, so
no promise is affected. The writer now makes three system calls after each completion, which is when the flag can be lost, and each runs
the queued work. A program that polled two concurrent direct writes without system calls did not reproduce it on Linux 7.3: of 127,237 pairs, 3 completed more than 0.5 ms apart
with the flag, and 8 with interrupts.

**Page faults of hot threads in a rebuild** ([follower-faults.md](../../follower-faults.md)). One more rebuild, with 2,000,000 accounts on an
overloaded host, had none. The two earlier sightings remain untraced.

**The order of deletions in `NewClusterDirectory::discard_files`.** It now deletes `cluster.toml` and the data first, and saves the intent again. The directory has no other file when the intent is deleted. This is from reading.

**The fifth replaying subscriber rereads a batch for each frame.** `LogReaderTest.ContinuesInsideAndAfterABatchWhenItsCacheWasReleased` shows the repeated reads. They are the documented price of a bounded cache.
By the defaults, a batch of 16 MiB, which only a stall or a bulk load writes, would be read 128 times. That was not measured.

**Restarts with `max_sessions = 200000` once stopped commits for 12 s.** Not reproduced, and the report has no script or log. Three compact replicas on a loaded host were stopped and killed in turn, and then killed together, while one
client sent a command every 5 ms. The longest gap was 0.06 s, and 0.45 s for the restart of all. The runs had 190,000 open sessions that then expired together, on tmpfs and on a disk, also with 0.4.0; one raised the capacity from 4,096 instead.
With five dedicated replicas at 100,000 commands/s, two restarts and a kill left a gap of at most 10 ms. A start took up to 1.9 s, so restarts that do not wait for each other stop a majority for that long.

**`FetchReceiver` retries without end.** From reading, again: a source whose copy is corrupt fails the download's checksum, and the pass continues at the next source. A local copy that cannot be read back has a
[backoff](download-retry-without-backoff.md). An intact snapshot that the state machine cannot load ends the process. So only a local disk fault repeats, once a second.
