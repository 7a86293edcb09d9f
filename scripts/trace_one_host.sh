#!/bin/bash
# Temporary: traces the peak on one host. Usage: trace_one_host.sh PROFILE DIRECTORY
mkdir -p "$2" "/dev/shm/trace-$$"
sed 's/duration_s = 30/duration_s = 10/; s/warmup_s = 5/warmup_s = 3/' workloads/peak.toml >"$2/peak.toml"
FLATLOG_TRACE_FILE=/dev/shm/trace-$$/ build/release/flatlog bench --workload "$2/peak.toml" --directory "$2" --tls \
  --profile "$1" --json >"$2/report.json" 2>"$2/progress" &
until grep -q Running "$2/progress"; do sleep 0.2; kill -0 $! || exit; done
sleep 5
python3 scripts/measure_host.py --duration-s 5 | grep '^cpus\|^disk' >"$2/host" &
nice -n 19 python3 scripts/report_trace.py 5 "/dev/shm/trace-$$"/* >"$2/trace"
wait
echo "== $1"
awk '/^follower/ { skip = seen++ } /^leader|^entries/ { skip = 0 } !skip' "$2/trace" | sed 's/ [a-z]*=0\b//g; s/hot-//; s/compute/c/; s/receive/r/; s/empty/e/'
cat "$2/host"
python3 scripts/report_stages.py "$2/report.json" | head -2
rm -rf "/dev/shm/trace-$$"
