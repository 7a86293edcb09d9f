// The status values that were added after ReplicaStatus, whose size the tools of version 0.1 require.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>

#include "base/units.h"
#include "protocol/client_messages.h"
#include "protocol/drain_lease.h"
#include "protocol/entry.h"
#include "protocol/host_status.h"
#include "protocol/placement.h"
#include "protocol/result_record.h"

namespace flatlog {

template <std::size_t kSize>
std::string decode_text(const std::array<char, kSize>& padded) {
  return {padded.begin(), std::ranges::find(padded, '\0')};
}

// The keys that each node takes from its own file, although the members should agree on them.
struct NodeSettings {
  std::uint64_t max_connections = 0;
  Nanoseconds session_timeout_ns = 0;
  Nanoseconds heartbeat_interval_ns = 0;
  Nanoseconds election_timeout_ns = 0;
};

inline constexpr std::size_t kMaxResultCodes = 32;

struct ResultCount {
  std::uint64_t count = 0;  // Of the entries that the process has received since it started.
  Nanoseconds age_ns = 0;   // Of the last one.
};
using ResultCounts = std::array<ResultCount, kMaxResultCodes>;  // By the first byte of the result.

// What archivers have reported to this node.
struct ArchiveStatus {
  Index next_index = 0;                 // The highest that one needs next; 0 before the first report.
  Nanoseconds report_age_ns = 0;        // Since the last report, or since the process started.
  std::uint64_t lag_segment_count = 0;  // Segments that start above next_index; all, once that entry is recycled.
  std::uint64_t segment_count = 0;

  // False if the node is not current, or has had no report since its start.
  [[nodiscard]] bool has_lag() const { return segment_count != 0; }
};

struct HandoverStatus {
  Nanoseconds timeout_ns = 0;        // From the node's own file.
  std::uint64_t successor_id = 0;    // As named by the current leader, or 0.
  std::uint64_t handover_count = 0;  // The elections that the process has won as the successor.
  Nanoseconds suspension_ns = 0;     // Until the budget allows the next one.
};

inline constexpr Nanoseconds kMaxWallClockOffsetNs = 5 * kSecond;

// A type's capacity_names, parameter_names and result_names, each followed by a zero byte.
using EncodedNames = std::array<char, 2048>;

// Fields are only appended, and zero must mean "unknown": that is what a reader gets from an older node.
struct StatusDetails {
  std::array<char, 16> version{};  // Of the node's executable, padded with zeros.
  ClusterSettings local_settings;  // From the node's own configuration file.
  NodeSettings node_settings;
  ResultCounts result_counts{};
  HostStatus host;
  std::uint64_t snapshot_size_bytes = 0;
  ArchiveStatus archive;
  StateMachineVersion state_machine_version = 0;      // In force at applied_index.
  StateMachineVersion min_state_machine_version = 0;  // The range that the executable implements.
  StateMachineVersion max_state_machine_version = 0;
  ResultState result_state = ResultState::kConsistent;
  std::uint8_t has_deleted_file = 0;  // 1 if a file that the node needs was deleted while it ran.
  Index confirmed_result_index = 0;   // The node's results before it are those that the cluster recorded.
  Nanoseconds log_time_ns = 0;
  Nanoseconds wall_clock_offset_ns = 0;  // The node's wall clock minus log time.
  Nanoseconds log_time_slowdown_ns = 0;  // What log time has yet to lose by running at half speed.
  std::uint64_t log_written_bytes = 0;   // Both since the process started.
  std::uint64_t snapshot_written_bytes = 0;
  Index archive_gap_index = 0;  // The first index of a gap that an archiver reports.
  EncodedNames names{};
  std::uint64_t awaited_voter_id = 0;  // A silent or diverged voter without which this leader can confirm no result.
  std::uint64_t is_read_only = 0;      // 1 until the repair of a damaged directory begins.
  // Both are 0 except on an observer. The age is the time since its log last had every committed entry, as far as it
  // knows, or since its start.
  Nanoseconds source_age_ns = 0;
  Nanoseconds max_source_age_ns = 0;
  std::uint64_t is_awaiting_source = 0;  // 1 on an observer that has not been current since its start.
  Placements placements{};               // Of the members, as this node knows them.
  // 1 if the state continues a snapshot that a later executable than the node's has computed.
  std::uint64_t has_state_of_later_code = 0;
  HandoverStatus handover;
  Index skipped_checkpoint_index = 0;        // Of the last checkpoint for which the node computes no state checksum.
  std::uint64_t aborted_snapshot_count = 0;  // Saves that began again because of too many before-images.
  std::uint64_t extra_occupancy = 0;         // Of the state machine's extra capacity.
  DrainLeases drain_leases{};
  std::uint32_t revocation_count = 0;
  std::uint32_t max_revocation_count = 0;
  Index enforced_revocation_index = 0;          // Of the last revocation's entry that the node's network enforces.
  std::uint64_t lacks_archive_report_time = 0;  // 1 if archive.report_age_ns is the time since the process started.
  std::uint64_t is_state_disputed = 0;  // 1 while the node serves no new snapshot, because the voters' states differ.
  std::uint64_t has_independent_state = 0;  // 1 unless the node reports kCopiedStateFlag, or runs version 0.4.

  [[nodiscard]] bool is_source_outdated() const { return source_age_ns > max_source_age_ns; }
  [[nodiscard]] bool has_clock_disagreement() const {
    return wall_clock_offset_ns > kMaxWallClockOffsetNs || wall_clock_offset_ns < -kMaxWallClockOffsetNs;
  }
  [[nodiscard]] std::string get_version() const { return decode_text(version); }
};
static_assert(sizeof(ReplyHeader) + sizeof(StatusDetails) <= kMaxReplyBytes);

// Accepts the payload of any version: missing fields are zero, and unknown ones are ignored.
inline StatusDetails decode_status_details(Bytes payload) { return load_extended_struct<StatusDetails>(payload); }

}  // namespace flatlog
