# shellcheck shell=bash
# Sourced by the other scripts. Changes to the repository root.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit

skipped_exit_status=77

# Exits because this host lacks a precondition of the test. $1 names it.
skip_test() {
  echo "Skipped: $1" >&2
  exit $skipped_exit_status
}

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# Installs those of the named Debian packages that are missing. Needs root or sudo only if one is.
install_packages() {
  local package missing_packages=()
  if ! command -v dpkg-query > /dev/null; then
    echo "This is not a Debian system. Assuming that the equivalents of these packages are installed: $*" >&2
    return
  fi
  for package in "$@"; do
    [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2> /dev/null) == installed* ]] ||
      missing_packages+=("$package")
  done
  ((${#missing_packages[@]} > 0)) || return 0

  echo "Installing ${missing_packages[*]}" >&2
  if ! { run_as_root apt-get update -qq &&
    run_as_root env DEBIAN_FRONTEND=noninteractive \
      apt-get install -qq --no-install-recommends "${missing_packages[@]}"; } >&2; then
    echo "Cannot install the missing packages. Run as root: apt-get install ${missing_packages[*]}" >&2
    return 1
  fi
}

# Also installs the packages that are named as arguments.
install_client_packages() {
  if [[ $(uname -m) == x86_64 ]]; then set -- libipsec-mb-dev "$@"; fi
  install_packages g++ cmake ninja-build pkgconf libfmt-dev libssl-dev libtomlplusplus-dev libxxhash-dev "$@"
}

install_build_packages() {
  install_client_packages libboost1.81-dev libcli11-dev libcsv-dev libisal-dev libmicrohttpd-dev librocksdb-dev \
    liburing-dev nlohmann-json3-dev
}

install_test_packages() {
  install_build_packages
  install_packages libboost-context1.81-dev libgmock-dev libgtest-dev librapidcheck-dev python3-pytest python3-xxhash \
    python3-cryptography python3-pip python3-setuptools python3-wheel gnuplot-nox patch git golang-go \
    openjdk-17-jdk-headless kcat python3-confluent-kafka python3-kafka
}

# clang-tidy reads the sanitizer headers from libclang-rt.
install_lint_packages() {
  install_test_packages
  install_packages clang-format-19 clang-tidy-19 flake8 libclang-rt-19-dev mypy shellcheck
}

# Provides prometheus and promtool in build/prometheus/usr/bin. Installing the package would start a server.
unpack_prometheus() {
  [[ ! -x build/prometheus/usr/bin/promtool ]] || return 0
  apt-cache show prometheus &> /dev/null || run_as_root apt-get update -qq
  mkdir -p build/prometheus
  (cd build/prometheus && apt-get download -qq prometheus && dpkg-deb --extract prometheus_*.deb .)
}

# Runs its arguments in a network of their own. Concurrent tests would take each other's ports while a node is stopped.
# shellcheck disable=SC2034
network_namespace_command=(unshare --net sh -c 'ip link set lo up && exec "$@"' sh)

# Prints CMAKE_BUILD_PARALLEL_LEVEL if it is set. Otherwise allows one compiler per core and per GiB of
# available memory.
get_job_count() {
  local core_count memory_gib
  core_count=$(nproc)
  memory_gib=$(awk '/^MemAvailable:/ { print int($2 / 1048576) }' /proc/meminfo)
  echo "${CMAKE_BUILD_PARALLEL_LEVEL:-$((memory_gib < 1 ? 1 : memory_gib < core_count ? memory_gib : core_count))}"
}

# Configures and builds the CMake preset $1 with its tests. $2 may name a build and test preset that selects some of
# them. The compilers have a low priority, so that they do not starve the clusters of concurrent tests.
build_preset() {
  cmake --preset "$1" --log-level=WARNING > /dev/null
  nice -n 19 cmake --build --preset "${2:-$1}" --parallel "$(get_job_count)"
}

# Also runs the tests. A test may start several threads or processes, so each gets two cores.
test_preset() {
  build_preset "$@"
  ctest --preset "${2:-$1}" --parallel "$((($(get_job_count) + 1) / 2))"
}
