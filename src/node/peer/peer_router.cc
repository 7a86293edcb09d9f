#include "node/peer/peer_router.h"

namespace flatlog {
namespace {

constexpr std::size_t kMaxFramesPerQueue = 64;
constexpr std::size_t kMaxBytesPerQueue = 128 * kKibibyte;
// A peer's queues hold frame headers but no entries, so they are this fraction of queue_size_bytes.
constexpr std::size_t kQueueSizeDivisor = 16;

}  // namespace

PeerRouter::PeerRouter(const ReplicaView& replica, Arena& arena)
    : replica_(replica), listener_(replica.network.create_listener(std::array{Channel::kPeer})) {
  for (std::size_t index = 0; index + 1 < kPeerSlotCount; ++index) {
    channels_.push_back(std::make_unique<PeerChannel>(arena, replica.config.queue_size_bytes / kQueueSizeDivisor));
  }
}

std::size_t PeerRouter::receive_frames(Raft& raft, StallRecorder& stalls, Nanoseconds now_ns) {
  now_ns_ = now_ns;
  std::size_t work_count = 0;
  for (RecordQueue* queue : inbound_queues_) {
    for (std::size_t count = 0, size_bytes = 0; count < kMaxFramesPerQueue && size_bytes < kMaxBytesPerQueue; ++count) {
      const Bytes record = queue->peek_record();
      if (record.empty()) break;
      const auto [sender_id, event] = load_struct<InboundRecord>(record);
      const Bytes frame = record.subspan(sizeof(InboundRecord));
      const auto certificate =
          event == InboundRecord::Event::kLearnerFrame ? SenderCertificate::kLearner : SenderCertificate::kUnrestricted;
      if (event == InboundRecord::Event::kDisconnect) {
        raft.handle_peer_disconnect(sender_id);
      } else if (event == InboundRecord::Event::kExit) {
        raft.handle_peer_exit(sender_id);
      } else if (is_delay_frame(frame)) {
        stalls.handle_frame(sender_id, frame, now_ns);
      } else if (raft.handle_frame(sender_id, frame, certificate) == InputStatus::kRetry) {
        break;
      }
      queue->pop_record();
      size_bytes += record.size();
      ++work_count;
    }
    queue->release_records();
  }
  return work_count;
}

bool PeerRouter::queue_frame(std::size_t slot_index, ReplicaId id, Bytes frame, Index last_index) {
  PeerChannel& channel = *channels_[slot_index];
  const std::uint16_t type = load_struct<FrameHeader>(frame).type;
  const OutboundRecord record{id, now_ns_, replica_.ring.get_generation(), last_index};
  if (PeerMessageType{type} == PeerMessageType::kSuccessorNotice)
    channel.successor_notice.store(load_struct<SuccessorNotice>(frame));
  // The connection for responses has no backlog of entries.
  if (PeerMessageType{type} == PeerMessageType::kTimeoutNow && channel.responses.push_record(record, frame))
    ++queued_count_;
  if (!(is_response(type) ? channel.responses : channel.requests).push_record(record, frame)) return false;
  ++queued_count_;
  return true;
}

std::size_t PeerRouter::publish_frames(Raft& raft, const Membership& membership) {
  PeerTable& peers = raft.get_peers();
  ConnectionPointer connection = listener_->accept_connection();
  const ReplicaId remote_id = connection == nullptr ? 0 : connection->get_info().remote_id;
  const Peer* accepted_peer =
      remote_id != 0 && is_other_replica(remote_id, membership) ? &peers.get_or_add_peer(remote_id) : nullptr;
  if (peers.get_version() != peer_table_version_) update_targets(peers, membership);
  if (accepted_peer != nullptr) {
    connection.reset(channels_[peers.get_slot_index(*accepted_peer)]->accepted.exchange(connection.release()));
    ++queued_count_;
  }
  if (queued_count_ == 0) return 0;
  for (const auto& channel : channels_) {
    channel->requests.publish_records();
    channel->responses.publish_records();
  }
  return std::exchange(queued_count_, 0);
}

// An observer's certificate from before 0.3 has the same role as a replica's, so only cluster.toml identifies it.
bool PeerRouter::is_other_replica(ReplicaId id, const Membership& membership) const {
  const auto is_observer = [id](const NodeConfig& node) { return node.id == id && node.is_observer; };
  return id != replica_.id &&
         (membership.find_member(id) != nullptr || std::ranges::none_of(replica_.config.nodes, is_observer));
}

void PeerRouter::update_targets(const PeerTable& peers, const Membership& membership) {
  peer_table_version_ = peers.get_version();
  const bool is_observer = replica_.config.get_node(replica_.id).is_observer;
  for (const Peer& peer : peers.get_remote_slots()) {
    PeerTarget target{.id = peer.id};
    if (const Member* member = membership.find_member(peer.id); member != nullptr && !is_observer) {
      target = {peer.id, 1, replica_.config.get_address(*member)};
    }
    Seqlock<PeerTarget>& published = channels_[peers.get_slot_index(peer)]->target;
    if (published.load() == target) continue;
    published.store(target);
    ++queued_count_;
  }
}

}  // namespace flatlog
