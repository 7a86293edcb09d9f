#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

#include "client/dial_attempt.h"
#include "client/timer_heap.h"
#include "io/frame_connection.h"
#include "protocol/client_messages.h"

namespace flatlog {

// Keeps a kWatchLeader connection to one replica, and that replica's latest notice.
class ReplicaWatch {
 public:
  // For requests that others send on the connection. Neither call may close it.
  class Listener {
   public:
    virtual ~Listener() = default;
    // Returns false if `frame` violates the protocol.
    virtual bool handle_reply(std::size_t slot_index, Bytes frame, Nanoseconds arrival_time_ns) = 0;
    virtual void handle_close(std::size_t slot_index) = 0;
  };

  struct Options {
    Channel channel = Channel::kClient;
    Nanoseconds idle_timeout_ns = 0;  // Also the interval between probes of an idle connection.
    Listener* listener = nullptr;
  };

  ReplicaWatch(Network& network, Poller& poller, std::uint64_t token, const Options& options);

  // `id` 0 makes the watch unused.
  void assign_replica(ReplicaId id, const Address& address);

  // Whether the notice is from a closed connection, so that its sender may have restarted.
  [[nodiscard]] bool is_notice_inherited() const { return is_notice_inherited_; }
  [[nodiscard]] ReplicaId get_id() const { return id_; }
  [[nodiscard]] const Address& get_address() const { return address_; }
  // Null unless the current connection has delivered one, or the previous one while its first replacement is made.
  [[nodiscard]] const LeaderNotice* get_notice() const { return has_notice_ ? &notice_ : nullptr; }
  // Both belong to get_notice(), unless that is null.
  [[nodiscard]] std::span<const CertificateStamp> get_revocations() const { return revocations_.get_stamps(); }
  [[nodiscard]] const CertificateStamp& get_certificate() const { return certificate_; }
  // Whether the first dial, or the first notice of a connection with a voter's certificate, is pending.
  [[nodiscard]] bool is_first_notice_pending() const;
  // The result of the last finished dial, or kIdle.
  [[nodiscard]] DialStatus get_dial_status() const { return dial_status_; }
  [[nodiscard]] bool is_rejection_outdated() const { return is_rejection_outdated_; }
  [[nodiscard]] std::string describe_state() const;
  // For the requests whose replies go to the Listener.
  [[nodiscard]] FrameConnection& get_connection() { return connection_; }

  // Dials, probes and detects silence. Returns the time of the next call.
  Nanoseconds advance_time(Nanoseconds now_ns);
  void read_notices(Nanoseconds now_ns);
  // The replica has answered on another connection, so a late notice does not mean that it has failed. An inherited
  // notice keeps sessions from connecting, so it must still be replaced in time.
  void record_reply(Nanoseconds now_ns) {
    if (is_awaiting_notice_ && !is_notice_inherited_)
      reply_deadline_ns_ = compute_deadline(now_ns, options_.idle_timeout_ns);
  }
  // Treats the replica as not serving until it sends another notice, and asks for one.
  void invalidate_notice(Nanoseconds now_ns);
  // The client has learned of a new term, which the notices of the current connection may precede.
  void mark_connection_outdated() {
    is_connection_outdated_ = true;
    reply_deadline_ns_ = 0;
  }
  // Drops the notice and dials again, unless it is from a connection made since mark_connection_outdated.
  void discard_outdated_notice(Nanoseconds now_ns);
  void discard_revoked_notice(std::span<const CertificateStamp> revocations, Nanoseconds now_ns);
  void skip_redial_delay() { next_dial_time_ns_ = 0; }

 private:
  [[nodiscard]] Nanoseconds get_deadline() const { return std::max(idle_deadline_ns_, reply_deadline_ns_); }
  void finish_dial(Nanoseconds now_ns);
  void request_notice(Nanoseconds now_ns);
  // Returns null, or why the connection must be closed.
  const char* handle_frame(Bytes frame, Nanoseconds now_ns);
  void close_connection(std::string_view error, Nanoseconds now_ns);
  void handle_remote_close(Nanoseconds now_ns);
  void store_error(std::string_view error);

  Network& network_;
  Poller& poller_;
  std::uint64_t token_;
  Options options_;
  ReplicaId id_ = 0;
  Address address_;
  Address dialed_address_;
  DialAttempt dial_;
  DialStatus dial_status_ = DialStatus::kIdle;
  Nanoseconds dial_poll_time_ns_ = 0;
  Nanoseconds rejection_time_ns_ = 0;  // A lower bound: when the rejected dial was last seen pending.
  bool is_rejection_outdated_ = false;
  Nanoseconds next_dial_time_ns_ = 0;
  FrameConnection connection_;
  bool is_connection_outdated_ = false;
  bool is_request_unsent_ = false;
  bool is_awaiting_notice_ = false;
  Nanoseconds idle_deadline_ns_ = 0;
  // Postpones idle_deadline_ns_. A possible change of the leader clears it, because only a notice can end that
  // failover.
  Nanoseconds reply_deadline_ns_ = 0;
  bool has_notice_ = false;
  bool is_notice_inherited_ = false;  // From the previous connection.
  LeaderNotice notice_;
  NodeRevocations revocations_;
  CertificateStamp certificate_;
  std::array<char, 400> error_{};
  std::size_t error_size_bytes_ = 0;
};

}  // namespace flatlog
