#pragma once

#include <cstdint>

#include "flatlog/types.h"

namespace flatlog::bench {

// The times and the final status of one request.
struct Sample {
  Nanoseconds due_time_ns = 0;
  Nanoseconds send_time_ns = 0;
  Nanoseconds finish_time_ns = 0;
  Nanoseconds arrival_time_ns = 0;  // Of the final reply in the gateway's socket; finish_time_ns if there is none.
  // The timing fields of the final ReplyHeader; all 0 if the client library ended the request.
  Nanoseconds read_time_ns = 0;
  std::uint32_t append_delay_ns = 0;
  std::uint32_t commit_delay_ns = 0;
  std::uint32_t send_delay_ns = 0;
  Status status = Status::kOk;
  Reason reason = Reason::kNone;
  bool is_declined : 1 = false;
  bool is_reconnecting : 1 = false;  // Its own session was between a reconnection and the next reply.
  bool is_first_after_reconnect : 1 = false;
  bool is_duplicated : 1 = false;     // The workload sent it twice.
  bool is_retransmitted : 1 = false;  // The client library sent it more often than the workload did.
  std::uint8_t thread_index = 0;

  [[nodiscard]] Nanoseconds get_latency_ns() const { return finish_time_ns - due_time_ns; }
};

}  // namespace flatlog::bench
