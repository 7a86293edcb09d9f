#include "cli/operation_commands.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/logging.h"
#include "cli/admin_session.h"
#include "config/config_keys.h"
#include "net/revocation_file.h"
#include "operations/exchange_record.h"
#include "operations/maintenance.h"
#include "operations/replica_files.h"
#include "operations/revocation.h"
#include "operations/voter_exchange.h"
#include "os/file_descriptor.h"
#include "tls/certificates.h"

namespace flatlog {
namespace {

// For the commands that wait until a replica has caught up.
constexpr std::uint32_t kCatchUpTimeoutMs = 600'000;

struct OperationArguments {
  ReplicaId id = 0;
  std::uint32_t duration_ms = 3'600'000;
  ReplicaId replacement_id = 0;
  std::string host;
  std::uint16_t port = 0;
  std::filesystem::path output_directory;
  SiteSwitch site_switch;
  std::string name;
  std::filesystem::path certificate_path;
  bool keeps_current = false;
};

void run_drain(AdminSession& session, const OperationArguments& arguments) {
  const ReplicaId leader_id = drain_replica(session.get_operator(), arguments.id, arguments.duration_ms * kMillisecond);
  session.print_result({{"replica", arguments.id}, {"duration_ms", arguments.duration_ms}, {"leader_id", leader_id}},
                       fmt::format("Replica {} is drained for {} s, and may be stopped. Replica {} is the leader.",
                                   arguments.id, arguments.duration_ms / 1000.0, leader_id));
}

void run_undrain(AdminSession& session, const OperationArguments& arguments) {
  undrain_replica(session.get_operator(), arguments.id);
  session.print_result({{"replica", arguments.id}}, fmt::format("Replica {} is not drained.", arguments.id));
}

void run_wait_healthy(AdminSession& session, const OperationArguments& arguments) {
  const std::vector<ReplicaId> ids = wait_until_healthy(session.get_operator(), arguments.id);
  session.print_result({{"replicas", ids}}, fmt::format("Healthy: {}.", fmt::join(ids, ", ")));
}

Member prepare_replacement(AdminSession& session, const OperationArguments& arguments, const ClusterView& view,
                           const ExchangeRecord& record) {
  const Config& config = session.get_config();
  if (arguments.replacement_id != 0) {
    const NodeConfig& node = config.get_node(arguments.replacement_id);
    if (node.is_observer) throw_error("--with needs a [[replica]] table, but node {} is an observer", node.id);
    return {.id = node.id, .address = node.address};
  }
  const auto old_node = std::ranges::find(view.get_nodes(), arguments.id, &NodeStatus::id);
  if (arguments.port == 0 && old_node == view.get_nodes().end())
    throw_error("replica {} is neither a member nor in cluster.toml; check --replica, or pass --port", arguments.id);
  const NewHost host{make_address(arguments.host, arguments.port != 0 ? arguments.port : old_node->address.port),
                     arguments.output_directory, record.has_started_with_two_voters()};
  const std::vector<StateMachineType> types = get_built_in_types();
  const Member replacement = add_replacement(session.get_operator(), session.get_config_path(),
                                             find_state_machine_type(config, types), arguments.id, host);
  if (!view.is_working(replacement.id)) {
    log_message(LogLevel::kInfo, "copy {} to {}, and run there: flatlog serve --config cluster.toml --replica {}",
                arguments.output_directory.string(), arguments.host, replacement.id);
  }
  return replacement;
}

void run_replace(AdminSession& session, const OperationArguments& arguments) {
  const ClusterView view = session.get_operator().wait_for_view();
  const ExchangeRecord record(
      session.get_config_path(), session.get_config().cluster_id,
      fmt::format("replace {} {} {} {}", arguments.id, arguments.replacement_id, arguments.host, arguments.port), view);
  const Member replacement = prepare_replacement(session, arguments, view, record);
  replace_voter(session.get_operator(), arguments.id, replacement, record.has_started_with_two_voters());
  record.remove_file();
  session.print_result(
      {{"replica", replacement.id}, {"removed_replica", arguments.id}},
      fmt::format("Replica {} is a voter. Replica {} is removed; stop it and delete its data directory.",
                  replacement.id, arguments.id));
}

void run_switch_site(AdminSession& session, const OperationArguments& arguments) {
  SiteSwitch options = arguments.site_switch;
  const ExchangeRecord record(session.get_config_path(), session.get_config().cluster_id,
                              fmt::format("switch-site {} {}", options.target_site, options.source_site),
                              session.get_operator().wait_for_view());
  options.has_started_with_two_voters = record.has_started_with_two_voters();
  const ClusterView view = switch_site(session.get_operator(), options);
  record.remove_file();
  session.print_result({{"voters", view.list_voters()}, {"leader_id", view.get_leader().id}},
                       fmt::format("The voters are {}, and replica {} is the leader. Stop the removed replicas, and "
                                   "delete their data directories.",
                                   fmt::join(view.list_voters(), ", "), view.get_leader().id));
}

// A copy of the file replaces that of another operator, so it needs the revocations of all.
void save_revocations(const Config& config, const CertificateStamp& revocation, const RevocationResult& result) {
  const std::filesystem::path& tls_directory = config.tls.directory;
  if (!result.revocations) {
    log_message(LogLevel::kWarning,
                "the leader has not reported its revocations, so {} lacks those of other operators. Before copying "
                "it, repeat this command. A leader of version 0.4 never reports them",
                get_revocation_path(tls_directory).native());
  }
  try {
    const FileDescriptor directory(open(tls_directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (flock(directory.get(), LOCK_EX) != 0) throw_system_error("cannot lock {}", tls_directory.native());
    RevocationFile(get_revocation_path(tls_directory), config.cluster_id)
        .add_revocations(result.revocations.value_or(std::vector{revocation}), result.index);
  } catch (const Error& error) {
    log_message(LogLevel::kWarning, "the revocation is committed, but tls_directory lacks it: {}", error.what());
  }
}

void run_revoke(AdminSession& session, const OperationArguments& arguments) {
  const TlsConfig& tls = session.get_config().tls;
  if (!tls.is_enabled) throw_error("this cluster does not use TLS, so it has no certificate to revoke");
  const auto get_path = [&](const std::string& name) { return get_tls_files(tls.directory, name).certificate_path; };
  const std::filesystem::path path = arguments.name.empty() ? arguments.certificate_path : get_path(arguments.name);
  const ClusterId cluster_id = session.get_config().cluster_id;
  CertificateStamp revocation = read_certificate_stamp(path, cluster_id);
  if (arguments.keeps_current) --revocation.start_time_s;
  const RevocationResult result = revoke_certificates(
      session.get_operator(), revocation, read_certificate_stamp(get_path(session.get_certificate_name()), cluster_id));
  save_revocations(session.get_config(), revocation, result);
  if (!result.pending_ids.empty()) {
    log_message(LogLevel::kWarning, "nodes {} are unreachable or behind, and enforce this only after they catch up",
                fmt::join(result.pending_ids, ", "));
  }
  session.print_result(
      {{"index", result.index}, {"enforcing_nodes", result.enforcing_ids}, {"pending_nodes", result.pending_ids}},
      fmt::format("Nodes {} refuse every earlier certificate with the name of {}{}.",
                  fmt::join(result.enforcing_ids, ", "), path.string(),
                  arguments.keeps_current ? "" : ", and that one"));
}

void add_replace_options(CLI::App& command, OperationArguments& arguments) {
  add_replica_option(command, arguments.id, "The voter to remove")->required();
  CLI::App* replacement = command.add_option_group("Replacement")->require_option(1);
  CLI::Option* host = replacement->add_option("--host", arguments.host, "The host of a new replica");
  add_decimal_option(*replacement, "--with", arguments.replacement_id, "A replica that has a table already", 1);
  add_decimal_option(command, "--port", arguments.port, "By default, the old replica's", 1)->needs(host);
  host->needs(command.add_option("--output", arguments.output_directory, "Gets the files for --host")->needs(host));
}

void add_revoke_options(CLI::App& command, OperationArguments& arguments) {
  CLI::App* certificate = command.add_option_group("Certificate")->require_option(1);
  certificate->add_option("--name", arguments.name, "NAME.pem in tls_directory");
  certificate->add_option("--file", arguments.certificate_path, "Any PEM file");
  command.add_flag("--keep-current", arguments.keeps_current, "Revoke only the earlier certificates");
}

}  // namespace

void add_operation_subcommands(CLI::App& admin) {
  auto arguments = std::make_shared<OperationArguments>();
  const auto add_subcommand = [&](const std::string& name, const std::string& description, auto* run_subcommand,
                                  auto... timeout_ms) -> CLI::App& {
    return *add_admin_subcommand(
        admin, name, description, [=](AdminSession& session) { run_subcommand(session, *arguments); }, timeout_ms...);
  };
  CLI::App& drain = add_subcommand("drain", "Reserve a replica for maintenance, if a majority remains", run_drain);
  add_replica_option(drain, arguments->id, "The replica")->required();
  add_decimal_option(drain, "--duration-ms", arguments->duration_ms, "How long the reservation lasts", 1)
      ->capture_default_str();
  add_replica_option(add_subcommand("undrain", "End a replica's maintenance", run_undrain), arguments->id,
                     "The replica")
      ->required();
  add_replica_option(add_subcommand("wait-healthy", "Wait until every voter is verified and current", run_wait_healthy,
                                    kCatchUpTimeoutMs),
                     arguments->id, "Wait only for this member or observer");
  add_replace_options(add_subcommand("replace", "Replace a voter by a new replica", run_replace, kCatchUpTimeoutMs),
                      *arguments);
  CLI::App& site = add_subcommand("switch-site", "Move the voters to another site", run_switch_site, kCatchUpTimeoutMs);
  site.add_option("--to", arguments->site_switch.target_site, "Its replicas become voters")->required();
  site.add_option("--from", arguments->site_switch.source_site, "Its voters are removed; by default, all others");
  site.add_flag("--allow-fewer-voters", arguments->site_switch.allows_lower_fault_tolerance,
                "Accept that the cluster then tolerates fewer failures");
  add_revoke_options(add_subcommand("revoke", "Refuse a certificate, and the earlier ones with its name", run_revoke),
                     *arguments);
}

}  // namespace flatlog
