# Each unread fetch took 9 MiB

**Found by.** An independent model tester of the event server.

**Symptom.** 150 unread fetches added 1,302 to 1,641 MiB.

**Cause.** Nothing limited the sum of the responses. Requests of 2 MiB, other responses of up to 16 MiB, and the buffer for a whole stored slice had
the same mistake.

**Fix.** `BufferBudget` has 256 MiB for what exceeds 128 KiB of a message. A fetch gets an eighth of what is free of the first half, and keeps only
what it has filled while it waits. Another message that does not fit closes its connection. A request must arrive within 60 s of its size. Slices are
read in parts of 64 KiB.

**Failed attempt.** The budget alone passed the case with 327 MiB, but three rounds of 1,000 unread fetches reached 799, 1,144 and 1,313 MiB: each of
glibc's 256 arenas kept its largest responses. With 8 arenas the rounds reach 375, 397 and 401 MiB. A fixed `M_MMAP_THRESHOLD` gave 243 MiB, but
faults every page of every response.

**Cost.** While slow consumers hold the budget, the others' fetches shrink to 112 KiB.

**Test.** `BufferBudgetTest`, `test_unread_fetches_shorten_later_ones_and_stop_no_consumer`, `EventStoreTest.StoredEventsThatExceedOneReadAreIntact`,
`test_connections_share_few_malloc_arenas`.

**Speed.** `scripts/measure_events.py --rate 306000 --duration-s 6 --lag`, three alternating runs on a shared machine with emulated storage (not durable).
The last columns include the other changes since 0.4.0, such as background saves. Every run followed 300,000 entries/s.

| Workload | 0.4.0: cores | Lag, p99 | Now: cores | Lag, p99 |
|---|---|---|---|---|
| `peak.toml --consumers 4` | 1.58, 1.54, 1.49 | 19, 13, 17 ms | 1.78, 1.63, 1.62 | 17, 13, 8 ms |
| `card-day.toml --history` | 4.70, 4.75, 4.63 | 15, 16, 34 ms | 4.80, 4.76, 4.92 | 11, 58, 10 ms |
