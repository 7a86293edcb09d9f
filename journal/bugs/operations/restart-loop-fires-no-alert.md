# A process that exited at every start fired no alert

**Found by.** An independent model tester of the monitoring.

**Symptom.** Under `Restart=always`, an event server answered scrapes for 5 to 13 s between its exits, and no alert fired.

**Cause.** Each scrape or start reset the `for` of the alerts, and no metric showed a restart. The alerts of nodes have the same form.

**Fix.** Both export `flatlog_start_timestamp_seconds`. `FlatlogEventsRestarting` and `FlatlogNodeRestarting` fire at its third change within 15
minutes. A process that never answers fires the alert for a failed scrape, and one that runs for over 5 minutes without becoming ready fires the other
alerts each time.

**Rejected.** `RestartPreventExitStatus` would keep an instance down after the missing node or archive has returned.

**Test.** `test_restart_loop_is_reported` with a real Prometheus, `alerts_test.yml` and `events_alerts_test.yml`.
