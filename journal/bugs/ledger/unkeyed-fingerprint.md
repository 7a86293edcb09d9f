# A sender could compute a collision of the fingerprint

The [design](../../card-capacity.md#fingerprint) admitted it: with a predicted index, about 2^39 evaluations give two messages that count as one. Nobody ran that search.

**Cause.** SipHash's key was the index alone.

**Fix.** The leader puts 64 random bits into the header of the settings entry that raises the version, and the ledger uses 63 of them as the key's second word.
A separate record would leave a time without a key, and would need a rule for a failover between the two entries. The value is not derived from the node's
seed, whose outputs reach clients. An outcome's top amount bit tells which key it has.

**Cost.** One of the 77 bits now records `force`. A sender that may also read the log or a snapshot learns the key.

**Tests.** `Version3Test.FingerprintDependsOnTheFirstSecretOfVersion4` and `OutcomesKeepTheirRulesAfterTheSwitch`.
`MigrationTest.Version3GivesTheResultsAndSnapshotsOfRelease040` has the checksum that the same test gives with that release's library.
