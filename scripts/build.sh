#!/bin/bash
# Installs the missing packages and builds build/release/flatlog and the libraries.
set -euo pipefail
source "$(dirname "$0")/common.sh"

install_build_packages
# A new build directory leaves out the tests and Java, whose packages may be missing. scripts/test.sh adds them.
if [[ ! -f build/release/build.ninja ]]; then
  cmake --preset release --log-level=WARNING -DFLATLOG_BUILD_TESTS=OFF -DFLATLOG_BUILD_JAVA=OFF > /dev/null
fi
cmake --build --preset release --target flatlog_installable --parallel "$(get_job_count)"
