#!/bin/bash
# Temporary: runs the peak, and explains its stalls. Usage: trace_stalls.sh SECONDS
directory=$(mktemp -d -p /dev/shm)
trap 'rm -rf $directory' EXIT
sed "s/duration_s = 30/duration_s = $1/; s/warmup_s = 5/warmup_s = 2/" workloads/peak.toml > $directory/peak.toml
head -c 64M /dev/zero > $directory/gaps
FLATLOG_GAP_TRACE=$directory/gaps build/release/flatlog bench --workload $directory/peak.toml --directory $directory \
  --profile emulated --json "${@:2}" > $directory/report.json 2> $directory/progress &
wait
python3 scripts/explain_stalls.py $directory/report.json $directory/gaps | head -c 1950
