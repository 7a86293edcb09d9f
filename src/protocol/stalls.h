// What the flight recorder tells operators and asks followers. See docs/operations/stalls.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "protocol/peer_messages.h"

namespace flatlog {

// Values are only appended.
enum class StallCause : std::uint32_t {
  kUnknown,
  kLeaderPause,
  kLeaderQueue,
  kApplyBacklog,
  kLeaderChange,
  kFollowerPause,
  kDisk,
  kPeerNetwork,
  kClientNetwork,
};
inline constexpr std::array kStallCauseNames{"unknown",       "leader_pause",  "leader_queue",
                                             "apply_backlog", "leader_change", "follower_pause",
                                             "disk",          "peer_network",  "client_network"};

// Accepts the causes of later versions.
inline const char* get_name(StallCause cause) noexcept {
  const auto index = static_cast<std::size_t>(cause);
  return kStallCauseNames[index < kStallCauseNames.size() ? index : 0];
}

// The longest stall of one cause within a second.
struct Stall {
  [[nodiscard]] std::span<const ReplicaId> get_replica_ids() const {
    return {replica_ids.begin(), std::ranges::find(replica_ids, 0)};
  }

  std::uint64_t number = 0;      // From 1, in the order of recording.
  Nanoseconds wall_time_ns = 0;  // Of its start, by the leader's clock.
  Nanoseconds duration_ns = 0;   // The latency of its slowest command, or the time without service or requests.
  Index first_index = 0;         // Of the delayed commands, or of the first entry after the stall.
  Index last_index = 0;
  std::uint64_t command_count = 0;  // The delayed commands; 0 if the leader cannot know them.
  std::uint64_t stall_count = 1;    // Also counts the shorter stalls that this one stands for.
  StallCause cause = StallCause::kUnknown;
  std::array<ReplicaId, kMaxMembers> replica_ids{};  // The replicas that caused it, padded with zeros.
};

// The payload of kGetStalls. The reply has up to kMaxStallsPerReply Stalls, newest first.
struct StallsRequest {
  std::uint64_t max_number = UINT64_MAX;
};

inline constexpr std::size_t kMaxStallsPerReply = (kMaxReplyBytes - sizeof(ReplyHeader)) / sizeof(Stall);

// From a leader to its voters, after a stall: what delayed the recipient in this period before the frame's arrival?
struct DelayRequest {
  PeerHeader header;  // Only `frame` is set.
  std::uint64_t request_number = 0;
  Nanoseconds start_age_ns = 0;
  Nanoseconds end_age_ns = 0;
};

// The parts of a period for which a replica did not run, and for which it waited for unusually slow writes.
struct ReplicaDelays {
  Nanoseconds pause_ns = 0;
  Nanoseconds disk_ns = 0;
};

struct DelayResponse {
  PeerHeader header;                 // Only `frame` is set.
  std::uint64_t request_number = 0;  // Echoed.
  ReplicaDelays delays;
};

inline bool is_delay_frame(Bytes frame) {
  if (frame.size() < sizeof(FrameHeader)) return false;
  const PeerMessageType type{load_struct<FrameHeader>(frame).type};
  return type == PeerMessageType::kDelayRequest || type == PeerMessageType::kDelayResponse;
}

}  // namespace flatlog
