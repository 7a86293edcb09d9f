// The queues between the sequencer and the other agents and tasks.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <limits>
#include <vector>

#include "base/counter.h"
#include "base/record_queue.h"
#include "base/seqlock.h"
#include "io/network.h"
#include "protocol/client_messages.h"
#include "protocol/entry.h"
#include "protocol/peer_messages.h"

namespace flatlog {

// What is needed to answer a request, or a run of commands with consecutive sequence numbers.
struct Requester {
  [[nodiscard]] bool is_datagram() const { return request_number != 0; }
  // On a connection, request_number_offset has kAcceptsLongResultFlag, and above it 1 + the index of a LongResult.
  [[nodiscard]] bool accepts_long_result() const { return !is_datagram() && request_number_offset != 0; }
  [[nodiscard]] bool has_long_result() const { return !is_datagram() && request_number_offset > 1; }
  [[nodiscard]] std::size_t get_long_result_index() const { return (request_number_offset / 2) - 1; }
  void set_long_result_index(std::size_t index) { request_number_offset += 2 * (index + 1); }

  std::uint64_t connection_token = 0;  // Or the id of the datagram channel.
  SessionId session_id = 0;
  Sequence sequence = 0;
  Nanoseconds read_time_ns = 0;
  std::uint32_t payload_checksum = 0;
  std::uint32_t append_delay_ns = 0;        // 0 unless this attempt appended an entry.
  std::uint32_t request_number = 0;         // In its datagram channel.
  std::uint16_t request_number_offset = 0;  // From PacketHeader::min_request_number.
  std::uint16_t remote_port = 0;            // Of its datagram.
  std::uint16_t channel_index = 0;          // Of its client agent.
  std::uint16_t request_count = 1;          // Above 1 only for a run.
  RequestType type{};
  std::uint8_t is_repeat = 0;       // Another copy of this datagram request may have been appended.
  std::uint8_t withheld_roles = 0;  // Of its connection.
};

// Followed by the request's payload, whose size the client agent has validated, or by a run; see command_run.h.
struct RequestRecord {
  Requester requester;
  std::uint64_t identity = 0;
  Sequence mark = 0;
  std::uint64_t connection_token = 0;  // For a datagram, of the connection that opened its channel.
  Nanoseconds wait_start_ns = 0;       // Since when it has waited for this node, other than by flow control.
};

// Followed by at most kMaxResultBytes for each reply, at multiples of 8 bytes. The replies have the same size, and
// consecutive sequence numbers and, unless those are 0, indexes. A reply whose header has a larger size is followed
// by a pointer to its LongResult instead.
struct ReplyRecord {
  std::uint64_t connection_token = 0;
  ReplyHeader header;  // Of the first.
  std::uint64_t reply_count = 1;
};

// Returns the value of a ReplyHeader delay field.
inline std::uint32_t get_delay_ns(Nanoseconds start_ns, Nanoseconds end_ns) {
  return std::clamp<Nanoseconds>(end_ns - start_ns, 1, std::numeric_limits<std::uint32_t>::max());
}

// Each request gets one reply, and the agent keeps at most get_max_outstanding unanswered, so the
// reply queue is never full.
struct ClientChannel {
  ClientChannel(Arena& arena, std::size_t queue_size_bytes, std::uint32_t channel_index)
      : index(channel_index), requests(arena, queue_size_bytes), replies(arena, 2 * queue_size_bytes) {}

  [[nodiscard]] std::size_t get_max_outstanding() const {
    return 2 * replies.get_max_record_bytes() / (sizeof(std::uint64_t) + sizeof(ReplyRecord) + kMaxResultBytes) - 2;
  }

  std::uint32_t index;  // Among the sequencer's channels.
  RecordQueue requests;
  RecordQueue replies;
};

// The value of ReplyHeader::request_interval. The sequencer writes it, and the agents that send replies read it.
struct alignas(kCacheLineBytes) SharedRequestInterval {
  std::atomic<std::uint16_t> code = 0;
  // Set by a client agent that has no room for a request, and cleared by the sequencer.
  alignas(kCacheLineBytes) std::atomic<bool> has_agent_overflow = false;
};

class ConnectionTable;
class SharedReplyQueue;

// The sequencer's side of the ClientService.
struct ClientQueues {
  std::vector<ClientChannel*> channels;
  std::vector<RecordQueue*> requests;  // Of the channels and of the datagram workers.
  ConnectionTable& connections;
  SharedReplyQueue& datagram_replies;
  SharedRequestInterval& request_interval;
  Counter& repeat_count;               // Further copies of datagram requests.
  std::size_t channel_slot_count = 0;  // Of the DatagramChannelTable.
};

// Followed by a frame. The agent completes an AppendRequest with the ring's entries up to last_index.
struct OutboundRecord {
  std::uint64_t peer_id = 0;
  Nanoseconds queued_ns = 0;
  std::uint64_t ring_generation = 0;
  Index last_index = 0;  // 0 if the frame is complete.
};

struct InboundRecord {
  enum class Event : std::uint32_t {
    kFrame,         // The frame follows.
    kLearnerFrame,  // The same, from a connection with a learner's certificate.
    kDisconnect,    // The peer or the network closed the connection that carries the peer's requests.
    kExit,          // The peer's host refused a connection.
  };

  ReplicaId peer_id = 0;
  Event event = Event::kFrame;
};

struct PeerTarget {
  ReplicaId id = 0;
  std::uint32_t is_dialed = 0;
  Address address;

  bool operator==(const PeerTarget&) const = default;
};

// The sequencer's side of one slot of the peer table.
struct PeerChannel {
  PeerChannel(Arena& arena, std::size_t queue_size_bytes)
      : requests(arena, queue_size_bytes), responses(arena, queue_size_bytes) {}

  RecordQueue requests;
  RecordQueue responses;
  Seqlock<PeerTarget> target;
  Seqlock<SuccessorNotice> successor_notice;  // The last one in `requests`.
  // An accepted connection, stored after the target that it belongs to. The agent takes ownership.
  std::atomic<Connection*> accepted = nullptr;
};

// From FetchTarget::submit_entries: the replica has discarded entries, because only a later snapshot can free its log.
struct SnapshotNeeded {};

// Committed entries and snapshots from the fetcher.
struct FetchChannel {
  enum class InstallStage : std::uint8_t {
    kIdle,
    kRequested,  // By the fetcher, after it set install_term and install_id.
    kGranted,    // The sequencer leaves the serving state alone until kLoaded.
    kAbandoned,  // The serving state is as before the grant. The sequencer then sets kIdle.
    kLoaded,     // The sequencer switches the log to the snapshot, and then sets kIdle.
  };

  FetchChannel(Arena& arena, std::size_t queue_size_bytes) : entries(arena, queue_size_bytes) {}

  RecordQueue entries;  // A Term, followed by entries.
  std::atomic<bool> is_fetch_needed = false;
  std::atomic<bool> has_rejected_entries = false;
  std::atomic<bool> needs_snapshot = false;  // See SnapshotNeeded.
  std::atomic<InstallStage> install_stage = InstallStage::kIdle;
  Term install_term = 0;
  EntryId install_id;
};

}  // namespace flatlog
