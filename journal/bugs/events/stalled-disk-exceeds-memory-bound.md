# Unwritten events took many times the documented memory

**Found by.** An independent model tester of the event server.

**Symptom.** With 256 partitions and a frozen volume, 22 to 48 MiB of events took 370 to 451 MiB.

**Cause.** The limit counted only the events, and each block has 48 bytes for each partition, however few events it has.

**Fix.** The limit counts headers and the unused ends of buffers too, and is 232 MiB, which leaves room for the builder's and the writer's buffers.
That alone would stop the consumers after about 20,000 blocks. So a new block also absorbs an unwritten predecessor below 64 KiB. Their events are
adjacent in memory, so nothing is copied.

**Test.** `EventStoreTest.SmallUnwrittenBlocksShareOneHeader`, `EventStoreTest.MergedBlocksKeepTheirEventsAndLocations`.
