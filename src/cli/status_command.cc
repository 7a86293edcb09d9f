#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "base/check.h"
#include "base/logging.h"
#include "cli/built_in_types.h"
#include "cli/cluster_connection.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/standard_output.h"
#include "cli/status_details_json.h"
#include "cli/status_health.h"
#include "cli/status_sites.h"
#include "config/config_keys.h"
#include "operations/config_differences.h"
#include "protocol/table_usage.h"

namespace flatlog {
namespace {

struct StatusArguments {
  RequestArguments request{.timeout_ms = 1000};
  bool is_watching = false;
  std::uint32_t interval_ms = 1000;
  std::uint32_t wait_ms = 0;
};

Json make_optional_id(ReplicaId id) { return id == 0 ? Json() : Json(id); }

Json make_status_json(const ReplicaStatus& status) {
  return {
      {"role", get_name(status.role)},
      {"verified", status.recovery_state == RecoveryState::kVerified},
      {"recovery_state", get_recovery_state_name(status)},
      {"disk_stalled", has_stalled_disk(status)},
      {"wait_reason", get_name(status.wait_reason)},
      {"leader_id", make_optional_id(status.leader_id)},
      {"process_id", status.process_id},
      {"term", status.term},
      {"last_index", status.last_index},
      {"durable_index", status.durable_index},
      {"commit_index", status.commit_index},
      {"applied_index", status.applied_index},
      {"first_retained_index", status.first_retained_index},
      {"snapshot_index", status.snapshot_index},
      {"log_checksum", fmt::format("{:016x}", status.log_checksum)},
      {"log_free_bytes", status.log_free_bytes},
      {"log_capacity_bytes", status.log_capacity_bytes},
      {"election_count", status.election_count},
      {"hot_path_allocations", status.hot_path_allocations},
      {"hot_path_page_faults", status.hot_path_page_faults},
  };
}

bool is_damaged_observer(const NodeStatus& node) {
  return node.status.role == Role::kObserver && node.details && node.details->is_read_only != 0;
}

Json make_node_json(const NodeStatus& node, const StateMachineType& type) {
  Json result = {{"id", node.id}, {"address", format_address(node.address)}, {"reachable", has_answered(node)}};
  const Json values = make_status_json(node.status);
  for (const auto& item : values.items()) result[item.key()] = has_answered(node) ? item.value() : Json();
  if (is_damaged_observer(node)) result["recovery_state"] = get_name(RecoveryState::kDamaged);
  result.update(make_details_json(node, type));
  if (!has_answered(node)) result["error"] = node.error;
  return result;
}

// Returns the usage of each table, by the key that sizes it.
Json make_tables_json(const StateMachineType& type, const NodeStatus& node) {
  Json tables;
  for (const auto& [key, used, capacity] : list_tables(node.status, node.details.value_or(StatusDetails()), type)) {
    tables[key] = {{"used", used}, {"capacity", capacity}};
  }
  return tables;
}

// `status` is the leader's.
void add_operator_records_json(Json& report, const ReplicaStatus& status, const StatusDetails& details) {
  report["drained_members"] = Json::array();
  for (const Member& member : status.membership.get_members()) {
    if (is_drained(details.drain_leases, member.id, details.log_time_ns))
      report["drained_members"].push_back(member.id);
  }
  report["revoked_name_count"] = details.revocation_count;
}

void add_members_json(Json& report, const ReplicaStatus& status) {
  report["voters"] = report["learners"] = Json::array();
  for (const Member& member : status.membership.get_members()) {
    report[member.is_voter != 0 ? "voters" : "learners"].push_back(member.id);
  }
  report["has_fixed_membership"] = status.membership.is_fixed();
  report["members_without_records"] = Json::array();
  for (const PeerStatus& peer : status.peers) {
    if (peer.id != 0 && (peer.flags & PeerStatus::kRecordsFlag) == 0)
      report["members_without_records"].push_back(peer.id);
  }
  report["working_voters"] = report["answering_members"] = Json::array();
  for (const PeerStatus& peer : status.peers) {
    if (peer.is_answering != 0) report["answering_members"].push_back(peer.id);
    if (is_working_voter(status, peer)) report["working_voters"].push_back(peer.id);
  }
}

Json make_report(const ClusterView& view, const ClusterHealth& health) {
  const ReplicaId leader_id = view.get_serving_leader_id();
  Json report = {{"leader_id", make_optional_id(leader_id)}, {"replicas", Json::array()}, {"observers", Json::array()}};
  for (const NodeStatus& node : view.get_nodes())
    report[view.is_observer(node.id) ? "observers" : "replicas"].push_back(
        make_node_json(node, view.get_type(node.id)));
  if (view.has_leader()) {
    const NodeStatus& leader = view.get_leader_node();
    add_members_json(report, leader.status);
    if (leader.details) {
      add_sites_json(report, leader.status, leader.details->placements);
      add_operator_records_json(report, leader.status, *leader.details);
    }
    report["tables"] = make_tables_json(view.get_type(leader.id), leader);
    if (leader_id == 0) report["blocked_leader_id"] = leader.id;
  }
  if (leader_id == 0) report["explanation"] = view.explain_missing_leader();
  report.update(make_health_json(health));
  return report;
}

const char* get_state_name(const NodeStatus& node) {
  if (node.details && node.details->result_state != ResultState::kConsistent)
    return get_name(node.details->result_state);
  if (is_damaged_observer(node)) return get_name(RecoveryState::kDamaged);
  return node.status.role == Role::kObserver ? "-" : get_name(node.status.recovery_state);
}

std::string format_node_table(const NodeStatuses& nodes) {
  constexpr std::string_view kRowFormat = "{:>4}  {:<21}  {:<13}  {:<10}  {:>6}  {:>14}  {:>14}  {:>14}  {:>10}  {}\n";
  std::string text = fmt::format(kRowFormat, "ID", "ADDRESS", "ROLE", "STATE", "TERM", "COMMIT", "APPLIED", "SNAPSHOT",
                                 "HOT ALLOCS", "VERSION");
  for (const NodeStatus& node : nodes) {
    const ReplicaStatus& status = node.status;
    if (has_answered(node)) {
      text += fmt::format(kRowFormat, node.id, format_address(node.address), get_name(status.role),
                          get_state_name(node), status.term, status.commit_index, status.applied_index,
                          status.snapshot_index, status.hot_path_allocations, get_version(node).value_or("-"));
    } else {
      text += fmt::format("{:>4}  {:<21}  unreachable: {}\n", node.id, format_address(node.address), node.error);
    }
  }
  return text;
}

std::string format_leader(const Json& report) {
  if (report["leader_id"].is_null()) return fmt::format("\nNo leader: {}.\n", report["explanation"].get<std::string>());
  std::string text = fmt::format("\nLeader: {}. Voters: {}. Learners: {}.\n", report["leader_id"].dump(),
                                 report["voters"].dump(), report["learners"].dump());
  if (report["has_fixed_membership"].get<bool>()) text += "The membership is fixed.\n";
  text += format_sites(report);
  if (const Json ids = report.value("drained_members", Json::array()); !ids.empty())
    text += fmt::format("Drained: {}.\n", ids.dump());
  if (!report["members_without_records"].empty()) {
    text += fmt::format("Not known to hold all incarnation records: {}.\n", report["members_without_records"].dump());
  }
  for (const auto& table : report["tables"].items()) {
    text += fmt::format("{:<27} {:>12} of {}\n", table.key(), table.value()["used"].dump(),
                        table.value()["capacity"].dump());
  }
  return text;
}

ClusterView create_view(const Config& config, NodeStatuses nodes) {
  apply_member_roles(nodes);
  const std::vector<StateMachineType> types = get_built_in_types();
  return {config, std::move(nodes), find_state_machine_type(config, types)};
}

void print_report(const StatusArguments& arguments, const ClusterView& view) {
  const ClusterHealth health = assess_health(view, LinuxClock().get_wall_ns() / kSecond);
  const Json report = make_report(view, health);
  if (arguments.request.is_json) {
    write_standard_output(format_json(report) + "\n");
    return;
  }
  const char* separator = isatty(STDOUT_FILENO) != 0 ? "\033[H\033[2J" : "\n";
  write_standard_output((arguments.is_watching ? separator : "") + format_node_table(view.get_nodes()) +
                        format_leader(report) + format_health(view, health));
}

// A `flatlog cluster` that has just been started may not have written the file yet.
void wait_for_file(const std::filesystem::path& path, Nanoseconds deadline_ns) {
  constexpr Nanoseconds kPollIntervalNs = 10 * kMillisecond;
  const auto is_missing = [&] {
    std::error_code error;
    return !std::filesystem::exists(path, error) && !error;
  };
  if (!is_missing()) return;
  fmt::print(stderr, "Waiting for {} to be created.\n", path.string());
  for (LinuxClock clock; is_missing() && clock.get_monotonic_ns() < deadline_ns;) clock.sleep_for(kPollIntervalNs);
}

void run_status(const StatusArguments& arguments) {
  if (arguments.is_watching) exit_on_stop_signal(StopOutcome::kSuccess);
  const bool is_waiting = arguments.wait_ms > 0;
  const Nanoseconds deadline_ns = read_monotonic_ns() + (arguments.wait_ms * kMillisecond);
  if (is_waiting) wait_for_file(arguments.request.config_path, deadline_ns);
  const Config config = load_checked_config(arguments.request.config_path);
  ClusterConnection connection(config, arguments.request.certificate_name, Channel::kClient);
  const auto fetch_statuses = [&] { return connection.get_client().get_statuses(arguments.request.get_timeout_ns()); };
  const auto fetch_view = [&](NodeStatuses nodes) {
    connection.get_client().fetch_details(nodes, arguments.request.get_timeout_ns());
    return create_view(config, std::move(nodes));
  };
  if (arguments.is_watching) {
    for (LinuxClock clock;; clock.sleep_for(arguments.interval_ms * kMillisecond))
      print_report(arguments, fetch_view(fetch_statuses()));
  }
  const NodeStatuses nodes = is_waiting
                                 ? connection.wait_for_statuses(deadline_ns - read_monotonic_ns(), find_serving_leader)
                                 : fetch_statuses();
  const ClusterView view = fetch_view(nodes);
  print_report(arguments, view);
  if (view.get_serving_leader_id() != 0 && view.get_leader_node().details) {
    const std::optional<Config> leader_config =
        fetch_leader_config(connection.get_client(), view, config, arguments.request.get_timeout_ns());
    const std::vector<StateMachineType> types = get_built_in_types();
    log_outdated_settings(arguments.request.config_path,
                          list_outdated_settings(view, config, leader_config, find_state_machine_type(config, types)));
    for (const Member& member : list_unconfigured_members(view, config)) {
      log_message(LogLevel::kWarning, "{} has no table for member {}", arguments.request.config_path.string(),
                  member.id);
    }
  }
  if (is_waiting ? find_serving_leader(nodes) == 0 : std::ranges::none_of(nodes, has_answered)) {
    throw_error("no leader: {}", view.explain_missing_leader());
  }
}

}  // namespace

void add_status_command(CLI::App& app) {
  auto arguments = std::make_shared<StatusArguments>();
  CLI::App* command = app.add_subcommand("status", "Show the leader and the state of each node");
  add_request_options(*command, arguments->request);
  CLI::Option* watch = command->add_flag("--watch", arguments->is_watching, "Refresh until interrupted");
  add_decimal_option(*command, "--interval-ms", arguments->interval_ms, "Between refreshes", 1)
      ->capture_default_str()
      ->needs(watch);
  add_decimal_option(*command, "--wait-ms", arguments->wait_ms, "Wait this long for a leader, and fail without one", 1)
      ->excludes(watch);
  command->callback([arguments] { run_status(*arguments); });
}

}  // namespace flatlog
