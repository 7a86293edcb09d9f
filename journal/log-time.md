# Log time

## Problem

A new leader started at the time that a majority's wall clocks had reached. Three of five clocks 3 hours ahead at an
election expired a 1-hour hold after 52 s. All five a year ahead for one second left log time there for good, and nothing
was logged.

## Carrying time through an election

| Option | Result |
|---|---|
| Continue from the last entry's timestamp | Loses every election and every idle period, so holds expire later and later. |
| Followers note when they received the last entry | Wrong for entries that arrive in a catch-up, and unknown after a restart of an idle cluster. |
| The leader sends its time, and each host keeps the offset from its monotonic clock in the marker page | Chosen. The page and the monotonic clock have the same lifetime, so a process restart loses nothing. |

The first idea was to continue from the largest of the voters' estimates, since delays only make one smaller. But a
replica that was down during a slowdown extrapolates at full speed, and would undo it. So the most recently issued anchor
wins, and the largest estimate only breaks ties.

The simulator's first failures were its own: a replica that returned to an earlier host got that host's marker, but not
its monotonic clock. 12 of 500 seeds reported jumps of up to 94 s.

## What the wall clocks may still do

- **Slewing** was 10%, toward the leader's clock. With a wrong majority that still expires a 1-hour hold 5 minutes early.
  It is now 0.05%, the most that NTP corrects a frequency by, and toward a majority.
- **After all hosts reboot**, nothing else knows the length of the outage. A bound of 1 hour would let wrong clocks expire
  the hold above at once, and one of 1 minute would need an operator after every reboot. It is 10 minutes. A longer outage
  advances log time by the bound, so holds expire late rather than early. An idle cluster would look like a long outage,
  so its leader appends an entry every minute.
- **After a leader of 0.1.x** there is no anchor, and an idle cluster's last entry may be days old. The bound would make an
  upgrade look like an outage, so that one election follows the old rule. No rule can bound it and also keep time. In one
  history the cluster was idle for a day and its wall clocks are right. In the other its last entry is a minute old, and all wall
  clocks then stepped a day ahead, before the upgrade. 0.1.x records no monotonic time and appends nothing while idle, so the upgraded voters have the
  same logs and clocks in both. 0.2.0 behaves the same way. A [later step](bug-wall-clock-step-under-old-leader.md) is detected.
- **`admin adopt-wall-clocks`** cannot have a bound either. After a reboot of all hosts, an outage of a day and wall clocks that are a day ahead
  leave the same logs and clocks, and the command is how an operator tells them apart.

Neither weakens a promise of 0.2.0. Its docs/consensus.md and its code have both steps, and its runbook promises the second. Only the summary in its
docs/guarantees.md omitted them.

## Coming back

Stepping back is not possible: 0.1.2 replicas and subscribers check that timestamps never decrease, and state machines
order their deadlines by them. Stopping log time would keep every hold open. Slowing it automatically would let clocks that
are behind stretch every timeout. So it runs at half speed, on an operator's command, for the amount measured at that
moment. That suits minutes or hours. A log that 0.1.2 left a year ahead needs two years, or stays ahead with correct
durations.
