#include <fmt/format.h>

#include <map>

#include "cli/built_in_types.h"
#include "cli/commands.h"
#include "cli/init_options.h"
#include "config/config_file.h"
#include "config/config_keys.h"
#include "flatlog/ledger.h"
#include "runtime/process_memory.h"
#include "session/before_image_log.h"
#include "stream/local_state.h"

namespace flatlog {
namespace {

constexpr std::uint64_t kMaxObserverCount = 10'000;
constexpr std::uint64_t kExampleRate = 300'000;
constexpr std::uint64_t kMaxHoldLifetimeH = 24 * 365;
// For the connections, queues, log writer and consumers, with their default keys and the threads of 8 leader_cpus.
constexpr std::uint64_t kBufferBytes = 700 * kMebibyte;

struct InitArguments {
  ClusterInitOptions options;
  bool is_json = false;
};

// `kind` is "host" or "site".
void warn_of_shared_locations(const Config& config, std::string_view kind,
                              std::string_view (*get_location)(const NodeConfig&)) {
  std::map<std::string_view, std::size_t> voter_counts;
  for (const NodeConfig& node : config.nodes) {
    if (!node.is_observer && node.is_founding_member) ++voter_counts[get_location(node)];
  }
  const std::size_t voter_count = config.get_founding_membership().member_count;
  for (const auto& [location, count] : voter_counts) {
    if (location.empty() || count < 2 || 2 * count < voter_count) continue;
    fmt::print(stderr, "warning: {0} {1} has {2} of the {3} voters, so its loss stops the cluster; add --{0}s\n", kind,
               location, count, voter_count);
  }
}

double convert_to_gibibytes(std::uint64_t size_bytes) { return static_cast<double>(size_bytes) / kGibibyte; }

std::uint64_t measure_state_bytes(const Config& config) {
  const std::vector<StateMachineType> types = get_built_in_types();
  const StateMachineType* type = find_state_machine_type(config, types);
  return type != nullptr ? LocalState(config, *type).arena.get_used_bytes() : 0;
}

void print_ledger_sizes(const Config& config, const ExpectedLoad& load) {
  const auto get_option = [&](const char* key) {
    const auto option = config.state_machine_options.find(key);
    return option != config.state_machine_options.end() ? option->second : get_ledger_type().default_options.at(key);
  };
  fmt::print(
      "The ledger has room for {} accounts (max_accounts), {} packed card holds (max_packed_holds), and {} outcomes "
      "and other card holds (max_card_records).\n",
      get_option("max_accounts"), get_option("max_packed_holds"), get_option("max_card_records"));
  if (load.average_rate == 0) {
    fmt::print(
        "That is for holds that stay open for 10 minutes. For days, add --average-rate and --hold-lifetime-h.\n");
  }
  Config card_config = config;
  card_config.state_machine_options.erase("reserved_time_ordered_holds");
  card_config.state_machine_options.erase("max_remembered_ids");
  const std::uint64_t state_bytes = measure_state_bytes(config);
  const std::uint64_t saved_bytes = state_bytes - std::min(state_bytes, measure_state_bytes(card_config));
  if (saved_bytes < kGibibyte) return;
  fmt::print(
      "If no program sends version 2 commands, --set reserved_time_ordered_holds=0 --set max_remembered_ids=0 saves "
      "{:.1f} GiB of the memory.\n",
      convert_to_gibibytes(saved_bytes));
}

// A snapshot of full tables takes at most about three quarters of their memory.
void print_sizes(const Config& config, const ExpectedLoad& load) {
  const std::uint64_t state_bytes = measure_state_bytes(config);
  const BeforeImageLimits images = BeforeImageLimits::compute_limits(state_bytes);
  const std::uint64_t memory_bytes = state_bytes + (2 * images.queue_bytes) + images.heap_bytes +
                                     (config.ring_size_bytes * 5 / 4) + kBufferBytes + compute_max_tls_bytes(config);
  const std::uint64_t log_bytes = config.segment_count * config.segment_size_bytes;
  const std::uint64_t snapshot_bytes = state_bytes * 3 / 4;
  const std::uint64_t rate = load.peak_rate > 0 ? load.peak_rate : kExampleRate;
  fmt::print(
      "Each node needs about {:.1f} GiB of memory and {:.1f} GiB of disk: {:.1f} for the log, and room for three "
      "snapshots of up to {:.1f}.\n"
      "The log holds about {} s at {} commands/s, and an archiver that is down for longer loses entries.\n",
      convert_to_gibibytes(memory_bytes), convert_to_gibibytes(log_bytes + (3 * snapshot_bytes)),
      convert_to_gibibytes(log_bytes), convert_to_gibibytes(snapshot_bytes), estimate_retention_s(config, rate), rate);
  if (load.peak_rate == 0) {
    fmt::print(
        "For production, run init with --peak-rate instead: the default ledger is sized for {} card messages/s.\n",
        kDefaultPeakRate);
  } else if (config.state_machine == get_ledger_type().name) {
    print_ledger_sizes(config, load);
  }
}

void print_result(const std::filesystem::path& path, const InitArguments& arguments) {
  const Config config = load_config(path);
  const std::size_t replica_count = config.get_founding_membership().member_count;
  if (arguments.options.hosts.size() > 1) warn_of_shared_locations(config, "host", get_canonical_host);
  warn_of_shared_locations(config, "site", [](const NodeConfig& node) -> std::string_view { return node.site; });
  if (arguments.is_json) {
    print_json({{"config", path},
                {"cluster_id", config.cluster_id},
                {"replica_count", replica_count},
                {"observer_count", arguments.options.observer_count},
                {"base_port", config.nodes.front().address.port},
                {"tls", config.tls.is_enabled}});
    return;
  }
  fmt::print("Wrote {}: cluster {}, replicas: {}, observers: {}.\n", path.string(), config.cluster_id, replica_count,
             arguments.options.observer_count);
  if (config.tls.is_enabled) fmt::print("The certificates belong in {}.\n", config.tls.directory.string());
  const ExpectedLoad load = complete_load(arguments.options.load);
  if (load.peak_rate > 0 || !arguments.options.hosts.empty()) print_sizes(config, load);
  if (arguments.options.hosts.empty()) {
    fmt::print("Start it with: flatlog cluster --directory {}\n", arguments.options.directory.string());
  } else {
    fmt::print("Copy cluster.toml to each host, and run `flatlog format` once and then `flatlog serve` there.\n");
  }
}

}  // namespace

void add_init_options(CLI::App& command, ClusterInitOptions& options) {
  command.add_option("--directory", options.directory, "Holds cluster.toml and the data")
      ->required()
      ->type_name("DIRECTORY");
  add_decimal_option(command, "--replicas", options.replica_count, "Voters", 1, kMaxVoters)->capture_default_str();
  add_decimal_option(command, "--base-port", options.base_port, "The first of 100 ports; 0 selects free ones")
      ->capture_default_str();
  command.add_option("--hosts", options.hosts, "The nodes' hosts, in order; implies --tls unless insecure=true is set")
      ->delimiter(',')
      ->type_name("A,B");
  command.add_option("--sites", options.sites, "The nodes' sites, in order; the leader prefers the first")
      ->delimiter(',')
      ->type_name("A,B");
  command.add_flag("--tls", options.use_tls, "Create a CA and certificates, and use mutual TLS");
  add_decimal_option(command, "--observers", options.observer_count, "Non-voting nodes that serve the log", 0,
                     kMaxObserverCount);
  add_decimal_option(command, "--fan-out", options.observer_fan_out, "Observers that one node feeds", 1,
                     kMaxObserverCount)
      ->capture_default_str();
  add_decimal_option(command, "--peak-rate", options.load.peak_rate,
                     "Size the log and tables for these commands per second", 1, kMaxPeakRate);
  CLI::Option* average_rate = add_decimal_option(
      command, "--average-rate", options.load.average_rate,
      "Size for the open holds of these commands per second, of which half are holds", 1, kMaxPeakRate);
  add_decimal_option(command, "--hold-lifetime-h", options.load.hold_lifetime_h, "The mean time that a hold stays open",
                     1, kMaxHoldLifetimeH)
      ->capture_default_str()
      ->needs(average_rate);
  add_set_option(command, options.overrides);
}

std::filesystem::path run_init(ClusterInitOptions options) {
  options.state_machine_types = get_built_in_types();
  return init_cluster(options);
}

void add_init_command(CLI::App& app) {
  auto arguments = std::make_shared<InitArguments>();
  CLI::App* command = app.add_subcommand("init", "Write the cluster.toml of a new cluster");
  add_init_options(*command, arguments->options);
  add_json_flag(*command, arguments->is_json);
  command->callback([arguments] { print_result(run_init(arguments->options), *arguments); });
}

}  // namespace flatlog
