# `format` and `restore` accepted a member that had already run

**Found by.** An independent model tester of durability.

**Symptom.** Repeating the installation on missing volumes gave an empty cluster with the same id. On two lost disks of
five, it lost 100 deposits.

**Cause.** `format` ignored its own `.formatted-*` file, `restore` checked only for empty directories, and a formatted
directory voted like any other.

**Fix.** Rule 2 of [recovery-rules.md](../../recovery-rules.md). Both commands now check the marker, both records and the
configuration. Where a host has lost all of those, the protocol marks the replica as damaged.

**Cost.** A restored cluster needs all founders, or the operator. Spare tables must be added after formatting.

**Tests.** `FormatGuardTest`, `RecoveryRuleScenario.FoundersThatAreFormattedOrRestoredAgainAreDamaged`,
`Mutation.formatted_replica_votes`.
