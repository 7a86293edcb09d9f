// The hand-over of dial attempts between a hot thread and a background thread.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <string_view>

#include "net/linux_connection.h"

namespace flatlog {

// Shared by a Dialer and a background thread, and reused for each attempt. The Dialer owns it,
// unless the Dialer is destroyed during an attempt; then finish_attempt deletes it.
struct DialRequest {
  enum class Phase : std::uint8_t { kIdle, kPending, kFinished, kAbandoned };

  // Background thread. Publishes the result, after which the caller must not use this object.
  void finish_attempt(DialStatus final_status, std::unique_ptr<LinuxConnection> new_connection, std::string_view cause);

  std::atomic<Phase> phase = Phase::kIdle;
  DialRequest* next_in_queue = nullptr;

  Address address;
  Channel channel{};
  ReplicaId recipient_id = 0;

  DialStatus status = DialStatus::kIdle;
  ConnectionPointer connection;
  std::array<char, 512> error{};
  std::size_t error_size_bytes = 0;
};

std::unique_ptr<Dialer> create_linux_dialer(RequestQueue<DialRequest>& requests);

}  // namespace flatlog
