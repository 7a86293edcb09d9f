# A stopping leader drops held replies if its followers apply slowly

Found by an independent model tester of the fixes. It is open.

**Symptom.** With a minority build and followers that took 100 µs longer per command, 4 of 8 stops gave 1,000 to 1,500
`outcome_unknown`.

**Cause.** Probably the transfer's wait for results, which does not extend its deadline.

**Fix.** None yet.

**Tests.** None yet.
