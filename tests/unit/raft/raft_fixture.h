// One Raft, whose peers, disk and clock the test scripts.
#pragma once

#include <gtest/gtest.h>

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/logging.h"
#include "raft/raft.h"

namespace flatlog {

inline constexpr Nanoseconds kHeartbeatIntervalNs = 5 * kMillisecond;
inline constexpr Nanoseconds kElectionTimeoutNs = 100 * kMillisecond;
inline constexpr Nanoseconds kRecoveryTimeoutNs = 2 * kSecond;
inline constexpr std::uint64_t kBuildId = 1;

using TestEntries = std::vector<EntryHeader>;
using TestIds = std::initializer_list<ReplicaId>;

constexpr std::uint64_t get_first_incarnation_id(ReplicaId id) { return 100 + id; }

// Returns an entry without a payload after `previous`. It says that no entry is committed.
EntryHeader create_entry(const EntryId& previous, Term term, EntryHeader fields = {.type = EntryType::kNoOp});
inline EntryId get_id(const EntryHeader& header) { return {header.index, header.term, header.checksum}; }

struct TestReplicaOptions {
  ReplicaId voter_count = 3;
  ReplicaId learner_count = 0;                              // Their ids follow those of the voters.
  RecoveryState recovery_state = RecoveryState::kVerified;  // Of all replicas.
  std::uint8_t peer_feature_level = kFeatureLevel;
  Index entry_count = 1;  // Durable, uncommitted entries of term 1, which is the current term.
  ReplicaId id = 1;
  bool is_restored = false;  // The entries are the restored state.
  ReplicationMode replication_mode = ReplicationMode::kDirect;
};

class RaftTest : public testing::Test, private RaftHost {
 protected:
  RaftTest();
  ~RaftTest() override { set_log_sink(previous_log_sink_); }

  void start_replica(const TestReplicaOptions& options = {});
  // Starts a replica that the fewest possible peers have elected for term 2. Its no-op is not committed.
  void start_leader(const TestReplicaOptions& options = {});
  // The same, after all members have acknowledged its log.
  void start_serving_leader(const TestReplicaOptions& options = {});

  Raft& get_raft() { return *raft_; }
  ReplicatedLog& get_log() { return *log_; }
  DiskState& get_disk() { return disk_; }
  // What `id` puts in its next messages, apart from the type and the term.
  PeerHeader& get_peer(ReplicaId id) { return peer_headers_.at(id); }
  void replace_incarnation(ReplicaId id, std::uint64_t incarnation_id, RecoveryState recovery_state) {
    get_peer(id).incarnation_id = incarnation_id;
    get_peer(id).recovery_state = recovery_state;
  }
  // With which the next messages of `id` arrive.
  SenderCertificate& get_certificate(ReplicaId id) { return certificates_[id]; }
  ReplicaStatus get_status();
  Role get_role() { return get_status().role; }
  Term get_term() { return raft_->get_vote_state().term; }

  // ---- Time and disk ----

  // Runs cycles until the vote state is saved, unless saves are suspended.
  void run_cycle();
  // Runs a cycle each millisecond, and `step`, if any, before it.
  void advance_time(Nanoseconds duration_ns, const std::function<void()>& step = nullptr);
  [[nodiscard]] Nanoseconds get_monotonic_ns() const override { return monotonic_ns_; }
  void pause_replica(Nanoseconds duration_ns) { monotonic_ns_ += duration_ns; }
  void step_wall_clock(Nanoseconds step_ns) { wall_offset_ns_ += step_ns; }
  void wait_for_pre_vote();
  void suspend_saves(bool is_suspended) { are_saves_suspended_ = is_suspended; }
  void sync_log();

  // ---- Input. Each of these also runs a cycle. ----

  PeerHeader make_header(ReplicaId id, PeerMessageType type, Term term);
  InputStatus deliver_frame(ReplicaId id, Bytes frame);
  // Each of these returns whether a grant was sent.
  bool send_vote_request(ReplicaId id, const VoteRequest& request);
  bool request_pre_vote(ReplicaId id, Term proposed_term, const EntryId& last_id);
  bool request_vote(ReplicaId id, Term term, const EntryId& last_id, CandidacyCause cause = CandidacyCause::kPreVote);
  VoteResponse make_vote_response(ReplicaId id, VoteResult result = VoteResult::kGranted);
  // Answers the current pre-vote or vote.
  void grant_votes(TestIds ids);
  // `request` gets the header of `id` in `term`. The first clock notice of that term precedes it.
  void send_entries(ReplicaId id, Term term, AppendRequest request, const TestEntries& entries = {});
  void omit_clock_notices() { sends_notices_ = false; }
  // Answers the latest append request to `id`, with the whole log unless `match_index` is given. `id` has applied
  // the committed part of that.
  AppendResponse make_acknowledgement(ReplicaId id, std::optional<Index> match_index = std::nullopt);
  void acknowledge_log(TestIds ids, std::optional<Index> match_index = std::nullopt);

  // ---- Output ----

  // The latest frame of each type that was sent to each replica is kept.
  bool has_sent(ReplicaId id, PeerMessageType type) { return sent_frames_.contains({id, type}); }
  PeerHeader get_sent_header(ReplicaId id, PeerMessageType type) {
    return load_struct<PeerHeader>(sent_frames_.at({id, type}));
  }
  AppendRequest get_append_request(ReplicaId id) {
    return load_struct<AppendRequest>(sent_frames_.at({id, PeerMessageType::kAppendRequest}));
  }
  AppendResponse get_append_response(ReplicaId id) {
    return load_struct<AppendResponse>(sent_frames_.at({id, PeerMessageType::kAppendResponse}));
  }
  VoteResponse get_vote_response(ReplicaId id) {
    return load_struct<VoteResponse>(sent_frames_.at({id, PeerMessageType::kVoteResponse}));
  }
  void forget_sent_frames() { sent_frames_.clear(); }

 private:
  void send_frame(const Peer& peer, Bytes frame) override;
  bool send_append(const Peer& peer, const AppendRequest& request, Index last_index) override;
  void restart_writer(Index index) override { disk_.durable_index = index; }
  [[nodiscard]] Nanoseconds get_wall_ns() const override { return monotonic_ns_ + wall_offset_ns_; }
  bool save_vote_state();

  LogSink previous_log_sink_ = get_log_sink();
  Arena arena_{kGibibyte};
  std::unique_ptr<EntryRing> ring_;
  std::unique_ptr<ReplicatedLog> log_;
  std::unique_ptr<Raft> raft_;
  DiskState disk_;
  Nanoseconds monotonic_ns_ = kSecond;
  Nanoseconds wall_offset_ns_ = 0;
  bool are_saves_suspended_ = false;
  bool sends_notices_ = true;
  std::array<PeerHeader, kMaxMembers + 1> peer_headers_{};
  std::map<ReplicaId, SenderCertificate> certificates_;
  std::map<std::pair<ReplicaId, PeerMessageType>, std::vector<std::byte>> sent_frames_;
};

}  // namespace flatlog
