#include <fmt/core.h>

#include <map>
#include <memory>

#include "base/check.h"
#include "bench/benchmark.h"
#include "bench/progress.h"
#include "bench/text_report.h"
#include "cli/commands.h"
#include "cli/common_options.h"

namespace flatlog {
namespace {

struct BenchArguments {
  std::filesystem::path workload_path;
  std::filesystem::path config_path;
  std::string profile = "disk";
  bench::BenchClusterOptions cluster;
  bool is_json = false;
};

void run_bench(BenchArguments& arguments) {
  if (arguments.config_path.empty() && arguments.cluster.directory.empty()) {
    throw_error("pass --directory D to start a cluster for the run, or --config F to use a running one");
  }
  const bench::Workload workload = bench::load_workload(arguments.workload_path);
  arguments.cluster.shape.profile = arguments.profile == "disk" ? bench::Profile::kDisk : bench::Profile::kEmulated;
  bench::install_interrupt_handler();
  const Json report = arguments.config_path.empty() ? bench::run_on_new_cluster(workload, arguments.cluster)
                                                    : bench::run_on_existing_cluster(workload, arguments.config_path);
  if (arguments.is_json) {
    print_json(report);
  } else {
    fmt::print("\n{}", bench::format_benchmark_report(report));
  }
  if (report.at("verified") != true) {
    throw_error("verification failed: {}; rerun with --log-directory to keep the replicas' logs",
                report.at("verification").at("errors").front().get<std::string>());
  }
}

}  // namespace

void add_bench_command(CLI::App& app) {
  const auto arguments = std::make_shared<BenchArguments>();
  bench::BenchClusterOptions& cluster = arguments->cluster;
  CLI::App& command = *app.add_subcommand("bench", "Run a workload, verify every reply and report the latency");
  command.add_option("--workload", arguments->workload_path, "The workload file; see docs/operations/benchmarking.md")
      ->required();
  CLI::Option* config =
      command.add_option("--config", arguments->config_path, "Use this running cluster, and inject no faults");
  command.add_option("--directory", cluster.directory, "Start a cluster in a temporary subdirectory of this directory");
  command.add_option("--profile", arguments->profile, "disk: really synced. emulated: tmpfs plus 20 µs, not durable")
      ->check(CLI::IsMember({"disk", "emulated"}))
      ->capture_default_str();
  add_decimal_option(command, "--replicas", cluster.shape.replica_count, "The number of replicas", 1, kMaxVoters)
      ->capture_default_str();
  command.add_flag("--tls", cluster.uses_tls, "Use mutual TLS on all connections");
  add_set_option(command, cluster.overrides);
  command.add_option("--log-directory", cluster.log_directory, "Keep the configuration and the replicas' logs here");
  add_json_flag(command, arguments->is_json);
  for (const char* name : {"--directory", "--profile", "--replicas", "--tls", "--set", "--log-directory"}) {
    config->excludes(name);
  }
  command.callback([arguments] { run_bench(*arguments); });
}

}  // namespace flatlog
