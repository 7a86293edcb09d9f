# A recovery ignored its peak rate

Found by an independent model tester of the operator's tools. `recover --peak-rate` left the ledger's tables at their
old sizes.

**Cause.** The inherited options were passed as overrides, which `init` applies after the sizing.

**Fix.** They are raised to the sizes for that rate first.

**Cost.** None.

**Test.** `IncompleteLogTest.RecoverSizesTheTablesForItsPeakRate`.
