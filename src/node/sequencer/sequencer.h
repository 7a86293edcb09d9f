#pragma once

#include <atomic>
#include <cstdint>

#include "base/agent.h"
#include "node/apply/executor.h"
#include "node/apply/reply_router.h"
#include "node/apply/result_auditor.h"
#include "node/apply/result_counter.h"
#include "node/apply/state_auditor.h"
#include "node/high_rate_detector.h"
#include "node/peer/peer_router.h"
#include "node/replica.h"
#include "node/sequencer/admission.h"
#include "node/sequencer/clock_anchor_store.h"
#include "node/sequencer/freshness_publisher.h"
#include "node/sequencer/poll_schedule.h"
#include "node/snapshot/serving_source.h"
#include "node/snapshot/snapshotter.h"
#include "raft/raft.h"

namespace flatlog {

// The objects that the sequencer works with, all of which outlive it.
struct SequencerParts {
  ReplicaView replica;
  PublishedState& published;
  EntryRing& ring;
  ReplicatedState& state;
  const ClientQueues& clients;
  PeerRouter& peers;
  FetchChannel& fetch;
  const Snapshotter& snapshotter;
  ServingSource* snapshot_source;  // Null if snapshots are saved from a second instance.
  Executor* executor;              // May be null.
  ResultCounter& result_counter;
  const ProcessStatistics& process;
  Seqlock<ReplicaStatus>& status;
  Seqlock<StatusDetails>& details;  // The fields that only the sequencer knows.
  MarkerPage& marker;
  std::uint64_t build_id = 0;
  bool is_embedded = false;
  bool is_alone_on_host = false;
  bool is_spinning = false;
  bool has_executor_as_leader = false;
};

// The agent that owns Raft, the ring and the serving state. It connects them to the queues and the log writer.
class Sequencer final : public Agent, private RaftHost, private RecoveryTarget {
 public:
  Sequencer(const SequencerParts& parts, std::uint64_t random_seed, Arena& arena);

  // Blocks while it replays the disk.
  void recover();
  // Call after recover, if another executable may have applied the recovered log.
  void ignore_replayed_records() { state_auditor_.ignore_records(recovered_index_); }
  std::size_t poll(Nanoseconds now_ns) override;
  [[nodiscard]] StallRecorder& get_stall_recorder() { return stalls_; }

