#pragma once

#include <array>
#include <cstdint>

#include "protocol/stalls.h"

namespace flatlog {

struct VoterEvidence {
  enum class State : std::uint8_t {
    kSilent,  // It has not answered, so it is taken to have had no part in the commit.
    kReported,
    kUnsupported,  // It answers, but its version reports no delays.
  };

  ReplicaId id = 0;  // 0 in an unused element.
  State state = State::kSilent;
  ReplicaDelays delays;  // Between the append and the commit.
};

// What is known about the slowest command of a stall. Each duration is a part of latency_ns.
struct StallEvidence {
  ReplicaId leader_id = 0;
  Nanoseconds latency_ns = 0;
  Nanoseconds predecessor_wait_ns = 0;  // For a lost or late request of its session.
  Nanoseconds sequencer_pause_ns = 0;
  Nanoseconds queue_ns = 0;  // Before the append.
  Nanoseconds apply_backlog_ns = 0;
  Nanoseconds peer_agent_pause_ns = 0;              // Of the leader's peer agent that paused longest.
  Nanoseconds max_sleep_ns = 0;                     // A shorter pause of an idle thread looks like its sleep.
  std::array<VoterEvidence, kMaxMembers> voters{};  // The leader is one of them.
};

// Returns whether the cause does not depend on `evidence.voters`.
bool is_explained_without_voters(const StallEvidence& evidence);
// Sets `cause` and `replica_ids`. A cause must explain half of the latency.
void attribute_stall(const StallEvidence& evidence, Stall& stall);

}  // namespace flatlog
