#pragma once

#include <memory>

#include "base/agent.h"
#include "io/packet_batch.h"
#include "node/channels.h"
#include "node/frontend/datagram_channel_table.h"
#include "node/frontend/reply_counters.h"
#include "node/frontend/shared_reply_queue.h"
#include "node/frontend/socket_read_time.h"
#include "node/replica_view.h"

namespace flatlog {

// What all workers of a replica share. It outlives them.
struct DatagramService {
  DatagramSockets& sockets;  // One per worker.
  DatagramChannelTable& channels;
  SharedReplyQueue& replies;
  const SharedRequestInterval& request_interval;
  std::span<SocketReadTime> read_times;  // By socket.
};

// Authenticates and validates request datagrams, and sends reply datagrams. Workers are interchangeable: each reads
// any socket and sends any reply, one at a time unless there is a backlog. So one that stalls delays only what it
// holds.
class DatagramWorker final : public Agent {
 public:
  DatagramWorker(const ReplicaView& replica, const DatagramService& service, std::size_t worker_index, Arena& arena);

  std::size_t poll(Nanoseconds now_ns) override;
  // Each further worker is woken only for replies that take longer to send than its wake-up.
  [[nodiscard]] bool has_queued_input() const override { return service_.replies.count_waiting() > 8 * index_; }
  [[nodiscard]] int get_wait_descriptor() const override { return service_.sockets.get_wait_descriptor(index_); }

  [[nodiscard]] RecordQueue& get_request_queue() { return requests_; }
  [[nodiscard]] const ReplyCounters& get_reply_counters() const { return reply_counters_; }
  [[nodiscard]] std::uint64_t get_request_count() const { return request_count_.get(); }

 private:
  std::size_t receive_requests(std::size_t socket_index, Nanoseconds now_ns);
  std::size_t receive_from_other_socket(bool is_idle, Nanoseconds now_ns);
  void handle_packet(const Datagram& packet, std::size_t datagram_size_bytes);
  void forward_request(const DatagramChannelInfo& channel, const PacketHeader& header, const Datagram& datagram,
                       Bytes frame);

  // Sends as many as were just received, so that a saturated worker's queue is in its socket, where it is measured.
  std::size_t send_replies();
  // Packs the first of `replies` and those that follow for the same client. Returns their count.
  std::size_t queue_replies(std::span<DatagramReply> replies, Nanoseconds now_ns);
  void queue_packet(const DatagramChannelInfo& channel, std::uint16_t remote_port, std::size_t body_size_bytes);
  void flush_packets();

  Clock& clock_;
  DatagramService service_;
  const std::size_t index_;
  std::unique_ptr<PacketCipher> cipher_;
  RecordQueue requests_;
  std::span<BundleBuffer> input_buffers_;
  std::span<DatagramReply> replies_;
  std::array<Datagram, kMaxDatagramBatch> input_;
  PacketBatch<kMaxDatagramBatch>& output_;
  std::size_t received_count_ = 0;  // Requests since the last send_replies.
  std::uint64_t packet_number_;     // Its top byte is index_, so that no two workers use one nonce.
  Nanoseconds next_scan_ns_ = 0;    // When a busy worker next looks at the other sockets.
  ReplyCounters reply_counters_;
  Counter request_count_;  // Commands and queries.
};

}  // namespace flatlog
