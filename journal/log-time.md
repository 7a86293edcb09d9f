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
replica that was down during a slowdown extrapolates at full speed, and would undo it. So in 0.2.0 and 0.3.0 the most recently issued anchor
won. That choice caused most later bugs, and [was replaced](#every-anchor-a-lower-bound).

The simulator's first failures were its own: a replica that returned to an earlier host got that host's marker, but not
its monotonic clock. 12 of 500 seeds reported jumps of up to 94 s.

## What the wall clocks may still do

- **Slewing** was 10%, toward the leader's clock. With a wrong majority that still expires a 1-hour hold 5 minutes early.
  It is now 0.05%, the most that NTP corrects a frequency by, and toward a majority.
- **After all hosts reboot**, nothing else knows the length of the outage. A bound of 1 hour would let wrong clocks expire
  the hold above at once, and one of 1 minute would need an operator after every reboot. It is 10 minutes. A longer outage
  advances log time by the bound, so holds expire late rather than early. An idle cluster would look like a long outage,
  so its leader appends an entry every minute.
- **After a leader of 0.1.x** there was no anchor, and one election took the wall clocks without a bound. That rule went with the support
  for such peers.
- **`admin adopt-wall-clocks`** cannot have a bound. After a reboot of all hosts, an outage of a day and wall clocks that are a day ahead
  leave the same logs and clocks, and the command is how an operator tells them apart.

## Coming back

Stepping back is not possible: 0.1.2 replicas and subscribers check that timestamps never decrease, and state machines
order their deadlines by them. Stopping log time would keep every hold open. Slowing it automatically would let clocks that
are behind stretch every timeout. So it runs at half speed, on an operator's command, for the amount measured at that
moment. That suits minutes or hours. A log that 0.1.2 left a year ahead needs two years, or stays ahead with correct
durations.

## Every anchor a lower bound

**Problem.** In 0.3.0 an old anchor could be ahead, because it had missed a slowdown, and a new one could be late, because its frame had waited.
The code guessed which, from round trips and intervals. Six fixes each moved the error to another history, and
[two](bugs/log-time/anchor-bounds-lose-time.md) [sets](bugs/log-time/log-time-behind-after-reboot.md) were reverted. On real processes with correct clocks, a hold of 300 s still
expired after 2 s: log time lagged after a long outage, and the next reboot of all hosts took that lag for a second outage.

The options were first compared in a randomized model of Raft with pauses, partitions, slow links, reboots and wrong clocks.

| Option | Result in the model |
|---|---|
| No state: the time that a majority of wall clocks has reached | Early in nearly every seed, since a majority may be wrong. |
| An approximation of the rules of 0.3.0 | Early in 827 of 6,000 runs. |
| Record each slowdown in the log | A [prototype](bugs/log-time/outdated-anchor-undoes-slowdown.md) needed a format and still failed. |
| A slowdown starts a term, so the log's terms show which anchors missed one; each replica saves its lag | Chosen. No violation in 6,000 runs with 62,191 elections. |

Each rule is needed. Of 300 seeds, this many were early without it: the 0.1% for drift, 169; ranking by term, 73; comparing the anchor's term with the
log, 3; a term per slowdown, 60; the saved lag, 59. Without "the higher reading wins" 106 were late, and without keeping the previous anchor until
a term commits, 7. Counting the 10 minutes from the last entry, rather than the last committed term, exceeded them in 3.

The model sent the anchor in every append, saved the lag at once, and had no fetches, membership changes, old disks or other versions. The
product differs as follows.

- **Lost notices.** The model's follower accepts entries only after a notice. Here it stores them, and withholds only its acknowledgement, which needs no
  retransmission. The first notice precedes the first append on one connection, so an election takes no longer. An anchor in each append would cost the hot path 40 bytes.
- **Fetches and membership changes** need no rule. Every majority that commits in a term has its anchor, whichever way the entries came, and meets the next election's.
- **Saving the lag.** A background task would leave a window, in which a hold and a power loss repeat the bug. So the lag goes with the vote's record, and the
  first acknowledgement of a term waits for it. Only a term's start raises it abruptly, if it includes the rest of a slowdown. A later save delays one log write, but no acknowledgement.
- **Pending anchors.** The model ignores a term until it has committed. The product uses any anchor whose term is in the candidate's log, from the last committed
  term on, and takes the highest reading. Each of those leaders had all commands of that log, so this is as safe, and votes need no flag.
- **Whose wall clock.** The model takes the lowest wall clock minus lag of a bare majority. An election after reboots has more voters, and one dead clock battery would
  then lose the whole outage. The majority's value alone could come from one old disk and voters that were down. So a voter with the last committed term must confirm it.
- **No new anchor format.** An anchor is an origin, an age and a slowdown. Merging two only raises the later one's age, so 0.3.0 reads the result.
- **Beside 0.3.0.** Its leaders slow down within a term, so "the higher reading wins" would undo their slowdowns, a regression during each upgrade. Anchors of such terms
  have their own source, and keep the bound of a round trip. That bound for all terms would be simpler, but loses a pause that spans an election.
- **The only anchor, of a term of 0.3.0,** could still have missed a slowdown, and I first listed that as unavoidable: nothing on disk records one. But no record
  is needed. Only a slowdown before the last entry can affect a hold, and at half speed log time loses what it gains. So the election subtracts the log time from the anchor to the
  last entry. An ordinary upgrade loses at most the interval between two notices, once; a voter that was down loses at most its downtime. Letting the wall
  clocks decide within that range would lose less, and would let wrong ones expire holds. On real processes, a slowdown of 6 s left log time 6.0 s ahead before this rule, and 2.4 s behind
  with it, in one run each. A candidate that still runs 0.3.0 follows its own rules.
- **The leader's drift correction** was a step at each heartbeat, by 0.05% of the gap. After a pause of 8 s that is 4 ms, so it is now a speed.

A first version stored the committed anchor in the marker record that 0.3.0 reads. A restart within 100 ms of an election then found only an outdated anchor
and lost the downtime, so that record has the latest one.

**Cost.** A slowdown costs an election, so a lead below 250 ms is left to the drift correction. A voter that was down for a change of term no longer carries
log time through a reboot of the others. In the model, 4 of 1,726 elections without reboots lost over 1 s, against 0 of 1,772 before; with reboots, both were near 11%.

**Checks.** The simulator's runs with clock faults compare each timestamp with every earlier command's, in true time. With three processes on one busy host, a
kill of the leader delayed the next deposit by a median of 20.7, 19.9 and 15.3 ms; with 0.3.0, alternately, by 20.6, 19.6 and 18.1 ms.
