#include <fmt/core.h>

#include <memory>

#include "bench/doctor.h"
#include "bench/progress.h"
#include "cli/commands.h"
#include "cli/common_options.h"

namespace flatlog {
namespace {

struct DoctorArguments {
  bench::DoctorOptions options;
  bool is_json = false;
};

void run_doctor(const DoctorArguments& arguments) {
  bench::install_interrupt_handler();
  const Json report = bench::run_doctor(arguments.options);
  if (arguments.is_json) {
    print_json(report);
  } else {
    fmt::print("\n{}", bench::format_doctor_report(report));
  }
}

}  // namespace

void add_doctor_command(CLI::App& app) {
  const auto arguments = std::make_shared<DoctorArguments>();
  bench::DoctorOptions& options = arguments->options;
  CLI::App& command = *app.add_subcommand("doctor", "Measure this host's latency floors and check its settings");
  command.add_option("--directory", options.directory, "A directory on the disk to measure")->required();
  add_decimal_option(command, "--duration-s", options.duration_s, "The duration of each of the three probes", 1, 120)
      ->capture_default_str();
  add_decimal_option(command, "--rate", options.rate, "Commands per second; by default up to 300000, as the CPUs allow",
                     1, 1'000'000);
  add_decimal_option(command, "--replicas", options.replica_count, "The files that the disk probe writes", 1,
                     kMaxMembers)
      ->capture_default_str();
  add_decimal_option(command, "--connections", options.connection_count, "The connections of the TCP probe", 1, 20'000)
      ->capture_default_str();
  add_json_flag(command, arguments->is_json);
  command.callback([arguments] { run_doctor(*arguments); });
}

}  // namespace flatlog
