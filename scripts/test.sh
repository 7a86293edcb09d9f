#!/bin/bash
# Installs the missing packages, builds everything and runs the tests of every language.
set -euo pipefail
source "$(dirname "$0")/common.sh"

install_test_packages
test_preset release

for suite in clients/python/tests tests/clients tests/acceptance tests/scripts; do
  # Debian's interpreter, which sees Debian's pytest.
  FLATLOG_EXECUTABLE=$PWD/build/release/flatlog PYTHONPATH=$PWD/clients/python \
    /usr/bin/python3 -m pytest -q "$suite"
done

unpack_prometheus
FLATLOG_EXECUTABLE=$PWD/build/release/flatlog PYTHONPATH=$PWD/clients/python \
  /usr/bin/python3 -m pytest -q tests/monitoring
