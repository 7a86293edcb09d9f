// The share of each connection while the leader is overloaded. See docs/reference/protocol.md.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/units.h"
#include "flatlog/types.h"

namespace flatlog {

inline constexpr Nanoseconds kMaxRequestIntervalNs = 100 * kMillisecond;
inline constexpr unsigned kRequestIntervalMantissaBits = 11;

// Returns the value of ReplyHeader::request_interval: a mantissa below its shift count. Rounds down.
constexpr std::uint16_t encode_request_interval(Nanoseconds interval_ns) {
  const auto value = static_cast<std::uint64_t>(interval_ns);
  const auto shift_count = static_cast<unsigned>(std::bit_width(value >> kRequestIntervalMantissaBits));
  return static_cast<std::uint16_t>(shift_count << kRequestIntervalMantissaBits | value >> shift_count);
}

constexpr Nanoseconds decode_request_interval(std::uint16_t code) {
  const Nanoseconds mantissa = code % (1U << kRequestIntervalMantissaBits);
  return std::min(mantissa << (code >> kRequestIntervalMantissaBits), kMaxRequestIntervalNs);
}

// Holds one connection to one request per interval. The client library and the leader each have one.
class RequestPacer {
 public:
  // Returns whether a request may pass now, and leaves `reserve_ns` of the connection's share unused. At most
  // `burst_ns` of unused share are kept. A change of `interval_ns` grants no request at once.
  bool try_pass_request(Nanoseconds now_ns, Nanoseconds interval_ns, Nanoseconds burst_ns, Nanoseconds reserve_ns = 0) {
    if (now_ns - reserve_ns < next_time_ns_) return false;
    next_time_ns_ = std::max(next_time_ns_, now_ns - burst_ns) + interval_ns;
    return true;
  }

  [[nodiscard]] Nanoseconds get_next_time_ns() const { return next_time_ns_; }
  void set_next_time(Nanoseconds time_ns) { next_time_ns_ = time_ns; }

  // Returns the unused share that a client may keep.
  static constexpr Nanoseconds get_burst_ns(Nanoseconds interval_ns) { return 2 * interval_ns + kMillisecond; }

 private:
  Nanoseconds next_time_ns_ = 0;
};

}  // namespace flatlog
