# A lone query got `busy` as overdue

**Found** once, in the set-up of an independent model tester's case: `flatlog ledger get-account` got `queue_full` from an idle cluster that had been restarted with shifted wall clocks.

**Cause.** A preloaded library shifted the clock of the process by 1,800 s, but not the kernel's packet timestamps. `WallTimeConverter` raised such a time only to the start of the process, so every
request was as old as the node. After 5 s of uptime, a query that met the timer for overdue requests during its read round was refused.

**Fix.** A timestamp from before the last jump of the clock now counts as the present. A preloaded shift that is shorter than the uptime still ages requests by that shift; a real jump of the clock moves the kernel's timestamps too.

**Test.** `WallTimeConverterTest.TimeOfAnotherClockIsNotAsOldAsTheProcess`.
