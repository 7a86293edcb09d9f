#!/bin/bash
# Installs the missing packages, builds everything and runs the tests of every language.
set -euo pipefail
source "$(dirname "$0")/common.sh"

install_test_packages
unpack_prometheus
test_preset release

export FLATLOG_EXECUTABLE=$PWD/build/release/flatlog PYTHONPATH=$PWD/clients/python
# Debian's interpreter, which sees Debian's pytest.
pytest_command=(/usr/bin/python3 -m pytest -q)

run_other_suites() {
  for suite in clients/python/tests tests/acceptance tests/scripts tests/monitoring; do
    "${pytest_command[@]}" "$suite" || return
  done
}

if (($(get_job_count) >= 12)) && "${network_namespace_command[@]}" true 2> /dev/null; then
  # The longest suite runs beside the others. Bash would ignore SIGINT in a background job.
  "${network_namespace_command[@]}" env --default-signal=INT,QUIT \
    "${pytest_command[@]}" tests/clients &> build/client-tests.log &
  exit_status=0
  run_other_suites || exit_status=$?
  wait $! || exit_status=$?
  cat build/client-tests.log
  exit "$exit_status"
fi
"${pytest_command[@]}" tests/clients
run_other_suites
