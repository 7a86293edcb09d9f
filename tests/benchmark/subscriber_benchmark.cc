// Measures subscribers of a running cluster: the replay rate from an index, or the lag at the end of the log.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <future>
#include <vector>

#include "config/config_file.h"
#include "stream/remote_log.h"

namespace flatlog {
namespace {

struct Arguments {
  std::filesystem::path config_path;
  std::vector<std::filesystem::path> archive_directories;
  Index first_index = 0;
  ReplicaId node_id = 0;
  std::size_t subscriber_count = 1;
  Nanoseconds duration_s = 10;
};

void measure_replay(const Arguments& arguments, Index commit_index) {
  Subscriber subscriber(arguments.config_path, {.first_index = arguments.first_index,
                                                .last_index = commit_index,
                                                .node_id = arguments.node_id,
                                                .archive_directories = arguments.archive_directories});
  const Nanoseconds start_time_ns = read_monotonic_ns();
  double command_count = 0;
  double size_bytes = 0;
  while (!subscriber.is_finished()) {
    for (const CommittedCommand& command : subscriber.read_commands(kSecond)) {
      ++command_count;
      size_bytes += static_cast<double>(get_entry_size(command.payload.size()));
    }
  }
  const double duration_s = static_cast<double>(read_monotonic_ns() - start_time_ns) / kSecond;
  fmt::print("replayed {:.0f} commands in {:.3f} s: {:.0f} commands/s, {:.0f} MB/s\n", command_count, duration_s,
             command_count / duration_s, size_bytes / duration_s / 1e6);
}

// Returns, for each command after a warmup of 1 s, the time from its log timestamp to its arrival.
std::vector<std::uint32_t> record_lags_us(const Arguments& arguments, Index commit_index) {
  Subscriber subscriber(arguments.config_path, {.first_index = commit_index + 1, .node_id = arguments.node_id});
  const LinuxClock clock;
  const Nanoseconds start_time_ns = clock.get_wall_ns() + kSecond;
  std::vector<std::uint32_t> lags_us;
  while (clock.get_wall_ns() < start_time_ns + (arguments.duration_s * kSecond)) {
    const std::span<const CommittedCommand> commands = subscriber.read_commands(kSecond);
    const Nanoseconds now_ns = clock.get_wall_ns();
    if (now_ns < start_time_ns) continue;
    for (const CommittedCommand& command : commands) {
      lags_us.push_back(std::max<Nanoseconds>(now_ns - command.context.timestamp_ns, 0) / kMicrosecond);
    }
  }
  return lags_us;
}

void measure_lag(const Arguments& arguments, Index commit_index) {
  std::vector<std::future<std::vector<std::uint32_t>>> results(arguments.subscriber_count);
  for (auto& result : results) result = std::async(std::launch::async, record_lags_us, arguments, commit_index);
  std::vector<std::uint32_t> lags_us;
  for (auto& result : results) std::ranges::copy(result.get(), std::back_inserter(lags_us));
  if (lags_us.empty()) throw_error("no command was committed; run `flatlog bench --config` at the same time");
  std::ranges::sort(lags_us);
  fmt::print("{} commands; lag from the log timestamp, commit included: p50 {} us, p99 {} us, max {} us\n",
             lags_us.size(), lags_us[lags_us.size() / 2], lags_us[lags_us.size() * 99 / 100], lags_us.back());
}

int run_benchmark(int argument_count, char** argument_values) {
  Arguments arguments;
  CLI::App app("Measures subscribers of a running cluster on this host.");
  app.add_option("--config", arguments.config_path, "cluster.toml")->required();
  app.add_option("--from", arguments.first_index, "Measure the replay rate from this index, instead of the lag");
  app.add_option("--archive", arguments.archive_directories, "For the replay");
  app.add_option("--replica", arguments.node_id, "Read from this node only");
  app.add_option("--subscribers", arguments.subscriber_count, "For the lag")->capture_default_str();
  app.add_option("--duration-s", arguments.duration_s, "For the lag")->capture_default_str();
  CLI11_PARSE(app, argument_count, argument_values);
  const Index commit_index = RemoteLog(load_config(arguments.config_path)).query_commit_index();
  (arguments.first_index == 0 ? measure_lag : measure_replay)(arguments, commit_index);
  return 0;
}

}  // namespace
}  // namespace flatlog

int main(int argc, char** argv) {
  try {
    return flatlog::run_benchmark(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "subscriber_benchmark: %s\n", error.what());
    return 1;
  }
}
