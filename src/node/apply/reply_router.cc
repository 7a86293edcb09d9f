#include "node/apply/reply_router.h"

#include "base/logging.h"
#include "node/frontend/datagram_channel_table.h"

namespace flatlog {
namespace {

// An operator's request has no such limit, because its retry would be refused although the first attempt may commit.
bool is_session_request(RequestType type) {
  return type == RequestType::kCommand || type == RequestType::kRegisterSession || type == RequestType::kCloseSession;
}

}  // namespace

ReplyRouter::ReplyRouter(const ClientQueues& queues, const Raft& raft, const ReplicatedState& state,
                         const Config& config, Arena& arena)
    : channels_(queues.channels),
      datagram_replies_(queues.datagram_replies),
      max_outstanding_(channels_.front()->get_max_outstanding()),
      raft_(raft),
      state_(state),
      session_timeout_ns_(config.session_timeout_ns),
      deferred_(arena, (channels_.size() + 1) * max_outstanding_),
      queries_(arena, 4 * config.queue_size_bytes),
      channel_queries_(arena.allocate_array<ChannelQueries>(queues.channel_slot_count)),
      held_(raft, state, config.election_timeout_ns, (channels_.size() + 1) * max_outstanding_, arena),
      query_buffer_(arena.allocate_array<std::byte>(state.get_type().max_query_result_bytes)),
      long_results_(arena, query_buffer_.size(), config.queue_size_bytes) {
  if (2 * query_buffer_.size() > config.queue_size_bytes) {
    throw_error("queue_size_kib={} is less than twice the state machine's max_query_result_bytes={}",
                config.queue_size_bytes / kKibibyte, query_buffer_.size());
  }
}

void ReplyRouter::send_reply(const Requester& requester, Status status, Reason reason, Index index, Bytes payload) {
  if (!requester.is_datagram()) {
    if (requester.has_long_result() && try_send_long_result(requester, status, index)) [[unlikely]]
      return;
    auto* record = channels_[requester.channel_index]->replies.emplace_record<ReplyRecord>(payload);
    CHECK(record != nullptr);
    record->connection_token = requester.connection_token;
    record->reply_count = requester.request_count;
    record->header = {.index = index, .status = status, .reason = reason};
    return fill_header(record->header, requester, payload.size());
  }
  // These two refusals come before the search for the first copy, so they say nothing about it.
  if (requester.is_repeat != 0 && (status == Status::kNotLeader || status == Status::kSessionExpired)) {
    status = Status::kOutcomeUnknown;
  }
  DatagramReply reply{
      requester.connection_token, requester.remote_port, {.index = index, .status = status, .reason = reason}, {}};
  fill_header(reply.header, requester, payload.size());
  copy_bytes(reply.payload, payload);
  datagram_replies_.push_reply(reply);
}

[[gnu::noinline]] bool ReplyRouter::try_send_long_result(const Requester& requester, Status status, Index index) {
  LongResult* result = &long_results_.get_result(requester.get_long_result_index());
  if (status != Status::kOk) {
    result->release_buffer();
    return false;
  }
  auto* record = channels_[requester.channel_index]->replies.emplace_record<ReplyRecord>(
      view_bytes(std::bit_cast<std::uintptr_t>(result)));
  CHECK(record != nullptr);
  *record = {requester.connection_token, {.index = index}};
  fill_header(record->header, requester, result->bytes.size());
  return true;
}

void ReplyRouter::fill_header(ReplyHeader& header, const Requester& requester, std::size_t payload_size_bytes) {
  header.frame = make_frame_header(requester.type, sizeof(ReplyHeader) + payload_size_bytes);
  header.session_id = requester.session_id;
  header.sequence = requester.sequence;
  header.read_time_ns = requester.read_time_ns;
  header.append_delay_ns = requester.append_delay_ns;
  header.leader_id = raft_.get_leader_id();
  header.request_number = requester.request_number;
  if (commit_time_ns_ == 0 || requester.append_delay_ns == 0) return;
  header.commit_delay_ns = get_delay_ns(requester.read_time_ns, commit_time_ns_);
  commit_latency_.record_latency(header.commit_delay_ns, requester.request_count);
  commit_meter_.record_commit(header.index, requester.request_count, header.read_time_ns, header.append_delay_ns,
                              header.commit_delay_ns);
}

void ReplyRouter::send_result(const Requester& requester, const WindowSlot& slot) {
  if (slot.outcome.payload_checksum != requester.payload_checksum) {
    return send_reply(requester, Status::kInvalidRequest, Reason::kSequenceReused);
  }
  send_or_hold_reply(requester, slot.outcome.index, slot.get_result(), slot.outcome.failure);
}

void ReplyRouter::send_outcome(const Requester& requester, Index index, Bytes payload, CommandFailure failure) {
  if (failure == CommandFailure::kNone) [[likely]] {
    send_reply(requester, Status::kOk, Reason::kNone, index, payload);
  } else if (failure == CommandFailure::kSkipped) {
    send_reply(requester, Status::kInvalidRequest, Reason::kCommandSkipped, index);
  } else {
    // A refusal would tell the client that it can safely submit the command again.
    send_reply(requester, Status::kOutcomeUnknown, Reason::kResultTooLarge, index);
  }
}

void ReplyRouter::send_or_hold_reply(const Requester& requester, Index index, Bytes payload, CommandFailure failure) {
  if (!held_.is_holding(index)) [[likely]] {
    return send_outcome(requester, index, payload, failure);
  }
  // Queries and retries in datagrams have passed no limit, and must not take the room of the other requests.
  const bool has_room = !requester.is_datagram() || commit_time_ns_ != 0 || has_room_for_datagram();
  if (has_room && held_.push_reply(requester, index, commit_time_ns_, payload, failure)) return;
  if (requester.type == RequestType::kQuery) return send_reply(requester, Status::kBusy, Reason::kQueueFull);
  // A datagram without a reply is retransmitted.
  if (!requester.is_datagram()) send_reply(requester, Status::kOutcomeUnknown);
}

std::size_t ReplyRouter::release_held_replies() {
  held_.update_agreed_index();
  std::size_t count = 0;
  for (; held_.has_agreed_reply(); ++count) {
    const HeldReply reply = held_.release_reply();
    commit_time_ns_ = reply.commit_time_ns;
    send_outcome(reply.requester, reply.index, Bytes(reply.payload).first(reply.payload_size_bytes), reply.failure);
  }
  commit_time_ns_ = 0;
  return count;
}

void ReplyRouter::publish_replies() {
  for (ClientChannel* channel : channels_) channel->replies.publish_records();
  datagram_replies_.publish_replies();
}

bool ReplyRouter::defer_query(const Requester& requester, Bytes query, std::uint64_t round, Index index) {
  ChannelQueries* channel = requester.is_datagram() ? &get_channel_queries(requester) : nullptr;
  const std::uint32_t number = requester.request_number;
  if (channel != nullptr) {
    if (channel->channel_id != requester.connection_token) *channel = {requester.connection_token};
    // Executing the copies of slow queries would delay the replies, which causes more copies.
    if (number > channel->max_popped_number && number <= channel->max_deferred_number) return true;
  }
  if (!queries_.push_record(DeferredQuery{round, index, raft_.get_log_time_ns(), requester}, query)) return false;
  queries_.publish_records();
  ++query_progress_.admitted_count;
  if (channel != nullptr) channel->max_deferred_number = std::max(channel->max_deferred_number, number);
  return true;
}

void ReplyRouter::defer_refusal(const Requester& requester, std::uint64_t round, Index index) {
  if (!defer_query(requester, {}, round, index)) send_busy_reply(requester, Reason::kQueueFull);
}

void ReplyRouter::answer_refusal(const Requester& requester) {
  const Session* session = state_.get_sessions().find_session(requester.session_id);
  if (session == nullptr) return send_reply(requester, Status::kSessionExpired);
  if (requester.type == RequestType::kCommand && requester.sequence < session->replicated.mark) {
    return send_reply(requester, Status::kResultDiscarded);
  }
  send_busy_reply(requester, Reason::kQueueFull);  // The session was registered after the request.
}

// To a further copy of a command, kBusy would say that the first was refused.
void ReplyRouter::send_busy_reply(const Requester& requester, Reason reason) {
  if (requester.is_repeat != 0) return send_reply(requester, Status::kOutcomeUnknown);
  send_reply(requester, Status::kBusy, reason);
}

ReplyRouter::ChannelQueries& ReplyRouter::get_channel_queries(const Requester& requester) const {
  return channel_queries_[DatagramChannelTable::get_slot_index(requester.connection_token)];
}

void ReplyRouter::refuse_first_query(Reason reason) {
  const Requester requester = load_struct<DeferredQuery>(queries_.peek_record()).requester;
  send_busy_reply(requester, reason);
  pop_query(requester);
}

void ReplyRouter::pop_query(const Requester& requester) {
  awaited_time_ns_ = 0;
  queries_.pop_record();
  ++query_progress_.served_count;
  if (!requester.is_datagram()) return;
  ChannelQueries& channel = get_channel_queries(requester);
  if (channel.channel_id != requester.connection_token) return;
  channel.max_popped_number = std::max(channel.max_popped_number, requester.request_number);
}

[[gnu::flatten]] void ReplyRouter::complete_deferred(std::span<const CommandResult> results, SessionId registered_id,
                                                     Nanoseconds commit_time_ns) {
  commit_time_ns_ = commit_time_ns;
  const Index applied_index = state_.get_applied_id().index;
  while (!deferred_.empty() && deferred_.front().index <= applied_index) {
    Deferred& deferred = deferred_.front();
    Requester& requester = deferred.requester;
    std::size_t count = 1;
    if (requester.type == RequestType::kCommand && requester.append_delay_ns != 0) {
      CHECK_LT(applied_index - deferred.index, results.size());
      count = complete_commands(deferred, results.last(applied_index + 1 - deferred.index));
    } else {
      complete_other_request(deferred, registered_id);
    }
    if (count == requester.request_count) {
      deferred_.pop();
    } else {
      deferred.index += count;
      requester.sequence += count;
      requester.request_count -= count;
    }
  }
  commit_time_ns_ = 0;
}

inline std::size_t ReplyRouter::complete_commands(const Deferred& run, std::span<const CommandResult> results) {
  const std::size_t size_bytes = results.front().get_size_bytes();
  const std::size_t max_count =
      results.front().has_failed() ? 1 : std::min<std::size_t>(run.requester.request_count, results.size());
  Requester requester = run.requester;
  std::size_t count = 1;
  while (count < max_count && results[count].get_size_bytes() == size_bytes && !results[count].has_failed()) ++count;
  requester.request_count = count;
  if (count == 1) {
    send_or_hold_reply(requester, run.index, results.front().get_bytes(), results.front().outcome.failure);
    return 1;
  }
  CHECK(!may_hold_replies());
  // Each copy has the largest size, and the next one overwrites its excess.
  const std::size_t stride_bytes = round_up(size_bytes, 8);
  MutableBytes output = channels_[requester.channel_index]->replies.append_record(
      sizeof(ReplyRecord) + ((count - 1) * stride_bytes) + kMaxResultBytes);
  CHECK(!output.empty());
  auto* record = new (output.data()) ReplyRecord{requester.connection_token, {.index = run.index}, count};
  fill_header(record->header, requester, size_bytes);
  for (std::size_t number = 0; number < count; ++number) {
    store_struct(output.subspan(sizeof(ReplyRecord) + (number * stride_bytes)), results[number].bytes);
  }
  return count;
}

// Answers any request but a command that appended the entry.
[[gnu::noinline]] void ReplyRouter::complete_other_request(const Deferred& deferred, SessionId registered_id) {
  const Requester& requester = deferred.requester;
  const SessionTable& sessions = state_.get_sessions();
  if (requester.type == RequestType::kCommand) {
    const Session* session = sessions.find_session(requester.session_id);
    if (session == nullptr) return send_reply(requester, Status::kSessionExpired);
    const WindowSlot* slot = sessions.find_result(*session, requester.sequence);
    if (slot == nullptr) return send_reply(requester, Status::kResultDiscarded);
    send_result(requester, *slot);
  } else if (requester.type == RequestType::kRegisterSession) {
    Session* session = sessions.find_session(registered_id);
    CHECK(session != nullptr);
    session->connection_tokens = {requester.connection_token};
    const RegisterResult result{registered_id, session->replicated.window_size, session_timeout_ns_};
    send_reply(requester, Status::kOk, Reason::kNone, deferred.index, view_bytes(result));
  } else if (requester.type == RequestType::kCloseSession) {
    send_or_hold_reply(requester, deferred.index, {});  // It follows the session's results.
  } else {
    send_reply(requester, Status::kOk, Reason::kNone, deferred.index);
  }
}

std::size_t ReplyRouter::complete_queries(std::size_t max_count, const Clock& clock, Nanoseconds max_duration_ns) {
  const Index applied_index = state_.get_applied_id().index;
  std::size_t count = 0;
  bool has_timed_out = false;
  for (std::optional<Nanoseconds> start_ns; count < max_count; ++count) {
    const Bytes record = queries_.peek_record();
    if (record.empty()) break;
    const auto query = load_struct<DeferredQuery>(record);
    if (query.round > raft_.get_confirmed_read_round() || query.index > applied_index) break;
    if (query.requester.type != RequestType::kQuery) [[unlikely]] {
      answer_refusal(query.requester);
      pop_query(query.requester);
      continue;
    }
    // An entry that was applied after the query's admission may have set a deadline before that admission.
    if (state_.get_timestamp_ns() < query.admission_time_ns &&
        state_.get_query_deadline(record.subspan(sizeof(query))) <= query.admission_time_ns) {
      awaited_time_ns_ = query.admission_time_ns;
      break;
    }
    if (raft_.get_options().is_embedded) {
      const Nanoseconds now_ns = clock.get_monotonic_ns();
      if (!start_ns) start_ns = now_ns;
      has_timed_out = now_ns - *start_ns > max_duration_ns;
      if (has_timed_out) break;
    }
    answer_query(query.requester, record.subspan(sizeof(query)), clock);
    pop_query(query.requester);
  }
  query_progress_.is_saturated = has_timed_out || count == max_count;
  queries_.release_records();
  return count;
}

// A query changes no state, so its failure concerns only its client. An exit would stop each next leader at the retry.
void ReplyRouter::answer_query(const Requester& requester, Bytes query, const Clock& clock) {
  // A state machine may leave padding unwritten, which must not show an earlier client's result.
  std::ranges::fill(query_buffer_.first(std::exchange(used_query_bytes_, query_buffer_.size())), std::byte{0});
  Bytes result;
  try {
    result = state_.execute_query(query, query_buffer_);
  } catch (const Error& error) {
    if (const Nanoseconds now_ns = clock.get_monotonic_ns(); now_ns >= next_failure_message_ns_) {
      next_failure_message_ns_ = now_ns + kSecond;
      log_message(LogLevel::kWarning, "{}; the client gets query_failed", error.what());
    }
    return send_reply(requester, Status::kInvalidRequest, Reason::kQueryFailed);
  }
  used_query_bytes_ = std::max(result.size(), kMaxResultBytes);
  if (result.size() > kMaxResultBytes) return answer_with_long_result(requester, result);
  send_or_hold_reply(requester, state_.get_applied_id().index, result);
}

void ReplyRouter::answer_with_long_result(Requester requester, Bytes result) {
  if (!requester.accepts_long_result()) return send_reply(requester, Status::kInvalidRequest, Reason::kResultTooLarge);
  const std::optional<std::size_t> index = long_results_.store_result(result);
  if (!index) return send_reply(requester, Status::kBusy, Reason::kQueueFull);
  requester.set_long_result_index(*index);
  send_or_hold_reply(requester, state_.get_applied_id().index, {});
}

void ReplyRouter::abort_overdue_requests(Nanoseconds now_ns, Index commit_index) {
  const auto is_overdue = [now_ns](const auto& request) {
    return now_ns - request.requester.read_time_ns >= kMaxRequestWaitNs;
  };
  while (held_.get_count() > 0 && is_overdue(held_.get_first_reply())) {
    const Requester requester = held_.pop_reply().requester;
    if (requester.type == RequestType::kQuery) {
      send_reply(requester, Status::kBusy, Reason::kLogFull);
    } else {
      send_reply(requester, Status::kOutcomeUnknown);
    }
  }
  for (Bytes record; !(record = queries_.peek_record()).empty();) {
    const auto query = load_struct<DeferredQuery>(record);
    const bool is_blocked = is_blocked_query(query, commit_index);
    if (!is_blocked && !is_overdue(query)) break;
    refuse_first_query(is_blocked ? Reason::kLogFull : Reason::kQueueFull);
  }
  queries_.release_records();
  if (deferred_.empty() || !is_overdue(deferred_.front())) return;
  for (std::size_t count = deferred_.size(); count > 0; --count) {
    const Deferred deferred = deferred_.pop();
    if (is_session_request(deferred.requester.type) && is_overdue(deferred)) {
      send_reply(deferred.requester, Status::kOutcomeUnknown);
    } else {
      deferred_.push(deferred);
    }
  }
}

// A stalled majority may still confirm a read round. If it does not within an election timeout, it is unverified.
bool ReplyRouter::is_blocked_query(const DeferredQuery& query, Index commit_index) const {
  if (raft_.has_quorum_log_space()) return false;
  return query.index > commit_index ||
         (query.round > raft_.get_confirmed_read_round() && raft_.can_serve() &&
          raft_.get_log_time_ns() - query.admission_time_ns >= raft_.get_options().election_timeout_ns);
}

void ReplyRouter::abort_deferred() {
  while (held_.get_count() > 0) {
    const Requester requester = held_.pop_reply().requester;
    send_reply(requester, requester.type == RequestType::kQuery ? Status::kNotLeader : Status::kOutcomeUnknown);
  }
  while (!deferred_.empty()) send_reply(deferred_.pop().requester, Status::kOutcomeUnknown);
  for (Bytes record; !(record = queries_.peek_record()).empty();) {
    const Requester requester = load_struct<DeferredQuery>(record).requester;
    send_reply(requester, Status::kNotLeader);
    pop_query(requester);
  }
  queries_.release_records();
}

}  // namespace flatlog
