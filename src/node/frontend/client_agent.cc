#include "node/frontend/client_agent.h"

#include <algorithm>
#include <limits>

#include "base/logging.h"
#include "node/control/known_nodes.h"
#include "node/frontend/long_result_pool.h"
#include "node/snapshot/snapshot_schedule.h"
#include "protocol/datagram_messages.h"

namespace flatlog {
namespace {

// Reads and sends alternate in small groups, so that neither waits long for the other.
constexpr std::size_t kMaxReadsPerPoll = 8;
constexpr std::size_t kMaxSendsPerPoll = 8;
// Larger groups leave less of a saturated thread's time to the fixed costs of its other agents.
constexpr std::size_t kSaturatedGroupFactor = 8;
constexpr std::size_t kMaxRepliesPerPoll = 4096;
// Opening a datagram channel derives keys, so a connection may do it once per interval, after a burst.
constexpr Nanoseconds kChannelIntervalNs = kMillisecond;
constexpr int kChannelBurstCount = 8;
constexpr std::size_t kMaxTransferBytes = 64 * kKibibyte;
constexpr Nanoseconds kSendRetryIntervalNs = kMillisecond;
// An agent without input is polled this often, for new connections, leader notices and blocked sends.
constexpr Nanoseconds kIdlePollIntervalNs = 100 * kMicrosecond;
// An election changes each replica's notice two or three times. Only that of the winner is urgent, and the others would
// delay it at every client.
constexpr Nanoseconds kFollowerNoticeDelayNs = 10 * kMillisecond;
// A client with more unsent replies than two full windows has stopped reading.
constexpr std::size_t kMaxUnsentBytes = 2 * (sizeof(ReplyHeader) + kMaxResultBytes) * kMaxWindowSize;

struct RequestRule {
  bool is_known = true;
  bool needs_admin = false;
  bool needs_leader = true;
  std::optional<std::size_t> payload_size_bytes;  // Any size if empty.
};

RequestRule get_request_rule(RequestType type) {
  switch (type) {
    case RequestType::kCommand:
    case RequestType::kQuery:
      return {};
    case RequestType::kRegisterSession:
      return {.payload_size_bytes = sizeof(RegisterRequest)};
    case RequestType::kKeepAlive:
    case RequestType::kCloseSession:
      return {.payload_size_bytes = 0};
    case RequestType::kWatchLeader:
    case RequestType::kGetStatus:
    case RequestType::kGetStatusDetails:
    case RequestType::kGetSharedKeys:
      return {.needs_leader = false, .payload_size_bytes = 0};
    case RequestType::kGetStalls:
      return {.needs_leader = false, .payload_size_bytes = sizeof(StallsRequest)};
    case RequestType::kOpenDatagramChannel:
      return {.needs_leader = false, .payload_size_bytes = sizeof(OpenChannelRequest)};
    case RequestType::kTransferLeadership:
    case RequestType::kAddLearner:
    case RequestType::kPromoteLearner:
    case RequestType::kRemoveMember:
    case RequestType::kFixMembership:
      return {.needs_admin = true, .payload_size_bytes = sizeof(MemberRequest)};
    case RequestType::kCheckpoint:
      return {.needs_admin = true, .payload_size_bytes = sizeof(CheckpointRequest)};
    case RequestType::kDrainReplica:
      return {.needs_admin = true, .payload_size_bytes = sizeof(DrainRequest)};
    case RequestType::kRevokeCertificates:
      return {.needs_admin = true, .payload_size_bytes = sizeof(CertificateStamp)};
    case RequestType::kAdoptWallClocks:
      return {.needs_admin = true, .payload_size_bytes = sizeof(WallClockRequest)};
    case RequestType::kAllowBareMajority:
    case RequestType::kAllowMovedReplicas:
      return {.needs_admin = true, .needs_leader = false, .payload_size_bytes = sizeof(BareMajorityRequest)};
    case RequestType::kSetSeal:
      return {.needs_admin = true, .needs_leader = false, .payload_size_bytes = sizeof(SealRequest)};
    case RequestType::kGetRevocations:
      return {.needs_admin = true, .needs_leader = false, .payload_size_bytes = sizeof(std::uint64_t)};
    case RequestType::kSetFaults:
      return {.needs_admin = true, .needs_leader = false, .payload_size_bytes = sizeof(FaultSettings)};
  }
  return {.is_known = false};
}

}  // namespace

ClientAgent::ClientAgent(const ReplicaView& replica, const SharedParts& shared, const Limits& limits,
                         std::uint32_t agent_index, Arena& arena)
    : replica_(replica),
      shared_(shared),
      limits_(limits),
      excess_(limits.excess_count),
      channel_(arena, replica.config.queue_size_bytes, agent_index),
      flow_control_(replica.config, channel_.get_max_outstanding()),
      output_pool_(arena, 2 * limits.get_slot_count() + 2 * replica.config.queue_size_bytes / OutputPool::kChunkBytes),
      listener_(replica.network.create_listener(std::array{Channel::kClient, Channel::kAdmin})),
      poller_(replica.network.create_poller()),
      slots_(limits.get_slot_count()),
      partial_frames_(arena.allocate_array<std::array<std::byte, kMaxRequestBytes>>(slots_.size())),
      free_slots_(arena, slots_.size()),
      ready_slots_(arena, slots_.size()),
      blocked_slots_(arena, slots_.size()),
      watchers_(arena, slots_.size()),
      input_buffer_(arena.allocate_array<std::byte>(kMaxRequestBytes +
                                                    std::min(kMaxTransferBytes, replica.config.queue_size_bytes / 8))),
      output_buffer_(arena.allocate_array<std::byte>(kMaxTransferBytes)) {
  poller_->enable_input_checks();
  for (const Slot& slot : slots_) free_slots_.push(get_index(slot));
}

std::size_t ClientAgent::poll(Nanoseconds now_ns) {
  if (flow_control_.advance_time(now_ns)) {
    flow_control_.exchange_active_count(shared_.active_count);
    flow_control_.record_replica_load(shared_.count_datagram_requests(),
                                      is_log_space_low(replica_.storage.get_statistics()));
  }
  request_interval_ = shared_.request_interval.code.load(std::memory_order_relaxed);
  if (request_interval_ != 0) flow_control_.report_overload();
  std::size_t work_count = collect_replies();
  work_count += refresh_notice(now_ns);
  work_count += send_replies(now_ns);
  work_count += read_requests(now_ns);
  const std::size_t accept_count = accept_connection(now_ns);
  next_poll_ns_.store(
      ready_slots_.empty() && !watchers_.may_have_due_watchers() && !has_read_backlog_ && accept_count == 0
          ? now_ns + kIdlePollIntervalNs
          : 0,
      std::memory_order_relaxed);
  return work_count + accept_count;
}

bool ClientAgent::has_work(Nanoseconds now_ns) const {
  return now_ns >= next_poll_ns_.load(std::memory_order_relaxed) || channel_.replies.has_records() ||
         poller_->has_input();
}

std::size_t ClientAgent::get_group_factor() const { return request_interval_ != 0 ? kSaturatedGroupFactor : 1; }

ClientAgent::Slot* ClientAgent::find_slot(std::uint64_t token) {
  Slot& slot = slots_[ConnectionTable::get_slot_index(token) - channel_.index * slots_.size()];
  return slot.token == token ? &slot : nullptr;
}

std::size_t ClientAgent::accept_connection(Nanoseconds now_ns) {
  ConnectionPointer connection = listener_->accept_connection();
  if (connection == nullptr) return 0;
  make_room_for_connection(now_ns);
  if (free_slots_.empty()) return 1;
  Slot& slot = slots_[free_slots_.pop()];
  slot.identity = connection->get_info().identity;
  slot.withheld_roles = connection->get_info().withheld_roles;
  slot.lacks_client_role = connection->get_info().lacks_client_role;
  slot.is_admin = connection->get_info().channel == Channel::kAdmin;
  slot.token = shared_.connections.get_token(get_channel_slot_index(slot));
  slot.connection = std::move(connection);
  poller_->add_connection(*slot.connection, slot.token);
  ++connection_count_;
  update_listener();
  if (slot.is_admin) return 1;
  excess_.add_connection(get_index(slot), now_ns);
  if (!admit_connection(slot) && now_ns >= next_warning_ns_) {
    log_message(LogLevel::kWarning, "replica {} answers a new client connection with busy; raise max_connections={}",
                replica_.id, replica_.config.max_connections);
    next_warning_ns_ = now_ns + kSecond;
  }
  return 1;
}

bool ClientAgent::admit_connection(Slot& slot) {
  if (get_connection_count() - excess_.get_count() >= limits_.admitted_count + Limits::kAdminCount) return false;
  std::size_t count = shared_.admitted_count.load();
  while (!slot.is_admitted && count < replica_.config.max_connections) {
    slot.is_admitted = shared_.admitted_count.compare_exchange_weak(count, count + 1);
  }
  if (slot.is_admitted) excess_.remove_connection(get_index(slot));
  return slot.is_admitted;
}

void ClientAgent::make_room_for_connection(Nanoseconds now_ns) {
  while ((excess_.get_count() == limits_.excess_count || free_slots_.empty()) && excess_.has_closable_connection()) {
    Slot& slot = slots_[excess_.select_connection_to_close(now_ns)];
    if (admit_connection(slot)) continue;
    // A request that has arrived gets its reply first.
    read_connection(slot);
    requests_.publish_requests();
    if (slot.output.size_bytes > 0) send_output(slot);
    if (slot.connection != nullptr && !slot.is_admitted) close_connection(slot);
  }
}

// The last quarter of the slots is for the connections that already wait in the listener.
void ClientAgent::update_listener() { listener_->set_full(get_connection_count() > limits_.admitted_count / 4 * 3); }

void ClientAgent::close_connection(Slot& slot) {
  if (slot.is_admitted) {
    --shared_.admitted_count;
  } else if (!slot.is_admin) {
    excess_.remove_connection(get_index(slot));
  }
  shared_.connections.close_connection(get_channel_slot_index(slot));
  if (slot.has_datagram_channel) shared_.datagram_channels->close_channel(get_channel_slot_index(slot));
  watchers_.remove_watcher(get_index(slot));
  output_pool_.consume_bytes(slot.output, slot.output.size_bytes);
  slot = {.is_queued = slot.is_queued};
  free_slots_.push(get_index(slot));
  --connection_count_;
  update_listener();
}

std::size_t ClientAgent::refresh_notice(Nanoseconds now_ns) {
  const Seqlock<NodeRevocations>& revocations = replica_.tasks.revocations.node_revocations;
  if (const std::uint64_t version = replica_.published.leader_notice.get_version() + revocations.get_version();
      version != notice_version_) {
    notice_version_ = version;
    revocations_ = revocations.load();
    const bool was_serving = std::exchange(notice_, replica_.published.leader_notice.load()).is_serving != 0;
    const Nanoseconds delay_ns = was_serving || notice_.is_serving != 0 ? 0 : kFollowerNoticeDelayNs;
    notice_time_ns_ = std::min(notice_time_ns_, now_ns + delay_ns);
  }
  if (now_ns >= notice_time_ns_) {
    notice_time_ns_ = kNoDeadline;
    watchers_.mark_all_due();
  }
  if (!watchers_.may_have_due_watchers()) return 0;
  watchers_.visit_due_watchers([this](std::size_t index) {
    slots_[index].is_notice_due = true;
    schedule_send(slots_[index]);
  });
  return 1;
}

// Called right before the send, because the output pool cannot hold a notice for every connection.
void ClientAgent::queue_notice(Slot& slot) {
  slot.is_notice_due = false;
  read_time_ns_ = replica_.clock.get_monotonic_ns();
  const RequestHeader request{.frame = make_frame_header(RequestType::kWatchLeader, 0),
                              .sequence = slot.watch_sequence};
  answer_watch_request(slot, request);
}

void ClientAgent::answer_watch_request(Slot& slot, const RequestHeader& request) {
  const Bytes stamps = slot.accepts_revocations ? std::as_bytes(revocations_.get_stamps()) : Bytes();
  if (stamps.empty()) return answer_request(slot, request, Status::kOk, Reason::kNone, view_bytes(notice_));
  std::array<std::byte, kMaxNoticeBytes> payload;
  store_struct(payload, notice_);
  copy_bytes(std::span(payload).subspan(sizeof(notice_)), stamps);
  answer_request(slot, request, Status::kOk, Reason::kNone, std::span(payload).first(sizeof(notice_) + stamps.size()));
}

std::size_t ClientAgent::read_requests(Nanoseconds now_ns) {
  std::array<std::uint64_t, kMaxReadsPerPoll * kSaturatedGroupFactor> token_buffer;
  const std::span tokens(token_buffer.data(), kMaxReadsPerPoll * get_group_factor());
  const std::size_t ready_count = poller_->wait_readable(tokens, 0);
  std::size_t postponed_count = 0;
  for (const std::uint64_t token : tokens.first(ready_count)) {
    Slot* slot = find_slot(token);
    if (slot == nullptr || slot->is_paused) continue;
    if (!flow_control_.is_read_due(slot->load)) {
      ++postponed_count;
      continue;
    }
    read_connection(*slot);
    requests_.publish_requests();
  }
  has_read_backlog_ = ready_count >= kMaxReadsPerPoll;
  socket_wait_.record_poll(now_ns, has_read_backlog_, ready_count < tokens.size());
  return ready_count - postponed_count;
}

void ClientAgent::read_connection(Slot& slot) {
  const MutableBytes partial_frame = partial_frames_[get_index(slot)];
  copy_bytes(input_buffer_, partial_frame.first(slot.partial_size_bytes));
  const MutableBytes free_space = input_buffer_.subspan(slot.partial_size_bytes);
  const std::size_t allowed_bytes = std::min(free_space.size(), flow_control_.get_read_size_bytes(slot.load));
  const TransferResult result = slot.connection->read_bytes(free_space.first(allowed_bytes));
  if (result.is_closed) return close_connection(slot);
  const Nanoseconds now_ns = replica_.clock.get_monotonic_ns();
  read_time_ns_ = result.arrival_time_ns != 0 ? result.arrival_time_ns : now_ns;
  wait_start_ns_ = now_ns - socket_wait_.record_read(slot.last_read_ns, now_ns);
  Bytes input = input_buffer_.first(slot.partial_size_bytes + result.size_bytes);
  while (slot.connection != nullptr) {
    const FrameResult next = peek_frame(input, sizeof(RequestHeader), kMaxRequestBytes);
    if (next.status == FrameStatus::kComplete) {
      handle_request(slot, next.frame);
      input = input.subspan(next.frame.size());
    } else if (next.status == FrameStatus::kIncomplete) {
      copy_bytes(partial_frame, input);
      slot.partial_size_bytes = input.size();
      flow_control_.record_read(slot.load, result.size_bytes);
      slot.is_paused = flow_control_.must_pause(slot.load);
      if (slot.is_paused) poller_->remove_connection(*slot.connection);
      return;
    } else {
      // The next frame cannot be found, so the connection ends after the reply.
      const RequestHeader request = input.size() >= sizeof(RequestHeader)
                                        ? load_struct<RequestHeader>(input)
                                        : RequestHeader{load_struct<FrameHeader>(input)};
      answer_request(slot, request, Status::kInvalidRequest,
                     request.frame.size_bytes > kMaxRequestBytes ? Reason::kCommandTooLarge : Reason::kMalformedFrame);
      if (slot.connection != nullptr) send_output(slot);
      if (slot.connection != nullptr) close_connection(slot);
    }
  }
}

void ClientAgent::handle_request(Slot& slot, Bytes frame) {
  const auto request = load_struct<RequestHeader>(frame);
  const Bytes payload = frame.subspan(sizeof(RequestHeader));
  const RequestType type{request.frame.type};
  const RequestRule rule = get_request_rule(type);
  if (type == RequestType::kCommand || type == RequestType::kQuery) request_count_.add();
  if (!rule.is_known || payload.size() != rule.payload_size_bytes.value_or(payload.size())) {
    answer_request(slot, request, Status::kInvalidRequest, Reason::kMalformedFrame);
  } else if (rule.needs_admin ? !slot.is_admin : rule.needs_leader && slot.lacks_client_role) {
    answer_request(slot, request, Status::kInvalidRequest, Reason::kPermissionDenied);
  } else if (rule.needs_leader && notice_.is_serving == 0) {
    answer_request(slot, request, Status::kNotLeader, Reason::kNone);
  } else if (rule.needs_leader && !slot.is_admitted && !slot.is_admin && !admit_connection(slot)) {
    excess_.record_refusal(get_index(slot));
    answer_request(slot, request, Status::kBusy, Reason::kSessionsFull);
  } else if (type == RequestType::kWatchLeader) {
    if (!slot.is_admitted && !slot.is_admin) excess_.record_watch(get_index(slot));
    watchers_.add_watcher(get_index(slot));
    slot.watch_sequence = request.sequence;
    slot.accepts_revocations = (request.frame.reserved & kAcceptsRevocationsFlag) != 0;
    answer_watch_request(slot, request);
  } else if (type == RequestType::kOpenDatagramChannel) {
    open_datagram_channel(slot, request, payload);
  } else if (type == RequestType::kGetStatus) {
    answer_request(slot, request, Status::kOk, Reason::kNone, view_bytes(shared_.status.get_status()));
  } else if (type == RequestType::kGetStatusDetails) {
    answer_request(slot, request, Status::kOk, Reason::kNone, view_bytes(shared_.status.get_details()));
  } else if (type == RequestType::kGetSharedKeys) {
    answer_request(slot, request, Status::kOk, Reason::kNone, std::as_bytes(std::span(shared_.shared_keys)));
  } else if (type == RequestType::kGetRevocations) {
    answer_revocations_request(slot, request, load_struct<std::uint64_t>(payload));
  } else if (type == RequestType::kGetStalls) {
    answer_stalls_request(slot, request, load_struct<StallsRequest>(payload));
  } else if (type == RequestType::kSetSeal) {
    const auto seal_request = load_struct<SealRequest>(payload);
    // An observer is never sealed, and the recovery must not wait until it is current.
    if (is_sealed(seal_request.generation) && is_configured_observer(replica_.config, replica_.id))
      replica_.tasks.revocations.is_outdated = false;
    const SealStatus status = replica_.tasks.seal.handle_request(seal_request);
    answer_request(slot, request, Status::kOk, Reason::kNone, view_bytes(status));
  } else {
    forward_request(slot, request, payload);
  }
}

void ClientAgent::answer_stalls_request(Slot& slot, const RequestHeader& request, const StallsRequest& payload) {
  std::array<Stall, kMaxStallsPerReply> buffer;
  const std::span<const Stall> stalls = replica_.published.stalls.copy_stalls(payload.max_number, buffer);
  answer_request(slot, request, Status::kOk, Reason::kNone, std::as_bytes(stalls));
}

void ClientAgent::answer_revocations_request(Slot& slot, const RequestHeader& request, std::size_t skipped_count) {
  std::array<CertificateStamp, (kMaxReplyBytes - sizeof(ReplyHeader)) / sizeof(CertificateStamp)> buffer;
  answer_request(slot, request, Status::kOk, Reason::kNone,
                 std::as_bytes(replica_.tasks.revocations.copy_revocations(skipped_count, buffer)));
}

void ClientAgent::open_datagram_channel(Slot& slot, const RequestHeader& request, Bytes payload) {
  if (shared_.datagram_channels == nullptr || slot.is_admin) {
    return answer_request(slot, request, Status::kInvalidRequest, Reason::kMalformedFrame);
  }
  if (!slot.is_admitted && !admit_connection(slot))
    return answer_request(slot, request, Status::kBusy, Reason::kSessionsFull);
  const Nanoseconds budget_time_ns = std::max(slot.channel_budget_time_ns, read_time_ns_) + kChannelIntervalNs;
  if (budget_time_ns > read_time_ns_ + kChannelBurstCount * kChannelIntervalNs) {
    return answer_request(slot, request, Status::kBusy, Reason::kQueueFull);
  }
  slot.channel_budget_time_ns = budget_time_ns;
  slot.has_datagram_channel = true;
  const OpenChannelResult result{shared_.datagram_channels->open_channel(
      get_channel_slot_index(slot), *slot.connection, slot.token, load_struct<OpenChannelRequest>(payload))};
  answer_request(slot, request, Status::kOk, Reason::kNone, view_bytes(result));
}

void ClientAgent::forward_request(Slot& slot, const RequestHeader& request, Bytes payload) {
  if (flow_control_.must_refuse(slot.load)) {
    flow_control_.record_refusal(slot.load);
    return answer_request(slot, request, Status::kBusy, Reason::kQueueFull);
  }
  const RequestRecord record{
      {.connection_token = slot.token,
       .session_id = request.session_id,
       .sequence = request.sequence,
       .read_time_ns = read_time_ns_,
       .request_number_offset = static_cast<std::uint16_t>(request.frame.reserved & kAcceptsLongResultFlag),
       .channel_index = static_cast<std::uint16_t>(channel_.index),
       .type = RequestType{request.frame.type},
       .withheld_roles = slot.withheld_roles},
      slot.identity,
      request.mark,
      slot.token,
      wait_start_ns_};
  if (!flow_control_.is_full(slot.load, channel_.requests) && requests_.push_request(record, payload)) {
    flow_control_.add_request(slot.load, sizeof(RequestRecord) + payload.size());
  } else {
    if (!flow_control_.is_overloaded()) shared_.request_interval.has_agent_overflow = true;
    flow_control_.record_overflow(slot.load);
    answer_request(slot, request, Status::kBusy, Reason::kQueueFull);
  }
}

void ClientAgent::answer_request(Slot& slot, const RequestHeader& request, Status status, Reason reason,
                                 Bytes payload) {
  queue_replies(slot,
                {.frame = make_frame_header(request.frame.type, sizeof(ReplyHeader) + payload.size()),
                 .session_id = request.session_id,
                 .sequence = request.sequence,
                 .read_time_ns = read_time_ns_,
                 .leader_id = notice_.leader_id,
                 .status = status,
                 .reason = reason,
                 .request_interval = request_interval_},
                payload, 1);
}

std::size_t ClientAgent::collect_replies() {
  std::size_t count = 0;
  Nanoseconds now_ns = 0;
  while (count < kMaxRepliesPerPoll) {
    const Bytes bytes = channel_.replies.peek_record();
    if (bytes.empty()) break;
    if (count == 0) now_ns = replica_.clock.get_monotonic_ns();
    auto record = load_struct<ReplyRecord>(bytes);
    record.header.send_delay_ns = get_delay_ns(record.header.read_time_ns, now_ns);
    record.header.request_interval = request_interval_;
    if (record.header.reason == Reason::kRingFull || record.header.reason == Reason::kLogFull) {
      flow_control_.report_overload();
    }
    Slot* slot = find_slot(record.connection_token);
    count += record.reply_count;
    for (std::size_t number = 0; number < record.reply_count; ++number) {
      flow_control_.remove_request(slot == nullptr ? nullptr : &slot->load);
    }
    if (slot != nullptr) {
      if (slot->is_paused && flow_control_.may_resume(slot->load)) {
        slot->is_paused = false;
        poller_->add_connection(*slot->connection, slot->token);
      }
    }
    if (record.header.frame.size_bytes > sizeof(ReplyHeader) + kMaxResultBytes) [[unlikely]] {
      auto* result = std::bit_cast<LongResult*>(load_struct<std::uintptr_t>(bytes.subspan(sizeof(record))));
      if (slot != nullptr) queue_long_result(*slot, record.header, result->bytes);
      result->release_buffer();
    } else if (slot != nullptr) {
      queue_replies(*slot, record.header, bytes.subspan(sizeof(record)), record.reply_count);
    }
    channel_.replies.pop_record();
  }
  channel_.replies.release_records();
  return count;
}

void ClientAgent::queue_replies(Slot& slot, ReplyHeader header, Bytes payloads, std::size_t reply_count) {
  reply_counters_.count_reply(header, reply_count);
  const std::size_t size_bytes = reply_count * header.frame.size_bytes;
  while (slot.output.size_bytes > kMaxUnsentBytes || !output_pool_.has_room_for(size_bytes)) {
    Slot& slowest = find_slowest_slot(slot);
    // Its replies may only be waiting for their turn.
    if (send_output(slowest) || slowest.connection == nullptr) {
      if (slot.connection == nullptr) return;
      continue;
    }
    log_message(LogLevel::kWarning, "replica {} disconnects a client that has not read {} bytes of replies",
                replica_.id, slowest.output.size_bytes);
    close_connection(slowest);
    if (&slowest == &slot) return;
  }
  const std::size_t payload_size_bytes = header.frame.size_bytes - sizeof(header);
  for (std::size_t number = 0; number < reply_count; ++number) {
    const MutableBytes frame = output_buffer_.subspan(number * header.frame.size_bytes);
    store_struct(frame, header);
    store_struct(frame.subspan(offsetof(ReplyHeader, sequence)), header.sequence + number);
    store_struct(frame.subspan(offsetof(ReplyHeader, index)), header.index == 0 ? 0 : header.index + number);
    copy_bytes(frame.subspan(sizeof(header)),
               payloads.subspan(number * round_up(payload_size_bytes, 8), payload_size_bytes));
  }
  output_pool_.append_bytes(slot.output, output_buffer_.first(size_bytes));
  schedule_send(slot);
}

// Any slot with output is queued, unless its notice is just being added.
ClientAgent::Slot& ClientAgent::find_slowest_slot(Slot& replying_slot) {
  Slot* slowest = &replying_slot;
  for (const FixedQueue<std::uint32_t>* queue : {&ready_slots_, &blocked_slots_}) {
    for (std::size_t offset = 0; offset < queue->size(); ++offset) {
      Slot& slot = slots_[(*queue)[offset]];
      if (slot.output.size_bytes > slowest->output.size_bytes) slowest = &slot;
    }
  }
  return *slowest;
}

// Long results leave half of the output pool to the other replies, which cannot be refused.
void ClientAgent::queue_long_result(Slot& slot, ReplyHeader header, Bytes result) {
  if (slot.output.size_bytes >= kMaxLongQueryCount * (sizeof(header) + kMaxQueryResultBytes) ||
      !output_pool_.has_room_for(header.frame.size_bytes + replica_.config.queue_size_bytes)) {
    header.frame.size_bytes = sizeof(header);
    header.index = 0;
    header.status = Status::kBusy;
    header.reason = Reason::kQueueFull;
    return queue_replies(slot, header, {}, 1);
  }
  reply_counters_.count_reply(header, 1);
  output_pool_.append_bytes(slot.output, view_bytes(header));
  output_pool_.append_bytes(slot.output, result);
  schedule_send(slot);
}

void ClientAgent::schedule_send(Slot& slot) {
  if (!std::exchange(slot.is_queued, true)) ready_slots_.push(get_index(slot));
}

std::size_t ClientAgent::send_replies(Nanoseconds now_ns) {
  if (!blocked_slots_.empty() && now_ns >= next_retry_ns_) {
    next_retry_ns_ = now_ns + kSendRetryIntervalNs;
    for (std::size_t count = 0; count < kMaxSendsPerPoll && !blocked_slots_.empty(); ++count) {
      ready_slots_.push(blocked_slots_.pop());
    }
  }
  const std::size_t send_count = std::min(ready_slots_.size(), kMaxSendsPerPoll * get_group_factor());
  for (std::size_t count = 0; count < send_count; ++count) {
    Slot& slot = slots_[ready_slots_.pop()];
    if (slot.is_notice_due) queue_notice(slot);
    const bool is_writable = slot.output.size_bytes == 0 || send_output(slot);
    slot.is_queued = slot.output.size_bytes > 0;
    if (slot.is_queued) (is_writable ? ready_slots_ : blocked_slots_).push(get_index(slot));
  }
  return send_count;
}

bool ClientAgent::send_output(Slot& slot) {
  const Bytes bytes = output_pool_.peek_bytes(slot.output, output_buffer_);
  const TransferResult result = slot.connection->write_bytes(bytes);
  output_pool_.consume_bytes(slot.output, result.size_bytes);
  if (result.is_closed) close_connection(slot);
  return result.size_bytes == bytes.size();
}

}  // namespace flatlog
