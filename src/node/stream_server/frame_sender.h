#pragma once

#include <array>
#include <memory>
#include <vector>

#include "node/stream_server/consumer.h"

namespace flatlog {

// Builds a consumer's next frame from the ring, the log or the snapshot, and sends it. For one Task.
// Precondition of each send: Consumer::poll_connection returned true in this round.
class FrameSender {
 public:
  enum class RingResult : std::uint8_t { kSent, kNothingToSend, kEvicted };

  explicit FrameSender(const ReplicaView& replica);

  // Returns the heap memory that the consumers of a node can make it use.
  static std::size_t compute_max_heap_bytes(const Config& config);

  // Does not block. Consumers at the same index in the same round share one copy.
  RingResult send_from_ring(const StreamRound& round, Consumer& consumer);

  // These block in disk reads.
  void send_from_log(const StreamRound& round, Consumer& consumer);
  void send_uncommitted_entries(const StreamRound& round, Consumer& consumer);
  // Returns false if the download waits for the StateAuditor.
  bool send_from_snapshot(const StreamRound& round, Consumer& consumer);
  void send_salvaged_entries(const StreamRound& round, Consumer& consumer);

 private:
  // Only this many subscribers, and as many nodes, keep disk blocks in memory between their frames.
  static constexpr std::size_t kCacheSlotCount = 4;
  // A consumer loses its slot to one that reads this often while it does not read. That amortizes the lost read-ahead.
  static constexpr std::size_t kEvictionReadCount = 32;

  struct CacheSlot {
    std::weak_ptr<LogReader> reader;
    ConsumerCursor* cursor = nullptr;  // The owner of `reader`, valid until that expires.
  };
  using CacheSlots = std::array<CacheSlot, kCacheSlotCount>;

  // The entries in buffer_.
  struct RingCopy {
    Index first_index = 0;
    Index commit_index = 0;
    EntryRing::Copy copy;
  };

  MutableBytes get_payload_buffer(const Consumer& consumer);
  void send_buffer(const StreamRound& round, Consumer& consumer, StreamFrameType type, std::size_t payload_size_bytes);
  void send_entries(const StreamRound& round, Consumer& consumer, const EntryRing::Copy& copy);
  // Moves as many of the cursor's log_entries as fit into the payload buffer.
  EntryRing::Copy take_log_entries(Consumer& consumer);
  static void evict_idle_reader(CacheSlots& slots, Nanoseconds min_read_time_ns);
  void open_log_reader(const StreamRound& round, Consumer& consumer);
  bool read_log(const StreamRound& round, Consumer& consumer);
  bool send_snapshot_data(const StreamRound& round, Consumer& consumer);
  void open_snapshot(const StreamRound& round, Consumer& consumer);

  ReplicaView replica_;
  std::vector<std::byte> buffer_;
  RingCopy ring_copy_;
  CacheSlots node_slots_;
  CacheSlots subscriber_slots_;
  // Until this time, nodes that have the entries up to exemption_index_ do not wait for the StateAuditor.
  Nanoseconds exemption_end_ns_ = 0;
  Index exemption_index_ = 0;
};

}  // namespace flatlog