  // ---- Any thread ----
  [[nodiscard]] bool has_work(Nanoseconds now_ns) const override;
  [[nodiscard]] bool has_queued_input() const override;
  [[nodiscard]] bool is_leader() const { return is_leader_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool needs_leader_cpus() const { return needs_leader_cpus_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool is_loaded_follower() const { return is_loaded_follower_.load(std::memory_order_relaxed); }
  [[nodiscard]] const LatencyCounters& get_commit_latency() const { return replies_.get_commit_latency(); }
  void request_shutdown() { is_shutdown_requested_ = true; }
  [[nodiscard]] bool is_ready_to_exit() const { return is_ready_to_exit_; }

 private:
  static constexpr Index kMaxAppliesPerPoll = 2 * Admission::kMaxRequestsPerCycle;

  void send_frame(const Peer& peer, Bytes frame) override;
  bool send_append(const Peer& peer, const AppendRequest& request, Index last_index) override;
  [[nodiscard]] bool try_pause_writer() override { return writer_.try_pause(disk_.durable_index); }
  void restart_writer(Index index) override;
  [[nodiscard]] Placement get_configured_placement(ReplicaId id) const override { return config_.get_placement(id); }
  [[nodiscard]] Nanoseconds get_wall_ns() const override { return parts_.replica.clock.get_wall_ns(); }
  [[nodiscard]] Nanoseconds get_monotonic_ns() const override { return parts_.replica.clock.get_monotonic_ns(); }
  void save_clock_anchors(const ClockAnchors& anchors) override { anchor_store_.save_anchors(anchors); }
  [[nodiscard]] Nanoseconds get_applied_timestamp_ns() const override { return parts_.state.get_timestamp_ns(); }
  void set_overflow_commit_limit(Index index) override { overflow_commit_limit_ = index; }
  [[nodiscard]] bool can_undo_load() const override { return !parts_.is_embedded && parts_.state.has_tables(); }
  void load_snapshot(SnapshotReader& reader) override;
  bool try_free_ring_space(const Entry& entry) override;
  void replay_entry(const Entry& entry) override;

  void check_recovered_results();
  DiskState read_disk_state(Nanoseconds now_ns);
  std::size_t synchronize_hard_state();
  void track_leadership();
  std::size_t receive_fetched_entries();
  std::size_t advance_install();
  [[nodiscard]] bool must_await_snapshot() const;
  [[nodiscard]] bool is_confirmation_beyond_ring() const;
  [[nodiscard]] bool should_offload() const;
  std::size_t advance_state(bool offloads);
  void start_offload();
  void record_executed_entries();
  [[nodiscard]] bool is_executor_behind() const;
  [[nodiscard]] bool should_assist_executor() const;
  std::size_t apply_entries(Index max_count = kMaxAppliesPerPoll);
  void finish_group(std::span<const CommandResult> results, Nanoseconds commit_time_ns);
  void prefetch_entries();
  void publish_log();
  std::size_t publish_notice();
  void run_timers(Nanoseconds now_ns);
  void synchronize_removals();
  void synchronize_membership_record();
  void publish_operator_records();
  void publish_status(Nanoseconds now_ns);
  void log_wait_reason(Nanoseconds now_ns);

  SequencerParts parts_;
  const Config& config_;
  const bool is_observer_;
  LogWriter& writer_;
  ReplicatedLog log_;
  Raft raft_;
  ReplyRouter replies_;
  Admission admission_;
  ResultAuditor auditor_;
  StateAuditor state_auditor_;
  ClockAnchorStore anchor_store_;
  HighRateDetector rate_detector_{config_.high_rate_entries_per_s};
  FreshnessPublisher freshness_{config_, raft_, log_, parts_.published};
  StallRecorder stalls_{{parts_.replica, raft_, parts_.peers, replies_.get_commit_meter(), parts_.clients.repeat_count,
                         parts_.published.stalls, parts_.is_spinning}};

  DiskState disk_;
  HardState hard_state_;  // Saved, or being saved.
  Index log_start_index_ = 1;
  Index overflow_commit_limit_ = 0;
  bool is_saving_hard_state_ = false;
  bool is_installing_ = false;  // The fetcher owns the serving state.
  bool are_polls_rare_ = false;
  bool is_rate_high_ = false;
  Nanoseconds poll_time_ns_ = 0;
  Index applied_index_ = 0;
  Index prefetched_index_ = 0;
  Index offload_start_index_ = 0;  // The applied index when the executor last got the state machine.
  Nanoseconds offload_end_ns_ = 0;
  Index recovered_index_ = ~Index{0};  // The results up to here are from before the start, and are not counted.
  Term leader_term_ = 0;               // 0 unless this replica leads.
  struct {
    Term term = 0;
    Index commit_index = 0;
    bool is_fetch_needed = false;
    bool needs_leader_cpus = false;
  } published_;
  Membership published_membership_;  // The committed one.
  LeaderNotice notice_;
  std::uint64_t notice_membership_version_ = 0;
  ReplicaStatus status_;
  StatusDetails details_;
  Nanoseconds next_timer_ns_ = 0;
  Nanoseconds next_wait_message_ns_ = 0;
  Nanoseconds exit_time_ns_ = 0;

  alignas(kCacheLineBytes) std::atomic<bool> is_leader_ = false;
  std::atomic<bool> needs_leader_cpus_ = false;
  std::atomic<bool> is_loaded_follower_ = false;
  std::atomic<bool> is_shutdown_requested_ = false;
  std::atomic<bool> is_ready_to_exit_ = false;
  // What has_work needs. Other threads read it only while this one's thread is stalled.
  alignas(kCacheLineBytes) PollSchedule poll_schedule_{config_.sequencer_pause_ns};
  std::atomic<Index> polled_durable_index_ = 0;
  std::atomic<Index> polled_applied_index_ = 0;
};

}  // namespace flatlog
