#!/bin/bash
# Checks with kernel tracepoints that a majority has synced each command before its reply. Needs root or sudo.
set -euo pipefail
source "$(dirname "$0")/common.sh"

# Runs the command in a private mount namespace that has tracefs, so that the host's mounts do not change.
run_with_tracefs() {
  run_as_root unshare --mount sh -ec \
    'mountpoint -q /sys/kernel/tracing || mount -t tracefs tracefs /sys/kernel/tracing; exec "$@"' sh "$@"
}

install_test_packages
install_packages linux-perf
build_preset release

file_system=$(findmnt --noheadings --first-only --direction backward --output FSTYPE --target build)
[[ $file_system == ext4 ]] || skip_test "build/ is on $file_system; the trace needs ext4"
tracepoint=iomap:iomap_dio_complete
run_with_tracefs perf record -qaN -k CLOCK_MONOTONIC -o /dev/null -e $tracepoint --filter 'ino == 0' -- true ||
  skip_test "perf cannot record $tracepoint on this host"

for disk_backend in aio io_uring; do
  echo "disk_backend=$disk_backend"
  run_with_tracefs /usr/bin/python3 -B tests/acceptance/trace_durability.py --directory=build --disk-backend=$disk_backend
done
