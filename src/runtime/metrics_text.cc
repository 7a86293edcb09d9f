#include "runtime/metrics_text.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/metrics_writer.h"
#include "client/process_metrics.h"
#include "client/status_values.h"
#include "protocol/table_usage.h"
#include "tls/certificates.h"

namespace flatlog {
namespace {

void add_histogram(MetricsWriter& writer, std::string_view name, const LatencyCounters& counters,
                   std::string_view help) {
  writer.start_family(name, "histogram", help);
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < counters.buckets.size(); ++index) {
    count += counters.buckets[index].get();
    const bool is_last = index + 1 == counters.buckets.size();
    writer.add_sample(format_label("le", is_last ? "+Inf" : fmt::to_string(convert_to_seconds(kMicrosecond << index))),
                      count, "_bucket");
  }
  writer.add_sample("", convert_to_seconds(counters.sum_ns.get()), "_sum");
  writer.add_sample("", count, "_count");
}

// A founding member that is not listed has an empty log: it was a voter from the start, so it never joins.
Role get_local_role(const ReplicaStatus& status, const NodeConfig& node) {
  const Role role = get_member_role(status, status.membership);
  return role == Role::kJoining && node.is_founding_member ? Role::kFollower : role;
}

void add_consensus_metrics(MetricsWriter& writer, const ReplicaStatus& status, const NodeConfig& node) {
  writer.start_family("role", "gauge", "1 for the node's current role.");
  for (const std::string_view role : kRoleNames) {
    writer.add_sample(format_label("role", role), role == get_name(get_local_role(status, node)));
  }
  writer.start_family("recovery_state", "gauge", "1 for a replica's current recovery state. All 0 on an observer.");
  for (const RecoveryState state : {RecoveryState::kVerified, RecoveryState::kUnverified, RecoveryState::kDamaged}) {
    writer.add_sample(format_label("state", get_name(state)),
                      status.role != Role::kObserver && state == status.recovery_state);
  }
  writer.add_gauge("serving", status.is_serving, "1 if the node is the leader and admits commands.");
  writer.add_gauge("leader_id", status.leader_id, "The leader that the node knows, or 0.");
  writer.add_gauge("voters", status.membership.count_voters(), "Voters in the node's latest membership.");
  writer.add_gauge("term", status.term, "The current term.");
  writer.add_gauge("last_index", status.last_index, "The last log entry in memory.");
  writer.add_gauge("durable_index", status.durable_index, "The last log entry that is synced on this node.");
  writer.add_gauge("commit_index", status.commit_index, "The last log entry known to be committed.");
  writer.add_gauge("applied_index", status.applied_index, "The last log entry applied.");
  writer.add_counter("elections_total", status.election_count, "Elections that this node won.");
}

void add_handover_metrics(MetricsWriter& writer, const HandoverStatus& handover) {
  writer.add_gauge("handover_successor_id", handover.successor_id, "The successor that the leader has named, or 0.");
  writer.add_counter("handovers_total", handover.handover_count, "Elections that this node won as the successor.");
  writer.add_gauge("handover_suspended", handover.suspension_ns > 0 ? 1 : 0,
                   "1 while fast handovers are suspended because they repeat.");
}

void add_stall_metrics(MetricsWriter& writer, const StallLog& log) {
  const auto add_samples = [&](auto add_sample) {
    for (std::size_t index = 0; index < kStallCauseNames.size(); ++index)
      add_sample(format_label("cause", kStallCauseNames[index]), log.get_counters()[index]);
  };
  writer.start_family("stalls_total", "counter", "Stalls of at least min_seconds while this node led, by cause.");
  add_samples([&](const std::string& label, const StallLog::CauseCounters& counters) {
    for (std::size_t index = 0; index < StallLog::kMinDurationsNs.size(); ++index) {
      const std::string bound = fmt::format("{:g}", convert_to_seconds(StallLog::kMinDurationsNs[index]));
      writer.add_sample(label + "," + format_label("min_seconds", bound), counters.stall_counts[index].get());
    }
  });
  writer.start_family("stall_seconds_total", "counter", "The sum of the lengths of the stalls, by cause.");
  add_samples([&](const std::string& label, const StallLog::CauseCounters& counters) {
    writer.add_sample(label, convert_to_seconds(counters.duration_ns.get()));
  });
  writer.start_family("stalled_commands_total", "counter", "Commands whose commits were part of a stall, by cause.");
  add_samples([&](const std::string& label, const StallLog::CauseCounters& counters) {
    writer.add_sample(label, counters.command_count.get());
  });
}

void add_follower_metrics(MetricsWriter& writer, const ReplicaStatus& status) {
  const auto add_sample = [&](const PeerStatus& peer, std::uint64_t value) {
    if (peer.id != 0 && peer.id != status.id)
      writer.add_sample(format_label("follower", fmt::to_string(peer.id)), value);
  };
  writer.start_family("follower_lag_entries", "gauge",
                      "Committed entries that a follower has not acknowledged. Absent until it answers this leader.");
  for (const PeerStatus& peer : status.peers) {
    if (peer.match_index == 0 && peer.is_answering == 0) continue;
    add_sample(peer, status.commit_index - std::min(peer.match_index, status.commit_index));
  }
  writer.start_family("follower_answering", "gauge", "1 if a follower answers the leader.");
  for (const PeerStatus& peer : status.peers) add_sample(peer, peer.is_answering);
  writer.add_gauge(
      "working_voters",
      std::ranges::count_if(status.peers, [&](const PeerStatus& peer) { return is_working_voter(status, peer); }),
      "Verified voters that store entries as fast as they commit and apply them in time, the leader included.");
}

void add_site_metrics(MetricsWriter& writer, const ReplicaStatus& status, const Placements& placements) {
  writer.start_family("site_is_critical", "gauge", "1 if the working voters outside a site are no majority.");
  for (const SiteStatus& site : list_sites(status, placements))
    writer.add_sample(format_label("site", site.name), site.is_critical);
  writer.add_gauge("leader_is_preferred", find_preferred_leader(status, placements) == status.id,
                   "1 unless a working voter has a higher leader_priority than the leader.");
}

void add_client_metrics(MetricsWriter& writer, const ReplicaMetrics& metrics) {
  writer.start_family("requests_total", "counter", "Commands and queries received, retransmissions included.");
  writer.add_sample(format_label("transport", "tcp"), metrics.request_counts.connection_count);
  writer.add_sample(format_label("transport", "udp"), metrics.request_counts.datagram_count);
  writer.add_counter("repeated_datagram_requests_total", metrics.request_counts.repeat_count,
                     "Further copies of requests in datagrams, after a lost or late reply.");
  writer.start_family("replies_total", "counter", "Replies to clients, by status and reason.");
  for (std::size_t status = 0; status <= static_cast<std::size_t>(Status::kInvalidRequest); ++status) {
    for (std::size_t reason = 0; reason < metrics.reply_counts[status].size(); ++reason) {
      // A rate needs a sample before the first increase, so the causes of busy are reported from 0.
      const bool is_always_reported = static_cast<Status>(status) == Status::kBusy
                                          ? reason > 0 && reason <= static_cast<std::size_t>(Reason::kChangeInProgress)
                                          : reason == 0;
      const std::uint64_t count = metrics.reply_counts[status][reason];
      if (count == 0 && !is_always_reported) continue;
      writer.add_sample(format_label("status", get_name(static_cast<Status>(status))) + "," +
                            format_label("reason", get_name(static_cast<Reason>(reason))),
                        count);
    }
  }
  writer.add_gauge("connections", metrics.connection_count, "Open client and admin connections.");
  writer.add_gauge("subscribers", metrics.subscriber_count, "Open streams.");
  if (metrics.commit_latency != nullptr) {
    add_histogram(writer, "commit_latency_seconds", *metrics.commit_latency,
                  "From the leader's read of a request to its knowledge of the commit.");
  }
}

void add_storage_metrics(MetricsWriter& writer, const ReplicaMetrics& metrics) {
  const ReplicaStatus& status = metrics.status;
  writer.add_gauge("ring_used_bytes", status.ring_used_bytes,
                   "Ring space held by entries that are not yet applied and written.");
  writer.add_gauge("ring_capacity_bytes", status.ring_capacity_bytes, "The size of the entry ring.");
  writer.add_gauge("log_free_bytes", status.log_free_bytes, "Log space that is writable without a newer snapshot.");
  writer.add_gauge("log_capacity_bytes", status.log_capacity_bytes, "The size of the log.");
  writer.add_gauge("first_retained_index", status.first_retained_index, "The oldest entry that subscribers can read.");
  writer.add_gauge("snapshot_index", status.snapshot_index, "The last entry in the newest snapshot.");
  writer.add_gauge("snapshot_age_seconds", convert_to_seconds(status.snapshot_age_ns),
                   "Time since the last snapshot or startup.");
  writer.add_counter("snapshots_total", status.snapshot_count, "Snapshots saved.");
  writer.add_counter("rollovers_total", status.rollover_count, "Changes to the next log segment.");
  if (metrics.storage != nullptr) {
    writer.add_counter("log_written_bytes_total", metrics.storage->written_bytes.get(),
                       "Bytes written to the log, with padding.");
    add_histogram(writer, "write_latency_seconds", metrics.storage->write_latency,
                  "The duration of a durable log write.");
  }
}

void add_table_metrics(MetricsWriter& writer, const std::vector<TableUsage>& tables) {
  writer.start_family("table_used", "gauge", "Used slots of a table, by the key that sizes it.");
  for (const TableUsage& table : tables) writer.add_sample(format_label("table", table.key), table.used);
  writer.start_family("table_capacity", "gauge", "The size of a table that is in effect for the cluster.");
  for (const TableUsage& table : tables) writer.add_sample(format_label("table", table.key), table.capacity);
}

void add_result_metrics(MetricsWriter& writer, const StatusDetails& details, const StateMachineType& type) {
  writer.start_family("results_total", "counter", "Committed commands, by result. Every node counts all of them.");
  for (const NamedResultCount& result : list_result_counts(details, type)) {
    writer.add_sample(format_label("result", result.name) + "," +
                          format_label("outcome", result.is_decline ? "declined" : "approved"),
                      result.value.count);
  }
  writer.start_family("result_age_seconds", "gauge", "The age of the last command that was counted with a result.");
  for (const NamedResultCount& result : list_result_counts(details, type)) {
    if (result.value.count == 0) continue;
    writer.add_sample(format_label("result", result.name), convert_to_seconds(result.value.age_ns));
  }
}

void add_version_metrics(MetricsWriter& writer, const StatusDetails& details) {
  writer.add_gauge("state_machine_version", details.state_machine_version, "The state machine's version in force.");
  writer.add_gauge("state_machine_max_version", details.max_state_machine_version,
                   "The highest version of the state machine that the node's executable implements.");
  writer.start_family("result_state", "gauge", "1 for the outcome of comparing the node's results with the others'.");
  for (const ResultState state :
       {ResultState::kConsistent, ResultState::kDisputed, ResultState::kOutvoted, ResultState::kDiverged}) {
    writer.add_sample(format_label("state", get_name(state)), state == details.result_state);
  }
  writer.add_sample(format_label("state", "state_disputed"), details.is_state_disputed);
}

void add_clock_metrics(MetricsWriter& writer, const StatusDetails& details) {
  writer.add_gauge("wall_clock_offset_seconds", convert_to_seconds(details.wall_clock_offset_ns),
                   "The node's wall clock minus log time. 0 while the node does not know log time.");
  writer.add_gauge("log_time_slowdown_seconds", convert_to_seconds(details.log_time_slowdown_ns),
                   "What log time has yet to lose by running at half speed.");
}

void add_setting_metrics(MetricsWriter& writer, const ReplicaMetrics& metrics, const StateMachineType& type) {
  writer.start_family("build_info", "gauge", "1, with the version of the node's executable.");
  writer.add_sample(format_label("version", metrics.details.get_version()), 1);
  const std::vector<NamedSetting> settings = list_settings(metrics.status, metrics.details, &type);
  writer.start_family("setting_configured", "gauge", "A key's value in the node's file when it started.");
  for (const NamedSetting& setting : settings) {
    writer.add_sample(format_label("key", setting.key), setting.configured_value);
  }
  writer.start_family("setting_effective", "gauge", "A key's value that is in force on the node.");
  for (const NamedSetting& setting : settings) {
    writer.add_sample(format_label("key", setting.key), setting.effective_value);
  }
}

void add_host_metrics(MetricsWriter& writer, const ReplicaMetrics& metrics) {
  const std::vector<NamedDisk> disks = list_disks(metrics.details);
  writer.start_family("disk_free_bytes", "gauge", "Space that is available on the filesystem of a directory.");
  for (const NamedDisk& disk : disks)
    writer.add_sample(format_label("directory", disk.directory), disk.space.free_bytes);
  writer.start_family("disk_size_bytes", "gauge", "The size of the filesystem of a directory.");
  for (const NamedDisk& disk : disks)
    writer.add_sample(format_label("directory", disk.directory), disk.space.size_bytes);
  writer.add_gauge("has_deleted_file", metrics.details.has_deleted_file,
                   "1 if a file that the node needs was deleted while it ran.");
  writer.add_counter("snapshots_aborted_total", metrics.details.aborted_snapshot_count,
                     "Saves that began again because of too many before-images.");
  writer.add_gauge("snapshot_size_bytes", metrics.details.snapshot_size_bytes, "The size of the newest snapshot.");
  add_certificate_metrics(writer, get_node_certificate_name(metrics.status.id), metrics.details.host.certificates);
}

void add_archive_metrics(MetricsWriter& writer, const StatusDetails& details) {
  const ArchiveStatus& archive = details.archive;
  writer.add_gauge("archive_report_age_seconds", convert_to_seconds(archive.report_age_ns),
                   "Time since an archiver's last report, or since startup.");
  writer.add_gauge("archive_report_known", details.lacks_archive_report_time == 0,
                   "0 while archive_report_age_seconds counts from a start of the node.");
  if (archive.next_index == 0) return;
  writer.add_gauge("archive_index", archive.next_index - 1, "The last entry that an archiver has synced.");
  writer.add_gauge("archive_gap_index", details.archive_gap_index,
                   "The first index of an archive's unacknowledged gap, or 0.");
  if (!archive.has_lag()) return;
  writer.add_gauge(
      "archive_lag_ratio", compute_archive_lag_ratio(archive),
      "The share of the log that is newer than the archive, in whole segments. At 1, the archive has a gap.");
}

void add_source_metrics(MetricsWriter& writer, const StatusDetails& details) {
  writer.add_gauge("source_age_seconds", convert_to_seconds(details.source_age_ns),
                   "Time since an observer's log last had every committed entry, or since startup.");
  writer.add_gauge("max_source_age_seconds", convert_to_seconds(details.max_source_age_ns),
                   "The age above which the observer is not ready.");
}

void add_hot_path_metrics(MetricsWriter& writer, const ReplicaStatus& status) {
  writer.add_counter("hot_path_allocations_total", status.hot_path_allocations,
                     "Heap allocations of hot threads after warmup.");
  writer.add_counter("hot_path_page_faults_total", status.hot_path_page_faults,
                     "Page faults of hot threads after warmup.");
  writer.add_counter("hot_path_blocking_switches_total", status.hot_path_blocking_switches,
                     "Voluntary context switches of spinning threads.");
}

}  // namespace

