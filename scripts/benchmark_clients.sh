#!/bin/bash
# Usage: benchmark_clients.sh CLUSTER_TOML [RATE...]
# Loads a running ledger cluster from each language in turn, three times: at each rate or, without rates, as fast as it
# answers. docs/reference/performance.md#clients has the method.
set -euo pipefail
config_path=$(realpath "${1:?usage: $0 CLUSTER_TOML [RATE...]}")
source "$(dirname "$0")/common.sh"

install_test_packages
directory=$PWD/build/client_benchmark
cmake --preset release --log-level=WARNING > /dev/null
cmake --build --preset release --target flatlog_installable client_benchmark --parallel "$(get_job_count)" >&2
cmake --install build/release --prefix "$directory" > /dev/null
javac -cp build/release/flatlog.jar -d "$directory" clients/java/tests/ClientBenchmark.java
(cd clients/go/flatlog && PKG_CONFIG_PATH=$directory/lib/pkgconfig go build -o "$directory/go" ./internal/benchmark)

# The arguments are the language, the mode, and the rate or the number of concurrent requests.
run_benchmark() {
  local command
  case $1 in
    c) command=(build/release/tests/benchmark/client_benchmark) ;;
    java) command=(java -cp "build/release/flatlog.jar:$directory" ClientBenchmark) ;;
    go) command=("$directory/go") ;;
  esac
  echo "$* $("${command[@]}" "$config_path" "$2" "$3")"
}

for _ in 1 2 3; do
  for rate in "${@:2}"; do
    for mode in loop threads; do
      for language in c java go; do run_benchmark $language $mode "$rate"; done
    done
  done
  if (($# == 1)); then
    for language in c java go; do run_benchmark $language closed 1; done
    run_benchmark c closed 256
    run_benchmark java closed 200
    run_benchmark go closed 2000
    PYTHONPATH=clients/python /usr/bin/python3 clients/python/benchmark.py --config "$config_path"
  fi
done
