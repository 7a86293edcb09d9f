#pragma once

#include <functional>
#include <string>

#include "base/bytes.h"
#include "operations/cluster_view.h"
#include "operations/refusal.h"

namespace flatlog {

// The steps of which operations consist. It blocks only in `client` and `clock`, so the simulator can run it.
class ClusterOperator {
 public:
  // Returns why the operation must wait, or an empty string.
  using WaitCondition = std::function<std::string(const ClusterView&)>;

  // All steps share `timeout_ns`. The references outlive it.
  ClusterOperator(const Config& config, AdminClient& client, Clock& clock, Nanoseconds timeout_ns)
      : config_(config),
        client_(client),
        clock_(clock),
        timeout_ns_(timeout_ns),
        deadline_ns_(clock.get_monotonic_ns() + timeout_ns) {}

  [[nodiscard]] const Config& get_config() const { return config_; }
  AdminClient& get_client() { return client_; }
  // Has a lower bound, so that a step that starts at the deadline can get an answer.
  [[nodiscard]] Nanoseconds get_remaining_ns() const;

  // Throws RefusalError unless the reply is kOk.
  LeaderReply send_to_leader(RequestType type, const FixedLayout auto& payload) {
    return send_payload(type, view_bytes(payload));
  }
  // The same for a request that a leader of version 0.3 does not know.
  LeaderReply send_record(RequestType type, const FixedLayout auto& payload) {
    try {
      return send_to_leader(type, payload);
    } catch (const RefusalError& error) {
      if (error.get_reason() != Reason::kMalformedFrame) throw;
      throw RefusalError(error.get_status(), Reason::kUpgradeIncomplete);
    }
  }
  // A `target_id` of 0 selects the best follower. Returns the new leader. Throws Error.
  ReplicaId transfer_leadership(ReplicaId target_id);

  // Returns a view in which `find_obstacle` finds none, and whose leader has applied every request of this object.
  // Throws Error, naming the last obstacle, at the timeout.
  ClusterView wait_for_view(const WaitCondition& find_obstacle = {});
  // The same, but already its first round has time for a distant node. A silent node therefore delays it.
  ClusterView wait_for_complete_view(const WaitCondition& find_obstacle = {});
  // A stalled disk shows only while it has something to write. So this commits a no-op, and waits until each member
  // that `is_selected` has stored it or no longer counts as working, or until `get_required_count` of them have stored
  // it. Returns its index, or 0 if the cluster cannot commit one soon.
  Index probe_disks(const std::function<bool(const ClusterView&, ReplicaId)>& is_selected,
                    const std::function<std::size_t(const Membership&)>& get_required_count = {});
  // Repeats `run_step` with a new view until it returns true. A refusal because a replica lags ends only that step.
  void run_steps(const std::function<bool(const ClusterView&)>& run_step);

  [[noreturn]] void throw_timeout(std::string_view event) const;

 private:
  LeaderReply send_payload(RequestType type, Bytes payload);
  ClusterView poll_views(const WaitCondition& find_obstacle, Nanoseconds straggler_ns);

  const Config& config_;
  AdminClient& client_;
  Clock& clock_;
  Nanoseconds timeout_ns_;
  Nanoseconds deadline_ns_;
  Index last_index_ = 0;  // The highest of a reply.
};

}  // namespace flatlog
