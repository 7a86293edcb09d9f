# The manual's sum of the audit counted a reversed payment twice

Found by an independent model tester of the card ledger. A post of 500 and its reversal added up to 1,000.

**Cause.** The manual said to skip only repeats. A reversal reports its original's positive amount, and a reversed hold can free less than that.

**Fix.** The manual subtracts reversed posts, and refers to `held` for holds. The results stay as they are, since programs read them. The history's page no longer calls every `ok` reversal an undo.

**Test.** `Version4Test.ForcedPostIsBookedOnceInEveryOrderWithUnforcedMessages` computes that sum in 30 orders.
