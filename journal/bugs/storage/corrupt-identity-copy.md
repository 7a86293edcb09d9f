# A running node did not repair a corrupt copy of its identity

**Found by.** An independent model tester who followed up earlier leads, on 0.4.0.

**Symptom.** One copy in `metadata` had a flipped bit, and nothing was logged. After a later fault in the other copy, a sole voter stayed damaged although its log was intact.

**Cause.** The check asked only whether the next start would succeed, for which one copy is enough.

**Fix.** The check rewrites the corrupt copy from memory, if the other copy and both records are this run's. No other thread writes those slots, so the node stays in commits.

**Cost.** None.

**Tests.** `ScrubTest.EitherCorruptIdentityIsRewritten`.
