#!/bin/bash
# Usage: benchmark_clients.sh CLUSTER_TOML RATE...
# Loads a running ledger cluster from C++, Java and Go in turn, three times at each rate. docs/guide/c.md has the
# method.
set -euo pipefail
config_path=$(realpath "${1:?usage: $0 CLUSTER_TOML RATE...}")
source "$(dirname "$0")/common.sh"

install_test_packages
directory=$PWD/build/client_benchmark
cmake --preset release --log-level=WARNING > /dev/null
cmake --build --preset release --target flatlog_installable client_benchmark --parallel "$(get_job_count)" >&2
cmake --install build/release --prefix "$directory" > /dev/null
javac -cp build/release/flatlog.jar -d "$directory" clients/java/tests/ClientBenchmark.java
(cd clients/go/flatlog && PKG_CONFIG_PATH=$directory/lib/pkgconfig go build -o "$directory/go" ./internal/benchmark)

for rate in "${@:2}"; do
  for _ in 1 2 3; do
    for mode in loop threads; do
      arguments=("$config_path" "$mode" "$rate")
      echo "$rate $mode c++ $(build/release/tests/benchmark/client_benchmark "${arguments[@]}")"
      echo "$rate $mode java $(java -cp "build/release/flatlog.jar:$directory" ClientBenchmark "${arguments[@]}")"
      echo "$rate $mode go $("$directory/go" "${arguments[@]}")"
    done
  done
done
