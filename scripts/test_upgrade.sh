#!/bin/bash
# Builds the two previous releases from this repository's history, and checks rolling upgrades from them under load.
set -euo pipefail
source "$(dirname "$0")/common.sh"

# Builds the targets $2 of commit $1, and runs the test files of the other arguments and the upgrade campaign with them.
test_upgrade_from() {
  local source_directory=$PWD/build/release_$1 targets test_path
  read -ra targets <<< "$2"
  git cat-file -e "$1" || skip_test "this checkout lacks commit $1; use a complete clone"
  mkdir -p "$source_directory"
  git archive "$1" | tar --extract --directory="$source_directory"
  cmake -S "$source_directory" --preset release -DFLATLOG_BUILD_TESTS=OFF --log-level=WARNING > /dev/null
  nice -n 19 cmake --build "$source_directory/build/release" --target "${targets[@]}" --parallel "$(get_job_count)"

  for test_path in "${@:3}"; do
    FLATLOG_PREVIOUS_EXECUTABLE=$source_directory/build/release/flatlog FLATLOG_EXECUTABLE=$PWD/build/release/flatlog \
      PYTHONPATH=$PWD/clients/python /usr/bin/python3 -m pytest -q "$test_path"
  done
  # The second run uses TLS.
  /usr/bin/python3 tests/acceptance/campaign.py --previous-executable="$source_directory/build/release/flatlog" \
    --directory=build --runs=2 --fault-count=5 --rate=1000
}

install_test_packages
build_preset release
test_upgrade_from d7442e4885da537fcbb8be23997ac955469ce10e "flatlog flatlog-events" \
  tests/acceptance/test_{clearing,state}_upgrade.py tests/clients/test_event_upgrade.py # 0.4.0
test_upgrade_from 3ab0515c9883740c472c612be96d9f79090364ae flatlog tests/acceptance/test_mixed_versions.py # 0.3.0
