# Opening a segment for writing caused refusals

Found by an intermittent failure of its own test in CI, and examined by an independent model tester of the storage fixes.

**Symptom.** After a `touch` of a segment, a command could get `busy` (`log_full`).

**Cause.** The log writer counted the files as deleted until the snapshotter had read them, and the leader could notice that
in between.

**Fix.** The log writer holds its durable index back until that check ends. Only after 2 s without it do the files count as
deleted.

**Tests.** `OverwrittenFileTest.NodeContinuesAfterAWriterThatChangedNothing`.
