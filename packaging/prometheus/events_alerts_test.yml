# Run: promtool test rules events_alerts_test.yml
# Each series is healthy for the first 5 minutes.
rule_files: [events_alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="events",instance="b"}', values: 1x5 0x20}
      - {series: 'flatlog_events_source_age_seconds{job="events",instance="a"}', values: 0x5 60x20}
      - {series: 'flatlog_events_gaps_total{job="events",instance="a"}', values: 0x5 1+1x20}
      - {series: 'flatlog_events_read_failures_total{job="events",instance="a"}', values: 0x5 1+1x20}
      - {series: 'flatlog_events_unreachable_peers{job="events",instance="a"}', values: 0x5 1x20}
      - {series: 'flatlog_events_offset_store_ratio{job="events",instance="a"}', values: 0x5 0.9x20}
      - {series: 'flatlog_start_timestamp_seconds{job="events",instance="a"}', values: 1x5 60+60x20}
      - {series: 'flatlog_events_retention_ratio{job="events",instance="a"}', values: 1x26}
      - {series: 'flatlog_events_is_primary{job="events",instance="a"}', values: 1x26}
      - {series: 'flatlog_events_first_index{job="events",instance="a"}', values: 0+10x26}
      - {series: 'flatlog_events_last_index{job="events",instance="a"}', values: 100+10x26}
      - {series: 'flatlog_events_group_lag_entries{job="events",instance="a",group="g"}', values: 5x5 90x20}
      - {series: 'flatlog_history_complete_index{job="events",instance="a"}', values: 100+10x5 150x20}
    promql_expr_test:
      - {expr: count(ALERTS), eval_time: 5m, exp_samples: []}
      - {expr: 'count(count by (alertname) (ALERTS{alertstate="firing"}))', eval_time: 20m, exp_samples: [{value: 9}]}
  # A group has read nothing of a new directory, and the instance has restarted twice.
  - interval: 1m
    input_series:
      - {series: 'flatlog_start_timestamp_seconds{job="events",instance="a"}', values: 1x5 300 360x20}
      - {series: 'flatlog_events_retention_ratio{job="events",instance="a"}', values: 0.7x26}
      - {series: 'flatlog_events_is_primary{job="events",instance="a"}', values: 1x26}
      - {series: 'flatlog_events_first_index{job="events",instance="a"}', values: 1x26}
      - {series: 'flatlog_events_last_index{job="events",instance="a"}', values: 101x26}
      - {series: 'flatlog_events_group_lag_entries{job="events",instance="a",group="g"}', values: 100x26}
    promql_expr_test:
      - {expr: count(ALERTS), eval_time: 15m, exp_samples: []}
