// The status values that were added after ReplicaStatus, whose size the tools of version 0.1 require.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>

#include "protocol/client_messages.h"
#include "protocol/entry.h"

namespace flatlog {

// Fields are only appended, and zero must mean "unknown": that is what a reader gets from an older node.
struct StatusDetails {
  std::array<char, 16> version{};  // Of the node's executable, padded with zeros.
  ClusterSettings local_settings;  // From the node's own configuration file.

  [[nodiscard]] std::string get_version() const { return {version.begin(), std::ranges::find(version, '\0')}; }
};
static_assert(sizeof(ReplyHeader) + sizeof(StatusDetails) <= kMaxReplyBytes);

// Accepts the payload of any version: missing fields are zero, and unknown ones are ignored.
inline StatusDetails decode_status_details(Bytes payload) {
  std::array<std::byte, sizeof(StatusDetails)> bytes{};
  copy_bytes(bytes, payload.first(std::min(payload.size(), bytes.size())));
  return load_struct<StatusDetails>(bytes);
}

}  // namespace flatlog
