#!/bin/bash
# Checks the format and the lint rules of all tracked C, C++, Go, Java, Python, shell and alert rule files.
set -euo pipefail
source "$(dirname "$0")/common.sh"

install_lint_packages

# Runs the command after `--` on the tracked files that match the patterns before it, if there are any.
check_files() {
  local patterns=()
  while [[ $1 != -- ]]; do
    patterns+=("$1")
    shift
  done
  shift
  echo "Checking ${patterns[*]}"
  git ls-files -z -- "${patterns[@]}" | xargs --null --no-run-if-empty "$@"
}

check_files '*.c' '*.cc' '*.h' -- clang-format-19 --dry-run --Werror
check_files '*.sh' .ci/run 'packaging/debian/*' -- shellcheck --external-sources --source-path=scripts
# gofmt succeeds whether or not it prints a difference.
check_files '*.go' -- gofmt -d | awk '{ print } END { exit NR > 1 }'
check_files '*.java' ':!*/module-info.java' -- javac -Xlint:all -Werror -d build/lint_classes
# go vet needs only the header.
mkdir -p build/lint_pkgconfig
printf 'Name: flatlog\nDescription: Header\nVersion: 1\nCflags: -I%s\nLibs:\n' "$PWD/include" > build/lint_pkgconfig/flatlog.pc
(cd clients/go/flatlog && PKG_CONFIG_PATH=$OLDPWD/build/lint_pkgconfig go vet ./...)
check_files '*.py' -- /usr/bin/python3 -m flake8
check_files '*.py' ':!tests/*' ':!*/tests/*' -- /usr/bin/python3 -m mypy --strict

unpack_prometheus
promtool=build/prometheus/usr/bin/promtool
$promtool check rules packaging/prometheus/{alerts,events_alerts}.yml
$promtool test rules packaging/prometheus/{alerts,events_alerts}_test.yml

# A build directory of its own, because build/release may be in use.
cmake --preset release -B build/lint --log-level=WARNING > /dev/null
check_files '*.cc' -- --max-procs="$(get_job_count)" --max-args=1 \
  clang-tidy-19 --quiet --extra-arg=-fno-caret-diagnostics -p build/lint
