# Card messages after a long outage

**Problem.** Log time advances by at most 10 minutes per outage, because wall clocks that are wrong after a reboot must not expire every hold.
The ledger refuses an origin time that is over 60 s ahead of log time. So after an outage of 11 minutes, or a restore, it declined every new
message until an operator ran `admin adopt-wall-clocks`. The options were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Accept any future origin time | Each outcome then stays for the lag plus the retention. One hour of lag needs 7 times the records, and one wrong message blocks their removal. |
| Move the id window by the messages' times | One acquirer's wrong clock would give `id_too_old` to all others, for good. |
| Lift the limit of 10 minutes | Hosts that boot with a wrong date would expire every hold, and move the id window for good. |
| A second logged clock for ids only | It needs the same evidence as the chosen rule, a new entry format, and changes in the ledger and its three models. It would also leave every event with a wrong time. |
| **Step when a majority of wall clocks and a message agree** | Chosen. |

The limit exists because the replicas have only one source of time after a reboot. A message's origin time is a second one, from another
machine. Log time steps to the earlier of the two, so either one being right keeps it from passing the true time. They must also agree within 10
minutes, so that two unrelated errors confirm nothing. Id retention needs no new argument: the window follows log time, and never moves back.

A faulty time server can move replicas and gateways together. A leader that was running sees that as a step against its monotonic clock, and
subtracts it. One that started afterwards cannot tell it from a long outage: both show the same logs, wall clocks and messages. That case
now expires holds early, where it used to decline messages until the clocks were corrected.

**Cost.** One flag per command. Commands are inspected only while a majority of wall clocks is over 5 s ahead, or has not yet reported.

**Tests.** `OriginTimeScenario`.
