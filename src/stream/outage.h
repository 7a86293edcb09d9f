// What a stream knows while no source serves it, and what it concludes from that.
#pragma once

#include <map>
#include <optional>

#include "stream/stream_policy.h"
#include "stream/unresponsive_node.h"

namespace flatlog {

// One node's answers since a source last served the stream or it was moved.
struct SourceAnswers {
  std::optional<Nanoseconds> attempt_time_ns;  // Of its last failure other than a timeout.
  bool has_recycled_entry = false;             // It answered not_retained. That is final.
  // It was stale, unreadable or corrupt at its last attempt, which followed all first not_retained answers.
  bool cannot_send_entry = false;
  Nanoseconds delay_ns = 0;           // From the dial to the first input, in its last attempt. 0 without input.
  std::optional<Disconnect> failure;  // In this pass.
};

struct SourceState {
  [[nodiscard]] bool lacks_next_entry() const { return answers.has_recycled_entry || answers.cannot_send_entry; }
  // The time up to which the node is known to have failed. It may have recovered since.
  [[nodiscard]] Nanoseconds get_last_failure_time_ns() const {
    return unresponsive_node ? unresponsive_node->get_last_failure_time_ns() : answers.attempt_time_ns.value_or(0);
  }
  [[nodiscard]] Nanoseconds get_idle_time_ns(Nanoseconds now_ns) const {
    return unresponsive_node ? now_ns - unresponsive_node->get_first_timeout_ns() : 0;
  }
  // When the wait for the node has begun, or would if it began now.
  [[nodiscard]] Nanoseconds get_wait_start_ns(Nanoseconds now_ns) const {
    return wait_start_time_ns.value_or(now_ns - get_idle_time_ns(now_ns));
  }

  bool is_observer = false;
  std::optional<StreamSource> former_source;  // Set once it is known to have left the membership.
  SourceAnswers answers;
  // These two outlast a seek, so that the next gap is not delayed again.
  std::optional<UnresponsiveNode> unresponsive_node;
  std::optional<Nanoseconds> wait_start_time_ns;  // Since when the report of a gap has waited for it.
};

using SourceStates = std::map<ReplicaId, SourceState>;

// The part that concerns no single node.
struct Outage {
  std::optional<Nanoseconds> start_time_ns;
  std::size_t pass_count = 0;  // Of the finished passes.
  std::size_t observer_timeout_count = 0;
  std::optional<Membership> membership;        // Of a current node that lacks the next entry.
  std::size_t conflict_count = 0;              // Answers of current nodes that did not continue the last entry.
  std::optional<Index> first_available_index;  // The lowest of this pass.
  std::optional<Index> resume_index;           // From a node's resume point at the stream's position.
};

struct OutageDecision {
  enum class Action : std::uint8_t {
    kRetry,
    kReportConflict,
    kContinueAfterRestore,  // At first_available_index.
    kReportGap,
    kReportUnavailable,
  };

  Action action = Action::kRetry;
  std::optional<Index> first_available_index;  // Unless there is a sign of a conflict.
  std::vector<ReplicaId> awaited_ids;          // The nodes that may retain the entry, once only they delay the gap.
  bool restarts_waits = false;                 // A replica is awaited without a limit, and that time does not count.
};

// Decides what follows a finished pass over `source_count` sources. `restored_index` is the first index of a cluster
// that was restored up to the stream's position.
OutageDecision classify_outage(const SourceStates& states, const Outage& outage, const StreamPolicy& policy,
                               std::size_t source_count, Index restored_index, Nanoseconds now_ns);

using Disconnects = std::map<ReplicaId, Disconnect>;

// Returns the failures of this pass.
Disconnects list_failures(const SourceStates& states);
std::size_t count_reason(const Disconnects& disconnects, DisconnectReason reason);
// Returns a line for each of the first few.
std::string describe_disconnects(const Disconnects& disconnects);
// Throws SubscriberRejected if all `source_count` sources have rejected the handshake, and otherwise
// ClusterUnavailable.
[[noreturn]] void throw_unavailable(const Disconnects& disconnects, std::size_t source_count);

}  // namespace flatlog
