# Scrape each cluster as one job whose name starts with "flatlog". The remedies are in docs/runbook.md.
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
      - alert: FlatlogNodeNotReady
        expr: flatlog_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node is recovering, is not verified or knows no leader.
          description: Its /readyz names the cause.
      - alert: FlatlogNoFaultTolerance
        expr: sum by (job, instance) (flatlog_follower_answering) <= on (job, instance) floor(flatlog_voters / 2)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: One more failure stops the cluster.
          description: Restore the voters that do not answer before any maintenance.
      - alert: FlatlogFollowerLagging
        expr: flatlog_follower_lag_entries > 100000
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A follower is over 100,000 entries behind.
          description: Check its disk and its link to the leader.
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
      - alert: FlatlogTableAlmostFull
        # max_remembered_ids is a ring, which is full in normal operation.
        expr: flatlog_table_used{table!="max_remembered_ids"} / flatlog_table_capacity > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A table is over 80% full.
          description: Raise the key in the table label, with a rolling restart.
      - alert: FlatlogRingAlmostFull
        expr: flatlog_ring_used_bytes / flatlog_ring_capacity_bytes > 0.5
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: The entry ring is over half full.
          description: The node's disk or the quorum is slower than the load.
      - alert: FlatlogSnapshotsTooSlow
        expr: flatlog_log_free_bytes / flatlog_log_capacity_bytes < 0.1 and flatlog_snapshot_age_seconds > 60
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
