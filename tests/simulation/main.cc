// flatlog_simulator: runs randomized simulations, and reports the seeds that fail.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdio>

#include "base/check.h"
#include "simulation/random_run.h"
#include "simulation/seed_sweep.h"

namespace flatlog {
namespace {

void parse_seed_range(const std::string& text, SweepOptions& options) {
  const std::size_t separator = text.find("..");
  const std::string last_text = separator == std::string::npos ? text : text.substr(separator + 2);
  if (text.find_first_not_of("0123456789.") != std::string::npos ||
      !CLI::detail::lexical_cast(text.substr(0, separator), options.first_seed) ||
      !CLI::detail::lexical_cast(last_text, options.last_seed) || options.first_seed > options.last_seed) {
    throw CLI::ValidationError("--seeds", fmt::format("\"{}\" is not SEED or FIRST..LAST with FIRST <= LAST", text));
  }
}

// Runs in this process, so that a debugger sees the failure.
void run_verbosely(const SweepOptions& options) {
  CHECK(std::setvbuf(stdout, nullptr, _IOLBF, BUFSIZ) == 0);
  for (std::uint64_t offset = 0; offset <= options.last_seed - options.first_seed; ++offset) {
    const RunSummary summary = run_random_simulation(options.first_seed + offset, true);
    fmt::print(
        "seed {} passed: event_count={} command_count={} leader_count={} state_checksum={:016x} "
        "datagram_attempt_count={} retransmission_count={} preemption_count={}\n",
        options.first_seed + offset, summary.event_count, summary.command_count, summary.leader_count,
        summary.state_checksum, summary.datagrams.attempt_count, summary.datagrams.retransmission_count,
        summary.datagrams.preemption_count);
  }
}

int run_main(int argument_count, char** arguments) {
  CLI::App app("Runs flatlog clusters in simulated time, with random faults. Exits with 1 if a seed fails.");
  SweepOptions options;
  bool is_verbose = false;
  app.add_option_function<std::string>(
         "--seeds", [&](const std::string& text) { parse_seed_range(text, options); }, "SEED or FIRST..LAST, inclusive")
      ->required();
  app.add_option("--jobs", options.job_count, "Worker processes")->check(CLI::Range(1, 1024))->capture_default_str();
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds")
      ->capture_default_str();
  app.add_flag("--verbose", is_verbose, "Print every fault and log message, and stop at the first failure");
  CLI11_PARSE(app, argument_count, arguments);

  if (is_verbose) {
    run_verbosely(options);
    return 0;
  }
  const SweepResult result = run_sweep(options, [](std::uint64_t seed) { run_random_simulation(seed); });
  for (const SeedFailure& failure : result.failures) fmt::print("seed {} failed: {}\n", failure.seed, failure.message);
  fmt::print("{} seeds, {} failed\n", result.seed_count, result.failures.size());
  return result.failures.empty() ? 0 : 1;
}

}  // namespace
}  // namespace flatlog

int main(int argument_count, char** arguments) try {
  return flatlog::run_main(argument_count, arguments);
} catch (const std::exception& exception) {
  std::cerr << exception.what() << '\n';
  return 1;
}
