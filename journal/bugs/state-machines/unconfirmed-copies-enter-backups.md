# Three ways around the state check let a wrong state into a backup

**Found by** an independent model tester of the [state checks](diverged-state-enters-backup.md), and by their own list of limits.

**A copy counted as a vote.** A follower that completed the majority got the leader's snapshot with a flipped bit. The two outvoted the third voter, and a backup
restored the limit 1,049,576 instead of 1,000. The follower must get that snapshot, or nothing commits. But a voter now reports whether it has installed a snapshot since the last
agreed state record, and then counts only if all voters agree. So this case ends in a dispute, and no node serves a snapshot. Without the exception for
unanimity, a cluster whose majority was rebuilt during an outage could never confirm a state again.

No new field is stored: the metadata's `log_start_index` already has the last install, also after a crash during it, and for directories of 0.4.0. The last record is known
only from the log, so a voter that was ever rebuilt can count as a copy from its restart until the next check. That can only turn a verdict into a dispute.

A first version logged nothing while a voter was absent, so downloads waited for their timeout. The simulator then found followers that never got a snapshot, because each was overwritten during that
wait (seeds 2000267, 2800051 and 3700097). Letting one timeout span several snapshots did not help, since the follower changes its source. The leader now logs a *provisional* record, which releases only the
downloads that are waiting, and makes no node diverged.

**An observer could not ask for a check.** It now sends `kRequestStateCheck` to its source, which treats that like a download of its own, and so passes it on. Only a download
that waits causes a request.

**Embedded state machines were not compared,** for fear of equal states with different bytes. But their rules have always required equal bytes, and `check_state_machine` tests that.
A machine without tables is compared in its second instance, from which its snapshots come. The repair of a rollback does not wait for a check, because it selects
a snapshot by its executables, and its source may since have computed a wrong state. That copy counts as an independent vote unless it skips entries.

**Cost.** One sleeping thread per observer. A download that is pinned to an observer waits up to one election timeout more than one from a follower, and 20 election timeouts if
the observer has just lost its source. An embedded machine saves itself into a checksum once per interval and download. One that breaks the rule for snapshot bytes is now reported as diverged.

**Not fixed.** While no independent voter answers, a snapshot is served, as by a last survivor: refusing would prevent backups during an outage. If the error changes a
result before the next check, the leader and its copy outvote the third voter's results.

**Tests.** `CopiedStateScenario`, and in `StateCheckScenario`: `CopyCountsOnceAllVotersHaveAgreed`, `PinnedObserverServesNoUnconfirmedSnapshot`,
`ObserverBehindAnObserverGetsItsSnapshotConfirmed`, `EmbeddedStateIsCompared` and `SecondInstanceServesNoDivergedSnapshot`.
