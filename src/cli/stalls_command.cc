#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/check.h"
#include "cli/built_in_types.h"
#include "cli/cluster_connection.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/standard_output.h"
#include "operations/stall_collection.h"

namespace flatlog {
namespace {

struct StallsArguments {
  RequestArguments request{.timeout_ms = 1000};
  std::uint32_t max_age_s = 0;  // 0: any.
  std::uint32_t min_duration_us = 0;
};

constexpr std::array<const char*, kStallCauseNames.size()> kExplanations{
    "no cause explains half of the delay, or the voters that could tell did not",
    "a hot thread of the leader did not run, or one poll took that long",
    "requests waited in the leader's sockets or queues: a worker did not run, or the load exceeded the capacity",
    "committed entries waited for the leader's state machine",
    "no leader served; the replica is the previous leader",
    "followers that the majority needed did not run",
    "log writes that the majority needed were slow",
    "a majority ran and wrote in time, so messages between replicas were late or lost",
    "requests were lost or held up before they arrived, by the network or the hosts of the clients"};

std::string format_time(Nanoseconds wall_time_ns) {
  return fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(wall_time_ns / kSecond), wall_time_ns % kSecond / kMicrosecond);
}

Json make_report_json(const ClusterStalls& result) {
  Json report = {{"stalls", Json::array()}, {"nodes", Json::array()}};
  for (const auto& [leader_id, stall] : result.stalls) {
    report["stalls"].push_back({{"time", format_time(stall.wall_time_ns)},
                                {"duration_us", stall.duration_ns / kMicrosecond},
                                {"cause", get_name(stall.cause)},
                                {"replica_ids", stall.get_replica_ids()},
                                {"leader_id", leader_id},
                                {"first_index", stall.first_index},
                                {"last_index", stall.last_index},
                                {"command_count", stall.command_count == 0 ? Json() : Json(stall.command_count)},
                                {"stall_count", stall.stall_count}});
  }
  for (const auto& [id, error] : result.nodes)
    report["nodes"].push_back({{"id", id}, {"error", error.empty() ? Json() : Json(error)}});
  return report;
}

std::string format_stall_table(const ClusterStalls& result) {
  constexpr std::string_view kRowFormat = "{:<27}  {:>10}  {:<14}  {:<9}  {:>6}  {:>8}  {:>6}  {}\n";
  std::string text =
      fmt::format(kRowFormat, "TIME", "LENGTH MS", "CAUSE", "REPLICAS", "LEADER", "COMMANDS", "STALLS", "INDEXES");
  for (const auto& [leader_id, stall] : result.stalls) {
    const std::span<const ReplicaId> ids = stall.get_replica_ids();
    text +=
        fmt::format(kRowFormat, format_time(stall.wall_time_ns),
                    fmt::format("{:.3f}", static_cast<double>(stall.duration_ns) / kMillisecond), get_name(stall.cause),
                    ids.empty() ? "-" : fmt::format("{}", fmt::join(ids, ",")), leader_id,
                    stall.command_count == 0 ? "-" : fmt::to_string(stall.command_count), stall.stall_count,
                    stall.first_index == stall.last_index ? fmt::to_string(stall.first_index)
                                                          : fmt::format("{}-{}", stall.first_index, stall.last_index));
  }
  text += '\n';
  for (std::size_t index = 0; index < kStallCauseNames.size(); ++index) {
    const std::string_view name = kStallCauseNames[index];
    if (std::ranges::any_of(result.stalls, [&](const auto& row) { return get_name(row.stall.cause) == name; }))
      text += fmt::format("{}: {}.\n", name, kExplanations[index]);
  }
  return text;
}

std::string format_report(const ClusterStalls& result) {
  std::string text = result.stalls.empty() ? "No stalls.\n" : format_stall_table(result);
  for (const auto& [id, error] : result.nodes) {
    if (!error.empty()) text += fmt::format("WARNING: the stalls of node {} are missing: {}.\n", id, error);
  }
  return text;
}

void run_stalls(const StallsArguments& arguments) {
  const Config config = load_checked_config(arguments.request.config_path);
  ClusterConnection connection(config, arguments.request.certificate_name, Channel::kClient);
  ClusterStalls result = collect_stalls(connection.get_client(), arguments.request.get_timeout_ns());
  if (std::ranges::none_of(result.nodes, &std::string::empty, &ClusterStalls::NodeResult::error)) {
    throw_error("no replica reports its stalls ({})",
                result.nodes.empty() ? "only observers answer" : result.nodes.front().error);
  }
  const Nanoseconds min_time_ns =
      arguments.max_age_s == 0 ? 0 : connection.get_clock().get_wall_ns() - arguments.max_age_s * kSecond;
  std::erase_if(result.stalls, [&](const auto& row) {
    return row.stall.wall_time_ns + row.stall.duration_ns < min_time_ns ||
           row.stall.duration_ns < arguments.min_duration_us * kMicrosecond;
  });
  if (arguments.request.is_json) return print_json(make_report_json(result));
  write_standard_output(format_report(result));
}

}  // namespace

void add_stalls_command(CLI::App& app) {
  auto arguments = std::make_shared<StallsArguments>();
  CLI::App* command = app.add_subcommand("stalls", "List the recent stalls of commits, with their causes");
  add_request_options(*command, arguments->request);
  add_decimal_option(*command, "--max-age-s", arguments->max_age_s, "Only the stalls of this many last seconds", 1);
  add_decimal_option(*command, "--min-duration-us", arguments->min_duration_us,
                     "Only the stalls of at least this length");
  command->callback([arguments] { run_stalls(*arguments); });
}

}  // namespace flatlog
