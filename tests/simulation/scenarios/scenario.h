// The fixture of scripted scenarios. The cluster's History checks all safety properties throughout.
#pragma once

#include <gtest/gtest.h>

#include <optional>

#include "protocol/peer_messages.h"
#include "simulation/simulated_cluster.h"

namespace flatlog {

struct PeerFrame {
  ReplicaId source = 0;
  ReplicaId destination = 0;
  PeerMessageType type{};
  std::vector<std::byte> bytes;
};

// A helper throws Violation if the step that it performs does not succeed.
class Scenario : public testing::Test {
 protected:
  // Returns with replica 1 as the leader, all replicas verified, and one command committed.
  void start_cluster(const ClusterOptions& options = {});

  SimulatedCluster& get_cluster() { return *cluster_; }
  SimulatedNode& get_node(ReplicaId id) { return cluster_->get_node(id); }
  ReplicaStatus get_status(ReplicaId id) { return get_node(id).get_status(); }
  SimulatedNetwork& get_network() { return cluster_->get_network(); }
  History& get_history() { return cluster_->get_history(); }
  SimulatedClient& get_client() { return *client_; }
  Nanoseconds get_now_ns() { return cluster_->get_scheduler().get_now_ns(); }

  void advance_time(Nanoseconds duration_ns) { cluster_->advance_time(duration_ns); }
  void wait_until(std::string_view goal, const std::function<bool()>& condition);
  // Waits for a serving leader other than `excluded_id`.
  ReplicaId wait_for_leader(ReplicaId excluded_id = 0);
  // Waits until `id` wins an election, in which it is the only candidate that others hear.
  void elect_leader(ReplicaId id);
  Status wait_for_outcome(CommandId id);
  // One at a time.
  void commit_commands(std::size_t count, std::size_t size_bytes = 64);
  // Commits a command, and waits until every node has applied it and the record of its result, and every member is
  // verified.
  void converge_cluster();
  // Expects that no replica serves during several recovery timeouts.
  void expect_no_service();

  void crash_nodes(const ReplicaIds& ids);
  void power_off_nodes(const ReplicaIds& ids);
  void start_nodes(const ReplicaIds& ids);
  // Starts the node on `image`, after a power loss.
  void reboot_with_disk(ReplicaId id, const DiskImage& image);
  void stall_disks(const ReplicaIds& ids, Nanoseconds duration_ns);
  // Replaces all blocked links by a partition between `ids` and the other nodes.
  void set_partition(const ReplicaIds& ids);
  // Replaces the rule that selects peer frames to drop. They are kept in get_dropped_frames.
  void set_drop_rule(std::function<bool(const PeerFrame&)> rule) { drop_rule_ = std::move(rule); }
  std::vector<PeerFrame>& get_dropped_frames() { return dropped_frames_; }
  void deliver_frames(const std::vector<PeerFrame>& frames);
  // Ends partitions and the drop rule.
  void heal_network();

  // Sends one attempt, and returns its reply.
  NodeReply send_request(ReplicaId id, RequestType type, Bytes payload, Nanoseconds timeout_ns = kSecond);
  NodeReply send_member_request(ReplicaId id, RequestType type, ReplicaId member_id, Nanoseconds timeout_ns = kSecond);
  void allow_bare_majority(const ReplicaIds& ids);

 private:
  bool filter_frame(HostId source, HostId destination, Bytes bytes);

  std::function<bool(const PeerFrame&)> drop_rule_;
  std::vector<PeerFrame> dropped_frames_;
  ReplicaId candidate_id_ = 0;
  std::unique_ptr<SimulatedCluster> cluster_;
  SimulatedClient* client_ = nullptr;
};

}  // namespace flatlog
