# A subscription that resumed before its start time delivered earlier commands

**Found by.** An independent model tester of the clients.

**Symptom.** A service with a start time in the future restarted with its saved position, and got 10 commands from before that time.

**Cause.** A future time is only a filter after the log's end, and a saved position replaces `start` with its filter.

**Fix.** If the time is ahead of the reader's wall clock, `Subscriber` and `AuditReader` report the default position until they have
read an entry from that time on. A restart then searches for the time again.

**Rejected.** Keeping the filter with a saved position skips commands if a service computes its time anew in each run. Hiding the
position for a past time too has the same effect on an idle log.

**Tests.** `PositionBeforeAFutureStartTimeKeepsThatTime`, `PositionAdvancesOnceAFutureStartTimeIsReached`.
