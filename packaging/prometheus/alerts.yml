# Scrape each cluster as one job whose name starts with "flatlog". The remedies are in docs/operations/runbook.md.
groups:
  - name: flatlog
    rules:
      - alert: FlatlogNoLeader
        expr: (max by (job) (flatlog_serving) or 0 * max by (job) (up{job=~"flatlog.*"})) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No replica admits commands.
          description: Run `flatlog status`, which says why and what to run.
      - alert: FlatlogNodeDown
        expr: up{job=~"flatlog.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A node does not answer scrapes.
          description: Read its log, and start it again.
      - alert: FlatlogNodeRestarting
        expr: changes(flatlog_start_timestamp_seconds{job=~"flatlog.*"}[15m]) > 2
        labels: {severity: warning}
        annotations:
          summary: A node has restarted three times within 15 minutes.
          description: Its log names the cause of each exit. Every start resets its other alerts.
      - alert: FlatlogNodeNotReady
        expr: flatlog_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node is recovering, is not verified, knows no leader or has an outdated log.
          description: Its /readyz names the cause.
      - alert: FlatlogNoFaultTolerance
        expr: flatlog_working_voters <= floor((flatlog_voters > 1) / 2) + 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: One more failure stops the cluster.
          description: Restore the voters that flatlog status names before any maintenance.
      - alert: FlatlogSiteIsCritical
        expr: flatlog_site_is_critical == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The loss of this site would stop the cluster.
          description: Restore the voters of the other sites, and place less than half of the voters in each site.
      - alert: FlatlogLeaderNotPreferred
        expr: flatlog_leader_is_preferred == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A working voter has a higher leader_priority than the leader.
          description: Check that voter's links to the other voters, and leader_return_delay_ms.
      - alert: FlatlogHandoverSuspended
        expr: max by (job) (flatlog_handover_suspended) == 1
        labels: {severity: warning}
        annotations:
          summary: Fast handovers have repeated, so a silent leader now costs the election timeout.
          description: Find the cause of the leaders' pauses, or raise handover_timeout_us.
      - alert: FlatlogFollowerLagging
        expr: flatlog_follower_lag_entries > 100000
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A follower is over 100,000 entries behind.
          description: Check its disk and its link to the leader.
      - alert: FlatlogObserverLagging
        expr: flatlog_source_age_seconds > flatlog_max_source_age_seconds
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: An observer's log has not been current for longer than its max_source_age_ms.
          description: Check that the cluster has a leader, and the observer's log, disk and links to its sources.
      - alert: FlatlogFrequentElections
        expr: sum by (job) (increase(flatlog_elections_total[10m])) > 5
        labels: {severity: warning}
        annotations:
          summary: The leader changed over 5 times in 10 minutes.
          description: Look for host pauses, a stalled disk or packet loss.
      - alert: FlatlogCommandsRefused
        expr: sum by (job, reason) (rate(flatlog_replies_total{status="busy"}[1m])) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Commands are refused as busy.
          description: The reason label names the full resource.
      - alert: FlatlogSlowCommits
        expr: histogram_quantile(0.9999, rate(flatlog_commit_latency_seconds_bucket[1m])) > 0.005
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The p99.99 commit latency is over 5 ms.
          description: Compare flatlog_write_latency_seconds across the replicas.
      - alert: FlatlogCommitsStalled
        # A planned transfer of leadership takes some milliseconds.
        expr: >-
          increase(flatlog_stalls_total{min_seconds="0.005",cause!="leader_change"}[5m]) > 0
          or increase(flatlog_stalls_total{min_seconds="0.02",cause="leader_change"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Commits stalled for at least 5 ms, with the cause {{ $labels.cause }}.
          description: flatlog stalls lists the time, the length and the replicas.
      - alert: FlatlogTableAlmostFull
        # max_remembered_ids is a ring, which is full in normal operation.
        expr: flatlog_table_used{table!="max_remembered_ids"} / flatlog_table_capacity > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A table is over 80% full.
          description: Raise the key in the table label, with a rolling restart.
      # A node that catches up fills its tables within minutes, so only the leader's usage shows the growth.
      - record: job_table:flatlog_table_used:leader
        expr: max by (job, table) (flatlog_table_used and on (job, instance) flatlog_serving == 1)
      - record: job_table:flatlog_table_capacity:leader
        expr: max by (job, table) (flatlog_table_capacity and on (job, instance) flatlog_serving == 1)
      - alert: FlatlogTableFillsSoon
        # The value is the time until the table is full: under 2 hours at the growth of the last 30 minutes, or under
        # 7 days at that of the last day.
        expr: >-
          ((job_table:flatlog_table_capacity:leader - job_table:flatlog_table_used:leader)
          / (deriv(job_table:flatlog_table_used:leader[30m]) > 0) < 2 * 3600
          or (job_table:flatlog_table_capacity:leader - job_table:flatlog_table_used:leader)
          / (deriv(job_table:flatlog_table_used:leader[1d]) > 0) < 7 * 86400)
          and job_table:flatlog_table_used:leader{table!~"max_remembered_ids|max_sessions|max_window_slots"}
          / job_table:flatlog_table_capacity:leader > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.table }} will be full in {{ $value | humanizeDuration }} at its present growth."
          description: Raise the key in the table label, with a rolling restart.
      - alert: FlatlogRingAlmostFull
        expr: flatlog_ring_used_bytes / flatlog_ring_capacity_bytes > 0.5
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: The entry ring is over half full.
          description: The node's disk or the quorum is slower than the load.
      - alert: FlatlogSnapshotsTooSlow
        expr: flatlog_log_free_bytes / flatlog_log_capacity_bytes < 0.15 and flatlog_snapshot_age_seconds > 60
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The log is almost full, and the last snapshot is over a minute old.
          description: Raise segment_count, or move snapshot_directory to a faster disk.
      - alert: FlatlogHotPathAllocates
        expr: increase(flatlog_hot_path_allocations_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A hot thread allocated from the heap.
          description: Check an embedded state machine; otherwise report a bug.
      # A node that catches up counts old commands, and an observer does not know their age.
      - alert: FlatlogCommandsDeclinedForSpace
        expr: >-
          max by (job, result) (
            increase(flatlog_results_total{result=~".+_full"}[10m])
            unless on (job, instance, result) flatlog_result_age_seconds > 600
            unless on (job, instance) flatlog_role{role="observer"} == 1
          ) > 0
        labels: {severity: critical}
        annotations:
          summary: Commands are declined because a table is full.
          description: Raise the capacity of the table that the result label names.
      - alert: FlatlogCommandsDeclinedAsInvalid
        expr: >-
          max by (job, result) (
            increase(flatlog_results_total{result=~"malformed_request|hold_mismatch|id_.+"}[10m])
            unless on (job, instance, result) flatlog_result_age_seconds > 600
            unless on (job, instance) flatlog_role{role="observer"} == 1
          ) > 0
        labels: {severity: warning}
        annotations:
          summary: Commands are declined for a wrong field or id.
          description: Find their sessions with `flatlog tail --results`, and check those gateways and their clocks.
      - alert: FlatlogManyDeclines
        expr: >-
          sum by (job) (rate(flatlog_results_total{outcome="declined"}[5m]) and on (job, instance) flatlog_serving == 1)
          > 0.25 * sum by (job) (rate(flatlog_results_total[5m]) and on (job, instance) flatlog_serving == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over a quarter of the commands are declined.
          description: "`flatlog status` counts them by result."
      - alert: FlatlogCertificateExpiresSoon
        expr: min by (job, kind, name) (flatlog_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: A certificate expires within 30 days.
          description: Renew it, as docs/operations/security.md describes.
      - alert: FlatlogCertificateExpires
        expr: min by (job, kind, name) (flatlog_certificate_expiry_timestamp_seconds) - time() < 3 * 86400
        labels: {severity: critical}
        annotations:
          summary: A certificate expires within 3 days, or has expired.
          description: Renew it now. Open connections continue, but new ones fail.
      - alert: FlatlogArchiverStopped
        # A node that knows no report counts from its start, which matters only if no node knows one.
        expr: >-
          (min by (job) (flatlog_archive_report_age_seconds unless on (job, instance) flatlog_archive_report_known == 0)
          or max by (job) (flatlog_archive_report_age_seconds)) > 30
        labels: {severity: critical}
        annotations:
          summary: No archiver has reported for 30 s.
          description: Start it before the log wraps. Delete this rule if the cluster needs no archive.
      - alert: FlatlogArchiveFallingBehind
        expr: min by (job) (flatlog_archive_lag_ratio) > 0.5
        labels: {severity: critical}
        annotations:
          summary: The archive is over half of the log behind.
          description: At a ratio of 1, entries are lost to it. Check the archiver, its disk and its link.
      - alert: FlatlogArchiveHasGap
        expr: max by (job) (flatlog_archive_gap_index) > 0
        labels: {severity: critical}
        annotations:
          summary: The archive lacks committed entries.
          description: Keep the backups that cover them, reconcile the others, and then delete the archive's .gap file.
      - alert: FlatlogDiskAlmostFull
        expr: flatlog_disk_free_bytes{directory="snapshot"} < ignoring (directory) flatlog_snapshot_size_bytes + 2 ^ 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A disk has less free space than one snapshot and 1 GiB.
          description: Free some space. Without new snapshots, the log fills.
      - alert: FlatlogFileDeleted
        expr: flatlog_has_deleted_file == 1
        labels: {severity: critical}
        annotations:
          summary: A file was deleted under a running node, which loses it when it stops.
          description: Run `flatlog backup`, and then follow the advice of `flatlog status`.
      - alert: FlatlogMixedVersions
        # A node of version 0.1 has no flatlog_build_info.
        expr: >-
          count by (job) (count by (job, version) (
            (flatlog_build_info or on (job, instance) flatlog_term)
            unless on (job, instance) flatlog_role{role="removed"} == 1
          )) > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The nodes have run different versions for an hour.
          description: Finish the upgrade. `flatlog status` shows each node's version.
      - alert: FlatlogSettingsDiffer
        expr: >-
          count by (job, key) (count_values by (job, key) ("value",
            flatlog_setting_configured unless on (job, instance) flatlog_role{role=~"observer|removed"} == 1
          )) > 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The replicas' files disagree on a setting.
          description: Give every replica the same value. `flatlog status` lists the values.
      - alert: FlatlogSettingNotInForce
        expr: flatlog_setting_configured != flatlog_setting_effective and on (job, instance) flatlog_serving == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The leader's file has a value that is not in force.
          description: A value takes effect once every member runs with it. Check the members' files, and those that are down.
      - alert: FlatlogResultsDiverged
        expr: flatlog_result_state{state!="consistent"} == 1
        labels: {severity: critical}
        annotations:
          summary: A node's results or state differ from the others'.
          description: Stop any upgrade, and see "Diverged results" in the runbook.
      - alert: FlatlogClockDisagrees
        expr: abs(flatlog_wall_clock_offset_seconds) > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A node's wall clock is over 5 s from log time.
          description: Correct the clock or, if it is right, run flatlog admin adopt-wall-clocks.
