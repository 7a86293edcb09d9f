#!/bin/bash
# Runs the tests of open bugs as expected failures, against build/release. Needs root. Passes its arguments to pytest:
# --extended adds the slow and large cases, and -k selects cases.
set -euo pipefail
source "$(dirname "$0")/common.sh"

((EUID == 0)) || skip_test "the cases need root"
unshare --net --mount --pid --fork --mount-proc true || skip_test "this host does not allow creating namespaces"

install_test_packages
install_packages e2fsprogs iproute2 nftables strace || skip_test "the packages above are missing"
unpack_prometheus
build_preset release

# The report names each case's outcome, and the cause of each skip.
/usr/bin/python3 -m pytest -q -rsxX tests/open_bugs "$@"
