#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/agent.h"
#include "base/counter.h"
#include "base/fixed_queue.h"
#include "node/command_run.h"
#include "node/frontend/connection_table.h"
#include "node/frontend/datagram_channel_table.h"
#include "node/frontend/excess_connections.h"
#include "node/frontend/flow_control.h"
#include "node/frontend/output_pool.h"
#include "node/frontend/reply_counters.h"
#include "node/frontend/socket_wait_estimator.h"
#include "node/frontend/watcher_set.h"
#include "node/replica_view.h"
#include "node/status_source.h"

namespace flatlog {

// Reads and validates the requests of a share of the client and admin connections, and sends their
// replies. It answers by itself whatever needs no sequencer.
class ClientAgent final : public Agent {
 public:
  // What all client agents of a replica share. It outlives them.
  struct SharedParts {
    const StatusSource& status;
    ConnectionTable& connections;              // Has Limits::get_slot_count slots for each agent.
    std::atomic<std::size_t>& admitted_count;  // The client connections that count toward Config::max_connections.
    std::atomic<std::size_t>& active_count;    // The connections that have just sent a request.
    SharedRequestInterval& request_interval;
    DatagramChannelTable* datagram_channels = nullptr;  // Has the same slots. Null without UDP.
    std::function<std::uint64_t()> count_datagram_requests = [] { return 0; };
    std::string shared_keys;  // The reply to kGetSharedKeys.
  };

  // The connections of one agent.
  struct Limits {
    static constexpr std::size_t kAdminCount = 8;  // Further admin connections take the slots of excess ones.

    [[nodiscard]] std::size_t get_slot_count() const { return admitted_count + excess_count + kAdminCount; }

    std::size_t admitted_count = 0;
    std::size_t excess_count = 0;
  };

  ClientAgent(const ReplicaView& replica, const SharedParts& shared, const Limits& limits, std::uint32_t agent_index,
              Arena& arena);

  std::size_t poll(Nanoseconds now_ns) override;
  [[nodiscard]] bool has_work(Nanoseconds now_ns) const override;
  [[nodiscard]] bool has_queued_input() const override { return channel_.replies.has_records(); }
  [[nodiscard]] int get_wait_descriptor() const override { return poller_->get_wait_descriptor(); }

  [[nodiscard]] ClientChannel& get_channel() { return channel_; }
  [[nodiscard]] const ReplyCounters& get_reply_counters() const { return reply_counters_; }
  [[nodiscard]] std::uint64_t get_request_count() const { return request_count_.get(); }
  [[nodiscard]] std::size_t get_connection_count() const { return connection_count_.load(std::memory_order_relaxed); }

 private:
  struct Slot {
    ConnectionPointer connection;
    std::uint64_t identity = 0;
    OutputPool::Buffer output;
    std::uint64_t token = 0;  // In the ConnectionTable. 0 after the close, so that a late reply reaches nobody.
    std::uint32_t partial_size_bytes = 0;
    ConnectionLoad load;
    Nanoseconds last_read_ns = 0;
    bool is_paused = false;  // Not in the poller, because of flow control.
    bool is_admin = false;
    bool lacks_client_role = false;  // It may send no command, query or session request.
    std::uint8_t withheld_roles = 0;
    bool is_admitted = false;  // Any other client connection gets kBusy for the requests that need a leader.
    bool is_queued = false;    // In ready_slots_ or blocked_slots_.
    bool has_datagram_channel = false;
    bool accepts_revocations = false;
    bool is_notice_due = false;  // The notice has changed since the last one in `output`.
    Sequence watch_sequence = 0;
    Nanoseconds channel_budget_time_ns = 0;  // When its token bucket for opening datagram channels is full again.
  };

  [[nodiscard]] std::uint32_t get_index(const Slot& slot) const { return &slot - slots_.data(); }
  [[nodiscard]] std::size_t get_channel_slot_index(const Slot& slot) const {
    return channel_.index * slots_.size() + get_index(slot);
  }
  // Returns the number by which the limits of a poll's reads and sends are multiplied.
  [[nodiscard]] std::size_t get_group_factor() const;
  Slot* find_slot(std::uint64_t token);

  std::size_t accept_connection(Nanoseconds now_ns);
  bool admit_connection(Slot& slot);
  // Closes connections above max_connections until a new connection fits.
  void make_room_for_connection(Nanoseconds now_ns);
  void update_listener();
  void close_connection(Slot& slot);
  std::size_t refresh_notice(Nanoseconds now_ns);
  void queue_notice(Slot& slot);
  void answer_watch_request(Slot& slot, const RequestHeader& request);

  std::size_t read_requests(Nanoseconds now_ns);
  void read_connection(Slot& slot);
  void handle_request(Slot& slot, Bytes frame);
  void answer_stalls_request(Slot& slot, const RequestHeader& request, const StallsRequest& payload);
  void answer_revocations_request(Slot& slot, const RequestHeader& request, std::size_t skipped_count);
  void open_datagram_channel(Slot& slot, const RequestHeader& request, Bytes payload);
  void forward_request(Slot& slot, const RequestHeader& request, Bytes payload);
  void answer_request(Slot& slot, const RequestHeader& request, Status status, Reason reason, Bytes payload = {});

  std::size_t collect_replies();
  // `payloads` is as after a ReplyRecord.
  void queue_replies(Slot& slot, ReplyHeader header, Bytes payloads, std::size_t reply_count);
  // Returns the slot with the most output.
  Slot& find_slowest_slot(Slot& replying_slot);
  void queue_long_result(Slot& slot, ReplyHeader header, Bytes result);
  void schedule_send(Slot& slot);
  std::size_t send_replies(Nanoseconds now_ns);
  // Returns false if the connection did not accept everything that it was offered.
  bool send_output(Slot& slot);

  ReplicaView replica_;
  SharedParts shared_;
  const Limits limits_;
  std::atomic<std::size_t> connection_count_ = 0;
  ExcessConnections excess_;  // Client connections that are not admitted.
  ClientChannel channel_;
  RequestWriter requests_{channel_.requests};
  FlowControl flow_control_;
  SocketWaitEstimator socket_wait_;
  OutputPool output_pool_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Poller> poller_;
  std::vector<Slot> slots_;
  std::span<std::array<std::byte, kMaxRequestBytes>> partial_frames_;
  FixedQueue<std::uint32_t> free_slots_;
  FixedQueue<std::uint32_t> ready_slots_;    // Have output.
  FixedQueue<std::uint32_t> blocked_slots_;  // Have output that the socket did not accept.
  WatcherSet watchers_;
  MutableBytes input_buffer_;
  MutableBytes output_buffer_;
  LeaderNotice notice_;
  NodeRevocations revocations_;
  Nanoseconds notice_time_ns_ = kNoDeadline;  // When the watchers get it.
  std::uint64_t notice_version_ = 0;
  bool has_read_backlog_ = false;       // The last poll read kMaxReadsPerPoll connections.
  std::uint16_t request_interval_ = 0;  // The leader's, at the start of this poll.
  Nanoseconds wait_start_ns_ = 0;       // Of the requests that are being read.
  Nanoseconds read_time_ns_ = 0;
  Nanoseconds next_retry_ns_ = 0;
  Nanoseconds next_warning_ns_ = 0;
  ReplyCounters reply_counters_;
  Counter request_count_;                                               // Commands and queries.
  alignas(kCacheLineBytes) std::atomic<Nanoseconds> next_poll_ns_ = 0;  // For has_work.
};

}  // namespace flatlog
