# A partial approval reduced a forced post

Found by an independent model tester of ledger version 4. An unforced `partial` post of 500 booked 1. A forced post with the same id and fields then got `ok` with
`is_repeat` and exit status 0, so an authorizer could reduce a chargeback with a predicted id to 1.

**Cause.** A repeat's flags are not compared, and its amount is compared with the requested one.

**Fix.** In version 4, a forced post gets `id_conflict` if the outcome applied less than its amount. Booking the remainder would apply one id at two indexes, which the audit's sums do not allow.

**Cost.** The sender must read the applied amount with `get_outcome`, and book the remainder in a batch.

**Test.** `Version4Test.ForcedPostIsNoRepeatOfAPartialApproval`.
