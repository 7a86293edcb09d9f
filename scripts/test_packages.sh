#!/bin/bash
# Checks that a 3-replica cluster commits commands when flatlog comes from `cmake --install`, from the
# Debian package, and from FetchContent (of the last commit), and that the client libraries work from a package that is
# built from a clone. Each runs outside the checkout.
set -euo pipefail
source "$(dirname "$0")/common.sh"

install_test_packages
install_packages dpkg-dev file
scripts/build.sh

checkout=$PWD
test_directory=$(mktemp --directory --tmpdir=/var/tmp flatlog-packages.XXXXXX)
marker_directory=$(mktemp --directory --tmpdir=/dev/shm flatlog-packages.XXXXXX)
replica_pids=()
cd "$test_directory"

stop_replicas() {
  ((${#replica_pids[@]} > 0)) || return 0
  kill "${replica_pids[@]}"
  wait "${replica_pids[@]}"
  replica_pids=()
}

clean_up() {
  local exit_status=$?
  ((exit_status == 0)) || tail --lines=20 "$test_directory"/cluster/*.log >&2 || true
  stop_replicas || true
  rm -rf "$test_directory" "$marker_directory"
}
trap clean_up EXIT

# Formats a cluster of the state machine $2 with the executable $1. Then starts each replica with the
# remaining arguments, in which %i is its id.
start_cluster() {
  local flatlog=$1 state_machine=$2 id
  shift 2
  rm -rf cluster
  # With the default disk_stall_timeout_ms, one fsync of 200 ms on a loaded host would get a command refused.
  "$flatlog" init --directory cluster --replicas 3 --base-port 0 --set "state_machine=$state_machine" \
    --set "marker_directory=$marker_directory" --set allow_volatile_storage=true --set thread_mode=compact \
    --set segment_size_mib=32 --set ring_size_mib=32 --set disk_stall_timeout_ms=600000 > /dev/null
  for id in 1 2 3; do
    "$flatlog" format --config cluster/cluster.toml --replica $id > /dev/null
    "${@//%i/$id}" &> "cluster/$id.log" &
    replica_pids+=($!)
  done
  # A query succeeds once there is a leader.
  "$flatlog" submit --config cluster/cluster.toml --query --text ready --timeout-ms 60000 > /dev/null
}

# Fails unless the output of the command after $1 matches the extended regular expression $1.
expect_output() {
  local output
  output=$("${@:2}")
  [[ $output =~ $1 ]] || { echo "${*:2} printed '$output', expected /$1/" >&2 && return 1; }
}

# Builds the CMake project $1 into $2, with the remaining arguments as options.
build_example() {
  cmake -S "$1" -B "$2" -G Ninja --log-level=WARNING "${@:3}" > /dev/null
  # The default target builds only what the project links.
  ninja -C "$2" -t commands > commands.txt
  expect_output '^0$' awk '/flatlog_(bench|cli)\.dir/ { ++count } END { print count + 0 }' commands.txt
  cmake --build "$2" --target id_allocator --parallel "$(get_job_count)"
}

check_example() {
  expect_output '^passed$' "$1" check
  start_cluster prefix/bin/flatlog id_allocator "$1" serve cluster/cluster.toml %i
  expect_output '^1$' "$1" allocate cluster/cluster.toml 100
  expect_output '^101$' "$1" allocate cluster/cluster.toml 5
  stop_replicas
}

echo "Checking cmake --install and find_package"
cmake --install "$checkout/build/release" --prefix "$PWD/prefix" > /dev/null
build_example prefix/share/doc/flatlog/examples/id_allocator installed -DCMAKE_PREFIX_PATH="$PWD/prefix"
check_example installed/id_allocator

echo "Checking the Debian package and the command lines of its systemd units"
cpack --config "$checkout/build/release/CPackConfig.cmake" -B "$PWD/package" > /dev/null
dpkg-deb --extract package/flatlog_*.deb root
expect_output libssl dpkg-deb --field package/flatlog_*.deb Depends
if [[ $(uname -m) == x86_64 ]]; then expect_output libipsec-mb dpkg-deb --field package/flatlog_*.deb Depends; fi
read -ra unit_command < <(sed -n 's|^ExecStart=|root/usr/bin/|p' root/usr/lib/systemd/system/flatlog@.service)
start_cluster root/usr/bin/flatlog ledger "${unit_command[@]/\$\{FLATLOG_CONFIG\}/cluster/cluster.toml}"
ledger_options=(--config cluster/cluster.toml --json --account 1)
expect_output '"available": ?100' root/usr/bin/flatlog ledger deposit "${ledger_options[@]}" --amount 100
expect_output '"held": ?30' root/usr/bin/flatlog ledger hold "${ledger_options[@]}" --hold-id 7 --amount 30
read -ra unit_command < <(sed -n 's|^ExecStart=|root/usr/bin/|p' root/usr/lib/systemd/system/flatlog-archive.service)
unit_command=("${unit_command[@]/\$\{FLATLOG_CONFIG\}/cluster/cluster.toml}")
expect_output 'Archived to index 3' "${unit_command[@]/\$\{FLATLOG_ARCHIVE\}/archive}" --to 3
stop_replicas

echo "Checking FetchContent"
cp -r "$checkout/tests/packaging/fetch_content" .
build_example fetch_content fetched -DFLATLOG_GIT_URL="file://$checkout" \
  -DFLATLOG_GIT_TAG="$(git -C "$checkout" rev-parse HEAD)"
check_example fetched/id_allocator/id_allocator

echo "Checking the client package, built from a git URL"
git clone --quiet "file://$checkout" clone
# Unoptimized, which halves the build time.
(cd clone && cmake --preset clients --log-level=WARNING -DFLATLOG_BUILD_JAVA=ON -DCMAKE_CXX_FLAGS_RELEASE= > /dev/null)
clone/scripts/build_clients.sh --java > /dev/null
expect_output '^$' find clone/build/clients -name 'libflatlog_raft*' -o -name 'libflatlog_replica*'
cpack --config clone/build/clients/CPackConfig.cmake -B "$PWD/package" > /dev/null
dpkg-deb --extract package/flatlog-client_*.deb client_root
FLATLOG_PREFIX=$PWD/client_root/usr FLATLOG_EXECUTABLE=$PWD/root/usr/bin/flatlog PYTHONPATH=$PWD/clone/clients/python \
  FLATLOG_LIBRARY=$(find "$PWD/client_root" -name libflatlog.so.1) \
  /usr/bin/python3 -m pytest -q clone/tests/clients/test_guides.py

echo "Checking the Python wheel, after the removal of the clone that it is built from"
/usr/bin/python3 -m pip wheel --quiet --no-index --no-build-isolation --wheel-dir wheels clone/clients/python
rm -rf clone
/usr/bin/python3 -m venv --without-pip venv
/usr/bin/python3 -m pip --python venv/bin/python install --quiet --no-index wheels/flatlog-*-py3-none-linux_*.whl
start_cluster prefix/bin/flatlog ledger prefix/bin/flatlog serve --config cluster/cluster.toml --replica %i
expect_output '^100 1$' env -i venv/bin/python -c '
from flatlog import Client, Ledger, Subscription
result = Ledger(Client("cluster/cluster.toml")).deposit(1, 100)
print(result.available, len(list(Subscription("cluster/cluster.toml", 1, result.log_index))))'
stop_replicas

echo "Every way to install flatlog works"
