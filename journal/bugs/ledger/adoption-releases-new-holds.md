# Adopting the wall clocks released holds that had just been approved

Found by an independent model tester of the backup tools, who followed the restore procedure with a backup that was 3 hours old. A hold of one hour
was gone after 0.3 s, and the same funds were approved again.

**Cause.** The ledger accepted messages by the wall clocks, and computed their deadlines from log time.

**Fix.** In version 4 a hold starts at the later of log time and its origin time. Starting at log time plus the lag would let replicas that are a year
ahead extend every hold by a year. Version 2 holds have no origin time, so the procedure adopts the clocks before clients connect.

**Cost.** Until the adoption, new holds expire late by the lag, and take a record if their deadline is over 48.5 days ahead. Without a lag, a gateway
whose clock is ahead extends its holds by up to 60 s. A message that is already old at its arrival loses that age in an adoption.

**Test.** `Version4Test.StepToTheWallClocksDoesNotShortenANewHold`.

## Early expiry that remains

A majority that reboots with fast wall clocks still puts log time up to 10 minutes ahead. Adding no time for an outage would end that, and was judged
without a prototype. Every reboot of all hosts would then leave a lag until an operator acts. A lag of up to 691 s keeps up to 2.1 times the
outcomes (`IdWindowTest.LagKeepsAtMostTwoRetentionsOfOutcomes`), so a table that `init` sized would refuse payments at its peak after an ordinary power loss.

A candidate that runs 0.3.0 follows its own rules for a missed slowdown. No upgraded voter can change its first timestamp, and withholding votes from it
can leave a cluster without a leader. An upgrade from 0.4.0 has no such candidate.
