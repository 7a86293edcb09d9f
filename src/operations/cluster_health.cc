#include "operations/cluster_health.h"

#include <algorithm>

#include "operations/quorum_warnings.h"
#include "operations/status_text.h"
#include "protocol/table_usage.h"

namespace flatlog {
namespace {

// The thresholds are those of packaging/prometheus/alerts.yml.
constexpr std::int64_t kSecondsPerDay = std::int64_t{24} * 60 * 60;
constexpr std::int64_t kMinCertificateValidityS = 30 * kSecondsPerDay;
constexpr std::int64_t kRecentDeclineAgeS = std::int64_t{10} * 60;
constexpr std::int64_t kMaxArchiveReportAgeS = 30;
constexpr double kMaxArchiveLagRatio = 0.5;
constexpr std::uint64_t kMinSpareDiskBytes = kGibibyte;

using Warnings = std::vector<std::string>;

std::vector<NamedSetting> list_node_settings(const DetailedNode& node) {
  return list_settings(node.status, node.details, &node.type);
}

void check_rollbacks(const ClusterView& view, Warnings& warnings) {
  NodesByValue nodes;
  for (const DetailedNode& node : view.list_detailed_nodes()) {
    if (node.details.has_state_of_later_code != 0) nodes["computed by a later executable"].push_back(node.id);
  }
  if (nodes.empty()) return;
  warnings.push_back(
      fmt::format("the state was {}. If that executable changed its behavior without a new version, queries can be "
                  "answered wrongly. See \"Rollbacks\" in docs/guide/embedding.md",
                  describe_values(nodes)));
}

void check_state_disputes(const ClusterView& view, Warnings& warnings) {
  NodesByValue nodes;
  for (const DetailedNode& node : view.list_detailed_nodes()) {
    if (node.details.is_state_disputed != 0) nodes["refused"].push_back(node.id);
  }
  if (nodes.empty()) return;
  warnings.push_back(
      fmt::format("the voters' states differ, and no majority tells which is right, so backups and rebuilds are {}. "
                  "See \"Diverged results\" in docs/operations/runbook.md",
                  describe_values(nodes)));
}

void check_clocks(const ClusterView& view, Warnings& warnings) {
  NodesByValue offsets;
  for (const DetailedNode& node : view.list_detailed_nodes()) {
    if (node.details.log_time_ns == 0 || !node.details.has_clock_disagreement()) continue;
    const double offset_s = static_cast<double>(node.details.wall_clock_offset_ns) / kSecond;
    offsets[fmt::format("{:+.0f} s", offset_s)].push_back(node.id);
  }
  if (offsets.empty()) return;
  warnings.push_back(
      fmt::format("wall clocks differ from log time by {}. Correct them or, if they are right, run `flatlog admin "
                  "adopt-wall-clocks`",
                  describe_values(offsets)));
}

void check_versions(const ClusterView& view, Warnings& warnings) {
  NodesByValue versions;
  for (const NodeStatus& node : view.get_nodes()) {
    if (const std::optional<std::string> version = get_version(node); version && !view.is_removed(node))
      versions[*version].push_back(node.id);
  }
  if (versions.size() > 1)
    warnings.push_back(fmt::format("the versions differ: {}. Finish the upgrade", describe_values(versions)));
  std::erase_if(versions, [](const auto& group) { return group.first != "0.1" && !group.first.starts_with("0.2."); });
  if (versions.empty()) return;
  warnings.push_back(
      fmt::format("nodes of this version refuse those before 0.3.0: {}. Upgrade every node to 0.3.0 first",
                  describe_values(versions)));
}

std::vector<NamedSetting> check_settings(const ClusterView& view, Warnings& warnings) {
  const std::vector<DetailedNode> replicas = view.list_detailed_nodes(NodeSet::kReplicas);
  if (replicas.empty()) return {};
  std::map<std::string, NodesByValue> configured_values;
  for (const DetailedNode& node : replicas) {
    for (const NamedSetting& setting : list_node_settings(node))
      configured_values[setting.key][fmt::to_string(setting.configured_value)].push_back(node.id);
  }
  const DetailedNode& reference = *std::ranges::max_element(replicas, {}, [&](const DetailedNode& node) {
    return std::pair(node.id == view.get_serving_leader_id(), node.status.applied_index);
  });
  const bool has_logged_settings = reference.status.settings.max_sessions != 0;
  std::vector<NamedSetting> settings = list_node_settings(reference);
  for (const NamedSetting& setting : settings) {
    const NodesByValue& values = configured_values[setting.key];
    // The log lacks a setting until all versions know it. The extra capacity is the one that 0 turns off.
    const bool is_unknown =
        setting.effective_value == 0 && (!has_logged_settings || setting.key != reference.type.parameter_names.back());
    if (values.size() == 1 && (setting.effective_value == setting.configured_value || is_unknown)) continue;
    warnings.push_back(
        fmt::format("{}={} is in force, but the files have {}. Give every member the same value and "
                    "restart the ones that change, and check that every member is running, and that the leader reaches "
                    "every observer",
                    setting.key, setting.effective_value, describe_values(values)));
  }
  return settings;
}

// Returns the values that only a leader raises, and only once every node allows it.
std::vector<NamedSetting> list_limits(const ClusterView& view, const DetailedNode& node) {
  std::vector<NamedSetting> limits = list_node_settings(node);
  std::erase_if(limits, [&](const NamedSetting& setting) { return !setting.is_capacity || !view.has_leader(); });
  limits.push_back({"max_version", node.details.max_state_machine_version, node.details.state_machine_version});
  return limits;
}

void check_observer_limits(const ClusterView& view, Warnings& warnings) {
  std::map<std::string, std::uint64_t> highest_values;
  bool is_increase_pending = false;
  for (const DetailedNode& replica : view.list_detailed_nodes(NodeSet::kReplicas)) {
    for (const NamedSetting& limit : list_limits(view, replica)) {
      highest_values[limit.key] = std::max(highest_values[limit.key], limit.configured_value);
      is_increase_pending |= limit.configured_value > limit.effective_value;
    }
  }
  for (const DetailedNode& observer : view.list_detailed_nodes(NodeSet::kObservers)) {
    for (const NamedSetting& limit : list_limits(view, observer)) {
      if (limit.configured_value >= highest_values[limit.key]) continue;
      warnings.push_back(
          fmt::format("observer {} has a lower {} than a replica, and holds the cluster back. Restart it with the "
                      "executable and the capacities of the members",
                      observer.id, limit.key));
    }
  }
  // An observer that is down does not report its limits to the leader, which then raises nothing.
  for (const NodeStatus& node : view.get_nodes()) {
    if (!is_increase_pending || !view.is_observer(node.id) || get_version(node)) continue;
    warnings.push_back(
        fmt::format("observer {} does not answer, and holds back every higher capacity and state machine version. "
                    "Start it, or delete its table from the members' files and restart them",
                    node.id));
  }
}

void check_seals(const ClusterView& view, Warnings& warnings) {
  for (const NodeStatus& node : view.get_nodes()) {
    if (!view.has_leader() || node.status.wait_reason != WaitReason::kSealed) continue;
    warnings.push_back(fmt::format(
        "replica {} is sealed although replica {} leads, so a recovered cluster may commit beside this one. "
        "See \"The seal\" in docs/operations/runbook.md",
        node.id, view.get_leader().id));
  }
}

void check_observer_sources(const ClusterView& view, Warnings& warnings) {
  for (const DetailedNode& observer : view.list_detailed_nodes(NodeSet::kObservers)) {
    const StatusDetails& details = observer.details;
    if (!details.is_source_outdated()) continue;
    warnings.push_back(fmt::format(
        "the log of observer {} has not been current for {:.1f} s, which exceeds max_source_age_ms={}. Check "
        "that the cluster has a leader, and the observer's log, disk and links to its sources",
        observer.id, static_cast<double>(details.source_age_ns) / kSecond, details.max_source_age_ns / kMillisecond));
  }
}

// Each replica counts the same commands, but since its own start, so the highest count is the most complete. An
// observer does not know the age of the commands that it fetches.
// The card table can fill within minutes, and then stops authorizations.
void check_card_table(const ClusterView& view, Warnings& warnings) {
  for (const DetailedNode& node : view.list_detailed_nodes(NodeSet::kReplicas)) {
    if (node.id != view.get_serving_leader_id()) continue;
    for (const auto& [key, used, capacity] : list_tables(node.status, node.details, node.type)) {
      if (key != "max_card_records" || used * 5 <= capacity * 4) continue;
      warnings.push_back(
          fmt::format("{} of max_card_records={} are used or reserved, and a full table declines card messages. Raise "
                      "it with a rolling restart",
                      used, capacity));
    }
  }
}

std::vector<NamedResultCount> check_declines(const ClusterView& view, Warnings& warnings) {
  std::vector<NamedResultCount> declines;
  for (const DetailedNode& node : view.list_detailed_nodes(NodeSet::kReplicas)) {
    for (const NamedResultCount& result : list_result_counts(node.details, node.type)) {
      if (!result.is_decline || result.value.count == 0) continue;
      const auto known = std::ranges::find(declines, result.name, &NamedResultCount::name);
      ResultCount& value = (known != declines.end() ? *known : declines.emplace_back(result)).value;
      value = {std::max(value.count, result.value.count), std::min(value.age_ns, result.value.age_ns)};
    }
  }
  for (const NamedResultCount& decline : declines) {
    const std::int64_t age_s = decline.value.age_ns / kSecond;
    if (!decline.name.ends_with("_full") || age_s > kRecentDeclineAgeS) continue;
    warnings.push_back(fmt::format("commands are declined with {}, the last one {} s ago. Raise that table's capacity",
                                   decline.name, age_s));
  }
  return declines;
}

// The node with the latest report has the current index, and the one with the least lag retains it longest. If no node
// knows the time of a report, there has been none since the earliest start.
std::optional<ArchiveSummary> summarize_archive(const ClusterView& view) {
  std::optional<ArchiveSummary> summary;
  std::optional<std::int64_t> min_age_s;
  for (const DetailedNode& node : view.list_detailed_nodes(NodeSet::kReplicas)) {
    const ArchiveStatus& archive = node.details.archive;
    if (archive.next_index == 0) continue;
    const std::int64_t age_s = archive.report_age_ns / kSecond;
    if (!summary) summary.emplace();
    if (node.details.lacks_archive_report_time == 0) min_age_s = std::min(min_age_s.value_or(age_s), age_s);
    summary->last_index = std::max(summary->last_index, archive.next_index - 1);
    summary->report_age_s = min_age_s.value_or(std::max(summary->report_age_s, age_s));
    summary->gap_index = std::max(summary->gap_index, node.details.archive_gap_index);
    const double lag_ratio = compute_archive_lag_ratio(archive);
    if (archive.has_lag()) summary->lag_ratio = std::min(summary->lag_ratio.value_or(lag_ratio), lag_ratio);
  }
  return summary;
}

void check_archive(const ArchiveSummary& archive, Warnings& warnings) {
  if (archive.gap_index != 0) {
    warnings.push_back(
        fmt::format("the archive has a gap from index {}. Keep the backups that cover it, reconcile the other "
                    "commands, and then delete the .gap file in the archive's directory",
                    archive.gap_index));
  }
  if (archive.report_age_s > kMaxArchiveReportAgeS) {
    warnings.push_back(fmt::format("no archiver has reported for {} s. Start `flatlog archive` before the log wraps",
                                   archive.report_age_s));
  }
  const double lag_ratio = archive.lag_ratio.value_or(0);
  if (lag_ratio >= 1) {
    warnings.push_back(
        fmt::format("no replica retains the entry after the archive's last, {}. Take a backup, and "
                    "continue with `flatlog archive --allow-gap`",
                    archive.last_index));
  } else if (lag_ratio > kMaxArchiveLagRatio) {
    warnings.push_back(
        fmt::format("the archive is {:.0f}% of the log behind. Check the archiver's disk and link", 100 * lag_ratio));
  }
}

std::set<CertificateExpiry> check_certificates(const ClusterView& view, std::int64_t now_s, Warnings& warnings) {
  std::set<CertificateExpiry> expiries;
  for (const DetailedNode& node : view.list_detailed_nodes()) {
    for (const NamedCertificate& certificate : list_certificates(node.id, node.details))
      expiries.insert({certificate.expiry_s, certificate.name});
  }
  for (const auto& [time_s, name] : expiries) {
    if (time_s - now_s >= kMinCertificateValidityS) break;
    warnings.push_back(
        fmt::format("certificate {} {} on {}, after which its new connections fail. Renew it as "
                    "docs/operations/security.md describes",
                    name, time_s < now_s ? "expired" : "expires", format_utc_minute(time_s)));
  }
  return expiries;
}

// The log is written whole at the start, so only the snapshots need more space.
void check_disks(const ClusterView& view, Warnings& warnings) {
  for (const DetailedNode& node : view.list_detailed_nodes()) {
    const DiskSpace& disk = node.details.host.snapshot_disk;
    const std::uint64_t snapshot_size_bytes = node.details.snapshot_size_bytes;
    if (disk.size_bytes == 0 || disk.free_bytes >= snapshot_size_bytes + kMinSpareDiskBytes) continue;
    warnings.push_back(
        fmt::format("node {} has {} free for snapshots, which have {}. Without new ones its log fills; free some space",
                    node.id, format_gibibytes(disk.free_bytes), format_gibibytes(snapshot_size_bytes)));
  }
}

}  // namespace

ClusterHealth assess_health(const ClusterView& view, std::int64_t now_s) {
  ClusterHealth health{.archive = summarize_archive(view), .warnings = list_quorum_warnings(view)};
  Warnings& warnings = health.warnings;
  check_seals(view, warnings);
  check_rollbacks(view, warnings);
  check_state_disputes(view, warnings);
  check_clocks(view, warnings);
  check_versions(view, warnings);
  health.settings = check_settings(view, warnings);
  check_observer_limits(view, warnings);
  check_observer_sources(view, warnings);
  check_card_table(view, warnings);
  health.declines = check_declines(view, warnings);
  if (health.archive) check_archive(*health.archive, warnings);
  health.certificates = check_certificates(view, now_s, warnings);
  check_disks(view, warnings);
  return health;
}

}  // namespace flatlog
