# Scrape the instances of `flatlog events` as a job whose name starts with "events". See docs/guide/events.md.
groups:
  - name: flatlog-events
    rules:
      - alert: FlatlogEventsDown
        expr: up{job=~"events.*"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: An event server does not answer scrapes.
          description: Read its log. Without an archive, it must return before the cluster recycles its next entry.
      - alert: FlatlogEventsRestarting
        expr: changes(flatlog_start_timestamp_seconds{job=~"events.*"}[15m]) > 2
        labels: {severity: critical}
        annotations:
          summary: An event server has restarted three times within 15 minutes.
          description: Its log names the cause of each exit. Every start resets its other alerts.
      - alert: FlatlogEventsStale
        expr: flatlog_events_source_age_seconds > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Consumers do not get the newest events.
          description: The instance is starting, cannot reach the cluster, or has too slow a disk. Read its log.
      - alert: FlatlogEventsConsumerHasGap
        expr: increase(flatlog_events_gaps_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: A consumer needs events that this instance lacks.
          description: Serve them from an instance with --archive and --from, or reset the group's offsets.
      - alert: FlatlogEventsGroupNearRetention
        expr: >
          flatlog_events_group_lag_entries * on (job, instance) group_left flatlog_events_retention_ratio
          > on (job, instance) group_left 0.8 * (flatlog_events_last_index - flatlog_events_first_index)
          and on (job, instance) flatlog_events_is_primary == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A group's unread events take four fifths of the retention.
          description: Start its consumers, raise the retention, or delete the group.
      - alert: FlatlogEventsDamaged
        expr: increase(flatlog_events_read_failures_total[5m]) > 0 or increase(flatlog_history_failures_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: A file of an event server is damaged.
          description: The log or the HTTP response names it. See docs/internals/event-storage.md.
      - alert: FlatlogEventsPeerUnreachable
        expr: flatlog_events_unreachable_peers > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Committed offsets do not reach a peer.
          description: The log of the instance names the cause.
      - alert: FlatlogEventsOffsetStoreFilling
        expr: flatlog_events_offset_store_ratio > 0.8
        labels: {severity: warning}
        annotations:
          summary: New groups will soon be unable to commit.
          description: Delete the groups that are no longer used.
      - alert: FlatlogHistoryLagging
        expr: flatlog_history_complete_index < flatlog_events_last_index offset 1m
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Lookups lack the events of more than the last minute.
          description: The index is being rebuilt, has failed, or has too few cores. Read the instance's log.
