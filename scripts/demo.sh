#!/bin/bash
# Builds flatlog, runs a short load against 5 replicas on this machine, prints the latency report and
# cleans up. Arguments go to `flatlog bench`, for example: --profile emulated
set -euo pipefail
source "$(dirname "$0")/common.sh"

scripts/build.sh >&2

workload=workloads/demo-small.toml
(($(nproc) < 24)) || workload=workloads/demo-large.toml

# Under build/, because /tmp is often a tmpfs, on which nothing is durable.
demo_directory=$(mktemp --directory "$PWD/build/demo.XXXXXX")
trap 'rm -rf "$demo_directory"' EXIT

echo "Running $workload on $(nproc) cores." >&2
build/release/flatlog bench --workload "$workload" --directory "$demo_directory/cluster" "$@"
