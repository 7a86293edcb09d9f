# Card messages after a long outage

**Problem.** Log time advances by at most 10 minutes per outage, because wall clocks that are wrong after a reboot must not expire every hold.
The ledger refuses an origin time that is over 60 s ahead of log time. So after an outage of 11 minutes, or a restore, it declined every new
message until an operator ran `admin adopt-wall-clocks`. The first attempt stepped log time, and was removed. The [second](#the-lag-in-the-log) moves no time.

| Option | Why not |
|---|---|
| Accept any future origin time | Each outcome then stays for the lag plus the retention. One hour of lag needs 7 times the records, and one wrong message blocks their removal. |
| Move the id window by the messages' times | One acquirer's wrong clock would give `id_too_old` to all others, for good. |
| Lift the limit of 10 minutes | Hosts that boot with a wrong date would expire every hold, and move the id window for good. |
| A second logged clock for ids only | It needs the same evidence as the chosen rule, a new entry format, and changes in the ledger and its three models. It would also leave every event with a wrong time. |
| **Step when a majority of wall clocks and a message agree** | Built, and removed. |

The limit exists because the replicas have only one source of time after a reboot. A message's origin time is a second one, from another
machine. Log time steps to the earlier of the two, so either one being right keeps it from passing the true time. They must also agree within 10
minutes, so that two unrelated errors confirm nothing. Id retention needs no new argument: the window follows log time, and never moves back.

A faulty time server can move replicas and gateways together. A leader that was running sees that as a step against its monotonic clock, and
subtracts it. One that started afterwards cannot tell it from a long outage: both show the same logs, wall clocks and messages. That case
now expires holds early, where it used to decline messages until the clocks were corrected.

**Cost.** One flag per command. Commands are inspected only while a majority of wall clocks is over 5 s ahead, or has not yet reported.

**Tests.** `OriginTimeScenario`.

## Why it was removed

Commit e9bb139e has this mechanism. An independent model reviewer ran two histories in which it expired every hold early:

1. Only the followers' wall clocks step forward by a year, and one card message has that time. The leader subtracted only the step of its own
   clock. Limiting the step to the leader's wall clock fixed this history.
2. All clocks step, and the processes then restart without a reboot. Each has forgotten the step. The claim above that this cannot be told
   from an outage was wrong: the monotonic clock continues, so storing the wall clock's offset at the start with the boot's anchors would show
   the step. That is untried.

A rule that expires holds early under the defaults is worse than an outage that one command ends, so the rule is removed. Even with both
fixes, a reboot would leave the same loss, since gateways and replicas often share one time source.

## The lag in the log

Accepting an origin time is harmless by itself: it expires nothing. So it needs no evidence that the wall clocks are right, only a rule for
deleting outcomes that stays safe when they are wrong. The leader logs a majority's wall clocks minus log time, and the ledger accepts a second window there.

| Option | Result |
|---|---|
| Only raise the limit for `id_too_new` by the lag | Outcomes stay for the lag. After a restore of a week-old backup, that is 1,000 times the records. |
| The leader marks each accepted entry | The same, and every entry's header changes. |
| Move the one window by the lag | A wrong step of a year makes every correct message too old, for a year. |
| Two windows, and one range of deleted origin times | A wrong step and a later true outage give a range that covers the present. |
| **Two windows, and 8 ranges that never merge across the present** | Chosen. |

An outcome outside both windows is deleted, and its origin time is refused from then on. So no step of any clock applies a message twice, or affects a
gateway whose clock agrees with log time. `id_too_new` is now tested after the lookup of the outcome, because it promises that nothing was applied.

The record follows the term's first entry at once, so the first message after an outage is accepted. Only a majority's value is logged: a leader with
a wrong clock would otherwise move the second window, and delete the newest outcomes.

**Costs.** Up to 2.1 times the outcomes while the lag is under 11 minutes. Origin times that wrong clocks have used are refused when the true time
reaches them. Markers of a full table follow only log time. The models of the benchmark and the acceptance checker know no lag, so they would report a
mismatch for a message that only the second window accepts.

**Tests.** `OriginTimeScenario` has both histories of the review, and `IdWindowTest` random steps.
