#include "node/peer/peer_agent.h"

#include <algorithm>
#include <cstring>

#include "base/logging.h"
#include "protocol/packed_entries.h"

namespace flatlog {
namespace {

constexpr std::size_t kBufferBytes = 2 * kMaxPeerFrameBytes;
// Small enough to stay in the cache. The socket buffers hold any backlog.
constexpr std::size_t kInboundQueueBytes = 4 * kMaxPeerFrameBytes;
// The interval between failed dials doubles within these multiples of the heartbeat interval.
constexpr int kMinDialIntervalDivisor = 16;
constexpr int kMaxDialIntervalFactor = 10;
// Without a Poller, a stream is read in every poll until it has had no input for this many heartbeat
// intervals, and from then on once per kIdleReadIntervalNs.
constexpr int kActiveHeartbeatCount = 4;
constexpr Nanoseconds kIdleReadIntervalNs = 100 * kMicrosecond;
// While entries commit, no election is near, and these reads would delay the leader's frames.
constexpr Nanoseconds kLoadedIdleReadIntervalNs = 500 * kMicrosecond;
// After this many successive frames in datagrams, the connection is read only once per interval, or when a datagram
// waits for it.
constexpr std::uint64_t kMinDatagramRunLength = 16;
constexpr Nanoseconds kConnectionReadIntervalNs = 100 * kMicrosecond;
constexpr int kProbeIntervalDivisor = 4;  // Of the recovery timeout.
constexpr Nanoseconds kWarningIntervalNs = 10 * kSecond;
// A receiver waits for a whole frame, and for a whole batch with a checksum. On a slow link, that counts as silence.
constexpr std::size_t kMaxMergedBytes = 8 * kKibibyte;

// Packing costs more time than it saves where bytes cross no link.
bool is_loopback(Connection& connection) {
  constexpr std::size_t kLoopbackMtuBytes = 65'535;
  const DatagramSockets* socket = connection.get_datagram_socket();
  return socket == nullptr || socket->get_route_mtu_bytes() >= kLoopbackMtuBytes;
}

bool can_extend_batch(std::size_t size_bytes, bool has_checksum) {
  return has_checksum ? size_bytes < kMaxMergedBytes : size_bytes + kMaxPeerFrameBytes <= kBufferBytes;
}

// Under load a batch has a request for every one or two entries, and their headers would take a quarter of it.
// If `next`, which follows `previous` in memory, continues it, makes `previous` carry both and returns true.
bool merge_append_requests(MutableBytes& previous, Index previous_last_index, Bytes next) {
  const auto is_append = [](Bytes frame) {
    return !frame.empty() && get_entries_offset(load_struct<FrameHeader>(frame).type) != 0;
  };
  if (!is_append(previous) || !is_append(next) || previous.size() + next.size() > kMaxMergedBytes) return false;
  const auto first = load_struct<AppendRequest>(previous);
  auto merged = load_struct<AppendRequest>(next);
  const Index last_index = std::max(first.previous_id.index, previous_last_index);
  // A leader never replaces an entry, so within one term the index identifies it.
  if (merged.header.frame.type != first.header.frame.type || merged.header.term != first.header.term ||
      merged.stream_id != first.stream_id || merged.previous_id.index != last_index) {
    return false;
  }
  const Bytes added = next.subspan(sizeof(merged));
  std::memmove(previous.data() + previous.size(), added.data(), added.size());
  previous = {previous.data(), previous.size() + added.size()};
  merged.header.frame.size_bytes = previous.size();
  merged.previous_id = first.previous_id;
  store_struct(previous, merged);
  return true;
}

}  // namespace

PeerAgent::PeerAgent(const ReplicaView& replica, std::span<PeerChannel* const> channels, bool is_spinning,
                     std::uint64_t random_seed, Arena& arena)
    : replica_(replica),
      inbound_(arena, kInboundQueueBytes),
      repeated_notices_(arena, kKibibyte),
      poller_(is_spinning ? nullptr : replica.network.create_poller()),
      cipher_(replica.network.create_packet_cipher()),
      sends_checksums_(replica.config.insecure && !replica.config.tls.is_enabled),
      unpacked_output_(arena.allocate_array<std::byte>(kBufferBytes)),
      random_(random_seed) {
  const MutableBytes packet_buffer = arena.allocate_array<std::byte>(kFragmentBufferBytes);
  const auto make_stream = [&](RecordQueue& queue) {
    return Stream{.queue = &queue,
                  .datagrams = &datagram_paths_.emplace_back(cipher_.get(), replica.config.heartbeat_interval_ns,
                                                             packet_buffer, arena, sends_checksums_),
                  .input = arena.allocate_array<std::byte>(kBufferBytes),
                  .output = arena.allocate_array<std::byte>(kBufferBytes)};
  };
  for (PeerChannel* channel : channels) {
    links_.push_back({.channel = channel,
                      .dialer = replica.network.create_dialer(),
                      .dialed = make_stream(channel->requests),
                      .accepted = make_stream(channel->responses)});
  }
}

PeerAgent::~PeerAgent() {
  for (const Link& link : links_) ConnectionPointer{link.channel->accepted.exchange(nullptr)}.reset();
}

std::size_t PeerAgent::poll(Nanoseconds now_ns) {
  now_ns_ = now_ns;
  const InjectedFaults& faults = replica_.published.faults;
  if (const std::uint64_t version = faults.get_version(); version != faults_version_) {
    faults_version_ = version;
    faults_ = faults.load();
  }
  std::size_t work_count = 0;
  for (Link& link : links_) {
    work_count += maintain_link(link);
    if (link.target.id == 0) continue;
    for (Stream* stream : {&link.dialed, &link.accepted}) {
      if (stream->is_notice_due && stream->unsent.empty()) send_process_notice(link, *stream);
      const std::size_t send_count = send_frames(link, *stream->queue, select_connected_stream(link, *stream));
      work_count += send_count;
      if (stream == &link.dialed && replica_.config.handover_timeout_ns != 0) repeat_successor_notice(link, send_count);
      if (now_ns < stream->active_until_ns || stream->datagrams->has_unsent_copies())
        stream->datagrams->send_due_ping(now_ns);
      if (stream->has_undelivered_input) work_count += deliver_frames(link, *stream);
      // A send takes microseconds, so acknowledgements that arrived meanwhile do not wait for the next one.
      if (send_count > 0 && poller_ == nullptr) work_count += read_due_streams();
    }
  }
  work_count += poller_ == nullptr ? read_due_streams() : read_ready_streams();
  inbound_.publish_records();
  pauses_.record_poll(now_ns, work_count);
  return work_count;
}

// A host stalls single threads far more often than it freezes, and a handover would cost more than such a stall. So
// while the leader's sequencer sends nothing, this thread shows for a limited time that the process is running.
void PeerAgent::repeat_successor_notice(Link& link, std::size_t send_count) {
  if (send_count == 0 && now_ns_ < link.next_repeat_ns) return;
  const Config& config = replica_.config;
  link.next_repeat_ns = now_ns_ + config.handover_timeout_ns / 3;
  if (send_count > 0) link.last_request_ns = now_ns_;
  if (send_count > 0 || now_ns_ - link.last_request_ns > config.election_timeout_ns / 4) return;
  const SuccessorNotice notice = link.channel->successor_notice.load();
  Stream& stream = select_connected_stream(link, link.dialed);
  if (notice.successor_id == 0 || notice.header.term != replica_.published.term || !stream.unsent.empty()) return;
  if (!repeated_notices_.push_record(OutboundRecord{link.target.id}, view_bytes(notice))) return;
  repeated_notices_.publish_records();
  send_frames(link, repeated_notices_, stream);
}

std::size_t PeerAgent::read_ready_streams() {
  std::size_t work_count = 0;
  std::array<std::uint64_t, 8> tokens;
  for (const std::uint64_t token : std::span(tokens).first(poller_->wait_readable(tokens, 0))) {
    Link& link = links_[token / 2];
    Stream& stream = token % 2 == 0 ? link.dialed : link.accepted;
    if (stream.connection == nullptr || stream.has_undelivered_input) continue;
    receive_frames(link, stream);
    ++work_count;
  }
  return work_count;
}

std::size_t PeerAgent::read_due_streams() {
  std::size_t work_count = 0;
  for (Link& link : links_) {
    for (Stream* stream : {&link.dialed, &link.accepted}) {
      if (stream->connection == nullptr || stream->has_undelivered_input || now_ns_ < stream->next_read_ns) continue;
      if (receive_frames(link, *stream) > 0) {
        stream->active_until_ns = now_ns_ + kActiveHeartbeatCount * replica_.config.heartbeat_interval_ns;
        ++work_count;
      } else if (now_ns_ >= stream->active_until_ns) {
        const Index commit_index = replica_.published.commit_index.load(std::memory_order_relaxed);
        const bool is_committing = std::exchange(stream->read_commit_index, commit_index) != commit_index;
        stream->next_read_ns = now_ns_ + (is_committing ? kLoadedIdleReadIntervalNs : kIdleReadIntervalNs);
      }
    }
  }
  return work_count;
}

std::size_t PeerAgent::maintain_link(Link& link) {
  PeerChannel& channel = *link.channel;
  ConnectionPointer accepted;
  if (channel.accepted.load(std::memory_order_relaxed) != nullptr) accepted.reset(channel.accepted.exchange(nullptr));
  if (const std::uint64_t version = channel.target.get_version(); version != link.target_version) {
    link.target_version = version;
    const PeerTarget target = channel.target.load();
    close_stream(link, link.dialed);
    if (target.id != link.target.id) {
      close_stream(link, link.accepted);
      link.pending = {};
    }
    link.target = target;
    const Config& config = replica_.config;
    const bool is_near = config.get_placement(target.id).site == config.get_placement(replica_.id).site;
    link.site_delay_ns = is_near ? 0 : config.emulated_site_round_trip_ns / 2;
  }
  std::size_t work_count = 0;
  if (accepted != nullptr && accepted->get_info().remote_id == link.target.id) {
    link.pending = {std::move(accepted)};
    link.next_dial_ns = now_ns_;
    ++work_count;
  }
  if (link.pending.connection != nullptr) work_count += check_pending_connection(link);
  if (link.accepted.remote_process_id != 0 && link.dialed.remote_process_id != 0 &&
      link.accepted.remote_process_id != link.dialed.remote_process_id) {
    close_stream(link, link.accepted);
  }
  if (link.dialed.first_unanswered_ns != 0) check_response_timeout(link);
  if (link.dialed_id != 0) return work_count + finish_dial(link);
  if (link.dialed.connection == nullptr && link.target.is_dialed != 0 && now_ns_ >= link.next_dial_ns) {
    const Nanoseconds heartbeat_ns = replica_.config.heartbeat_interval_ns;
    link.dial_interval_ns = std::clamp(2 * link.dial_interval_ns, heartbeat_ns / kMinDialIntervalDivisor,
                                       heartbeat_ns * kMaxDialIntervalFactor);
    link.next_dial_ns = now_ns_ + link.dial_interval_ns;
    link.dialed_id = link.target.id;
    link.dialer->start_dial(link.target.address, Channel::kPeer, link.target.id);
    ++work_count;
  }
  return work_count;
}

// After a long partition, a new connection works sooner than TCP's next retransmission. Relayed entries get no response
// on their connection, but a process notice does.
void PeerAgent::check_response_timeout(Link& link) {
  Stream& stream = link.dialed;
  const Nanoseconds timeout_ns = replica_.config.recovery_timeout_ns;
  if (now_ns_ - stream.first_unanswered_ns > timeout_ns) return close_stream(link, stream);
  if (now_ns_ - std::max(stream.first_unanswered_ns, stream.last_probe_ns) < timeout_ns / kProbeIntervalDivisor) return;
  stream.last_probe_ns = now_ns_;
  stream.is_notice_due = true;
}

std::size_t PeerAgent::finish_dial(Link& link) {
  DialResult result = link.dialer->poll_dial();
  if (result.status == DialStatus::kPending) return 0;
  if (std::exchange(link.dialed_id, 0) != link.target.id) return 1;
  if (result.status == DialStatus::kConnected) {
    attach_connection(link, link.dialed, std::move(result.connection));
    link.dialed.is_notice_due = true;
    link.dial_interval_ns = 0;
  } else if (result.status != link.last_dial_status) {
    log_message(result.status == DialStatus::kRejected ? LogLevel::kError : LogLevel::kInfo,
                "replica {} cannot connect to replica {}: {}", replica_.id, link.target.id, result.error);
  }
  link.last_dial_status = result.status;
  // A peer that is still connected has only moved to another address.
  if (result.status == DialStatus::kRefused && link.accepted.connection == nullptr)
    report_event(link, InboundRecord::Event::kExit);
  return 1;
}

// A connection from another process stays pending, rather than being closed, so that it is not redialed at once.
std::size_t PeerAgent::check_pending_connection(Link& link) {
  PendingConnection& pending = link.pending;
  if (link.dialed.remote_process_id != 0) {
    if (pending.input_size_bytes < pending.input.size()) {
      const TransferResult result =
          pending.connection->read_bytes(std::span(pending.input).subspan(pending.input_size_bytes));
      pending.input_size_bytes += result.size_bytes;
      if (result.is_closed) pending = {};
      if (pending.input_size_bytes < pending.input.size()) return 0;
      // If the peer's host has rebooted, this resets the dialed connection.
      link.dialed.is_notice_due = true;
      if (link.dialed.first_unanswered_ns == 0) link.dialed.first_unanswered_ns = now_ns_;
    }
    const auto notice = load_struct<ProcessNotice>(pending.input);
    if (notice.frame.type != ProcessNotice::kType || notice.process_id != link.dialed.remote_process_id) return 0;
  }
  attach_connection(link, link.accepted, std::move(pending.connection));
  copy_bytes(link.accepted.input, pending.input);
  link.accepted.input_size_bytes = std::exchange(pending.input_size_bytes, 0);
  receive_frames(link, link.accepted);
  return 1;
}

// An earlier version does not answer, so this starts no timeout.
void PeerAgent::send_process_notice(Link& link, Stream& stream) {
  stream.is_notice_due = false;
  store_struct(
      stream.output,
      ProcessNotice{.process_id = process_id_,
                    .feature_level = kFeatureLevel,
                    .datagram_buffer_bytes = static_cast<std::uint32_t>(stream.datagrams->get_receive_buffer_bytes()),
                    .packet_secret = stream.datagrams->get_secret()});
  const Bytes frame = stream.output.first(sizeof(ProcessNotice));
  if (stream.datagrams->try_send_frames(frame, now_ns_)) return;
  const TransferResult result = stream.connection->write_bytes(frame);
  stream.unsent = frame.subspan(result.size_bytes);
  if (result.is_closed) handle_remote_close(link, stream);
}

void PeerAgent::handle_process_notice(Link& link, Stream& stream, const ProcessNotice& notice) const {
  stream.remote_process_id = notice.process_id;
  stream.packs_entries = notice.feature_level >= kPackedFeatureLevel && !is_loopback(*stream.connection);
  stream.datagrams->enable_datagrams(notice.datagram_buffer_bytes, notice.packet_secret);
  if (&stream == &link.accepted) {
    stream.is_notice_due = true;
  } else if (link.pending.input_size_bytes == sizeof(ProcessNotice) && now_ns_ >= link.next_warning_ns) {
    link.next_warning_ns = now_ns_ + kWarningIntervalNs;
    log_message(LogLevel::kError,
                "replica {} ignores a second process of replica {}, which is not the one at {}:{}; stop it, and delete "
                "its data",
                replica_.id, link.target.id, link.target.address.get_host(), link.target.address.port);
  }
}

// If the queue is full, the event is lost, and the next refusal reports the exit.
void PeerAgent::report_event(const Link& link, InboundRecord::Event event) {
  if (faults_.is_partitioned == 0) static_cast<void>(inbound_.push_record(InboundRecord{link.target.id, event}));
}

void PeerAgent::attach_connection(Link& link, Stream& stream, ConnectionPointer connection) {
  close_stream(link, stream);
  stream.connection = std::move(connection);
  if (poller_ == nullptr) {
    const bool needs_secret = cipher_ == nullptr && !replica_.config.insecure;
    return stream.datagrams->attach_connection(stream.connection.get(), needs_secret ? random_() | 1 : 0);
  }
  poller_->add_connection(*stream.connection, 2 * (&link - links_.data()) + (&stream == &link.dialed ? 0 : 1));
}

void PeerAgent::close_stream(Link& link, Stream& stream) const {
  stream.datagrams->attach_connection(nullptr);
  stream = {.queue = stream.queue, .datagrams = stream.datagrams, .input = stream.input, .output = stream.output};
  link.next_dial_ns = std::min(link.next_dial_ns, now_ns_ + replica_.config.heartbeat_interval_ns);
}

// Only the close of the stream that carries the peer's requests is reported, because it follows the last of them.
// A later append would cancel a pre-vote to which the other followers have already deferred.
void PeerAgent::handle_remote_close(Link& link, Stream& stream) {
  close_stream(link, stream);
  if (link.accepted.connection == nullptr) report_event(link, InboundRecord::Event::kDisconnect);
}

// While one replica cannot dial the other, as after a change of address, their one connection carries all frames.
PeerAgent::Stream& PeerAgent::select_connected_stream(Link& link, Stream& stream) {
  Stream& other = &stream == &link.dialed ? link.accepted : link.dialed;
  return stream.connection == nullptr && other.connection != nullptr ? other : stream;
}

std::size_t PeerAgent::send_frames(Link& link, RecordQueue& queue, Stream& stream) {
  std::size_t work_count = 0;
  // Batches with checksums are smaller, so a call sends several.
  for (std::size_t sent_bytes = 0; sent_bytes < kMaxPeerFrameBytes;) {
    std::size_t size_bytes = 0;
    work_count += send_batch(link, queue, stream, size_bytes);
    if (!sends_checksums_ || size_bytes < kMaxMergedBytes || !stream.unsent.empty()) break;
    sent_bytes += size_bytes;
  }
  return work_count;
}

std::size_t PeerAgent::take_records(const Link& link, RecordQueue& queue, const Stream& stream, MutableBytes batch,
                                    std::size_t& size_bytes) {
  std::size_t work_count = 0;
  MutableBytes last_frame = batch.subspan(size_bytes, 0);
  Index last_index = 0;  // Of the last record.
  while (can_extend_batch(size_bytes, sends_checksums_)) {
    const Bytes record = queue.peek_record();
    if (record.empty()) break;
    const auto outbound = load_struct<OutboundRecord>(record);
    const Nanoseconds delay_ns = faults_.network_delay_ns + link.site_delay_ns;
    if (delay_ns > 0 && now_ns_ < outbound.queued_ns + delay_ns) break;
    if (stream.connection != nullptr && outbound.peer_id == link.target.id) {
      const MutableBytes output = batch.subspan(size_bytes, kMaxPeerFrameBytes);
      const MutableBytes frame = output.first(encode_record(record, output));
      if (!merge_append_requests(last_frame, last_index, frame)) last_frame = frame;
      last_index = outbound.last_index;
      size_bytes = last_frame.data() + last_frame.size() - batch.data();
    }
    queue.pop_record();
    ++work_count;
  }
  queue.release_records();
  return work_count;
}

std::size_t PeerAgent::send_batch(Link& link, RecordQueue& queue, Stream& stream, std::size_t& size_bytes) {
  std::size_t work_count = 0;
  const std::size_t checksum_bytes = sends_checksums_ ? sizeof(ChecksumFrame) : 0;
  if (stream.unsent.empty()) {
    const MutableBytes batch = stream.packs_entries ? unpacked_output_ : stream.output;
    size_bytes = checksum_bytes;
    work_count = take_records(link, queue, stream, batch, size_bytes);
    if (size_bytes == checksum_bytes) return work_count;
    if (stream.first_unanswered_ns == 0) stream.first_unanswered_ns = now_ns_;
    if (start_batch(stream, batch.first(size_bytes).subspan(checksum_bytes), checksum_bytes)) return work_count;
  }
  const TransferResult result = stream.connection->write_bytes(stream.unsent);
  stream.unsent = stream.unsent.subspan(result.size_bytes);
  if (!stream.unsent.empty() && faults_.is_partitioned == 0) stream.datagrams->repeat_copies(now_ns_);
  if (stream.first_unanswered_ns == 0) stream.first_unanswered_ns = now_ns_;
  if (result.is_closed) handle_remote_close(link, stream);
  return work_count + (result.size_bytes > 0 ? 1 : 0);
}

bool PeerAgent::start_batch(Stream& stream, Bytes frames, std::size_t checksum_bytes) const {
  const MutableBytes output = stream.output.subspan(checksum_bytes);
  if (stream.packs_entries) frames = output.first(pack_frames(frames, output));
  if (stream.datagrams->try_send_frames(frames, now_ns_)) return true;
  if (checksum_bytes > 0) store_struct(stream.output, make_checksum_frame(frames));
  stream.datagrams->add_sent_stream_bytes(checksum_bytes);
  stream.unsent = stream.output.first(checksum_bytes + frames.size());
  return false;
}

std::size_t PeerAgent::encode_record(Bytes record, MutableBytes output) {
  if (faults_.is_partitioned != 0 ||
      (faults_.network_loss_ppm > 0 && draw_uniform(random_, 0U, 999'999U) < faults_.network_loss_ppm)) {
    return 0;
  }
  const auto outbound = load_struct<OutboundRecord>(record);
  const Bytes frame = record.subspan(sizeof(OutboundRecord));
  copy_bytes(output, frame);
  if (outbound.last_index == 0) return frame.size();
  const Index first_index = load_previous_id(frame).index + 1;
  const EntryRing::Copy copy =
      replica_.ring.copy_entries(first_index, outbound.last_index, output.subspan(frame.size()));
  // The entries were evicted, or replaced after this replica stopped leading.
  if (copy.last_index != outbound.last_index || replica_.ring.get_generation() != outbound.ring_generation) return 0;
  const std::size_t size_bytes = frame.size() + copy.size_bytes;
  auto header = load_struct<FrameHeader>(frame);
  header.size_bytes = size_bytes;
  store_struct(output, header);
  return size_bytes;
}

// Datagrams that were sent before the connection's bytes have arrived before them, so the connection is read first.
std::size_t PeerAgent::receive_frames(Link& link, Stream& stream) {
  TransferResult result;
  if (poller_ != nullptr || now_ns_ >= stream.next_connection_read_ns || stream.datagrams->has_packet()) {
    result = stream.connection->read_bytes(stream.input.subspan(stream.input_size_bytes));
    const bool has_only_datagrams = result.size_bytes == 0 && stream.datagram_run_length >= kMinDatagramRunLength;
    stream.next_connection_read_ns = has_only_datagrams ? now_ns_ + kConnectionReadIntervalNs : 0;
  }
  stream.input_size_bytes += result.size_bytes;
  stream.may_have_datagrams = true;
  const bool has_input = deliver_frames(link, stream) > 0 || result.size_bytes > 0;
  if (has_input) stream.first_unanswered_ns = 0;
  if (result.is_closed && stream.connection != nullptr) handle_remote_close(link, stream);
  return has_input || result.is_closed ? 1 : 0;
}

FrameResult PeerAgent::peek_verified_frame(const Link& link, Stream& stream, Bytes input) const {
  const FrameStatus status = stream.verifier.verify_input(input, stream.input.size());
  if (status == FrameStatus::kMalformed) {
    log_message(LogLevel::kWarning, "replica {} received corrupt bytes from replica {}, and closes that connection",
                replica_.id, link.target.id);
    return {status};
  }
  if (stream.verifier.is_required()) stream.datagrams->require_checksums();
  const FrameResult result = peek_frame(input, sizeof(PeerHeader), kMaxPeerFrameBytes);
  return status == FrameStatus::kIncomplete && result.status == FrameStatus::kComplete ? FrameResult{} : result;
}

std::size_t PeerAgent::deliver_frames(Link& link, Stream& stream) {
  Bytes input = stream.input.first(stream.input_size_bytes);
  std::size_t frame_count = 0;
  FrameResult next{FrameStatus::kComplete};
  for (; deliver_datagram_frames(link, stream, frame_count); ++frame_count) {
    next = peek_verified_frame(link, stream, input);
    if (next.status != FrameStatus::kComplete || !deliver_frame(link, stream, next.frame)) break;
    stream.datagrams->record_connection_frame(next.frame);
    stream.verifier.consume_frame(next.frame);
    stream.datagram_run_length = 0;
    input = input.subspan(next.frame.size());
  }
  inbound_.publish_records();
  if (input.size() != stream.input_size_bytes) std::memmove(stream.input.data(), input.data(), input.size());
  stream.input_size_bytes = input.size();
  stream.has_undelivered_input = next.status == FrameStatus::kComplete;
  if (next.status == FrameStatus::kMalformed) close_stream(link, stream);
  return frame_count;
}

bool PeerAgent::deliver_datagram_frames(Link& link, Stream& stream, std::size_t& frame_count) {
  PeerDatagramPath& path = *stream.datagrams;
  for (Bytes frame; !(frame = path.peek_frame(stream.may_have_datagrams, now_ns_)).empty(); ++frame_count) {
    if (!deliver_frame(link, stream, frame)) return false;
    path.pop_frame(frame);
    ++stream.datagram_run_length;
    inbound_.publish_records();
    // Unless the connection's bytes wait for it, a further packet is read after the next send.
    if (stream.input_size_bytes == 0) stream.may_have_datagrams = false;
  }
  stream.may_have_datagrams = path.has_packet();
  return true;
}

bool PeerAgent::deliver_frame(Link& link, Stream& stream, Bytes frame) {
  if (load_struct<FrameHeader>(frame).type == ChecksumFrame::kType) return true;
  if (load_struct<FrameHeader>(frame).type == ProcessNotice::kType) {
    handle_process_notice(link, stream, load_struct<ProcessNotice>(frame));
    return true;
  }
  const auto event = stream.connection->get_info().has_learner_certificate ? InboundRecord::Event::kLearnerFrame
                                                                           : InboundRecord::Event::kFrame;
  if (faults_.is_partitioned != 0) return true;
  const InboundRecord header{link.target.id, event};
  const bool is_packed = (load_struct<FrameHeader>(frame).type & kPackedTypeFlag) != 0;
  return is_packed ? deliver_packed_frame(header, frame) : inbound_.push_record(header, frame);
}

bool PeerAgent::deliver_packed_frame(InboundRecord header, Bytes frame) {
  const std::size_t size_bytes = get_unpacked_size(frame);
  if (size_bytes == 0) return true;
  const MutableBytes record = inbound_.append_record(sizeof(header) + size_bytes);
  if (record.empty()) return false;
  // A record cannot be withdrawn, but Raft rejects a frame without a sender.
  if (!unpack_frame(frame, record.subspan(sizeof(header)))) header.peer_id = 0;
  store_struct(record, header);
  return true;
}

}  // namespace flatlog
