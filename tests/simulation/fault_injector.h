// Random faults, within the fault bound of docs/reference/guarantees.md.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "operations/cluster_operator.h"
#include "simulation/simulated_cluster.h"

namespace flatlog {

enum class FaultSet : std::uint8_t {
  kBasic,
  kWithStorageFaults,   // Adds single slow writes, read errors, full snapshot volumes and missing volumes.
  kWithRecoveryFaults,  // Adds growth, shrinkage, permissions, repeated formats and several old disks.
  kWithOperations,      // Has drains, revocations, replacements and site switches instead of single membership changes.
};

class FaultInjector {
 public:
  // Enables a random subset of the faults, with random weights. `clients` and `subscribers` are targets too.
  FaultInjector(SimulatedCluster& cluster, std::vector<SimulatedClient*> clients,
                std::vector<SimulatedSubscriber*> subscribers, FaultSet fault_set);

  // Blocks for `duration_ns`.
  void inject_faults(Nanoseconds duration_ns);
  // Ends all faults, and restarts every node that is down.
  void stop_faults();
  // Blocks until `condition` holds, and throws Violation after kProgressTimeoutNs. The operator acts only if
  // `has_operator`, and cannot reach `absent_ids`.
  void require_progress(std::string_view goal, const std::function<bool()>& condition, bool has_operator = true,
                        const ReplicaIds& absent_ids = {});
  // Returns whether `id` may be on a previous host, where it reports that it is verified although it is superseded.
  bool may_be_superseded(ReplicaId id);
  // Returns whether `status` reports moves, and the incomplete moves outside `absent_ids` justify that.
  bool is_blocked_by_moves(const ReplicaStatus& status, const ReplicaIds& absent_ids);
  // Returns false if more than a minority may have lost data. Only FaultSet::kWithRecoveryFaults allows that.
  bool is_recovery_promised();
  // Returns whether too many voters are absent, are damaged or may have an old disk for any permission to be of use.
  bool lacks_intact_majority(const Membership& membership, const ReplicaIds& absent_ids);
  // Applies the fault bound of version 0.2.0: each move counts as an undetected data loss. The operator then neither
  // sends kAllowMovedReplicas nor empties a disk, and no move justifies a wait. Call before inject_faults.
  void count_moves_as_losses() { counts_moves_as_losses_ = true; }
  // Leaves the wall clocks to a ClockFaultInjector. Call before inject_faults.
  void omit_clock_jumps() { jumps_clocks_ = false; }
  // Call before the first election. Blocks.
  void omit_founder();
  // With FaultSet::kWithOperations, after stop_faults. Repeats the interrupted operation, and checks the results of
  // all.
  void finish_operations();

 private:
  static constexpr Nanoseconds kAdminTimeoutNs = 300 * kMillisecond;
  static constexpr Nanoseconds kProgressTimeoutNs = 30 * kSecond;

  struct Fault {
    const char* name;
    void (FaultInjector::*inject)(SimulatedNode& node);
  };

  // A disk that may lack data, until a process started after `start_count` is verified.
  struct DataLoss {
    std::uint64_t start_count = 0;
    bool may_be_undetected = false;
    Index min_durable_index = 0;  // A replica on its previous host reports that it is verified before it reaches this.
    std::optional<HostImage> last_host;  // The host that it left for a previous one.
  };

  // The moves up to `move_count` are complete once `end_index` is committed: every later leader then knows that the
  // record of the last one is committed.
  struct VerifiedMove {
    std::uint64_t move_count = 0;
    Index end_index = 0;
  };

  using Operation = std::function<void(ClusterOperator&)>;

  // A replacement or site switch, which is repeated until it succeeds.
  struct VoterExchange {
    Operation operation;
    std::set<ReplicaId> final_ids;
    std::size_t min_voter_count = 0;
  };

