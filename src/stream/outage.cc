#include "stream/outage.h"

#include <algorithm>

namespace flatlog {
namespace {

using Action = OutageDecision::Action;

constexpr std::size_t kMaxReportedDisconnectCount = 9;
constexpr std::size_t kMinConflictPassCount = 3;  // Corruption in transit does not recur.

// Whether the node may have the next entry, and its attempts show less than retention_timeout_ns of silence.
bool is_idle_time_too_short(const SourceState& state, const StreamPolicy& policy) {
  return state.answers.failure && policy.is_subscriber() && state.unresponsive_node && !state.lacks_next_entry() &&
         state.get_last_failure_time_ns() - state.unresponsive_node->get_first_timeout_ns() <
             policy.retention_timeout_ns;
}

// A node that is full or slow may still have the next entry.
bool is_undecided(const SourceState& state, const Outage& outage, const StreamPolicy& policy, Nanoseconds now_ns) {
  if (is_idle_time_too_short(state, policy)) return true;
  if (!state.answers.failure || state.lacks_next_entry() || policy.retention_timeout_ns == 0) return false;
  switch (state.answers.failure->reason) {
    case DisconnectReason::kClosed:
      // After a subscriber has begun to wait for the node, that wait decides.
      return outage.pass_count < kMinConflictPassCount && !(policy.is_subscriber() && state.wait_start_time_ns);
    case DisconnectReason::kTooManySubscribers:
      return !policy.skips_full_nodes();
    case DisconnectReason::kTimeout:
      return state.get_idle_time_ns(now_ns) < policy.retention_timeout_ns;
    default:
      return false;
  }
}

bool may_retain_next_entry(ReplicaId id, const SourceState& state, const std::optional<Membership>& membership) {
  const bool is_removed = membership && membership->member_count > 0 && membership->find_member(id) == nullptr;
  return state.answers.failure && !state.lacks_next_entry() && !state.former_source &&
         (state.is_observer || !is_removed);
}

// Only a subscriber may skip entries. Any other reader continues from a snapshot, and so waits for no stopped node.
OutageDecision classify_gap(const SourceStates& states, const Outage& outage, const StreamPolicy& policy,
                            Nanoseconds now_ns) {
  OutageDecision decision{.first_available_index = outage.first_available_index};
  Nanoseconds shortest_wait_ns = kNoDeadline;
  for (const auto& [id, state] : states) {
    if (!may_retain_next_entry(id, state, outage.membership)) continue;
    // Without a leader no entry is recycled, so waiting for a replica loses nothing.
    if (policy.is_subscriber() && !outage.membership && !state.is_observer) {
      return {.first_available_index = outage.first_available_index, .restarts_waits = true};
    }
    decision.awaited_ids.push_back(id);
    const Nanoseconds wait_ns = state.get_last_failure_time_ns() - state.get_wait_start_ns(now_ns);
    shortest_wait_ns = std::clamp<Nanoseconds>(wait_ns, 0, shortest_wait_ns);
  }
  if (!policy.is_subscriber() ||
      shortest_wait_ns >= std::min(policy.retention_timeout_ns, policy.unavailable_timeout_ns)) {
    decision.action = Action::kReportGap;
  }
  return decision;
}

}  // namespace

OutageDecision classify_outage(const SourceStates& states, const Outage& outage, const StreamPolicy& policy,
                               std::size_t source_count, Index restored_index, Nanoseconds now_ns) {
  CHECK(outage.pass_count > 0 && source_count > 0);
  const Disconnects failures = list_failures(states);
  const std::optional<Index>& first_available_index = outage.first_available_index;
  const bool is_decided =
      std::ranges::none_of(states, [&](const auto& pair) { return is_undecided(pair.second, outage, policy, now_ns); });
  // A log that wraps after a conflict does not turn the conflict into a gap.
  const bool has_conflict =
      policy.verifies_position() && (outage.conflict_count >= (first_available_index ? 1 : kMinConflictPassCount) ||
                                     count_reason(failures, DisconnectReason::kCorrupt) > source_count / 2);
  if (is_decided && has_conflict && outage.pass_count >= kMinConflictPassCount) return {Action::kReportConflict};

  OutageDecision decision{.first_available_index = has_conflict ? std::nullopt : first_available_index};
  if (is_decided && decision.first_available_index) {
    if (policy.is_subscriber() && first_available_index == restored_index) {
      return {Action::kContinueAfterRestore, first_available_index};
    }
    decision = classify_gap(states, outage, policy, now_ns);
    if (!decision.restarts_waits) return decision;
  }
  // The wait for a node's first answer has a limit, unlike one for a node that answers and times out in turn. The
  // longer timeout must not preempt the report of a gap.
  const bool awaits_first_answer = std::ranges::any_of(states, [&](const auto& pair) {
    return is_idle_time_too_short(pair.second, policy) && !pair.second.answers.attempt_time_ns;
  });
  if (first_available_index && awaits_first_answer && policy.retention_timeout_ns < policy.unavailable_timeout_ns) {
    return decision;
  }
  const bool has_timed_out = outage.start_time_ns && now_ns - *outage.start_time_ns >= policy.unavailable_timeout_ns;
  if (has_timed_out || count_reason(failures, DisconnectReason::kRejected) == source_count) {
    decision.action = Action::kReportUnavailable;
  }
  return decision;
}

Disconnects list_failures(const SourceStates& states) {
  Disconnects failures;
  for (const auto& [id, state] : states) {
    if (state.answers.failure) failures.emplace(id, *state.answers.failure);
  }
  return failures;
}

std::size_t count_reason(const Disconnects& disconnects, DisconnectReason reason) {
  return std::ranges::count_if(disconnects, [&](const auto& pair) { return pair.second.reason == reason; });
}

std::string describe_disconnects(const Disconnects& disconnects) {
  std::string text;
  std::size_t reported_count = 0;
  for (const auto& [id, disconnect] : disconnects) {
    if (++reported_count <= kMaxReportedDisconnectCount) text += "\n  " + disconnect.message;
  }
  return text;
}

void throw_unavailable(const Disconnects& disconnects, std::size_t source_count) {
  const std::string message =
      "no node can serve the stream; check that the cluster runs and matches the configuration" +
      describe_disconnects(disconnects);
  if (count_reason(disconnects, DisconnectReason::kRejected) == source_count) throw SubscriberRejected(message);
  throw ClusterUnavailable(message);
}

}  // namespace flatlog
