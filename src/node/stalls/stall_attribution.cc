#include "node/stalls/stall_attribution.h"

#include <algorithm>

namespace flatlog {
namespace {

using State = VoterEvidence::State;

Nanoseconds get_min_delay_ns(const StallEvidence& evidence) { return evidence.latency_ns / 2; }

// A pause also lengthens the writes that span it.
StallCause get_voter_cause(const VoterEvidence& voter, Nanoseconds min_delay_ns) {
  if (voter.delays.pause_ns >= min_delay_ns) return StallCause::kFollowerPause;
  return voter.delays.disk_ns >= min_delay_ns ? StallCause::kDisk : StallCause::kUnknown;
}

// The quorum hides any minority, so delayed voters are the cause only if the others were no majority.
StallCause find_replication_cause(const StallEvidence& evidence, Nanoseconds min_delay_ns) {
  const auto count_voters = [&](auto predicate) {
    return std::ranges::count_if(evidence.voters,
                                 [&](const VoterEvidence& voter) { return voter.id != 0 && predicate(voter); });
  };
  const auto count_reports = [&](StallCause cause) {
    return count_voters([&](const VoterEvidence& voter) {
      return voter.state == State::kReported && get_voter_cause(voter, min_delay_ns) == cause;
    });
  };
  const auto quorum_size = count_voters([](const VoterEvidence&) { return true; }) / 2 + 1;
  const auto healthy_count = count_reports(StallCause::kUnknown);
  const auto pause_count = count_reports(StallCause::kFollowerPause);
  const auto disk_count = count_reports(StallCause::kDisk);
  const auto unsupported_count =
      count_voters([](const VoterEvidence& voter) { return voter.state == State::kUnsupported; });
  if (healthy_count + unsupported_count < quorum_size && pause_count + disk_count > 0) {
    return pause_count >= disk_count ? StallCause::kFollowerPause : StallCause::kDisk;
  }
  if (evidence.peer_agent_pause_ns >= min_delay_ns) return StallCause::kLeaderPause;
  // The network is the cause only by exclusion.
  const bool has_excluded_others =
      healthy_count >= quorum_size && quorum_size > 1 && min_delay_ns > evidence.max_sleep_ns;
  return has_excluded_others ? StallCause::kPeerNetwork : StallCause::kUnknown;
}

StallCause find_leader_cause(const StallEvidence& evidence) {
  const Nanoseconds min_delay_ns = get_min_delay_ns(evidence);
  if (evidence.sequencer_pause_ns >= min_delay_ns) return StallCause::kLeaderPause;
  if (evidence.predecessor_wait_ns >= min_delay_ns) return StallCause::kClientNetwork;
  if (evidence.queue_ns >= min_delay_ns) return StallCause::kLeaderQueue;
  return evidence.apply_backlog_ns >= min_delay_ns ? StallCause::kApplyBacklog : StallCause::kUnknown;
}

}  // namespace

bool is_explained_without_voters(const StallEvidence& evidence) {
  return find_leader_cause(evidence) != StallCause::kUnknown;
}

void attribute_stall(const StallEvidence& evidence, Stall& stall) {
  const Nanoseconds min_delay_ns = get_min_delay_ns(evidence);
  stall.cause = find_leader_cause(evidence);
  if (stall.cause == StallCause::kUnknown) stall.cause = find_replication_cause(evidence, min_delay_ns);
  stall.replica_ids = {};
  if (stall.cause == StallCause::kFollowerPause || stall.cause == StallCause::kDisk) {
    std::size_t count = 0;
    for (const VoterEvidence& voter : evidence.voters) {
      if (voter.id != 0 && get_voter_cause(voter, min_delay_ns) == stall.cause) stall.replica_ids[count++] = voter.id;
    }
  } else if (stall.cause == StallCause::kLeaderPause || stall.cause == StallCause::kLeaderQueue ||
             stall.cause == StallCause::kApplyBacklog) {
    stall.replica_ids[0] = evidence.leader_id;
  }
}

}  // namespace flatlog