  Random& get_random() { return cluster_.get_scheduler().get_random(); }
  bool draw_chance(double probability) { return cluster_.get_scheduler().draw_chance(probability); }
  Nanoseconds draw_duration_ns();
  SimulatedNode& draw_node();
  // Runs `undo` after a random duration, or when the faults stop.
  void schedule_undo(std::function<void()> undo);
  void run_undo(std::uint64_t undo_id);
  void schedule_restart(SimulatedNode& node);
  void stop_node(SimulatedNode& node);
  void end_current_faults();
  [[nodiscard]] std::size_t get_min_voter_count() const {
    return exchange_ ? exchange_->min_voter_count : certain_voter_ids_.size();
  }
  [[nodiscard]] bool tolerates_losses(std::size_t loss_count, std::size_t voter_count) const;
  void forget_repaired_disks();
  [[nodiscard]] Index get_max_last_index() const;
  bool try_record_data_loss(SimulatedNode& node, bool may_be_undetected);
  void block_links(const std::vector<std::pair<HostId, HostId>>& links);
  // Separates `ids` from the other nodes. Each client stays with one side or with both.
  void partition_hosts(const ReplicaIds& ids);
  // Blocks for `duration_ns`, and then ends all partitions.
  void hold_partition(const ReplicaIds& ids, Nanoseconds duration_ns);
  void reboot_on_image(SimulatedNode& node, const DiskImage& image);
  // Returns false, and does nothing, if that would exceed the fault bound.
  bool return_to_host(SimulatedNode& node, const HostImage& host);
  // Returns `first_id` and random other voters, `count` in all.
  ReplicaIds draw_voters(ReplicaId first_id, std::size_t count);
  void start_admin_fiber(std::function<void(AdminClient&)> body);

  // Calls `corrupt_byte` with a few random file names and offsets, and stops the node later.
  void corrupt_disk(SimulatedNode& node, const std::function<void(const std::string&, std::size_t)>& corrupt_byte);

  void crash_node(SimulatedNode& node);
  void crash_at_disk_operation(SimulatedNode& node);
  void power_off_node(SimulatedNode& node);
  void stop_many_nodes(SimulatedNode& node);
  void shut_down_node(SimulatedNode& node);
  void wipe_disk(SimulatedNode& node);
  void restore_old_disk(SimulatedNode& node);
  void move_between_hosts(SimulatedNode& node);
  void return_majority_member(SimulatedNode& node);
  void flip_disk_bits(SimulatedNode& node);
  void fail_disk(SimulatedNode& node);
  void slow_down_disk(SimulatedNode& node);
  void stall_disk(SimulatedNode& node);
  void isolate_node(SimulatedNode& node);
  void split_network(SimulatedNode& node);
  void block_random_links(SimulatedNode& node);
  void degrade_network(SimulatedNode& node);
  void slow_down_link(SimulatedNode& node);
  void grow_ring(SimulatedNode& node);
  void drop_message_type(SimulatedNode& node);
  void depose_paused_leader(SimulatedNode& node);
  void roll_back_majority_member(SimulatedNode& node);
  void reset_connections(SimulatedNode& node);
  void pause_node(SimulatedNode& node);
  void pause_thread(SimulatedNode& node);
  void jump_clock(SimulatedNode& node);
  void raise_version(SimulatedNode& node);
  void disturb_consumer(SimulatedNode& node);
  void transfer_leadership(SimulatedNode& node);
  void request_checkpoint(SimulatedNode& node);
  void grow_capacities(SimulatedNode& node);

  // membership_faults.cc
  void change_membership(SimulatedNode& node);
  void interrupt_removal(SimulatedNode& node);
  void freeze_membership(SimulatedNode& node);
  void request_change(RequestType type, ReplicaId id);
  // Returns false, and does nothing, if that would exceed the fault bound.
  bool try_record_removal(SimulatedNode& node);
  void record_removal(SimulatedNode& node);
  void update_history_limits();

