# A forced post that got `id_conflict` was applied later

Found by an independent model tester of ledger version 4, before its release. A post of 500 got `id_conflict`, and was booked in a batch, as the known issues advise.
The gateway then reversed the other message, and a repeat of the post was booked too. Version 3 booked it once.

**Cause.** A forced post [replaces an outcome without an effect](authorizer-undoes-forced-post.md), and a conflict left no trace in the outcome.

**Fix.** The conflict sets the outcome's forced bit, so it is final. Refusing to replace a reversed outcome with an amount would miss applied messages of amount 0.

**Cost.** The reversal of the other message then needs `force`, because the outcome has no second bit. Its hold can still be released with `adjust`.

**Test.** `Version4Test.ConflictOfAForcedPostIsFinal`.
