# A name that ledger version 3 bound expires: not fixed

Found by an independent model tester of the upgrade, with a shifted clock. A file that the new loader had booked before the rolling restart was booked again by the same command 403 days later.

**Cause.** Version 3 keeps every batch for 400 days, and so the claims too, as in 0.4.0. It stores no timeout, so version 4 cannot tell a claim from a file of one row.

**Narrowed.** The upgrade steps now bind the names of recent files after the switch. What remains are the files that are first loaded during the upgrade.
A loader could extend a claim with a second row, but only in a repeat that nobody has a reason to run.

**Test.** `BatchRetentionTest.KnownIssueBatchOfVersion3LastsForTheTimeoutOfItsRowAfterTheSwitch`.