  // operation_faults.cc
  void enable_operations();
  void drain_node(SimulatedNode& node);
  void revoke_certificate(SimulatedNode& node);
  void replace_voter(SimulatedNode& node);
  void switch_site(SimulatedNode& node);
  // Blocks. Returns false if `operation` throws Error.
  bool try_operation(std::string_view name, const Operation& operation);
  void check_drain_leases();
  ReplicaIds list_spare_ids();
  // Does nothing if that would exceed the fault bound.
  void plan_exchange(const std::set<ReplicaId>& final_ids, Operation operation);
  void restart_exchange();
  // Blocks. Returns whether no exchange is left.
  bool try_exchange();
  bool is_rejected(const CertificateStamp& certificate, ReplicaId id);

  // recovery_faults.cc
  void allow_bare_majority(SimulatedNode& node);
  void move_during_partition(SimulatedNode& node);
  void format_again(SimulatedNode& node);
  void isolate_old_disk(SimulatedNode& node);
  void roll_back_several_disks(SimulatedNode& node);
  // Takes the step that a wait reason advises, if the injected faults justify that reason.
  void follow_status_advice(const ReplicaIds& absent_ids);
  // Returns false if no replica is on a previous host, or its last host is unknown.
  bool restart_on_last_host();
  [[nodiscard]] ReplicaIds get_undamaged_voter_ids(const Membership& membership, const ReplicaIds& absent_ids) const;
  [[nodiscard]] bool may_have_old_disk(ReplicaId id) const;
  void wipe_old_disk(ReplicaId id);
  // Omits `absent_ids` and the replicas that may have an old disk. Does nothing for kAllowMovedReplicas while a replica
  // is on a previous host. Blocks.
  void send_permission(RequestType type, const ReplicaIds& absent_ids = {});
  bool wait_until_verified(const SimulatedNode& node);
  void move_with_disk(SimulatedNode& node);
  void record_verified_moves();
  [[nodiscard]] bool has_incomplete_move(ReplicaId id) const;

  // storage_faults.cc
  void delay_some_writes(SimulatedNode& node);
  void depose_leader_during_slow_write(SimulatedNode& node);
  void fail_block_reads(SimulatedNode& node);
  void fill_snapshot_volumes(SimulatedNode& first_node);
  void start_without_volume(SimulatedNode& node);
  void start_all_without_volumes(SimulatedNode& node);

  SimulatedCluster& cluster_;
  std::vector<SimulatedClient*> clients_;
  std::vector<SimulatedSubscriber*> subscribers_;
  NetworkConditions base_conditions_;
  FaultSet fault_set_;
  std::size_t target_voter_count_;
  std::vector<Fault> faults_;  // Each enabled fault, repeated by its weight.
  Nanoseconds mean_gap_ns_;
  Nanoseconds max_duration_ns_;
  double leader_probability_;
  bool targets_new_leaders_;
  bool may_lose_majority_;
  bool keeps_unreadable_blocks_;  // After a repair.
  bool counts_moves_as_losses_ = false;
  bool jumps_clocks_ = true;
  bool has_several_old_disks_ = false;
  bool has_requested_change_ = false;
  bool has_sent_permission_ = false;
  bool is_stopped_ = false;

  std::map<ReplicaId, DataLoss> data_losses_;
  std::map<ReplicaId, DiskImage> old_images_;
  std::multimap<ReplicaId, HostImage> previous_hosts_;
  std::set<ReplicaId> certain_voter_ids_;  // Founders and acknowledged promotions, without removal_targets_.
  std::set<ReplicaId> removal_targets_;
  std::set<ReplicaId> relocated_ids_;  // A fault since their last verification justifies a new location id.
  std::map<ReplicaId, VerifiedMove> verified_moves_;
  std::set<ReplicaId> fast_clock_ids_;
  std::map<std::uint64_t, std::function<void()>> pending_undos_;
  std::uint64_t undo_count_ = 0;
  std::optional<VoterExchange> exchange_;
  std::vector<CertificateStamp> revocations_;  // The acknowledged ones.
  std::list<Fiber> admin_fibers_;
  std::optional<Fiber> exchange_fiber_;
};

}  // namespace flatlog
