#include "client/replica_watch.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace flatlog {
namespace {

constexpr Nanoseconds kRedialIntervalNs = 50 * kMillisecond;
constexpr Nanoseconds kRejectedRedialIntervalNs = kSecond;
// A loop that is not polled does not redial, so the cause of an older rejection may have been corrected.
constexpr Nanoseconds kMaxRejectionAgeNs = 2 * kRejectedRedialIntervalNs;
constexpr std::size_t kNoticeFrameBytes = sizeof(ReplyHeader) + kMaxNoticeBytes;
static_assert(kNoticeFrameBytes >= sizeof(ReplyHeader) + kMaxResultBytes);
constexpr FrameHeader kRequestFrameHeader{sizeof(RequestHeader), static_cast<std::uint16_t>(RequestType::kWatchLeader),
                                          kAcceptsRevocationsFlag};
constexpr const char* kMalformedNoticeError = "malformed leader notice";
constexpr const char* kNonVoterError = "its certificate is not a voter's";

}  // namespace

ReplicaWatch::ReplicaWatch(Network& network, Poller& poller, std::uint64_t token, const Options& options)
    : network_(network),
      poller_(poller),
      token_(token),
      options_(options),
      dial_(network),
      connection_(4 * kNoticeFrameBytes, options.listener == nullptr ? sizeof(RequestHeader) : 2 * kMaxRequestBytes) {}

void ReplicaWatch::assign_replica(ReplicaId id, const Address& address) {
  close_connection("no answer to the handshake", 0);
  // A dial to the previous address may last until the handshake timeout.
  if (id != 0 && dial_.is_pending() && address != dialed_address_) dial_ = DialAttempt(network_);
  id_ = id;
  address_ = address;
  dial_status_ = DialStatus::kIdle;
  is_rejection_outdated_ = false;
  skip_redial_delay();
}

std::string ReplicaWatch::describe_state() const {
  std::string_view state(error_.data(), error_size_bytes_);
  if (has_notice_ && notice_.is_serving != 0) {
    state = "serving";
  } else if (has_notice_) {
    state = notice_.leader_id == 0 ? "knows no leader" : "not serving";
  }
  return fmt::format("replica {} at {}:{}: {}", id_, address_.get_host(), address_.port, state);
}

Nanoseconds ReplicaWatch::advance_time(Nanoseconds now_ns) {
  if (dial_.is_pending()) finish_dial(now_ns);
  is_rejection_outdated_ = dial_status_ == DialStatus::kRejected && now_ns - rejection_time_ns_ > kMaxRejectionAgeNs;
  if (is_rejection_outdated_) skip_redial_delay();
  if (connection_.is_open() && now_ns >= get_deadline()) {
    if (is_awaiting_notice_) {
      close_connection("no answer within retransmission_timeout_ns", now_ns);
    } else {
      request_notice(now_ns);
    }
  }
  if (is_request_unsent_) is_request_unsent_ = !connection_.append_frame(RequestHeader{.frame = kRequestFrameHeader});
  if (connection_.has_output() && !connection_.write_output()) handle_remote_close(now_ns);
  if (connection_.is_open())
    return connection_.has_output() || is_request_unsent_ ? now_ns + 100 * kMicrosecond : get_deadline();

  if (id_ == 0) return dial_.get_poll_deadline(now_ns);
  if (!dial_.is_pending() && now_ns >= next_dial_time_ns_) {
    dialed_address_ = address_;
    dial_.start_dial(address_, options_.channel, id_, now_ns);
  }
  dial_poll_time_ns_ = now_ns;
  return dial_.is_pending() ? dial_.get_poll_deadline(now_ns) : next_dial_time_ns_;
}

void ReplicaWatch::read_notices(Nanoseconds now_ns) {
  if (!connection_.is_open()) return;
  if (!connection_.read_input()) {
    handle_remote_close(now_ns);
    return;
  }
  for (;;) {
    const auto [status, frame] = connection_.take_frame(sizeof(ReplyHeader), kNoticeFrameBytes);
    if (status == FrameStatus::kIncomplete) return;
    if (const char* error = status == FrameStatus::kMalformed ? kMalformedNoticeError : handle_frame(frame, now_ns)) {
      close_connection(error, now_ns);
      return;
    }
  }
}

