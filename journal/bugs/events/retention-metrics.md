# Two reports of the retention were wrong

**Found by.** An independent model tester of the monitoring.

**Symptom.** `flatlog_events_retained_seconds` was 57 years in a new directory. `FlatlogEventsGroupNearRetention` fired for a group that had not read
a new directory, a week before any deletion.

**Cause.** The position before the first entry has the time 0. The alert compared the lag with what is retained now, not with the retention.

**Fix.** The first event's time replaces that position's. The alert multiplies the lag by `flatlog_events_retention_ratio`, the used part of the
retention's time or size.

**Test.** `test_retention_metrics_count_from_the_first_event`, `events_alerts_test.yml`.
