# A load ignored `--shared-rate` between bursts

Found by an independent model tester of the card ledger. Beside 500 commands every 100 ms, a load with a limit of 2,000 rows/s booked up to 166,000.

**Cause.** One idle interval of 50 ms lifted the limit.

**Fix.** The limit is lifted after a second of idle intervals. The cost: on an idle cluster the first second is paced too, so a load takes up to 1 s longer.

**Test.** `LoadPacerTest.PauseBetweenBurstsDoesNotLiftTheLimit`.
