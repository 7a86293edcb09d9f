#!/bin/bash
# Builds the previous release from this repository's history, and checks rolling upgrades from it under load.
set -euo pipefail
source "$(dirname "$0")/common.sh"

previous_commit=3ab0515c9883740c472c612be96d9f79090364ae # 0.3.0
source_directory=build/release_$previous_commit

install_test_packages
git cat-file -e $previous_commit || skip_test "this checkout lacks commit $previous_commit; use a complete clone"
build_preset release

mkdir -p $source_directory
git archive $previous_commit | tar --extract --directory=$source_directory
cmake -S $source_directory --preset release -DFLATLOG_BUILD_TESTS=OFF --log-level=WARNING > /dev/null
nice -n 19 cmake --build $source_directory/build/release --target flatlog --parallel "$(get_job_count)"

FLATLOG_PREVIOUS_EXECUTABLE=$source_directory/build/release/flatlog \
  /usr/bin/python3 -m pytest -q tests/acceptance/test_mixed_versions.py

# The second run uses TLS.
/usr/bin/python3 tests/acceptance/campaign.py --previous-executable=$source_directory/build/release/flatlog \
  --directory=build --runs=2 --fault-count=5 --rate=1000
