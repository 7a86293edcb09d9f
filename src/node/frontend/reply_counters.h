#pragma once

#include <array>

#include "base/counter.h"
#include "protocol/client_messages.h"

namespace flatlog {

inline constexpr std::size_t kReasonCount = 48;
static_assert(static_cast<std::size_t>(Reason::kCommandSkipped) < kReasonCount);

template <typename T>
using ReplyTable = std::array<std::array<T, kReasonCount>, 8>;  // By Status, then by Reason.
using ReplyCounts = ReplyTable<std::uint64_t>;

// The commands and queries that a replica has received.
struct RequestCounts {
  std::uint64_t connection_count = 0;
  std::uint64_t datagram_count = 0;
  std::uint64_t repeat_count = 0;  // Of those in datagrams.
};

// The replies that one agent sent to commands, queries and session requests.
class ReplyCounters {
 public:
  void count_reply(const ReplyHeader& header, std::uint64_t count = 1) {
    if (RequestType{header.frame.type} >= RequestType::kWatchLeader) return;
    counters_[static_cast<std::size_t>(header.status)][static_cast<std::size_t>(header.reason)].add(count);
  }

  // Any thread.
  void add_to(ReplyCounts& counts) const {
    for (std::size_t status = 0; status < counts.size(); ++status) {
      for (std::size_t reason = 0; reason < counts[status].size(); ++reason) {
        counts[status][reason] += counters_[status][reason].get();
      }
    }
  }

 private:
  ReplyTable<Counter> counters_;
};

}  // namespace flatlog
