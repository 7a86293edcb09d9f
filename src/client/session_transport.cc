#include "client/session_transport.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "client/client_session.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kLoanRetryIntervalNs = kMillisecond;

// Sessions with large windows get buffers for large batches, and 20,000 small ones stay small.
std::size_t get_batch_bytes(const EventLoopOptions& options, std::size_t window_size) {
  return std::clamp(std::max(window_size * 16, options.min_batch_bytes), kKibibyte, 64 * kKibibyte);
}

}  // namespace

SessionTransport::SessionTransport(LoopContext& context, std::uint32_t session_index, std::size_t window_size)
    : context_(context),
      connection_(get_batch_bytes(context.options, window_size),
                  kMaxRequestBytes + get_batch_bytes(context.options, window_size)),
      links_(context.tracker.get_watches().size()) {
  for (std::uint32_t index = 0; index < links_.size(); ++index) {
    links_[index].token = std::bit_cast<std::uint64_t>(PollerToken{index, session_index + 1});
    replace_link(index);
  }
}

bool SessionTransport::has_all_standby_connections() const {
  for (std::size_t index = 0; index < links_.size(); ++index) {
    if (links_[index].is_linked() && context_.dialer.is_standby_needed(index)) return false;
  }
  return true;
}

Nanoseconds SessionTransport::get_silence_deadline() const {
  if (!is_awaiting_replies()) return kNoDeadline;
  return compute_deadline(progress_time_ns_, context_.options.retransmission_timeout_ns);
}

std::optional<StandbyChannel> SessionTransport::activate_connection(const LeaderTracker::Leader& leader) {
  if (active_ && !is_borrowing() && context_.options.uses_standby_connections &&
      active_->id == context_.tracker.get_watches()[active_->slot_index].get_id()) {
    links_[active_->slot_index].connection = connection_.replace_connection(nullptr);
    active_.reset();
  }
  drop_connection();

  SessionLink& link = links_[leader.slot_index];
  if (link.connection != nullptr || refusing_leader_ != leader) refusing_leader_.reset();
  if ((link.is_deferred && !refusing_leader_) || link.channel.has_partial_reply()) replace_link(leader.slot_index);
  if (link.connection == nullptr) return std::nullopt;
  connection_.replace_connection(std::move(link.connection));
  active_ = leader;
  active_term_ = context_.tracker.get_leader_term();
  has_answered_ = false;
  unanswered_count_ = link.channel.is_awaiting_reply() ? 1 : 0;
  progress_time_ns_ = context_.now_ns;
  return std::exchange(link.channel, {});
}

bool SessionTransport::borrow_connection(const LeaderTracker::Leader& leader, SessionId session_id,
                                         ClientSession& session) {
  const Term term = context_.tracker.get_leader_term();
  const bool has_loans = context_.loans.has_loans(leader.slot_index);
  const bool may_borrow =
      session_id != 0 && context_.tracker.get_watch_connection(leader.slot_index).is_open() &&
      (active_term_ != term || (!refusing_leader_ && (has_loans || context_.dialer.has_process_backlog(leader.id))));
  if (!may_borrow || !context_.loans.begin_loan(leader.slot_index, session_id, session)) {
    // The borrowers can send while they wait for their dials, and this session cannot.
    if (has_loans) context_.dialer.prioritize_connection(leader.slot_index, links_[leader.slot_index]);
    if (may_borrow) context_.session_timers.schedule_no_later_than(session, context_.now_ns + kLoanRetryIntervalNs);
    return false;
  }
  borrower_id_ = session_id;
  active_ = leader;
  active_term_ = term;
  return true;
}

void SessionTransport::drop_connection() {
  if (!active_) return;
  connection_.replace_connection(nullptr);
  const std::size_t unanswered_count = std::exchange(unanswered_count_, 0);
  if (is_borrowing()) {
    context_.loans.end_loan(active_->slot_index, std::exchange(borrower_id_, 0), unanswered_count);
  } else if (refusing_leader_) {
    defer_link(active_->slot_index);
  } else {
    replace_link(active_->slot_index);
  }
  active_.reset();
}

void SessionTransport::close_all_connections() {
  drop_connection();
  for (SessionLink& link : links_) {
    link.unlink();
    link.connection.reset();
  }
}

void SessionTransport::drop_former_members() {
  for (std::size_t index = 0; index < links_.size(); ++index) {
    const SessionLink& link = links_[index];
    if (link.connection != nullptr && link.replica_id != context_.tracker.get_watches()[index].get_id()) {
      replace_link(index);
    }
  }
}

// A leader at its connection limit closes each new connection. Redialing at once would flood it.
void SessionTransport::throttle_redial() {
  if (!has_answered_) context_.dialer.delay_dials(active_->slot_index, context_.now_ns);
}

void SessionTransport::check_standby_connection(std::size_t slot_index) {
  SessionLink& link = links_[slot_index];
  if (link.connection != nullptr && !link.channel.read_reply(*link.connection, context_.datagrams))
    defer_link(slot_index);
}

void SessionTransport::request_standby_channels(std::uint32_t client_token) {
  for (std::size_t index = 0; index < links_.size(); ++index) {
    SessionLink& link = links_[index];
    if (link.connection == nullptr || link.channel.is_requested()) continue;
    if (!link.channel.send_request(*link.connection, context_.make_channel_request(client_token))) defer_link(index);
  }
}

void SessionTransport::receive_standby_packet(const Datagram& datagram) {
  for (SessionLink& link : links_) {
    if (link.connection != nullptr) link.channel.receive_packet(datagram, *link.connection, context_.datagrams);
  }
}

std::optional<MutableBytes> SessionTransport::append_request(const RequestHeader& header) {
  const MutableBytes frame = get_connection().append_output(header.frame.size_bytes);
  if (frame.empty()) return std::nullopt;
  store_struct(frame, header);
  // A query needs no session, but its reply must name the borrower.
  if (is_borrowing()) store_struct(frame.subspan(offsetof(RequestHeader, session_id)), borrower_id_);
  if (unanswered_count_++ == 0) progress_time_ns_ = context_.now_ns;
  return frame.subspan(sizeof(header));
}

bool SessionTransport::record_reply(const ReplyHeader& header) {
  if (!is_awaiting_replies()) return false;
  --unanswered_count_;
  has_answered_ = true;
  refusing_leader_ = header.reason == Reason::kSessionsFull && !is_borrowing() ? active_ : std::nullopt;
  progress_time_ns_ = context_.now_ns;
  return true;
}

void SessionTransport::defer_link(std::size_t slot_index) {
  links_[slot_index].connection.reset();
  links_[slot_index].channel = {};
  context_.dialer.defer_connection(slot_index, links_[slot_index], context_.now_ns);
}

void SessionTransport::replace_link(std::size_t slot_index) {
  links_[slot_index].connection.reset();
  links_[slot_index].channel = {};
  context_.dialer.request_connection(slot_index, links_[slot_index]);
}

}  // namespace flatlog
