#pragma once

#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "client/replica_watch.h"
#include "client/revocation_reports.h"
#include "config/config.h"
#include "flatlog/client.h"

namespace flatlog {

// Watches every replica, follows membership changes, and names the replica that serves. Each replica
// has a slot, whose index is also the Poller token of its watch connection.
class LeaderTracker {
 public:
  struct Leader {
    std::size_t slot_index = 0;
    ReplicaId id = 0;

    bool operator==(const Leader&) const = default;
  };

  // Throws Error if `config` has no replica.
  LeaderTracker(const Config& config, Network& network, Poller& poller, const ReplicaWatch::Options& options);

  // Indexed by slot. The size never changes.
  [[nodiscard]] std::span<const ReplicaWatch> get_watches() const { return watches_; }
  [[nodiscard]] const std::optional<Leader>& get_leader() const { return leader_; }
  [[nodiscard]] bool has_lost_leader() const { return !leader_ && leader_term_ != 0; }
  [[nodiscard]] Term get_leader_term() const { return leader_term_; }
  [[nodiscard]] FrameConnection& get_watch_connection(std::size_t slot_index) {
    return watches_[slot_index].get_connection();
  }
  // If true, only connections that the leader has already answered on may be used.
  [[nodiscard]] bool may_leader_have_restarted() const { return may_leader_have_restarted_; }
  // How often the cluster was seen to return to an earlier state.
  [[nodiscard]] std::uint32_t get_rollback_count() const { return rollback_count_; }
  [[nodiscard]] ClusterState get_cluster_state() const;
  [[nodiscard]] std::string describe_replicas() const;

  // Adopts the replicas and addresses of `config`. A replica keeps its previous address while it answers there.
  void set_configured_members(const Config& config);

  // Call advance_time after each wait, and wait no longer than get_next_deadline.
  void advance_time(Nanoseconds now_ns);
  [[nodiscard]] Nanoseconds get_next_deadline() const { return next_deadline_ns_; }
  void read_notices(std::size_t slot_index, Nanoseconds now_ns);

  // The replica has answered a request as the leader.
  void record_reply(std::size_t slot_index, Nanoseconds now_ns) {
    if (leader_ && leader_->slot_index == slot_index) watches_[slot_index].record_reply(now_ns);
  }
  // The replica refused a request as a non-leader. If it is the leader, there is none until its next notice.
  void report_not_leader(std::size_t slot_index, Nanoseconds now_ns);

  // Returns whether get_leader has changed since the last call, even if it has changed back.
  bool take_leader_change() { return std::exchange(has_leader_changed_, false); }
  // Returns whether a slot has lost its replica since the last call.
  bool take_member_removal() { return std::exchange(has_removed_member_, false); }

 private:
  // Returns null if `watch` has no notice, or one from a log that is known to lack committed entries.
  [[nodiscard]] const LeaderNotice* get_current_notice(const ReplicaWatch& watch) const;
  [[nodiscard]] bool is_rolled_back(const LeaderNotice& notice) const;
  // If the notices that have arrived may be believed, handles them, clears is_starting_ and returns true.
  bool try_finish_start(Nanoseconds now_ns);
  void handle_notice(ReplicaWatch& watch, Nanoseconds now_ns);
  void select_leader();
  void remove_former_members(const Membership& membership);
  void add_new_members(std::span<const Member> members);
  ReplicaWatch* find_watch(ReplicaId id);

  RevocationReports revocation_reports_;
  bool is_starting_ = true;
  Nanoseconds start_deadline_ns_ = kNoDeadline;  // Set at the first notice.
  std::vector<Member> configured_members_;       // Their addresses override those in notices.
  std::vector<ReplicaWatch> watches_;
  std::optional<Leader> leader_;
  bool may_leader_have_restarted_ = false;
  bool has_leader_changed_ = false;
  bool has_removed_member_ = false;
  Term leader_term_ = 0;            // The highest term known to have a leader. Earlier leaders are deposed.
  ReplicaId highest_voter_id_ = 0;  // Of all serving leaders' memberships.
  std::uint32_t rollback_count_ = 0;
  Nanoseconds next_deadline_ns_ = 0;
};

// Throws the Error for ClusterState::is_rejected. `description` comes from describe_replicas.
[[noreturn]] void throw_rejection(const std::string& description);

}  // namespace flatlog
