# A post that was seconds old could not be reversed

Found by an independent model tester of ledger version 4, before its release. After a corrected clock error, a post was accepted with an origin time that the error had used.
The table then passed half of its capacity, and the post's repeat and reversal got `id_too_old`. Version 3 had refused the post itself.

**Cause.** Deleting a [deferred outcome](corrected-clock-refuses-messages.md) forgets its whole origin second, and that check came before the lookup.

**Fix.** In version 4, a forgotten second refuses only messages without an outcome. No outcome is added in such a second, so `id_too_old` stays final.

**Cost.** A message that is too old takes one lookup, which was already prefetched.

**Test.** `Version4Test.DeletionOfADeferredOutcomeKeepsRecentMessagesOfItsSecondReversible`.
