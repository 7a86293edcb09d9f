// Passes edited peer frames to one replica's Raft, in any role.
#include "base/logging.h"
#include "frame_edits.h"
#include "raft/raft.h"

namespace flatlog {
namespace {

constexpr ReplicaId kLocalId = 1;
constexpr std::uint64_t kIncarnationId = 1;  // Of every replica.
constexpr Nanoseconds kHeartbeatIntervalNs = 10 * kMillisecond;

template <FixedLayout T>
std::vector<std::byte> encode_struct(const T& value) {
  return {view_bytes(value).begin(), view_bytes(value).end()};
}

class FuzzedReplica final : public RaftHost {
 public:
  FuzzedReplica() {
    for (ReplicaId id = 1; id <= 3; ++id) membership_.add_member({id, 1, make_address("node", 7000)});
    log_.set_founding_membership(membership_);
    raft_.start({.recovery_state = RecoveryState::kVerified, .incarnation_id = kIncarnationId});
  }

  void send_frame(const Peer& /*peer*/, Bytes frame) override {
    CHECK(load_struct<FrameHeader>(frame).size_bytes == frame.size());
  }
  bool send_append(const Peer& /*peer*/, const AppendRequest& request, Index last_index) override {
    CHECK(log_.contains_entry(request.previous_id) && last_index <= log_.get_last_index());
    last_request_ = request;
    return true;
  }
  void restart_writer(Index index) override { disk_.durable_index = index; }
  [[nodiscard]] Nanoseconds get_wall_ns() const override { return now_ns_; }
  [[nodiscard]] Nanoseconds get_monotonic_ns() const override { return now_ns_; }

  void run_step(Bytes& input) {
    const auto choice = take_value<std::uint8_t>(input);
    const Index commit_index = log_.get_commit_index();
    if (choice % 2 == 0) disk_.durable_index = log_.get_last_index();
    for (int count = choice / 2 % 8; count > 0; --count) run_cycle(0, {});
    std::vector<std::byte> frame = create_frame(input);
    edit_frame(frame, input);
    // The copy has no spare capacity, in which ASan would miss a read past the end.
    run_cycle(choice / 16 % 6, std::vector(frame));
    CHECK(log_.get_commit_index() >= commit_index && log_.get_commit_index() <= log_.get_last_index());
    ReplicaStatus status;
    raft_.fill_status(status);
  }

 private:
  void run_cycle(ReplicaId sender_id, const std::vector<std::byte>& frame) {
    raft_.begin_cycle(now_ns_ += kHeartbeatIntervalNs, disk_);
    if (raft_.handle_frame(sender_id, frame) == InputStatus::kRetry) {
      save_vote_state();
      raft_.handle_frame(sender_id, frame);
    }
    raft_.end_cycle();
    save_vote_state();
    ring_.release_entries(std::min(log_.get_commit_index(), disk_.durable_index));
  }

  void save_vote_state() {
    if (raft_.get_vote_state() != raft_.get_saved_state()) raft_.handle_state_saved(raft_.get_vote_state());
  }