const char* ReplicaWatch::handle_frame(Bytes frame, Nanoseconds now_ns) {
  if (load_struct<FrameHeader>(frame).type != kRequestFrameHeader.type) {
    const bool is_valid = options_.listener != nullptr &&
                          options_.listener->handle_reply(token_, frame, connection_.get_arrival_time_ns());
    return is_valid ? nullptr : kMalformedNoticeError;
  }
  if (frame.size() < sizeof(ReplyHeader) + sizeof(LeaderNotice)) return kMalformedNoticeError;
  const Bytes stamps = frame.subspan(sizeof(ReplyHeader) + sizeof(LeaderNotice));
  if (stamps.size() % sizeof(CertificateStamp) != 0) return kMalformedNoticeError;
  notice_ = load_struct<LeaderNotice>(frame.subspan(sizeof(ReplyHeader)));
  if (notice_.membership.member_count > kMaxMembers) {
    has_notice_ = false;
    return kMalformedNoticeError;
  }
  revocations_.count = stamps.size() / sizeof(CertificateStamp);
  copy_bytes(view_mutable_bytes(revocations_.stamps), stamps);
  const ConnectionInfo& info = connection_.get_connection().get_info();
  certificate_ = info.certificate;
  has_notice_ = !info.has_non_voter_certificate();
  is_notice_inherited_ = false;
  is_awaiting_notice_ = false;
  idle_deadline_ns_ = compute_deadline(now_ns, options_.idle_timeout_ns);
  if (has_notice_) return nullptr;
  store_error(kNonVoterError);
  // Only a new connection shows the certificate that a learner got for its promotion.
  return notice_.membership.has_voter(id_) ? kNonVoterError : nullptr;
}

bool ReplicaWatch::is_first_notice_pending() const {
  return id_ != 0 && !has_notice_ &&
         (dial_status_ == DialStatus::kIdle || (connection_.is_open() && is_awaiting_notice_));
}

void ReplicaWatch::discard_revoked_notice(std::span<const CertificateStamp> revocations, Nanoseconds now_ns) {
  if (has_notice_ && is_revoked(revocations, certificate_)) close_connection("its certificate is revoked", now_ns);
}

void ReplicaWatch::invalidate_notice(Nanoseconds now_ns) {
  notice_.is_serving = 0;
  reply_deadline_ns_ = 0;
  const bool is_notice_overdue = is_awaiting_notice_ && now_ns >= idle_deadline_ns_;
  if (connection_.is_open() && !is_notice_overdue) request_notice(now_ns);
}

void ReplicaWatch::discard_outdated_notice(Nanoseconds now_ns) {
  if (has_notice_ && (is_connection_outdated_ || is_notice_inherited_)) close_connection("in an earlier term", now_ns);
}

void ReplicaWatch::finish_dial(Nanoseconds now_ns) {
  DialResult result = dial_.poll_dial();
  if (dial_.is_pending() || dial_.get_recipient_id() != id_) return;
  dial_status_ = result.status;
  if (result.status == DialStatus::kRejected) rejection_time_ns_ = dial_poll_time_ns_;
  if (result.status != DialStatus::kConnected) {
    has_notice_ = false;
    store_error(result.error);
    next_dial_time_ns_ =
        now_ns + (result.status == DialStatus::kRejected ? kRejectedRedialIntervalNs : kRedialIntervalNs);
    return;
  }
  store_error("connected, but no leader notice arrived");
  if (result.connection->get_info().has_non_voter_certificate()) has_notice_ = false;
  poller_.add_connection(*result.connection, token_);
  connection_.replace_connection(std::move(result.connection));
  is_connection_outdated_ = false;
  request_notice(now_ns);
}

void ReplicaWatch::request_notice(Nanoseconds now_ns) {
  is_request_unsent_ = true;
  is_awaiting_notice_ = true;
  idle_deadline_ns_ = compute_deadline(now_ns, options_.idle_timeout_ns);
}

void ReplicaWatch::close_connection(std::string_view error, Nanoseconds now_ns) {
  connection_.replace_connection(nullptr);
  is_request_unsent_ = false;
  if (options_.listener != nullptr) options_.listener->handle_close(token_);
  store_error(error);
  next_dial_time_ns_ = has_notice_ ? now_ns : now_ns + kRedialIntervalNs;
  has_notice_ = false;
}

// A leader at max_connections may close the watch and go on serving the sessions. If it has exited, the dial fails.
void ReplicaWatch::handle_remote_close(Nanoseconds now_ns) {
  is_notice_inherited_ = has_notice_ && notice_.is_serving != 0 && !is_notice_inherited_;
  close_connection("connection closed", now_ns);
  has_notice_ = is_notice_inherited_;
}

void ReplicaWatch::store_error(std::string_view error) { error_size_bytes_ = error.copy(error_.data(), error_.size()); }

}  // namespace flatlog
