#include "node/frontend/datagram_worker.h"

namespace flatlog {
namespace {

// A socket whose datagrams have waited this long has a backlog.
constexpr Nanoseconds kBacklogAgeNs = 30 * kMicrosecond;
// It is then read in batches of one datagram for each such time, which is about what a saturated socket has queued.
constexpr Nanoseconds kAgePerDatagramNs = 8 * kMicrosecond;
// An idle worker reads a socket that has not been read for this long, which is about the time of one send. Polling the
// other sockets all the time would contend for their locks and reference counts in the kernel.
constexpr Nanoseconds kSocketTimeoutNs = 6 * kMicrosecond;
// A busy worker reads a socket that is this far behind its own.
constexpr Nanoseconds kMaxSocketLagNs = 150 * kMicrosecond;
// Replies have a backlog when each worker has this many waiting.
constexpr std::size_t kBacklogReplyCount = 2;
constexpr std::size_t kMaxRepliesPerPoll = 256;
constexpr unsigned kWorkerIndexShift = 56;

}  // namespace

DatagramWorker::DatagramWorker(const ReplicaView& replica, const DatagramService& service, std::size_t worker_index,
                               Arena& arena)
    : clock_(replica.clock),
      service_(service),
      index_(worker_index),
      cipher_(replica.network.create_packet_cipher()),
      requests_(arena, replica.config.queue_size_bytes),
      input_buffers_(arena.allocate_array<BundleBuffer>(kMaxDatagramBatch)),
      replies_(arena.allocate_array<DatagramReply>(kMaxRepliesPerPoll)),
      output_(arena.allocate_array<PacketBatch<kMaxDatagramBatch>>(1).front()),
      packet_number_(std::uint64_t{worker_index} << kWorkerIndexShift) {}

std::size_t DatagramWorker::poll(Nanoseconds now_ns) {
  const std::size_t own_count = receive_requests(index_, now_ns);
  std::size_t reply_count = send_replies();
  std::size_t other_count = receive_from_other_socket(own_count + reply_count == 0, now_ns);
  // A second batch leaves less of a saturated thread's time to the fixed costs of its other agents.
  if (other_count == 0 && own_count == kMaxDatagramBatch) other_count = receive_requests(index_, now_ns);
  if (received_count_ > 1) reply_count += send_replies();
  received_count_ = 0;
  return own_count + other_count + reply_count;
}

// Reading another worker's socket moves its state to this CPU, and contends for its locks. The shared replies balance
// the load, so a busy worker does that only for a socket that is far behind its own.
std::size_t DatagramWorker::receive_from_other_socket(bool is_idle, Nanoseconds now_ns) {
  const std::span<SocketReadTime> read_times = service_.read_times;
  if (!is_idle && now_ns < next_scan_ns_) return 0;
  next_scan_ns_ = now_ns + kMaxSocketLagNs / 3;
  const Nanoseconds own_time_ns = read_times[index_].backlog_time_ns.load(std::memory_order_relaxed);
  // The kernel assigns sockets by source port, so with few gateway processes one socket may need every worker.
  const Nanoseconds limit_ns = (own_time_ns == 0 ? now_ns : own_time_ns) - kMaxSocketLagNs;
  const std::optional<std::size_t> oldest_index = find_oldest_socket(read_times, index_, limit_ns);
  std::size_t count = oldest_index ? receive_requests(*oldest_index, now_ns) : 0;
  for (std::size_t step = 1; is_idle && count == 0 && step < read_times.size(); ++step) {
    const std::size_t socket_index = (index_ + step) % read_times.size();
    if (read_times[socket_index].get_oldest_arrival_ns() < now_ns - kSocketTimeoutNs)
      count = receive_requests(socket_index, now_ns);
  }
  if (count > 0) next_scan_ns_ = 0;
  return count;
}

std::size_t DatagramWorker::receive_requests(std::size_t socket_index, Nanoseconds now_ns) {
  std::atomic<Nanoseconds>& read_time_ns = service_.read_times[socket_index].time_ns;
  if (now_ns - read_time_ns.load(std::memory_order_relaxed) > kSocketTimeoutNs / 3) {
    read_time_ns.store(now_ns, std::memory_order_relaxed);
  }
  std::atomic<Nanoseconds>& backlog_time_ns = service_.read_times[socket_index].backlog_time_ns;
  // Without a backlog, a worker that stalls holds only one datagram.
  const Nanoseconds previous_time_ns = backlog_time_ns.load(std::memory_order_relaxed);
  const auto batch_size =
      previous_time_ns == 0 ? 1 : std::max<Nanoseconds>(now_ns - previous_time_ns, 0) / kAgePerDatagramNs + 1;
  const std::span<Datagram> batch = std::span(input_).first(std::min<std::size_t>(batch_size, kMaxDatagramBatch));
  for (std::size_t index = 0; index < batch.size(); ++index) batch[index] = {input_buffers_[index]};
  const std::size_t count = service_.sockets.receive_datagrams(socket_index, batch);
  for (const Datagram& datagram : batch.first(count)) {
    visit_packets(datagram, [this](const Datagram& packet) {
      service_.channels.prefetch_channel(load_struct<PacketHeader>(packet.bytes).channel_id);
    });
  }
  for (Datagram& datagram : batch.first(count)) {
    if (datagram.arrival_time_ns == 0) datagram.arrival_time_ns = now_ns;
    visit_packets(datagram, [&](const Datagram& packet) { handle_packet(packet, datagram.bytes.size()); });
  }
  requests_.publish_records();
  flush_packets();
  const bool has_backlog = count == batch.size() && now_ns - batch.back().arrival_time_ns > kBacklogAgeNs;
  if (has_backlog || previous_time_ns != 0) {
    backlog_time_ns.store(has_backlog ? batch.back().arrival_time_ns : 0, std::memory_order_relaxed);
  }
  return count;
}

// Nothing answers a packet that is not authentic, is a replay, or comes from another host than its connection.
void DatagramWorker::handle_packet(const Datagram& packet, std::size_t datagram_size_bytes) {
  const auto header = load_struct<PacketHeader>(packet.bytes);
  if (header.min_request_number == 0 || header.min_request_number >= kChannelNumberLimit) return;
  const std::optional<DatagramChannelInfo> channel = service_.channels.find_channel(header.channel_id);
  if (!channel || channel->remote_host != packet.remote.host) return;
  std::optional<Bytes> body = open_packet(cipher_.get(), channel->keys.receiving, packet.bytes);
  if (!body || !service_.channels.accept_packet_number(header.channel_id, header.packet_number)) return;
  service_.channels.record_datagram_size(header.channel_id, datagram_size_bytes);
  Bytes frame = take_packet_frame(*body, sizeof(RequestHeader), kMaxRequestBytes);
  if (frame.empty()) return queue_packet(*channel, packet.remote.port, 0);
  for (; !frame.empty(); frame = take_packet_frame(*body, sizeof(RequestHeader), kMaxRequestBytes)) {
    forward_request(*channel, header, packet, frame);
  }
}

// Only the sequencer refuses a request, because only it knows whether another copy was appended. A request that does
// not fit in the queue is therefore dropped, and its client sends it again.
void DatagramWorker::forward_request(const DatagramChannelInfo& channel, const PacketHeader& header,
                                     const Datagram& datagram, Bytes frame) {
  const auto request = load_struct<RequestHeader>(frame);
  const RequestType type{request.frame.type};
  if ((type != RequestType::kCommand && type != RequestType::kQuery) || request.frame.reserved >= kMaxRequestSpan) {
    return;
  }
  request_count_.add();
  ++received_count_;
  const Bytes payload = frame.subspan(sizeof(RequestHeader));
  auto* record = requests_.emplace_record<RequestRecord>(payload);
  if (record == nullptr) return;
  *record = {{.connection_token = channel.channel_id,
              .session_id = request.session_id,
              .sequence = request.sequence,
              .read_time_ns = datagram.arrival_time_ns,
              .payload_checksum = compute_payload_checksum(payload),
              .request_number = header.min_request_number + request.frame.reserved,
              .request_number_offset = request.frame.reserved,
              .remote_port = datagram.remote.port,
              .type = type,
              .withheld_roles = channel.withheld_roles},
             channel.identity,
             request.mark,
             channel.connection_token,
             datagram.arrival_time_ns};
}

std::size_t DatagramWorker::send_replies() {
  const std::size_t count = service_.replies.take_replies(replies_, kBacklogReplyCount * service_.read_times.size(),
                                                          std::exchange(received_count_, 0));
  if (count == 0) return 0;
  std::span<DatagramReply> replies = replies_.first(count);
  for (const DatagramReply& reply : replies) service_.channels.prefetch_channel(reply.channel_id);
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  while (!replies.empty()) replies = replies.subspan(queue_replies(replies, now_ns));
  flush_packets();
  return count;
}

std::size_t DatagramWorker::queue_replies(std::span<DatagramReply> replies, Nanoseconds now_ns) {
  const DatagramReply& first = replies.front();
  const MutableBytes body = output_.get_next_body();
  std::size_t count = 0;
  std::size_t size_bytes = 0;
  for (DatagramReply& reply : replies) {
    ReplyHeader& header = reply.header;
    if (reply.channel_id != first.channel_id || reply.remote_port != first.remote_port ||
        size_bytes + header.frame.size_bytes > body.size()) {
      break;
    }
    header.send_delay_ns = get_delay_ns(header.read_time_ns, now_ns);
    header.request_interval = service_.request_interval.code.load(std::memory_order_relaxed);
    reply_counters_.count_reply(header);
    copy_bytes(body.subspan(size_bytes), reply.get_frame());
    size_bytes += header.frame.size_bytes;
    ++count;
  }
  if (const std::optional<DatagramChannelInfo> channel = service_.channels.find_channel(first.channel_id)) {
    queue_packet(*channel, first.remote_port, size_bytes);
  }
  return count;
}

void DatagramWorker::queue_packet(const DatagramChannelInfo& channel, std::uint16_t remote_port,
                                  std::size_t body_size_bytes) {
  const PacketHeader header{.channel_id = channel.channel_id,
                            .packet_number = ++packet_number_,
                            .client_token = channel.client_token,
                            .min_request_number = channel.flags};
  output_.add_packet({{channel.remote_host, remote_port},
                      channel.local_host,
                      (channel.flags & kAcceptsBundlesFlag) != 0,
                      service_.channels.get_max_bundle_bytes(channel.channel_id)},
                     cipher_.get(), channel.keys.sending, header, body_size_bytes);
  if (output_.is_full()) flush_packets();
}

void DatagramWorker::flush_packets() {
  if (!output_.is_empty()) service_.sockets.send_datagrams(index_, output_.take_datagrams());
}

}  // namespace flatlog