  // Returns a frame that a correct peer could send now.
  std::vector<std::byte> create_frame(Bytes& input) const {
    const auto choice = take_value<std::uint8_t>(input);
    constexpr std::array kTypeNumbers{1, 2, 3, 4, 5, 6, 7, 8, 9, 13, 14, 15, 17, 19, 21, 33, 35, 36, 37};
    const auto type = static_cast<PeerMessageType>(kTypeNumbers.at(choice % kTypeNumbers.size()));
    const Term term = raft_.get_vote_state().term + (choice >= 192 ? 1 : 0);
    const PeerHeader header{.frame = make_frame_header(type, 0),
                            .term = term,
                            .incarnation_id = kIncarnationId,
                            .recovery_state = RecoveryState::kVerified,
                            .feature_level = kFeatureLevel};
    const Index last_index = log_.get_last_index();
    switch (type) {
      case PeerMessageType::kPreVoteRequest:
      case PeerMessageType::kVoteRequest:
        return encode_struct(VoteRequest{header, term + 1, log_.get_last_id()});
      case PeerMessageType::kPreVoteResponse:
        return encode_struct(VoteResponse{header, term + 1, kIncarnationId, now_ns_, VoteResult::kGranted});
      case PeerMessageType::kVoteResponse:
        return encode_struct(VoteResponse{header, term, kIncarnationId, now_ns_, VoteResult::kGranted});
      case PeerMessageType::kRelayRequest:
        return encode_struct(RelayRequest{header, 3, log_.get_commit_index(), log_.get_last_id()});
      case PeerMessageType::kRelayedEntries:
      case PeerMessageType::kAppendRequest:
      case PeerMessageType::kMissingEntries:
        return create_append_request(header, input);
      case PeerMessageType::kAppendResponse:
        return encode_struct(AppendResponse{header, last_request_.stream_id, 0, last_index, last_index});
      case PeerMessageType::kSettingsReport:
        return encode_struct(SettingsReport{header});
      case PeerMessageType::kClockNotice:
        return encode_struct(ClockNotice{header, {ClockSource::kLeader, term, now_ns_, now_ns_}});
      case PeerMessageType::kCommitNotice:
        return encode_struct(CommitNotice{header, ring_.get_entry_id(log_.get_commit_index())});
      case PeerMessageType::kPlacementNotice:
        return encode_struct(PlacementNotice{header, {{{.id = 2, .leader_priority = choice}}}});
      case PeerMessageType::kResultNotice:
        return encode_struct(ResultNotice{header, choice});
      case PeerMessageType::kSuccessorNotice:
        return encode_struct(SuccessorNotice{header, 1, kMinHandoverTimeoutNs});
      case PeerMessageType::kSilenceProbe:
        return encode_struct(SilenceProbe{header, 1, ring_.get_entry_id(log_.get_commit_index()), 1});
      case PeerMessageType::kSilenceResponse:
        return encode_struct(SilenceResponse{header, take_value<std::uint8_t>(input), 1, 1});
      case PeerMessageType::kDelayRequest:
      case PeerMessageType::kDelayResponse:
      case PeerMessageType::kCommitNoticeResponse:
      case PeerMessageType::kTimeoutNow:
        break;
    }
    return encode_struct(header);
  }

  // Its entry is edited before the checksums are computed.
  std::vector<std::byte> create_append_request(const PeerHeader& header, Bytes& input) const {
    const auto choice = take_value<std::uint8_t>(input);
    const Index commit_index = log_.get_commit_index();
    const EntryId previous_id = ring_.get_entry_id(choice % 4 == 0 ? commit_index : log_.get_last_index());
    const bool is_membership = choice >= 192;
    std::vector<std::byte> payload = is_membership ? encode_struct(membership_) : std::vector<std::byte>(choice * 8UL);
    edit_frame(payload, input);
    EntryHeader entry{.index = previous_id.index + 1,
                      .term = header.term,
                      .sequence = 1,
                      .payload_checksum = compute_payload_checksum(payload),
                      .commit_distance = static_cast<std::uint32_t>(previous_id.index + 1 - commit_index),
                      .payload_size_bytes = static_cast<std::uint16_t>(payload.size()),
                      .type = is_membership ? EntryType::kMembership : EntryType::kCommand};
    entry.checksum = compute_entry_checksum(entry, previous_id.checksum);
    std::vector<std::byte> frame = encode_struct(AppendRequest{header, previous_id, commit_index + choice % 3, 1});
    append_bytes(frame, view_bytes(entry));
    append_bytes(frame, payload);
    frame.resize(round_up(frame.size(), 8));
    return frame;
  }

  Arena arena_{kGibibyte};
  EntryRing ring_{arena_, 32 * kKibibyte};
  ReplicatedLog log_{ring_};
  Raft raft_{{.id = kLocalId,
              .heartbeat_interval_ns = kHeartbeatIntervalNs,
              .election_timeout_ns = 4 * kHeartbeatIntervalNs,
              .recovery_timeout_ns = 8 * kHeartbeatIntervalNs,
              .disk_stall_timeout_ns = 8 * kHeartbeatIntervalNs,
              .max_append_bytes = kMaxEntryBytes},
             log_,
             *this};
  Membership membership_;
  DiskState disk_;
  AppendRequest last_request_;
  Nanoseconds now_ns_ = 0;
};

void fuzz_peer_frames(Bytes input) {
  set_log_sink([](LogLevel /*level*/, std::string_view /*message*/) {});
  FuzzedReplica replica;
  try {
    while (!input.empty()) replica.run_step(input);
  } catch (const Error& error) {
    CHECK(std::string_view(error.what()).find("conflicts with") != std::string_view::npos);
  }
}

}  // namespace
}  // namespace flatlog

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  flatlog::fuzz_peer_frames(std::as_bytes(std::span(data, size)));
  return 0;
}
