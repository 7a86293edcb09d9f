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
              summary: A node is recovering, is not verified or knows no leader.
              description: Its /readyz names the cause.
  - interval: 15s
    input_series:
      - {series: 'flatlog_voters{job="flatlog",instance="a"}', values: 3x44}
      - {series: 'flatlog_follower_answering{job="flatlog",instance="a",follower="2"}', values: 1x44}
      - {series: 'flatlog_follower_answering{job="flatlog",instance="a",follower="3"}', values: 1x4 0x40}
    alert_rule_test:
      - {eval_time: 1m, alertname: FlatlogNoFaultTolerance}
      - eval_time: 10m
        alertname: FlatlogNoFaultTolerance
        exp_alerts:
          - exp_labels: {job: flatlog, instance: a, severity: critical}
            exp_annotations:
              summary: One more failure stops the cluster.
              description: Restore the voters that do not answer before any maintenance.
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
      - {series: 'flatlog_log_free_bytes{job="flatlog",instance="a"}', values: 50x4 5x40}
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
