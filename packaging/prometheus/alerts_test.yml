# Run: promtool test rules alerts_test.yml
# Each series is healthy for the first minute.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - {series: 'up{job="flatlog",instance="a"}', values: 1x4 0x40}
      - {series: 'flatlog_serving{job="flatlog",instance="a"}', values: 1x4 stale}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogNoLeader}
      - eval_time: 10m
        alertname: FlatlogNoLeader
        exp_alerts:
          - exp_labels: {job: flatlog, severity: critical}
            exp_annotations:
              summary: No replica admits commands.
              description: Run `flatlog status`, which says why and what to run.
  - interval: 15s
    input_series:
      - {series: 'up{job="flatlog",instance="a"}', values: 1x4 0x40}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogNodeDown}
      - eval_time: 10m
        alertname: FlatlogNodeDown
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, severity: warning}
            exp_annotations:
              summary: A node does not answer scrapes.
              description: Read its log, and start it again.
  - interval: 15s
    input_series:
      - {series: 'flatlog_ready{job="flatlog",instance="a"}', values: 1x4 0x40}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogNodeNotReady}
      - eval_time: 10m
        alertname: FlatlogNodeNotReady
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, severity: warning}
            exp_annotations:
              summary: A node is recovering, is not verified, knows no leader or has an outdated log.
              description: Its /readyz names the cause.
  - interval: 15s
    input_series:
      - {series: 'flatlog_voters{job="flatlog",instance="a"}', values: 3x44}
      - {series: 'flatlog_working_voters{job="flatlog",instance="a"}', values: 3x4 2x40}
      - {series: 'flatlog_voters{job="flatlog-single",instance="b"}', values: 1x44}
      - {series: 'flatlog_working_voters{job="flatlog-single",instance="b"}', values: 1x44}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogNoFaultTolerance}
      - eval_time: 10m
        alertname: FlatlogNoFaultTolerance
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, severity: critical}
            exp_annotations:
              summary: One more failure stops the cluster.
              description: Restore the voters that flatlog status names before any maintenance.
  - interval: 15s
    input_series:
      - {series: 'flatlog_site_is_critical{job="flatlog",instance="a",site="east"}', values: 0x4 1x40}
      - {series: 'flatlog_site_is_critical{job="flatlog",instance="a",site="west"}', values: 0x44}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogSiteIsCritical}
      - eval_time: 10m
        alertname: FlatlogSiteIsCritical
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, site: east, severity: warning}
            exp_annotations:
              summary: The loss of this site would stop the cluster.
              description: Restore the voters of the other sites, and place less than half of the voters in each site.
  - interval: 15s
    input_series:
      - {series: 'flatlog_leader_is_preferred{job="flatlog",instance="a"}', values: 1x4 0x80}
    alert_rule_test:
      - {eval_time: 10m, alertname: FlatlogLeaderNotPreferred}
      - eval_time: 20m
        alertname: FlatlogLeaderNotPreferred
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, severity: warning}
            exp_annotations:
              summary: A working voter has a higher leader_priority than the leader.
              description: Check that voter's links to the other voters, and leader_return_delay_ms.
  - interval: 15s
    input_series:
      - {series: 'flatlog_handover_suspended{job="flatlog",instance="a"}', values: 0x4 1x4}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogHandoverSuspended}
      - eval_time: 2m
        alertname: FlatlogHandoverSuspended
        exp_alerts:
          - exp_labels: {job: flatlog, severity: warning}
            exp_annotations:
              summary: Fast handovers have repeated, so a silent leader now costs the election timeout.
              description: Find the cause of the leaders' pauses, or raise handover_timeout_us.
  - interval: 15s
    input_series:
      - {series: 'flatlog_follower_lag_entries{job="flatlog",instance="a"}', values: 50x4 600000x40}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogFollowerLagging}
      - eval_time: 10m
        alertname: FlatlogFollowerLagging
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, severity: warning}
            exp_annotations:
              summary: A follower is over 100,000 entries behind.
              description: Check its disk and its link to the leader.
  - interval: 15s
    input_series:
      - {series: 'flatlog_elections_total{job="flatlog",instance="a"}', values: 1x4 1+1x40}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogFrequentElections}
      - eval_time: 10m
        alertname: FlatlogFrequentElections
        exp_alerts:
          - exp_labels: {job: flatlog, severity: warning}
            exp_annotations:
              summary: The leader changed over 5 times in 10 minutes.
              description: Look for host pauses, a stalled disk or packet loss.
  - interval: 15s
    input_series:
      - {series: 'flatlog_replies_total{job="flatlog",instance="a",status="busy",reason="log_full"}', values: 0x4 0+9x40}
      - {series: 'flatlog_replies_total{job="flatlog",instance="a",status="ok",reason="none"}', values: 0+9x44}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogCommandsRefused}
      - eval_time: 10m
        alertname: FlatlogCommandsRefused
        exp_alerts:
          - exp_labels: {job: flatlog, reason: log_full, severity: warning}
            exp_annotations:
              summary: Commands are refused as busy.
              description: The reason label names the full resource.
  - interval: 15s
    input_series:
      - {series: 'flatlog_commit_latency_seconds_bucket{job="flatlog",instance="a",le="0.001024"}', values: 0+1000x4 4000+990x40}
      - {series: 'flatlog_commit_latency_seconds_bucket{job="flatlog",instance="a",le="0.008192"}', values: 0+1000x4 4000+1000x40}
      - {series: 'flatlog_commit_latency_seconds_bucket{job="flatlog",instance="a",le="+Inf"}', values: 0+1000x4 4000+1000x40}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogSlowCommits}
      - eval_time: 10m
        alertname: FlatlogSlowCommits
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, severity: warning}
            exp_annotations:
              summary: The p99.99 commit latency is over 5 ms.
              description: Compare flatlog_write_latency_seconds across the replicas.
  - interval: 15s
    input_series:
      - {series: 'flatlog_table_used{job="flatlog",instance="a",table="max_holds"}', values: 80x4 81x40}
      - {series: 'flatlog_table_capacity{job="flatlog",instance="a",table="max_holds"}', values: 100x44}
      - {series: 'flatlog_table_used{job="flatlog",instance="a",table="max_remembered_ids"}', values: 100x44}
      - {series: 'flatlog_table_capacity{job="flatlog",instance="a",table="max_remembered_ids"}', values: 100x44}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogTableAlmostFull}
      - eval_time: 10m
        alertname: FlatlogTableAlmostFull
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, table: max_holds, severity: warning}
            exp_annotations:
              summary: A table is over 80% full.
              description: Raise the key in the table label, with a rolling restart.
  - interval: 15s
    input_series:
      - {series: 'flatlog_table_used{job="flatlog",instance="a",table="max_packed_holds"}', values: 594000+15x120}
      - {series: 'flatlog_table_capacity{job="flatlog",instance="a",table="max_packed_holds"}', values: 1000000x120}
      - {series: 'flatlog_table_used{job="flatlog",instance="a",table="max_accounts"}', values: 600000+1.5x120}
      - {series: 'flatlog_table_capacity{job="flatlog",instance="a",table="max_accounts"}', values: 1000000x120}
      - {series: 'flatlog_table_used{job="flatlog",instance="a",table="max_card_records"}', values: 0+2500x120}
      - {series: 'flatlog_table_capacity{job="flatlog",instance="a",table="max_card_records"}', values: 1000000x120}
      - {series: 'flatlog_serving{job="flatlog",instance="a"}', values: 1x120}
      # A new member.
      - {series: 'flatlog_serving{job="flatlog",instance="b"}', values: 0x120}
      - {series: 'flatlog_table_used{job="flatlog",instance="b",table="max_accounts"}', values: 0x19 600030+1.5x100}
      - {series: 'flatlog_table_capacity{job="flatlog",instance="b",table="max_accounts"}', values: 1000000x120}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogTableFillsSoon}
      - eval_time: 20m
        alertname: FlatlogTableFillsSoon
        exp_alerts:
          - exp_labels: {job: flatlog, table: max_packed_holds, severity: warning}
            exp_annotations:
              summary: max_packed_holds will be full in 4d 16h 26m 40s at its present growth.
              description: Raise the key in the table label, with a rolling restart.
  - interval: 15s
    input_series:
      - {series: 'flatlog_ring_used_bytes{job="flatlog",instance="a"}', values: 1x4 60x40}
      - {series: 'flatlog_ring_capacity_bytes{job="flatlog",instance="a"}', values: 100x44}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogRingAlmostFull}
      - eval_time: 10m
        alertname: FlatlogRingAlmostFull
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, severity: warning}
            exp_annotations:
              summary: The entry ring is over half full.
              description: The node's disk or the quorum is slower than the load.
  - interval: 15s
    input_series:
      - {series: 'flatlog_log_free_bytes{job="flatlog",instance="a"}', values: 50x4 13x40}
      - {series: 'flatlog_log_capacity_bytes{job="flatlog",instance="a"}', values: 100x44}
      - {series: 'flatlog_snapshot_age_seconds{job="flatlog",instance="a"}', values: 100+15x44}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogSnapshotsTooSlow}
      - eval_time: 10m
        alertname: FlatlogSnapshotsTooSlow
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, severity: critical}
            exp_annotations:
              summary: The log is almost full, and the last snapshot is over a minute old.
              description: Raise segment_count, or move snapshot_directory to a faster disk.
  - interval: 15s
    input_series:
      - {series: 'flatlog_hot_path_allocations_total{job="flatlog",instance="a"}', values: 0x4 0+1x40}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogHotPathAllocates}
      - eval_time: 10m
        alertname: FlatlogHotPathAllocates
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, severity: warning}
            exp_annotations:
              summary: A hot thread allocated from the heap.
              description: Check an embedded state machine; otherwise report a bug.
  - interval: 15s
    input_series:
      - {series: 'flatlog_results_total{job="flatlog",instance="a",result="holds_full"}', values: 0x4 1+1x40}
      - {series: 'flatlog_results_total{job="flatlog",instance="a",result="insufficient_funds"}', values: 0+9x44}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogCommandsDeclinedForSpace}
      - eval_time: 10m
        alertname: FlatlogCommandsDeclinedForSpace
        exp_alerts:
          - exp_labels: {job: flatlog, result: holds_full, severity: critical}
            exp_annotations:
              summary: Commands are declined because a table is full.
              description: Raise the capacity of the table that the result label names.
  - interval: 15s
    input_series:
      - {series: 'flatlog_results_total{job="flatlog",instance="a",result="id_too_old"}', values: 0x4 1+1x40}
      - {series: 'flatlog_results_total{job="flatlog",instance="a",result="ok"}', values: 0+9x44}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogCommandsDeclinedAsInvalid}
      - eval_time: 10m
        alertname: FlatlogCommandsDeclinedAsInvalid
        exp_alerts:
          - exp_labels: {job: flatlog, result: id_too_old, severity: warning}
            exp_annotations:
              summary: Commands are declined for a wrong field or id.
              description: Find their sessions with `flatlog tail --results`, and check those gateways and their clocks.
  - interval: 15s
    input_series:
      - {series: 'flatlog_results_total{job="flatlog",instance="a",result="unknown_account",outcome="declined"}', values: 0+1x40 50+50x60}
      - {series: 'flatlog_results_total{job="flatlog",instance="a",result="ok",outcome="approved"}', values: 0+10x101}
      - {series: 'flatlog_serving{job="flatlog",instance="a"}', values: 1x101}
    alert_rule_test:
      - {eval_time: 10m, alertname: FlatlogManyDeclines}
      - eval_time: 20m
        alertname: FlatlogManyDeclines
        exp_alerts:
          - exp_labels: {job: flatlog, severity: warning}
            exp_annotations:
              summary: Over a quarter of the commands are declined.
              description: "`flatlog status` counts them by result."
  # Replica b and observer c catch up on the declines of the previous day.
  - interval: 15s
    input_series:
      - {series: 'flatlog_serving{job="flatlog",instance="a"}', values: 1x44}
      - {series: 'flatlog_results_total{job="flatlog",instance="a",result="ok",outcome="approved"}', values: 0+1x44}
      - {series: 'flatlog_results_total{job="flatlog",instance="b",result="holds_full",outcome="declined"}', values: 0+9x44}
      - {series: 'flatlog_results_total{job="flatlog",instance="b",result="id_too_old",outcome="declined"}', values: 0+9x44}
      - {series: 'flatlog_result_age_seconds{job="flatlog",instance="b",result="holds_full"}', values: 86400x44}
      - {series: 'flatlog_result_age_seconds{job="flatlog",instance="b",result="id_too_old"}', values: 86400x44}
      - {series: 'flatlog_results_total{job="flatlog",instance="c",result="holds_full",outcome="declined"}', values: 0+9x44}
      - {series: 'flatlog_results_total{job="flatlog",instance="c",result="id_too_old",outcome="declined"}', values: 0+9x44}
      - {series: 'flatlog_role{job="flatlog",instance="c",role="observer"}', values: 1x44}
    alert_rule_test:
      - {eval_time: 10m, alertname: FlatlogCommandsDeclinedForSpace}
      - {eval_time: 10m, alertname: FlatlogCommandsDeclinedAsInvalid}
      - {eval_time: 10m, alertname: FlatlogManyDeclines}
  - interval: 15s
    input_series:
      - {series: 'flatlog_certificate_expiry_timestamp_seconds{job="flatlog",instance="a",kind="client",name="gateway"}', values: 2592300x44}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogCertificateExpiresSoon}
      - eval_time: 10m
        alertname: FlatlogCertificateExpiresSoon
        exp_alerts:
          - exp_labels: {job: flatlog, kind: client, name: gateway, severity: warning}
            exp_annotations:
              summary: A certificate expires within 30 days.
              description: Renew it, as docs/operations/security.md describes.
  - interval: 15s
    input_series:
      - {series: 'flatlog_certificate_expiry_timestamp_seconds{job="flatlog",instance="a",kind="node",name="node-1"}', values: 259500x44}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogCertificateExpires}
      - eval_time: 10m
        alertname: FlatlogCertificateExpires
        exp_alerts:
          - exp_labels: {job: flatlog, kind: node, name: node-1, severity: critical}
            exp_annotations:
              summary: A certificate expires within 3 days, or has expired.
              description: Renew it now. Open connections continue, but new ones fail.
  - interval: 15s
    input_series:
      - {series: 'flatlog_archive_report_age_seconds{job="flatlog",instance="a"}', values: 1x4 15+15x40}
      - {series: 'flatlog_archive_report_age_seconds{job="flatlog",instance="b"}', values: 100+15x44}
      # A replica that has just restarted.
      - {series: 'flatlog_archive_report_age_seconds{job="flatlog",instance="c"}', values: 1x4 15+15x34 0+15x5}
      - {series: 'flatlog_archive_report_known{job="flatlog",instance="c"}', values: 1x39 0x5}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogArchiverStopped}
      - eval_time: 10m
        alertname: FlatlogArchiverStopped
        exp_alerts:
          - exp_labels: {job: flatlog, severity: critical}
            exp_annotations:
              summary: No archiver has reported for 30 s.
              description: Start it before the log wraps. Delete this rule if the cluster needs no archive.
  - interval: 15s
    input_series:
      - {series: 'flatlog_archive_lag_ratio{job="flatlog",instance="a"}', values: 0.25x4 0.75x40}
      - {series: 'flatlog_archive_lag_ratio{job="flatlog",instance="b"}', values: 1x44}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogArchiveFallingBehind}
      - eval_time: 10m
        alertname: FlatlogArchiveFallingBehind
        exp_alerts:
          - exp_labels: {job: flatlog, severity: critical}
            exp_annotations:
              summary: The archive is over half of the log behind.
              description: At a ratio of 1, entries are lost to it. Check the archiver, its disk and its link.
  - interval: 15s
    input_series:
      - {series: 'flatlog_archive_gap_index{job="flatlog",instance="a"}', values: 0x4 700x40}
      - {series: 'flatlog_archive_gap_index{job="flatlog",instance="b"}', values: 0x44}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogArchiveHasGap}
      - eval_time: 10m
        alertname: FlatlogArchiveHasGap
        exp_alerts:
          - exp_labels: {job: flatlog, severity: critical}
            exp_annotations:
              summary: The archive lacks committed entries.
              description: Keep the backups that cover them, reconcile the others, and then delete the archive's .gap file.
  - interval: 15s
    input_series:
      - {series: 'flatlog_disk_free_bytes{job="flatlog",instance="a",directory="snapshot"}', values: 3000000000x44}
      - {series: 'flatlog_snapshot_size_bytes{job="flatlog",instance="a"}', values: 1000000000x12 2000000000x32}
    alert_rule_test:
      - {eval_time: 3m, alertname: FlatlogDiskAlmostFull}
      - eval_time: 10m
        alertname: FlatlogDiskAlmostFull
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, severity: critical}
            exp_annotations:
              summary: A disk has less free space than one snapshot and 1 GiB.
              description: Free some space. Without new snapshots, the log fills.
  - interval: 15s
    input_series:
      - {series: 'flatlog_has_deleted_file{job="flatlog",instance="a"}', values: 0x12 1x32}
    alert_rule_test:
      - {eval_time: 2m, alertname: FlatlogFileDeleted}
      - eval_time: 4m
        alertname: FlatlogFileDeleted
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, severity: critical}
            exp_annotations:
              summary: A file was deleted under a running node, which loses it when it stops.
              description: Run `flatlog backup`, and then follow the advice of `flatlog status`.
  - interval: 15s
    input_series:
      - {series: 'flatlog_term{job="flatlog",instance="a"}', values: 1x600}
      - {series: 'flatlog_build_info{job="flatlog",instance="a",version="0.2.0"}', values: 1x600}
      - {series: 'flatlog_term{job="flatlog",instance="b"}', values: 1x600}
      - {series: 'flatlog_build_info{job="flatlog",instance="b",version="0.2.0"}', values: 1x280 stale}
      - {series: 'flatlog_build_info{job="flatlog",instance="c",version="0.3.0"}', values: 1x600}
      - {series: 'flatlog_role{job="flatlog",instance="c",role="removed"}', values: 1x600}
    alert_rule_test:
      - {eval_time: 65m, alertname: FlatlogMixedVersions}
      - eval_time: 140m
        alertname: FlatlogMixedVersions
        exp_alerts:
          - exp_labels: {job: flatlog, severity: warning}
            exp_annotations:
              summary: The nodes have run different versions for an hour.
              description: Finish the upgrade. `flatlog status` shows each node's version.
  - interval: 15s
    input_series:
      - {series: 'flatlog_setting_configured{job="flatlog",instance="a",key="max_holds"}', values: 10x300}
      - {series: 'flatlog_setting_configured{job="flatlog",instance="b",key="max_holds"}', values: 10x140 20x160}
      - {series: 'flatlog_setting_configured{job="flatlog",instance="c",key="max_holds"}', values: 30x300}
      - {series: 'flatlog_role{job="flatlog",instance="c",role="observer"}', values: 1x300}
      - {series: 'flatlog_setting_configured{job="flatlog",instance="d",key="max_holds"}', values: 40x300}
      - {series: 'flatlog_role{job="flatlog",instance="d",role="removed"}', values: 1x300}
    alert_rule_test:
      - {eval_time: 34m, alertname: FlatlogSettingsDiffer}
      - eval_time: 70m
        alertname: FlatlogSettingsDiffer
        exp_alerts:
          - exp_labels: {job: flatlog, key: max_holds, severity: warning}
            exp_annotations:
              summary: The replicas' files disagree on a setting.
              description: Give every replica the same value. `flatlog status` lists the values.
  - interval: 15s
    input_series:
      - {series: 'flatlog_setting_configured{job="flatlog",instance="a",key="max_holds"}', values: 10x140 20x160}
      - {series: 'flatlog_setting_effective{job="flatlog",instance="a",key="max_holds"}', values: 10x300}
      - {series: 'flatlog_serving{job="flatlog",instance="a"}', values: 1x300}
    alert_rule_test:
      - {eval_time: 34m, alertname: FlatlogSettingNotInForce}
      - eval_time: 70m
        alertname: FlatlogSettingNotInForce
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, key: max_holds, severity: warning}
            exp_annotations:
              summary: The leader's file has a value that is not in force.
              description: A value takes effect once every member runs with it. Check the members' files, and those that are down.
  - interval: 15s
    input_series:
      - {series: 'flatlog_result_state{job="flatlog",instance="a",state="consistent"}', values: 1x8 0x35}
      - {series: 'flatlog_result_state{job="flatlog",instance="a",state="diverged"}', values: 0x8 1x35}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogResultsDiverged}
      - eval_time: 3m
        alertname: FlatlogResultsDiverged
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, state: diverged, severity: critical}
            exp_annotations:
              summary: A node's results or state differ from the others'.
              description: Stop any upgrade, and see "Diverged results" in the runbook.
  - interval: 15s
    input_series:
      - {series: 'flatlog_wall_clock_offset_seconds{job="flatlog",instance="a"}', values: 0x8 10800x35}
      - {series: 'flatlog_wall_clock_offset_seconds{job="flatlog",instance="b"}', values: 0x8 -60x35}
      - {series: 'flatlog_wall_clock_offset_seconds{job="flatlog",instance="c"}', values: 0 40 2x42}
    alert_rule_test:
      - {eval_time: 2m, alertname: FlatlogClockDisagrees}
      - eval_time: 10m
        alertname: FlatlogClockDisagrees
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, severity: warning}
            exp_annotations: &clock_annotations
              summary: A node's wall clock is over 5 s from log time.
              description: Correct the clock or, if it is right, run flatlog admin adopt-wall-clocks.
          - exp_labels: {job: flatlog, instance: b, severity: warning}
            exp_annotations: *clock_annotations
  - interval: 15s
    input_series:
      - {series: 'flatlog_source_age_seconds{job="flatlog",instance="a"}', values: 0x4 15+15x40}
      - {series: 'flatlog_max_source_age_seconds{job="flatlog",instance="a"}', values: 10x45}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogObserverLagging}
      - eval_time: 2m
        alertname: FlatlogObserverLagging
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, severity: warning}
            exp_annotations:
              summary: An observer's log has not been current for longer than its max_source_age_ms.
              description: Check that the cluster has a leader, and the observer's log, disk and links to its sources.
  - interval: 15s
    input_series:
      - {series: 'flatlog_stalls_total{job="flatlog",instance="a",cause="disk",min_seconds="0"}', values: 0+3x44}
      - {series: 'flatlog_stalls_total{job="flatlog",instance="a",cause="disk",min_seconds="0.005"}', values: 0x8 1x35}
      - {series: 'flatlog_stalls_total{job="flatlog",instance="a",cause="leader_change",min_seconds="0.005"}', values: 0x2 1x33 2x7}
      - {series: 'flatlog_stalls_total{job="flatlog",instance="a",cause="leader_change",min_seconds="0.02"}', values: 0x36 1x7}
    alert_rule_test:
      - {eval_time: 2m, alertname: FlatlogCommitsStalled}
      - eval_time: 3m
        alertname: FlatlogCommitsStalled
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, cause: disk, min_seconds: "0.005", severity: warning}
            exp_annotations:
              summary: Commits stalled for at least 5 ms, with the cause disk.
              description: flatlog stalls lists the time, the length and the replicas.
      - {eval_time: 8m, alertname: FlatlogCommitsStalled}
      - eval_time: 10m
        alertname: FlatlogCommitsStalled
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, cause: leader_change, min_seconds: "0.02", severity: warning}
            exp_annotations:
              summary: Commits stalled for at least 5 ms, with the cause leader_change.
              description: flatlog stalls lists the time, the length and the replicas.
  - interval: 15s
    input_series:
      - {series: 'flatlog_start_timestamp_seconds{job="flatlog",instance="a"}', values: 1 15 30x2 75+15x40}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogNodeRestarting}
      - eval_time: 2m
        alertname: FlatlogNodeRestarting
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, severity: warning}
            exp_annotations:
              summary: A node has restarted three times within 15 minutes.
              description: Its log names the cause of each exit. Every start resets its other alerts.
