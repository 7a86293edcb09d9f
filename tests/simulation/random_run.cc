#include "simulation/random_run.h"

#include <fmt/ranges.h>

#include <initializer_list>

#include "simulation/clock_fault_injector.h"
#include "simulation/datagram_fault_injector.h"
#include "simulation/fault_injector.h"
#include "simulation/recorded_ledger.h"

namespace flatlog {
namespace {

// Lower seeds give all of their time to the other faults.
constexpr std::uint64_t kFirstStorageFaultSeed = 1'000'000;
constexpr std::uint32_t kLargestWindowSize = 128;

template <typename T>
T draw_one_of(Random& random, std::initializer_list<T> values) {
  return std::data(values)[random() % values.size()];
}

// Returns a remainder of `dividend`, or from kIndependentSeedOffset on an independent draw.
class RemainderSource {
 public:
  RemainderSource(std::uint64_t seed, Random& random)
      : random_(random), is_independent_(seed % 100'000 >= kIndependentSeedOffset) {}

  std::uint64_t operator()(std::uint64_t dividend, std::uint64_t divisor) const {
    return (is_independent_ ? random_() : dividend) % divisor;
  }

 private:
  Random& random_;
  bool is_independent_;
};

Config draw_config(Random& random) {
  Config config = get_small_config();
  config.election_timeout_ns = draw_one_of(random, {40, 60, 100}) * kMillisecond;
  config.recovery_timeout_ns = draw_one_of(random, {2, 4}) * config.election_timeout_ns;
  config.disk_stall_timeout_ns = draw_one_of(random, {1, 2, 5}) * config.election_timeout_ns;
  config.session_timeout_ns = draw_one_of(random, {300, 600, 60'000}) * kMillisecond;
  config.max_sessions = draw_one_of(random, {4, 8, 32});
  config.max_window_slots = draw_one_of(random, {512, 2048});
  config.ring_size_bytes = draw_one_of(random, {32, 64, 64, 128, 256}) * kKibibyte;
  config.queue_size_bytes <<= draw_one_of(random, {0, 0, 1});
  config.segment_size_bytes <<= draw_one_of(random, {0, 0, 1});
  config.segment_count = draw_one_of(random, {4, 5, 6, 8});
  config.max_write_bytes <<= draw_one_of(random, {0, 1});
  config.snapshot_bytes_per_s = draw_one_of(random, {256, 32'768}) * kKibibyte;
  config.catch_up_bytes_per_s = draw_one_of(random, {1, 256}) * kMebibyte;
  config.min_write_interval_ns = draw_one_of(random, {0, 100}) * kMicrosecond;
  config.write_depth = draw_one_of(random, {0, 1, 2, 4});
  config.state_machine_options = {{"capacity", 1},
                                  {"snapshot_padding_bytes", draw_one_of(random, {0, 1000, 20'000})},
                                  {"timer_interval_ns", draw_one_of(random, {0, 0, 50}) * kMillisecond}};
  return config;
}

ClusterOptions draw_cluster_options(Random& random, const RemainderSource& draw_remainder) {
  ClusterOptions options{.seed = random(),
                         .replica_count = draw_one_of(random, {1U, 3U, 3U, 3U, 3U, 3U, 5U, 5U, 5U, 5U, 7U}),
                         .spare_count = draw_one_of(random, {0U, 1U, 3U}),
                         .observer_count = draw_one_of(random, {0U, 0U, 0U, 0U, 1U, 2U}),
                         .config = draw_config(random)};
  options.node.client_agent_count = draw_one_of(random, {1, 2});
  options.node.peer_agent_count = draw_one_of(random, {1, 1, 2, 3});
  options.node.max_poll_delay_ns = draw_one_of(random, {20, 100, 500}) * kMicrosecond;
  options.node.poll_skip_probability = draw_one_of(random, {0.0, 0.0, 0.1});
  options.node.max_timer_slack_ns = draw_one_of(random, {2, 10, 10}) * kMillisecond;
  options.node.disk.max_latency_ns = draw_one_of(random, {100, 500, 3000}) * kMicrosecond;
  if (options.config.write_depth == 0 && draw_one_of(random, {false, true})) {
    // Around the latency at which the automatic depth changes.
    options.node.disk.min_latency_ns = 5 * kMicrosecond;
    options.node.disk.max_latency_ns = 70 * kMicrosecond;
  }
  options.node.keeps_membership_records = draw_remainder(options.seed, 3) == 0;
  options.node.disk.block_size_bytes = draw_one_of(random, {512, 512, 512, 4096});
  if (options.node.disk.block_size_bytes > 512 && draw_remainder(options.seed, 8) >= 4)
    options.config.segment_size_bytes *= 2;
  options.network.max_delay_ns = draw_one_of(random, {50, 300, 2000}) * kMicrosecond;
  options.network.buffer_size_bytes = draw_one_of(random, {2, 16, 256}) * kKibibyte;
  options.network.short_transfer_probability = draw_one_of(random, {0.0, 0.0, 0.2});
  options.network.has_peer_datagrams = draw_remainder(options.seed, 4) != 0;
  options.network.max_segment_bytes = draw_remainder(options.seed, 3) == 0 ? 8948 : 1448;
  options.config.replication_mode =
      draw_remainder(options.seed, 5) < 2 ? ReplicationMode::kRelayed : ReplicationMode::kAuto;
  options.network.handshake_timeout_ns = 200 * kMillisecond;
  options.network.keepalive_timeout_ns = draw_one_of(random, {500, 3000}) * kMillisecond;
  options.network.drops_frames_on_blocked_link = draw_one_of(random, {false, true});
  return options;
}

void draw_placements(Random& random, ClusterOptions& options) {
  constexpr std::size_t kMaxNodeCount = 12;
  options.config.leader_return_delay_ns = draw_one_of(random, {1, 20, 200}) * kMillisecond;
  for (std::size_t index = 0; index < kMaxNodeCount; ++index) {
    options.sites.emplace_back(draw_one_of(random, {"a", "b", "c", ""}));
    options.leader_priorities.push_back(draw_one_of(random, {0, 1, 1, 2, 3}));
  }
}

// The voters can move to the west, and those of a small cluster back again.
void draw_standby_sites(Random& random, ClusterOptions& options) {
  options.replica_count = draw_one_of(random, {1, 3, 3, 3, 5, 5});
  options.spare_count = std::min<std::size_t>(2 * options.replica_count, 10 - options.replica_count);
  options.sites.clear();
  for (const char* site : {"east", "west", "east"})
    options.sites.insert(options.sites.end(), options.replica_count, site);
}

std::unique_ptr<CardChecker> add_ledger(Random& random, ClusterOptions& options) {
  // Packed rows take 25 MB per instance, and add 64 KiB to each snapshot.
  const bool has_packed_holds = options.replica_count <= 3 && options.spare_count == 0 && random() % 2 == 0;
  auto checker = std::make_unique<CardChecker>(random(), has_packed_holds);
  options.config.state_machine_options.insert({{"card_record_count", draw_one_of(random, {8, 20, 50, 600})},
                                               {"max_packed_holds", has_packed_holds ? 100'000 : 0}});
  options.create_state_machine_type = [&checker = *checker](History& history) {
    return create_recorded_ledger_type(history, checker);
  };
  return checker;
}

// Open-loop traffic in bursts, from all clients.
class Workload {
 public:
  Workload(SimulatedCluster& cluster, bool favors_datagrams)
      : scheduler_(cluster.get_scheduler()), timer_(scheduler_, [this] { submit_burst(); }) {
    Random& random = scheduler_.get_random();
    mean_gap_ns_ = draw_one_of(random, {5, 10, 30}) * kMillisecond;
    max_burst_count_ = draw_one_of(random, {1, 4, 16, 64});
    max_command_bytes_ = draw_one_of<std::size_t>(random, {64, 512, 2048, kMaxCommandBytes});
    query_probability_ = draw_one_of(random, {0.05, 0.2, 0.5});
    churn_probability_ = draw_one_of(random, {0.0, 0.02, 0.1});
    std::uint32_t channel_number_limit = kDefaultChannelNumberLimit;
    if (favors_datagrams) {
      mean_gap_ns_ = draw_one_of(random, {1, 2, 5}) * kMillisecond;
      max_command_bytes_ = draw_one_of(random, {64, 512, 1400});
      churn_probability_ /= 4;
      channel_number_limit = draw_one_of(random, {8U, 64U, kDefaultChannelNumberLimit});
    }
    for (int count = draw_uniform(random, 1, 3); count > 0; --count) {
      clients_.push_back(&cluster.add_client({.session_count = draw_one_of(random, {1U, 2U}),
                                              .window_size = draw_one_of(random, {4U, 64U, kLargestWindowSize}),
                                              .uses_standby_connections = draw_one_of(random, {false, true}),
                                              .request_timeout_ns = draw_one_of(random, {30, 300, 2000}) * kMillisecond,
                                              .channel_number_limit = channel_number_limit,
                                              .paces_requests = count % 2 == 0}));
    }
    timer_.schedule_at(scheduler_.get_now_ns());
  }

  [[nodiscard]] const std::vector<SimulatedClient*>& get_clients() const { return clients_; }
  void stop_traffic() { timer_.cancel(); }

 private:
  void submit_burst() {
    Random& random = scheduler_.get_random();
    SimulatedClient& client = *clients_[random() % clients_.size()];
    const int request_count = scheduler_.draw_chance(0.2) ? draw_uniform(random, 1, max_burst_count_) : 1;
    for (int index = 0; index < request_count; ++index) {
      if (scheduler_.draw_chance(query_probability_)) {
        client.submit_query();
      } else {
        client.submit_command(draw_uniform<std::size_t>(random, 1, max_command_bytes_));
      }
    }
    if (scheduler_.draw_chance(churn_probability_)) client.duplicate_command();
    if (scheduler_.draw_chance(churn_probability_)) client.reconnect_session();
    if (scheduler_.draw_chance(churn_probability_ / 4)) client.replace_session();
    timer_.schedule_at(scheduler_.get_now_ns() + draw_uniform<Nanoseconds>(random, 1, 2 * mean_gap_ns_));
  }

  Scheduler& scheduler_;
  Timer timer_;
  std::vector<SimulatedClient*> clients_;
  Nanoseconds mean_gap_ns_ = 0;
  int max_burst_count_ = 0;
  std::size_t max_command_bytes_ = 0;
  double query_probability_ = 0;
  double churn_probability_ = 0;
};

bool is_refusal(WaitReason reason) { return reason != WaitReason::kNone && reason != WaitReason::kElection; }

class RandomRun {
 public:
  RandomRun(const ClusterOptions& options, FaultSet fault_set, bool has_datagram_faults)
      : fault_set_(fault_set), cluster_(options), workload_(cluster_, has_datagram_faults) {
    if (has_datagram_faults) datagram_injector_.emplace(cluster_.get_network());
    // A subscriber starts at index 1, which a restored cluster lacks.
    if (!options.node.is_restored && cluster_.get_scheduler().draw_chance(0.4))
      subscribers_.push_back(&cluster_.add_subscriber());
    injector_ = std::make_unique<FaultInjector>(cluster_, workload_.get_clients(), subscribers_, fault_set);
  }

  void count_moves_as_losses() { injector_->count_moves_as_losses(); }

  void add_clock_faults() {
    injector_->omit_clock_jumps();
    clock_injector_.emplace(cluster_);
  }

  RunSummary run_phases() {
    Scheduler& scheduler = cluster_.get_scheduler();
    const bool has_recovery_faults = fault_set_ == FaultSet::kWithRecoveryFaults;
    const bool has_operations = fault_set_ == FaultSet::kWithOperations;
    if (has_recovery_faults && scheduler.draw_chance(0.25)) injector_->omit_founder();
    if (scheduler.draw_chance(0.8)) cluster_.wait_until([this] { return cluster_.find_leader() != 0; });
    const int duration_factor = clock_injector_ ? 4 : (has_recovery_faults || has_operations ? 2 : 1);
    injector_->inject_faults(draw_one_of(scheduler.get_random(), {1, 2, 3}) * kSecond * duration_factor);
    datagram_injector_.reset();
    clock_injector_.reset();
    injector_->stop_faults();
    if (!injector_->is_recovery_promised() && !try_recovery()) return {.event_count = scheduler.get_event_count()};
    if (scheduler.draw_chance(0.4)) check_recovery_without_minority();
    check_recovery();
    const History& history = cluster_.get_history();
    const StateDigest digest = history.get_applied_commands().back().result;
    return {scheduler.get_event_count(), digest.command_count, digest.checksum, history.get_leader_count(),
            history.get_datagram_counts()};
  }

 private:
  // Returns false if the cluster refuses to serve. It may do so only without an intact majority, and must report that.
  bool try_recovery() {
    // Any leader that the remaining replicas elect must still hold every commit.
    cluster_.advance_time(8 * cluster_.get_config().recovery_timeout_ns);
    injector_->require_progress("every member is verified, or every replica reports that no majority is intact",
                                [this] { return cluster_.is_converged(0) || has_justified_refusal({}); });
    if (cluster_.is_converged(0)) return true;
    log_message(LogLevel::kInfo, "the cluster cannot recover{}", cluster_.describe_nodes());
    return false;
  }

  // A replica with another membership may count enough voters, and report an election that its log cannot win.
  bool has_justified_refusal(const ReplicaIds& absent_ids) {
    const auto is_refused = [&](const Membership& membership) {
      const auto reports_refusal = [&](const SimulatedNode& node) {
        const ReplicaStatus status = node.get_status();
        return !may_have_all_commits(status) || status.membership != membership || is_refusal(status.wait_reason);
      };
      const bool lacks_founder = !absent_ids.empty() && cluster_.get_history().get_log_time_ns() == 0;
      return std::ranges::all_of(cluster_.get_nodes(), reports_refusal) &&
             (lacks_founder || injector_->lacks_intact_majority(membership, absent_ids));
    };
    const std::vector<Membership> memberships = get_possible_memberships();
    return cluster_.find_leader() == 0 &&
           (memberships.empty() ? has_unanimous_refusal(absent_ids) : std::ranges::any_of(memberships, is_refused));
  }

  // If no undamaged log has all commits, none defines the voters. Each running replica must then report a refusal, and
  // each undamaged voter that is not removed must lack an intact majority without `absent_ids`. Its outdated membership
  // may list removed replicas, which do not count either.
  bool has_unanimous_refusal(ReplicaIds absent_ids) {
    for (const SimulatedNode& node : cluster_.get_nodes()) {
      if (node.get_status().wait_reason == WaitReason::kRemoved) absent_ids.push_back(node.get_id());
    }
    return std::ranges::all_of(cluster_.get_nodes(), [&](const SimulatedNode& node) {
      const ReplicaStatus status = node.get_status();
      if (!node.is_running() || status.role == Role::kObserver) return true;
      const bool is_undamaged_voter = status.recovery_state != RecoveryState::kDamaged &&
                                      status.wait_reason != WaitReason::kRemoved &&
                                      status.membership.has_voter(status.id);
      return is_refusal(status.wait_reason) &&
             (!is_undamaged_voter || injector_->lacks_intact_majority(status.membership, absent_ids));
    });
  }

  // A cluster needs no operator if a majority is verified, or more than a majority is undamaged.
  void check_recovery_without_minority() {
    const ReplicaIds voter_ids = get_latest_voter_ids();
    if (voter_ids.size() < 3) return;
    Random& random = cluster_.get_scheduler().get_random();
    ReplicaIds absent_ids;
    while (absent_ids.size() < (voter_ids.size() - 1) / 2) {
      absent_ids.push_back(voter_ids[random() % voter_ids.size()]);
    }
    log_message(LogLevel::kInfo, "nodes {} are unreachable", absent_ids);
    for (const ReplicaId id : absent_ids) cluster_.partition_nodes({id});
    const Index commit_index = cluster_.get_history().get_commit_index();
    const auto is_serving = [&] {
      const ReplicaId leader_id = cluster_.find_leader();
      return leader_id != 0 && std::ranges::count(absent_ids, leader_id) == 0 &&
             cluster_.get_node(leader_id).get_status().commit_index >= commit_index;
    };
    injector_->require_progress(
        "a majority serves", [&] { return is_serving() || needs_operator(absent_ids); },
        /*has_operator=*/false);
    if (!is_serving()) log_message(LogLevel::kInfo, "the majority needs an operator");
    // `status` advises either a permission or the return of the other voters.
    if (!is_serving() && cluster_.get_scheduler().draw_chance(0.5)) {
      injector_->require_progress(
          "a majority serves after the advised step",
          [&] { return is_serving() || has_justified_refusal(absent_ids) || is_sole_voter_leading(absent_ids); },
          /*has_operator=*/true, absent_ids);
    }
    cluster_.get_network().unblock_all_links();
  }

  // `absent_ids` may be drawn from an outdated membership. If one of them is the only voter, they are no minority.
  bool is_sole_voter_leading(const ReplicaIds& absent_ids) {
    const ReplicaId leader_id = cluster_.find_leader();
    return std::ranges::count(absent_ids, leader_id) > 0 && get_latest_voter_ids() == ReplicaIds{leader_id};
  }

  // Returns the voters of the node that knows the most commits, or the founders.
  ReplicaIds get_latest_voter_ids() {
    ReplicaStatus latest{.membership = cluster_.get_config().get_founding_membership()};
    for (const SimulatedNode& node : cluster_.get_nodes()) {
      if (node.get_status().commit_index > latest.commit_index) latest = node.get_status();
    }
    ReplicaIds ids;
    for (const Member& member : latest.membership.get_members()) {
      if (member.is_voter != 0) ids.push_back(member.id);
    }
    return ids;
  }

  bool may_have_all_commits(const ReplicaStatus& status) {
    return status.membership.member_count != 0 && status.role != Role::kObserver &&
           status.recovery_state != RecoveryState::kDamaged &&
           status.last_index >= cluster_.get_history().get_commit_index();
  }

  // A change may be uncommitted, so each log that may have all commits may define the voters.
  std::vector<Membership> get_possible_memberships() {
    std::vector<Membership> memberships;
    for (const SimulatedNode& node : cluster_.get_nodes()) {
      const ReplicaStatus status = node.get_status();
      if (may_have_all_commits(status)) memberships.push_back(status.membership);
    }
    return memberships;
  }

  bool needs_operator(const ReplicaIds& absent_ids) {
    return std::ranges::any_of(get_possible_memberships(),
                               [&](const Membership& membership) { return needs_operator(membership, absent_ids); });
  }

  bool needs_operator(const Membership& membership, const ReplicaIds& absent_ids) {
    std::size_t verified_count = 0;
    std::size_t undamaged_count = 0;
    for (const Member& member : membership.get_members()) {
      if (member.is_voter == 0 || std::ranges::count(absent_ids, member.id) > 0) continue;
      const ReplicaStatus status = cluster_.get_node(member.id).get_status();
      if (status.id == 0) return false;
      if (status.wait_reason == WaitReason::kFirstElection || injector_->is_blocked_by_moves(status, absent_ids))
        return true;
      if (status.recovery_state == RecoveryState::kVerified && !injector_->may_be_superseded(member.id))
        ++verified_count;
      if (status.recovery_state != RecoveryState::kDamaged) ++undamaged_count;
    }
    return verified_count < membership.get_quorum_size() && undamaged_count <= membership.get_quorum_size();
  }

  void check_recovery() {
    injector_->require_progress("every member is verified", [this] { return cluster_.is_converged(0); });
    workload_.stop_traffic();
    injector_->require_progress("every request has an outcome", [this] {
      return std::ranges::none_of(workload_.get_clients(), &SimulatedClient::get_unfinished_count);
    });
    // The traffic may exceed the catch-up rate, and a learner that lags is rightly not promoted.
    if (fault_set_ == FaultSet::kWithOperations) injector_->finish_operations();
    injector_->require_progress("a voter with the highest priority leads", [this] { return has_preferred_leader(); });
    commit_new_command();
    const Index index = commit_checkpoint();
    injector_->require_progress("every node has applied the last entry", [&] { return cluster_.is_converged(index); });
    injector_->require_progress("every subscriber has read the last entry", [&] {
      return std::ranges::all_of(subscribers_,
                                 [&](const auto* subscriber) { return subscriber->get_next_index() > index; });
    });
    cluster_.advance_time(5 * cluster_.get_config().heartbeat_interval_ns);
    for (const SimulatedNode& node : cluster_.get_nodes()) cluster_.get_history().record_status(node.get_status());
  }

  bool has_preferred_leader() {
    const auto get_priority = [&](ReplicaId id) { return cluster_.get_config().get_node(id).leader_priority; };
    const ReplicaIds voter_ids = get_latest_voter_ids();
    const auto [min_id, max_id] = std::ranges::minmax(voter_ids, {}, get_priority);
    const ReplicaId leader_id = cluster_.find_leader();
    return get_priority(min_id) == get_priority(max_id) ||
           (leader_id != 0 && get_priority(leader_id) == get_priority(max_id));
  }

  // The session table may be full, so any one client is enough.
  void commit_new_command() {
    const History& history = cluster_.get_history();
    std::vector<CommandId> ids;
    const auto submit_until_committed = [&] {
      if (std::ranges::any_of(ids, [&](CommandId id) { return history.get_outcome(id) == Status::kOk; })) return true;
      // An outcome is final. Without this, a long wait for the session table takes quadratic time.
      std::erase_if(ids, [&](CommandId id) { return history.get_outcome(id).has_value(); });
      for (SimulatedClient* client : workload_.get_clients()) {
        if (client->get_unfinished_count() == 0) ids.push_back(client->submit_command());
      }
      return false;
    };
    injector_->require_progress("a new command commits", submit_until_committed);
  }

  Index commit_checkpoint() {
    LeaderReply reply;
    injector_->require_progress("a checkpoint commits", [&] {
      reply = cluster_.create_admin_client().send_to_leader(RequestType::kCheckpoint, view_bytes(CheckpointRequest{}),
                                                            kSecond);
      return reply.status == Status::kOk;
    });
    return reply.index;
  }

  FaultSet fault_set_;
  SimulatedCluster cluster_;
  Workload workload_;
  std::vector<SimulatedSubscriber*> subscribers_;
  std::unique_ptr<FaultInjector> injector_;
  std::optional<DatagramFaultInjector> datagram_injector_;
  std::optional<ClockFaultInjector> clock_injector_;
};

}  // namespace

RunSummary run_random_simulation(std::uint64_t seed, bool prints_log) {
  Random random(seed);
  const RemainderSource draw_remainder(seed, random);
  ClusterOptions options = draw_cluster_options(random, draw_remainder);
  options.prints_log = prints_log;
  options.node.is_embedded = seed % 1'000'000 >= kEmbeddedSeedOffset;
  options.node.forces_second_instance = draw_remainder(seed, 5) == 0;
  if (draw_remainder(seed, 5) == 1)
    options.node.before_image_limits = {.queue_bytes = 8 * kKibibyte, .heap_bytes = 16 * kKibibyte};
  if (seed % 1'000'000 >= kSiteSeedOffset && seed % 1'000'000 < kBoundedMoveSeedOffset)
    draw_placements(random, options);
  const bool has_ledger = seed % 1'000'000 / 100'000 == kCardSeedOffset / 100'000;
  if ((seed % 1'000'000 >= kExecutorSeedOffset && seed % 1'000'000 < kHandoverSeedOffset) ||
      (has_ledger && draw_remainder(seed, 3) == 2)) {
    options.node.executor_use = draw_remainder(seed, 8) == 0 ? ExecutorUse::kAsFollower : ExecutorUse::kInAnyRole;
    options.node.is_embedded = draw_remainder(seed, 7) == 0;
    options.config.high_rate_entries_per_s = draw_one_of(random, {0, 0, 1000});
  }
  if (seed % 1'000'000 >= kHandoverSeedOffset && seed % 1'000'000 < kSiteSeedOffset) {
    options.config.handover_timeout_ns = draw_one_of(random, {2, 4, 10}) * kMillisecond;
    if (draw_one_of(random, {false, true})) draw_placements(random, options);
  }
  const std::unique_ptr<CardChecker> card_checker = has_ledger ? add_ledger(random, options) : nullptr;
  if (seed >= kFirstOperationSeed) {
    draw_standby_sites(random, options);
    return RandomRun(options, FaultSet::kWithOperations, false).run_phases();
  }
  if (seed >= kFirstClockFaultSeed) {
    // A spare has no anchor, so each election would count as one after a reboot.
    if (draw_one_of(random, {false, true})) options.spare_count = options.observer_count = 0;
    RandomRun run(options, FaultSet::kBasic, false);
    run.add_clock_faults();
    return run.run_phases();
  }
  if (seed >= kFirstRecoveryFaultSeed) {
    options.replica_count = draw_one_of(random, {1, 1, 2, 2, 3, 3, 3, 3, 4, 5, 5, 5, 6, 7, 8});
    options.spare_count = std::min<std::size_t>(draw_one_of(random, {0, 2, 4, 9}), 10 - options.replica_count);
    options.node.is_restored = draw_one_of(random, {false, false, true});
    if (draw_one_of(random, {false, true})) options.config.recovery_timeout_ns = 400 * kMillisecond;
    return RandomRun(options, FaultSet::kWithRecoveryFaults, false).run_phases();
  }
  const bool has_datagram_faults = seed >= kFirstDatagramFaultSeed;
  const bool has_storage_faults = seed >= kFirstStorageFaultSeed && !has_datagram_faults;
  if (has_datagram_faults) {
    options.node.client_agent_count = draw_one_of(random, {1, 2, 3});
    options.node.worker_preemption_probability = draw_one_of(random, {0.0, 0.005, 0.05});
  }
  RandomRun run(options, has_storage_faults ? FaultSet::kWithStorageFaults : FaultSet::kBasic, has_datagram_faults);
  if (seed % 1'000'000 >= kBoundedMoveSeedOffset && !options.node.is_embedded) run.count_moves_as_losses();
  return run.run_phases();
}

}  // namespace flatlog
