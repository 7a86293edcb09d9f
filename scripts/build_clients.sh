#!/bin/bash
# Installs the missing packages, and builds the client libraries without the server in build/clients. With --java it
# also builds flatlog.jar.
set -euo pipefail
source "$(dirname "$0")/common.sh"

builds_java=OFF
if [[ $* == --java ]]; then
  builds_java=ON
  install_packages openjdk-17-jdk-headless
elif (($# > 0)); then
  echo "usage: $0 [--java]" >&2
  exit 2
fi
install_client_packages
cmake --preset clients --log-level=WARNING -DFLATLOG_BUILD_JAVA=$builds_java > /dev/null
cmake --build build/clients --parallel "$(get_job_count)"
