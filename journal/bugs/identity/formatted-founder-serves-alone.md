# A formatted founder elected itself and served an empty ledger

**Found by.** Three independent model testers.

**Symptom.** A cluster had grown from one voter, or had replaced two of three founders. The remaining founder returned
with a newly formatted disk, and answered with an empty state.

**Cause.** An empty log exempted a single voter from every test, although it is only the oldest of old disks.

**Fix.** Rule 1 of [recovery-rules.md](../../recovery-rules.md). A first start now needs the note that `format` leaves in the
marker directory, which no copy of the disk has. `format` refuses a file that lists a later member.

**Cost.** One or two founders need `allow-bare-majority` if their host reboots between `format` and the first start.

**Tests.** `RecoveryQuorumTest.OneOrTwoVotersAreABareMajority`,
`FormatGuardTest.RecordOrLaterMemberShowsThatTheClusterHasRun`.
