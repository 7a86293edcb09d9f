#!/bin/bash
# Installs the missing packages, builds everything and runs the C++ and Python tests.
set -euo pipefail
source "$(dirname "$0")/common.sh"

install_test_packages
test_preset release

mapfile -t python_tests < <(find clients tests -name 'test_*.py' -not -path '*/build/*' 2> /dev/null | sort)
if ((${#python_tests[@]} > 0)); then
  # Debian's interpreter, which sees Debian's pytest.
  FLATLOG_EXECUTABLE=$PWD/build/release/flatlog PYTHONPATH=$PWD/clients/python \
    /usr/bin/python3 -m pytest -q "${python_tests[@]}"
fi
