#pragma once

#include <cstdint>
#include <utility>

#include "protocol/request_interval.h"

namespace flatlog {

// Holds the sessions of one event loop to the request interval that an overloaded leader states in its replies, so
// that the excess is refused without a packet. See journal/overload.md.
class RequestThrottle {
 public:
  // The part that each session has.
  struct SessionState {
    RequestPacer pacer;
    Nanoseconds submit_time_ns = INT64_MIN / 2;
    Nanoseconds submit_gap_ns = 0;      // Between its last two submissions.
    Nanoseconds jitter_ns = 0;          // Delays its next request, without lowering its rate.
    std::uint64_t overload_number = 0;  // Of the overload in which it last submitted a request.
  };

  // `request_interval` is that of a reply to a command or query.
  void record_reply(std::uint16_t request_interval, Nanoseconds now_ns) {
    if (request_interval != 0 && !is_active(now_ns)) ++overload_number_;
    interval_ns_ = decode_request_interval(request_interval);
    end_time_ns_ = request_interval == 0 ? 0 : now_ns + kLifetimeNs;
  }

  [[nodiscard]] bool is_active(Nanoseconds now_ns) const { return now_ns < end_time_ns_; }
  [[nodiscard]] Nanoseconds get_interval_ns(Nanoseconds now_ns) const { return is_active(now_ns) ? interval_ns_ : 0; }

  // A request always passes if the session has no other. The leader refuses it if it would wait too long.
  // A query passes only if the session's commands leave a part of its share unused.
  bool try_admit_request(SessionState& session, std::size_t unfinished_count, bool is_query, Nanoseconds now_ns) {
    const Nanoseconds previous_time_ns = std::exchange(session.submit_time_ns, now_ns);
    const Nanoseconds previous_gap_ns = std::exchange(session.submit_gap_ns, now_ns - previous_time_ns);
    if (!is_active(now_ns)) return true;
    end_time_ns_ = now_ns + kLifetimeNs;  // A leader that answers nothing has not recovered.
    const Nanoseconds burst_ns = RequestPacer::get_burst_ns(interval_ns_);
    if (session.overload_number != overload_number_) {
      // All sessions learn of an overload at once. Equal phases would cause a burst in every
      // interval, so the phase is random. A session that submits rarely keeps what it has saved.
      session.pacer.set_next_time(previous_time_ns - std::min(previous_gap_ns, burst_ns) +
                                  draw_duration_ns(now_ns, interval_ns_));
      session.overload_number = overload_number_;
    }
    const Nanoseconds reserve_ns =
        std::min(std::min(session.jitter_ns, interval_ns_) + (is_query ? interval_ns_ : 0), kMaxRequestIntervalNs);
    if (!session.pacer.try_pass_request(now_ns, interval_ns_, burst_ns, reserve_ns)) {
      if (unfinished_count > 0) return false;
      session.pacer.set_next_time(now_ns + interval_ns_);
    }
    // Each fall of the interval moves the phases of the limited sessions together, which would cause such bursts too.
    session.jitter_ns = session.pacer.get_next_time_ns() > now_ns ? draw_duration_ns(now_ns, interval_ns_) : 0;
    return true;
  }

 private:
  // A loop forgets the interval after this time without a request or a reply.
  static constexpr Nanoseconds kLifetimeNs = kMaxRequestIntervalNs;

  // Returns a hash of `now_ns` from 0 to `max_ns`.
  static Nanoseconds draw_duration_ns(Nanoseconds now_ns, Nanoseconds max_ns) {
    constexpr std::uint64_t kGoldenRatio = 0x9E37'79B9'7F4A'7C15;
    return static_cast<Nanoseconds>(static_cast<std::uint64_t>(now_ns) * kGoldenRatio >> 32U) % (max_ns + 1);
  }

  Nanoseconds interval_ns_ = 0;
  Nanoseconds end_time_ns_ = 0;
  std::uint64_t overload_number_ = 0;
};

}  // namespace flatlog