bool is_node_ready(const ReplicaMetrics& metrics) {
  const ReplicaStatus& status = metrics.status;
  if (status.id == 0 || has_stalled_disk(status)) return false;
  if (status.role == Role::kObserver)
    return metrics.details.is_awaiting_source == 0 && !metrics.details.is_source_outdated();
  if (status.role == Role::kLeader) return status.is_serving != 0;
  return status.recovery_state == RecoveryState::kVerified && status.leader_id != 0;
}

std::string format_metrics(const ReplicaMetrics& metrics, const NodeConfig& node, const StateMachineType& type) {
  MetricsWriter writer;
  const ReplicaStatus& status = metrics.status;
  writer.add_gauge("ready", is_node_ready(metrics), "1 if /readyz succeeds.");
  add_start_time_metric(writer);
  if (status.id == 0) return writer.get_text();
  add_consensus_metrics(writer, status, node);
  add_handover_metrics(writer, metrics.details.handover);
  if (status.role == Role::kLeader) add_follower_metrics(writer, status);
  if (status.role == Role::kLeader) add_site_metrics(writer, status, metrics.details.placements);
  add_client_metrics(writer, metrics);
  if (metrics.stalls != nullptr && status.role != Role::kObserver) add_stall_metrics(writer, *metrics.stalls);
  add_storage_metrics(writer, metrics);
  add_table_metrics(writer, list_tables(status, metrics.details, type));
  add_result_metrics(writer, metrics.details, type);
  add_version_metrics(writer, metrics.details);
  add_clock_metrics(writer, metrics.details);
  add_setting_metrics(writer, metrics, type);
  add_host_metrics(writer, metrics);
  (status.role == Role::kObserver ? add_source_metrics : add_archive_metrics)(writer, metrics.details);
  add_hot_path_metrics(writer, status);
  return writer.get_text();
}

}  // namespace flatlog
