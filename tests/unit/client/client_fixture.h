#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <memory>
#include <vector>

#include "client/event_loop.h"
#include "scripted_replica.h"
#include "support/simulated_clock.h"
#include "support/simulated_network.h"

namespace flatlog {

// Three scripted replicas on a simulated network. Replica 1 leads term 1, and a host id is its replica id.
class ClientFixture : public testing::Test {
 protected:
  static constexpr HostId kClientHost = 100;
  static constexpr EventLoopOptions kSmallPool{.max_requests = 1024, .payload_pool_bytes = kMebibyte};

  ClientFixture() {
    for (ReplicaId id = 1; id <= 3; ++id) config_.nodes.push_back({.id = id, .address = get_address(id)});
    log_.membership = config_.get_founding_membership();
    for (ReplicaId id = 1; id <= 3; ++id) start_replica(id);
    elect_leader(1);
  }

  static Address get_address(ReplicaId id) { return make_address(fmt::format("node-{}", id), 7000); }

  void start_replica(ReplicaId id, ClusterId cluster_id = 0) {
    nodes_.erase(id);
    nodes_.try_emplace(id, network_, EndpointOptions{id, id, get_address(id), 0, cluster_id}, log_);
  }
  void kill_replica(ReplicaId id) { nodes_.erase(id); }
  ScriptedReplica& get_replica(ReplicaId id) { return nodes_.at(id).replica; }

  // `leader_id` 0 leaves the cluster without a leader. Replica `excluded_id` is not told.
  void elect_leader(ReplicaId leader_id, ReplicaId excluded_id = 0) {
    ++term_;
    for (auto& [id, node] : nodes_) {
      if (id != excluded_id) node.replica.announce_leader(term_, leader_id);
    }
  }

  void create_loop(const EventLoopOptions& options = kSmallPool) {
    loop_ = create_event_loop(config_, client_endpoint_, clock_, options);
  }

  SessionHandle open_ready_session(const SessionOptions& options = {}) {
    if (loop_ == nullptr) create_loop();
    session_ = loop_->open_session(options);
    EXPECT_TRUE(loop_->wait_until_ready(kSecond));
    return session_;
  }

  Sequence submit_command(std::string_view text, const RequestOptions& options = {}) {
    const SubmitResult result = loop_->submit_command(session_, view_text(text), options);
    EXPECT_TRUE(result.is_accepted());
    return result.sequence;
  }

  // Polls for `duration_ns`, or until `max_count` completions have arrived.
  std::vector<Completion> collect_completions(Nanoseconds duration_ns, std::size_t max_count = SIZE_MAX) {
    std::vector<Completion> completions;
    const Nanoseconds deadline_ns = clock_.get_monotonic_ns() + duration_ns;
    while (completions.size() < max_count && clock_.get_monotonic_ns() < deadline_ns) {
      std::ranges::copy(loop_->poll(deadline_ns - clock_.get_monotonic_ns()), std::back_inserter(completions));
    }
    return completions;
  }

  Completion wait_for_completion(Nanoseconds timeout_ns = 10 * kSecond) {
    const std::vector<Completion> completions = collect_completions(timeout_ns, 1);
    if (completions.size() != 1) throw_error("expected 1 completion, got {}", completions.size());
    return completions.front();
  }

  const std::vector<ReceivedRequest>& get_commands(ReplicaId id) {
    return get_replica(id).get_requests(RequestType::kCommand);
  }
  void script_command(ReplicaId id, const ScriptedReply& reply) {
    get_replica(id).script_reply(RequestType::kCommand, reply);
  }

  struct Node {
    Node(SimulatedNetwork& network, const EndpointOptions& options, ScriptedLog& log)
        : timer(network.get_scheduler(), [this] { replica.serve_requests(); }),
          endpoint(network, options),
          replica(endpoint, options.replica_id, log) {
      endpoint.set_activity_callback(
          [this, &network] { timer.schedule_no_later_than(network.get_scheduler().get_now_ns()); });
    }

    Timer timer;
    SimulatedEndpoint endpoint;
    ScriptedReplica replica;
  };

  Scheduler scheduler_;
  SimulatedClock clock_{scheduler_};
  SimulatedNetwork network_{scheduler_};
  Config config_;
  ScriptedLog log_;
  Term term_ = 0;
  std::map<ReplicaId, Node> nodes_;
  SimulatedEndpoint client_endpoint_{network_, {.host_id = kClientHost}};
  std::unique_ptr<EventLoop> loop_;
  SessionHandle session_;
};

inline std::vector<Status> get_statuses(const std::vector<Completion>& completions) {
  std::vector<Status> statuses;
  std::ranges::transform(completions, std::back_inserter(statuses), &Completion::status);
  return statuses;
}

}  // namespace flatlog
