#include <fmt/format.h>

#include "base/check.h"
#include "cli/built_in_types.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/data_directory.h"
#include "provision/directory_location.h"
#include "provision/directory_record_file.h"
#include "provision/external_files.h"
#include "provision/format_replica.h"
#include "stream/remote_log.h"
#include "tls/certificates.h"

namespace flatlog {
namespace {

struct FormatArguments {
  std::filesystem::path config_path;
  ReplicaId id = 0;
  bool is_joining = false;
  bool abandons_volume = false;
  bool is_json = false;
};

// It asks with the replica's own certificate, which is the only one on its host.
void check_cluster_is_new(const Config& config, ReplicaId id) {
  const std::string name = get_node_certificate_name(id);
  const std::filesystem::path key_path = get_tls_files(config.tls.directory, name).key_path;
  if (config.tls.is_enabled && !std::filesystem::exists(key_path)) {
    fmt::print(stderr, "warning: {} is missing, so format cannot check that the cluster is new\n", key_path.string());
    return;
  }
  for (const LogEnd& node : RemoteLog(config, name).query_nodes()) {
    if (node.commit_index == 0) continue;
    throw_error("replica {} belongs to a running cluster (node {} has commit index {}); {}", id, node.node_id,
                node.commit_index, kUsedReplicaRemedy);
  }
}

void mark_directory(const FormatArguments& arguments, const Config& config) {
  const NodeConfig& node = config.get_node(arguments.id);
  if (node.is_observer) throw_error("node {} is an observer and needs no format; run `flatlog serve`", node.id);
  if (!arguments.abandons_volume) check_join_location(arguments.config_path, config, node.id);
  save_join_mark(node.data_directory, arguments.abandons_volume ? JoinMark::kAbandonVolume : JoinMark::kJoin);
  if (arguments.is_json) {
    print_json({{"replica", node.id}, {"data_directory", node.data_directory}});
  } else {
    fmt::print(stderr, "Replica {} may be built from its peers in {}; run `flatlog serve`.\n", node.id,
               node.data_directory.string());
  }
}

void run_format(const FormatArguments& arguments) {
  const Config config = load_checked_config(arguments.config_path);
  const NodeConfig& node = config.get_node(arguments.id);
  if (arguments.is_joining) return mark_directory(arguments, config);
  if (node.is_observer || !node.is_founding_member) {
    throw_error("node {} is not a founding member and needs no format; run `flatlog serve`", node.id);
  }
  check_no_restore_intent(arguments.config_path);
  // format_replica refuses a directory that is already formatted.
  if (!is_formatted(node)) {
    check_replica_is_new(arguments.config_path, config, node.id);
    check_cluster_is_new(config, node.id);
  }

  const std::size_t log_size_bytes = config.segment_count * config.segment_size_bytes;
  fmt::print(stderr, "Formatting replica {}: {} MiB of log in {}\n", node.id, log_size_bytes / kMebibyte,
             node.data_directory.string());
  format_replica(config, node.id);
  save_format_record(arguments.config_path, config.cluster_id, node.id);
  if (arguments.is_json) {
    print_json({{"replica", node.id}, {"data_directory", node.data_directory}, {"log_size_bytes", log_size_bytes}});
  } else {
    fmt::print(stderr, "Formatted replica {}.\n", node.id);
  }
}

}  // namespace

void add_format_command(CLI::App& app) {
  auto arguments = std::make_shared<FormatArguments>();
  CLI::App* command =
      app.add_subcommand("format", "Create a founding member's data directory, or mark a joining one's");
  add_config_option(*command, arguments->config_path);
  add_replica_option(*command, arguments->id, "The replica")->required();
  command->add_flag("--join", arguments->is_joining,
                    "Only confirm that the data directory is on the intended volume, so that `serve` builds the "
                    "replica there from its peers. For a new host or volume; it changes no data");
  command
      ->add_flag("--abandon-volume", arguments->abandons_volume,
                 "With --join: the volume on which the replica last ran will never be mounted at its path again")
      ->needs("--join");
  add_json_flag(*command, arguments->is_json);
  command->callback([arguments] { run_format(*arguments); });
}

}  // namespace flatlog
