#include "bench/workload.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <numeric>
#include <optional>
#include <sstream>

#include "base/check.h"
#include "bench/histogram.h"

namespace flatlog::bench {
namespace {

constexpr std::array kCommandSetNames{"version_2", "card"};
constexpr std::array kGatewayNames{"separate", "grouped"};  // By Workload::shares_datagrams.
constexpr std::array<std::string_view, kOperationCount> kOperationNames{
    "hold",           "release",  "settle", "read",    "increment", "partial_release",
    "partial_settle", "purchase", "refund", "reverse", "repeat"};
constexpr std::array kArrivalNames{"poisson", "uniform", "burst"};
constexpr std::array kFaultKindNames{"pause",    "kill",    "wipe",  "partition",    "slow_disk",    "network_delay",
                                     "transfer", "restart", "flood", "stop_reading", "thread_stall", "session_storm"};
constexpr std::array kFaultTargetNames{"leader", "follower", "observer", "leader_site", "follower_site"};
constexpr double kMaxDurationSeconds = 86400;
constexpr double kMaxWeight = 1e12;
constexpr double kMaxZipfExponent = 100;
constexpr std::int64_t kMaxHoldTimeoutMs = 40 * 86'400'000LL;
// Covers the holds that stay open because their closes are in flight or were refused.
constexpr Nanoseconds kMinHoldBacklogNs = 2 * kSecond;

struct Range {
  double minimum = 0;
  double maximum = 0;
};

template <typename... Args>
[[noreturn]] void throw_at(const toml::source_region& source, fmt::format_string<Args...> format, Args&&... args) {
  throw_error("{}: line {}: {}", *source.path, source.begin.line, fmt::format(format, std::forward<Args>(args)...));
}

std::string format_node(const toml::node& node) {
  std::ostringstream text;
  text << toml::node_view(node);
  return text.str();
}

const char* get_quote_hint(const toml::node& node) { return node.is_string() ? ", without quotes" : ""; }

double convert_number(const toml::node& node, std::string_view name, Range range) {
  const double value = node.value_or(std::nan(""));
  if (!node.is_number() || std::isnan(value) || value < range.minimum || value > range.maximum) {
    throw_at(node.source(), "{} = {} must be a number from {} to {}{}", name, format_node(node), range.minimum,
             range.maximum, get_quote_hint(node));
  }
  return value;
}

std::uint64_t convert_integer(const toml::node& node, std::string_view name, std::int64_t minimum,
                              std::int64_t maximum) {
  const std::optional<std::int64_t> value = node.value<std::int64_t>();
  if (!node.is_number() || !value || *value < minimum || *value > maximum) {
    throw_at(node.source(), "{} = {} must be an integer from {} to {}{}", name, format_node(node), minimum, maximum,
             get_quote_hint(node));
  }
  return static_cast<std::uint64_t>(*value);
}

Nanoseconds convert_duration(double value, Nanoseconds unit_ns) {
  return std::llround(value * static_cast<double>(unit_ns));
}

// A table whose keys are all known. A read without a default value requires the key.
class TableReader {
 public:
  TableReader(const toml::node& node, std::string_view name, const std::vector<std::string_view>& keys)
      : table_(node.as_table()), name_(name) {
    if (table_ == nullptr) throw_at(node.source(), "{} must be a table with the keys {}", name, fmt::join(keys, ", "));
    for (const auto& [key, value] : *table_) {
      if (std::ranges::find(keys, key.str()) != keys.end()) continue;
      throw_at(key.source(), "unknown key \"{}\" in {}; use one of {}", key.str(), name, fmt::join(keys, ", "));
    }
  }

  [[nodiscard]] const toml::node& get_node(std::string_view key) const {
    const toml::node* node = table_->get(key);
    if (node == nullptr) throw_at(table_->source(), "{} needs the key {}", name_, key);
    return *node;
  }

  [[nodiscard]] double read_number(std::string_view key, Range range, std::optional<double> default_value = {}) const {
    return default_value && !table_->contains(key) ? *default_value : convert_number(get_node(key), key, range);
  }

