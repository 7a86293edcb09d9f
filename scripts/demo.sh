#!/bin/bash
# Builds flatlog, runs a short load against 5 replicas on this machine, prints the latency report and
# cleans up. Arguments go to `flatlog bench`, for example: --profile emulated
set -euo pipefail
source "$(dirname "$0")/common.sh"

scripts/build.sh >&2

core_count=$(nproc)
if ((core_count >= 24)); then
  rate=300000 connection_count=2000 account_count=1000000
else
  rate=$((2500 * core_count)) connection_count=$((25 * core_count)) account_count=50000
fi

# Under build/, because /tmp is often a tmpfs, on which nothing is durable.
demo_directory=$(mktemp --directory "$PWD/build/demo.XXXXXX")
trap 'rm -rf "$demo_directory"' EXIT

cat > "$demo_directory/workload.toml" << TOML
seed = 1
connection_count = $connection_count
account_count = $account_count
warmup_s = 2

[[phase]]
duration_s = 10
rate = $rate
arrival = "poisson"
account_zipf = 0.99
mix = { hold = 50, release = 10, settle = 38, read = 2 }
sizes = [[64, 20], [192, 25], [320, 30], [512, 25]]
TOML

echo "Running $rate requests/s over $connection_count connections for 10 s on $core_count cores." >&2
build/release/flatlog bench --workload "$demo_directory/workload.toml" --directory "$demo_directory/cluster" "$@"
