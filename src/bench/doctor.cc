#include "bench/doctor.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "bench/floor_probes.h"
#include "bench/host_settings.h"
#include "bench/temporary_directory.h"
#include "bench/text_report.h"
#include "net/linux_network.h"
#include "os/private_directory.h"

namespace flatlog::bench {
namespace {

constexpr std::uint64_t kPeakRate = 300'000;
constexpr std::uint64_t kRatePerSpinningCpu = kPeakRate / kMaxEchoThreadCount;
constexpr std::uint64_t kSleepingRate = 10'000;
constexpr std::size_t kUnpinnedCpuCount = 2;
constexpr double kBusyHostPreemptionUs = 1000;
constexpr std::size_t kSerialThreadCount = 4;
constexpr std::size_t kSpareDescriptorCount = 128;

// Leaves the first CPUs, and the one that takes the disk interrupts, to the kernel.
CpuList select_probe_cpus(const HostCpus& host) {
  CpuList cpus(host.allowed.rbegin(), host.allowed.rend());
  if (!host.disk_interrupt.empty() && cpus.size() > 1) std::erase(cpus, host.disk_interrupt.front());
  cpus.resize(std::max(cpus.size(), kUnpinnedCpuCount + 1) - kUnpinnedCpuCount);
  return cpus;
}

ProbeOptions make_probe_options(const DoctorOptions& options, const CpuList& cpus) {
  const bool is_spinning = cpus.size() >= std::max(options.replica_count, kSerialThreadCount);
  const std::uint64_t default_rate =
      is_spinning ? std::min(kPeakRate, cpus.size() * kRatePerSpinningCpu) : kSleepingRate;
  return {.duration_ns = options.duration_s * kSecond,
          .rate = options.rate != 0 ? options.rate : default_rate,
          .replica_count = options.replica_count,
          .connection_count = options.connection_count,
          .spinning_cpus = is_spinning ? cpus : CpuList{}};
}

Json add_percentiles(const Json& left, const Json& right) {
  Json sum = Json::object();
  for (const auto& item : left.items()) {
    sum[item.key()] = std::round((item.value().get<double>() + right.at(item.key()).get<double>()) * 10) / 10;
  }
  return sum;
}

}  // namespace

Json run_doctor(const DoctorOptions& options) {
  reserve_descriptors((2 * options.connection_count) + kSpareDescriptorCount);
  // A directory that root creates here would be one that the node cannot write.
  const TemporaryDirectory directory(find_existing_ancestor(options.directory));
  const HostSettings settings = read_host_settings(directory.get_path());
  CpuList cpus = select_probe_cpus(settings.cpus);
  const ProbeOptions probe = make_probe_options(options, cpus);
  cpus.resize(std::min(cpus.size(), kSerialThreadCount));

  Json report{{"rate", probe.rate},
              {"duration_s", options.duration_s},
              {"replica_count", probe.replica_count},
              {"connection_count", probe.connection_count},
              {"spinning", !probe.spinning_cpus.empty()},
              {"durable", !settings.is_volatile_storage},
              {"preemption_thread_count", cpus.size()}};
  report["preemption_us"] = measure_preemption_floor(cpus, probe.duration_ns).format_percentiles();
  report["host_busy"] = report.at("preemption_us").at("p99") > kBusyHostPreemptionUs;
  report["disk_us"] = measure_disk_floor(probe, directory.get_path()).format_percentiles();
  report["network_us"] = measure_network_floor(probe).format_percentiles();
  report["expected_client_us"] = add_percentiles(report.at("disk_us"), report.at("network_us"));
  report["settings"] = Json::array();
  for (const SettingCheck& check : check_host_settings(settings)) {
    report["settings"].push_back(
        {{"name", check.name}, {"value", check.value}, {"ok", check.advice.empty()}, {"advice", check.advice}});
  }
  return report;
}

std::string format_doctor_report(const Json& report) {
  const auto get_count = [&](const char* key) { return report.at(key).get<std::size_t>(); };
  std::string text =
      fmt::format("Probes at {} commands/s of {} bytes, with {} threads\n", format_number(report.at("rate")),
                  kProbeCommandBytes, report.at("spinning") == true ? "pinned, spinning" : "sleeping");
  if (report.at("host_busy") == true)
    text += "Other processes are using the CPUs, so these are not floors. Stop them and measure again.\n";
  text += format_percentile_header("Floor, µs");
  text += format_percentile_row(fmt::format("preemption, worst of {} CPUs", get_count("preemption_thread_count")),
                                report.at("preemption_us"));
  text += format_percentile_row(
      fmt::format("disk, {} of {} files", (get_count("replica_count") / 2) + 1, get_count("replica_count")),
      report.at("disk_us"));
  text += format_percentile_row(fmt::format("TCP echo, {} connections", get_count("connection_count")),
                                report.at("network_us"));
  const Json& expected = report.at("expected_client_us");
  text += format_percentile_row("disk plus TCP", expected);
  text += fmt::format(
      "\nWith all replicas on this host and disk, expect a client latency of at least about {} µs at the median\n"
      "and {} µs at p99.99. `flatlog bench` measures it.\n\nSettings\n",
      format_number(expected.at("p50")), format_number(expected.at("p9999")));
  for (const Json& setting : report.at("settings")) {
    const bool is_suitable = setting.at("ok");
    text += fmt::format("  {:<8}{:<25} {}\n", is_suitable ? "ok" : "change", setting.at("name").get<std::string>(),
                        setting.at("value").get<std::string>());
    if (!is_suitable) text += fmt::format("{:10}{}\n", "", setting.at("advice").get<std::string>());
  }
  return text;
}

}  // namespace flatlog::bench