  [[nodiscard]] std::uint64_t read_integer(std::string_view key, std::int64_t minimum, std::int64_t maximum,
                                           std::optional<std::uint64_t> default_value = {}) const {
    if (default_value && !table_->contains(key)) return *default_value;
    return convert_integer(get_node(key), key, minimum, maximum);
  }

  template <typename Enum>
  [[nodiscard]] Enum read_choice(std::string_view key, std::span<const char* const> names) const {
    const toml::node& node = get_node(key);
    const auto match = std::ranges::find(names, node.value_or(std::string_view()));
    if (match == names.end()) {
      throw_at(node.source(), "{} = {} must be one of \"{}\"", key, format_node(node), fmt::join(names, "\", \""));
    }
    return static_cast<Enum>(match - names.begin());
  }

  [[nodiscard]] const toml::array& read_array(std::string_view key, std::string_view example) const {
    const toml::node& node = get_node(key);
    if (!node.is_array() || node.as_array()->empty()) {
      throw_at(node.source(), "{} must be a non-empty array, as in {}", key, example);
    }
    return *node.as_array();
  }

 private:
  const toml::table* table_;
  std::string_view name_;
};

std::array<double, kOperationCount> parse_mix(const toml::node& node, CommandSet commands) {
  std::vector names(kOperationNames.begin(), kOperationNames.end());
  if (commands != CommandSet::kCard) names.resize(static_cast<std::size_t>(Operation::kRead) + 1);
  const TableReader reader(node, "mix", names);
  std::array<double, kOperationCount> mix{};
  std::ranges::transform(names, mix.begin(), [&](auto name) { return reader.read_number(name, {0, kMaxWeight}, 0); });
  const double total = std::reduce(mix.begin(), mix.end());
  if (total == 0) throw_at(node.source(), "all weights of mix are 0; at least one must be positive");
  for (double& weight : mix) weight /= total;
  return mix;
}

std::vector<CommandSize> parse_sizes(const toml::array& array, CommandSet commands) {
  const std::int64_t min_bytes = commands == CommandSet::kCard ? kMinCardCommandBytes : kMinCommandBytes;
  std::vector<CommandSize> sizes;
  for (const toml::node& element : array) {
    const toml::array* pair = element.as_array();
    if (pair == nullptr || pair->size() != 2) {
      throw_at(element.source(), "{} in sizes must be [command bytes, weight]", format_node(element));
    }
    sizes.push_back({convert_integer(pair->at(0), "command bytes", min_bytes, kMaxLedgerCommandBytes),
                     convert_number(pair->at(1), "weight", {0, kMaxWeight})});
  }
  if (std::ranges::all_of(sizes, [](const CommandSize& size) { return size.weight == 0; })) {
    throw_at(array.source(), "all weights of sizes are 0; at least one must be positive");
  }
  return sizes;
}

Phase parse_phase(const toml::node& node, CommandSet commands) {
  const TableReader reader(node, "[[phase]]",
                           {"duration_s", "rate", "arrival", "burst_size", "account_zipf", "connection_zipf", "mix",
                            "sizes", "duplicate_fraction", "reconnects_per_s"});
  Phase phase;
  phase.duration_ns = convert_duration(reader.read_number("duration_s", {0.001, kMaxDurationSeconds}), kSecond);
  phase.rate = reader.read_number("rate", {1, 1e8});
  phase.arrival = reader.read_choice<Arrival>("arrival", kArrivalNames);
  phase.burst_size = reader.read_integer("burst_size", 1, 1'000'000, 1);
  if (phase.burst_size > 1 && phase.arrival != Arrival::kBurst) {
    throw_at(reader.get_node("burst_size").source(), "burst_size = {} needs arrival = \"burst\"", phase.burst_size);
  }
  phase.account_zipf = reader.read_number("account_zipf", {0, kMaxZipfExponent});
  phase.connection_zipf = reader.read_number("connection_zipf", {0, kMaxZipfExponent}, 0);
  phase.mix = parse_mix(reader.get_node("mix"), commands);
  phase.sizes = parse_sizes(reader.read_array("sizes", "[[64, 50], [512, 50]]"), commands);
  phase.duplicate_fraction = reader.read_number("duplicate_fraction", {0, 1}, 0);
  phase.reconnects_per_s = reader.read_number("reconnects_per_s", {0, 1e6}, 0);
  return phase;
}

Fault parse_fault(const toml::node& node, const Workload& workload) {
  const TableReader reader(node, "[[fault]]", {"at_s", "kind", "target", "duration_ms", "delay_us"});
  const double workload_duration_s = static_cast<double>(workload.get_duration_ns()) / kSecond;
  Fault fault;
  fault.start_ns = convert_duration(reader.read_number("at_s", {0, workload_duration_s}), kSecond);
  fault.kind = reader.read_choice<FaultKind>("kind", kFaultKindNames);
  fault.target = reader.read_choice<FaultTarget>("target", kFaultTargetNames);
  fault.duration_ns = convert_duration(reader.read_number("duration_ms", {0, kMaxDurationSeconds * 1e3}), kMillisecond);
  fault.delay_ns = convert_duration(reader.read_number("delay_us", {0, 60e6}, 0), kMicrosecond);
  const bool has_delay = fault.kind == FaultKind::kSlowDisk || fault.kind == FaultKind::kNetworkDelay ||
                         fault.kind == FaultKind::kThreadStall;
  if (fault.delay_ns > 0 && !has_delay) {
    throw_at(reader.get_node("delay_us").source(),
             R"(delay_us needs kind = "slow_disk", "network_delay" or "thread_stall", not "{}")", get_name(fault.kind));
  }
  const bool needs_leader = fault.kind == FaultKind::kTransfer || fault.kind == FaultKind::kFlood ||
                            fault.kind == FaultKind::kStopReading || fault.kind == FaultKind::kSessionStorm;
  if (needs_leader && fault.target != FaultTarget::kLeader) {
    throw_at(reader.get_node("target").source(), R"(kind = "{}" needs target = "leader")", get_name(fault.kind));
  }
  if (fault.targets_site() &&
      (workload.site_count < 2 || (fault.kind != FaultKind::kPartition && fault.kind != FaultKind::kPause))) {
    throw_at(reader.get_node("target").source(),
             R"(target = "{}" needs a site_count of at least 2, and kind = "partition" or "pause")",
             get_name(fault.target));
  }
  if (fault.target == FaultTarget::kObserver && workload.observer_count == 0) {
    throw_at(reader.get_node("target").source(), R"(target = "observer" needs an observer_count above 0)");
  }
  return fault;
}

Workload parse_document(const toml::table& document) {
  const TableReader reader(
      document, "the workload",
      {"seed", "commands", "connection_count", "account_count", "warmup_s", "hold_timeout_ms", "initial_hold_count",
       "observer_count", "subscriber_count", "gateways", "site_count", "site_round_trip_us", "phase", "fault"});
  Workload workload;
  workload.seed = reader.read_integer("seed", 0, std::numeric_limits<std::int64_t>::max());
  if (document.contains("commands")) workload.commands = reader.read_choice<CommandSet>("commands", kCommandSetNames);
  if (document.contains("gateways")) workload.shares_datagrams = reader.read_choice<bool>("gateways", kGatewayNames);
  workload.connection_count = reader.read_integer("connection_count", 1, 100'000);
  workload.account_count =
      reader.read_integer("account_count", workload.commands == CommandSet::kCard ? 2 : 1, 1'000'000'000);
  workload.warmup_ns = convert_duration(reader.read_number("warmup_s", {0, kMaxDurationSeconds}), kSecond);
  workload.hold_timeout_ns = static_cast<Nanoseconds>(reader.read_integer("hold_timeout_ms", 1, kMaxHoldTimeoutMs,
                                                                          workload.hold_timeout_ns / kMillisecond)) *
                             kMillisecond;
  workload.initial_hold_count = reader.read_integer("initial_hold_count", 0, 400'000'000, 0);
  workload.observer_count = reader.read_integer("observer_count", 0, 40, 0);
  workload.subscriber_count = reader.read_integer("subscriber_count", 0, 2000, 0);
  workload.site_count = reader.read_integer("site_count", 0, 8, 0);
  workload.site_round_trip_ns =
      static_cast<Nanoseconds>(reader.read_integer("site_round_trip_us", 0, 1'000'000, 0)) * kMicrosecond;
  if (workload.site_round_trip_ns > 0 && workload.site_count < 2)
    throw_at(reader.get_node("site_round_trip_us").source(), "site_round_trip_us needs a site_count of at least 2");
  for (const toml::node& node : reader.read_array("phase", "[[phase]]")) {
    workload.phases.push_back(parse_phase(node, workload.commands));
  }
  if (!document.contains("fault")) return workload;
  for (const toml::node& node : reader.read_array("fault", "[[fault]]")) {
    workload.faults.push_back(parse_fault(node, workload));
  }
  std::ranges::stable_sort(workload.faults, {}, &Fault::start_ns);
  return workload;
}

}  // namespace

const char* get_name(FaultKind kind) { return kFaultKindNames.at(static_cast<std::size_t>(kind)); }
const char* get_name(FaultTarget target) { return kFaultTargetNames.at(static_cast<std::size_t>(target)); }

double Phase::get_mean_command_bytes() const {
  double weighted_bytes = 0;
  double total_weight = 0;
  for (const CommandSize& size : sizes) {
    weighted_bytes += static_cast<double>(size.size_bytes) * size.weight;
    total_weight += size.weight;
  }
  return weighted_bytes / total_weight;
}

Nanoseconds Workload::get_duration_ns() const {
  Nanoseconds duration_ns = 0;
  for (const Phase& phase : phases) duration_ns += phase.duration_ns;
  return duration_ns;
}

std::size_t Workload::count_sessions() const {
  constexpr Nanoseconds kMaxStormNs = 60 * kSecond;  // run_session_storm fails after half of it.
  std::ptrdiff_t max_storm_count = 0;
  for (const Fault& first : faults) {
    const auto is_concurrent_storm = [&](const Fault& fault) {
      return fault.kind == FaultKind::kSessionStorm && fault.start_ns >= first.start_ns &&
             fault.start_ns < first.start_ns + kMaxStormNs;
    };
    max_storm_count = std::max(max_storm_count, std::ranges::count_if(faults, is_concurrent_storm));
  }
  return connection_count + (kStormSessionCount * max_storm_count);
}

double Workload::get_peak_rate() const { return std::ranges::max_element(phases, {}, &Phase::rate)->rate; }

double Workload::count_requests() const {
  double count = phases.front().rate * convert_to_seconds(warmup_ns);
  for (const Phase& phase : phases) count += phase.rate * convert_to_seconds(phase.duration_ns);
  return count;
}

double Workload::get_peak_hold_rate() const {
  double rate = 0;
  for (const Phase& phase : phases) rate = std::max(rate, phase.rate * phase.get_fraction(Operation::kHold));
  return rate;
}

Nanoseconds Workload::estimate_hold_backlog_ns() const {
  const auto compute_growth_rate = [](const Phase& phase) {
    const double closing_fraction = phase.get_fraction(Operation::kRelease) + phase.get_fraction(Operation::kSettle);
    return phase.rate * std::max(phase.get_fraction(Operation::kHold) - closing_fraction, 0.0);
  };
  double growth_count = compute_growth_rate(phases.front()) * convert_to_seconds(warmup_ns);
  for (const Phase& phase : phases) growth_count += compute_growth_rate(phase) * convert_to_seconds(phase.duration_ns);
  const double growth_s = growth_count == 0 ? 0 : growth_count / get_peak_hold_rate();
  return std::min(hold_timeout_ns, convert_duration(growth_s, kSecond) + kMinHoldBacklogNs);
}

Workload parse_workload(std::string_view text, std::string_view file_name) {
  try {
    return parse_document(toml::parse(text, file_name));
  } catch (const toml::parse_error& error) {
    throw_error("{}: line {}: {}", file_name, error.source().begin.line, error.description());
  }
}

Workload load_workload(const std::filesystem::path& path) {
  const std::ifstream file(path);
  if (!file || std::filesystem::is_directory(path)) {
    throw_error("cannot read the workload file {}; the workloads directory has examples", path.string());
  }
  std::ostringstream text;
  text << file.rdbuf();
  return parse_workload(text.str(), path.string());
}

}  // namespace flatlog::bench
