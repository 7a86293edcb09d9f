// The primitive types of the Kafka protocol, in the versions without tagged fields. Integers are big-endian.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "base/units.h"
#include "service/service_connection.h"

namespace flatlog::kafka {

// Above the default limit of producers, so that they get a refusal instead of a closed connection.
inline constexpr std::size_t kMaxRequestBytes = 2 * kMebibyte;
inline constexpr std::size_t kMaxResponseBytes = 16 * kMebibyte;
inline constexpr std::size_t kMaxRequestElementCount = 4096;  // In all arrays of a request.

enum class ApiKey : std::int16_t {
  kProduce = 0,
  kFetch = 1,
  kListOffsets = 2,
  kMetadata = 3,
  kOffsetCommit = 8,
  kOffsetFetch = 9,
  kFindCoordinator = 10,
  kJoinGroup = 11,
  kHeartbeat = 12,
  kLeaveGroup = 13,
  kSyncGroup = 14,
  kDescribeGroups = 15,
  kListGroups = 16,
  kApiVersions = 18,
  kInitProducerId = 22,
  kDeleteGroups = 42,
  kPollPeer = 26'220,  // Not Kafka's; see instance_set.h.
};

enum class ErrorCode : std::int16_t {
  kNone = 0,
  kOffsetOutOfRange = 1,
  kCorruptMessage = 2,
  kUnknownTopicOrPartition = 3,
  kLeaderNotAvailable = 5,
  kNotLeaderOrFollower = 6,
  kOffsetMetadataTooLarge = 12,
  kCoordinatorLoadInProgress = 14,
  kCoordinatorNotAvailable = 15,
  kNotCoordinator = 16,
  kIllegalGeneration = 22,
  kInconsistentGroupProtocol = 23,
  kInvalidGroupId = 24,
  kUnknownMemberId = 25,
  kInvalidSessionTimeout = 26,
  kRebalanceInProgress = 27,
  kInvalidCommitOffsetSize = 28,
  kTopicAuthorizationFailed = 29,
  kGroupAuthorizationFailed = 30,
  kClusterAuthorizationFailed = 31,
  kUnsupportedVersion = 35,
  kInvalidRequest = 42,
  kPolicyViolation = 44,
  kTransactionalIdAuthorizationFailed = 53,
  kNonEmptyGroup = 68,
  kGroupIdNotFound = 69,
  kGroupMaxSizeReached = 81,
};

// A message is malformed or exceeds a limit. Its connection is closed.
class ProtocolError : public Error {
 public:
  using Error::Error;
};

// Its methods throw ProtocolError. Strings and byte sequences refer to the message, and a null one is empty.
class Reader {
 public:
  explicit Reader(std::string_view message, std::size_t max_element_count = kMaxRequestElementCount)
      : unread_(message), remaining_element_count_(max_element_count) {}

  std::int8_t read_int8() { return static_cast<std::int8_t>(read_integer(1)); }
  std::int16_t read_int16() { return static_cast<std::int16_t>(read_integer(2)); }
  std::int32_t read_int32() { return static_cast<std::int32_t>(read_integer(4)); }
  std::int64_t read_int64() { return static_cast<std::int64_t>(read_integer(8)); }
  std::string_view read_string() { return take_bytes(read_int16()); }
  std::string_view read_bytes() { return take_bytes(read_int32()); }
  [[nodiscard]] bool is_at_end() const { return unread_.empty(); }

  // Calls `read_element` for each element. Returns false for a null array.
  template <typename Function>
  bool visit_array(Function read_element) {
    const std::int32_t count = read_int32();
    if (count == -1) return false;
    if (count < 0 || std::cmp_greater(count, remaining_element_count_)) {
      throw ProtocolError(
          fmt::format("an array has {} elements, but the limit leaves {}", count, remaining_element_count_));
    }
    remaining_element_count_ -= static_cast<std::size_t>(count);
    for (std::int32_t index = 0; index < count; ++index) read_element();
    return true;
  }

  // Returns the results of `read_element`.
  template <typename Function>
  auto read_array(Function read_element) {
    std::vector<decltype(read_element())> elements;
    visit_array([&] { elements.push_back(read_element()); });
    return elements;
  }

 private:
  std::string_view take_bytes(std::int64_t size_bytes);
  std::uint64_t read_integer(std::int64_t size_bytes);

  std::string_view unread_;
  std::size_t remaining_element_count_;
};

// Appends the low `size_bytes` of `value`.
void append_integer(std::string& output, std::int64_t value, std::size_t size_bytes);

// Builds a frame: a 32-bit size and a message. Its methods throw ProtocolError above its size limit.
class Writer {
 public:
  void write_int8(std::int64_t value) { append_integer(frame_, value, 1); }
  void write_int16(std::int64_t value) { append_integer(frame_, value, 2); }
  void write_int32(std::int64_t value) { append_integer(frame_, value, 4); }
  void write_int64(std::int64_t value) { append_integer(frame_, value, 8); }
  void write_error(ErrorCode code) { write_int16(static_cast<std::int16_t>(code)); }
  void write_string(std::string_view text) { write_sized(text, 2); }
  void write_null_string() { write_int16(-1); }
  void write_bytes(std::string_view bytes) { write_sized(bytes, 4); }

  template <typename Range, typename Function>
  void write_array(Range&& elements, Function write_element) {  // NOLINT(*-missing-std-forward)
    write_int32(std::ranges::ssize(elements));
    for (auto&& element : elements) write_element(element);
  }

  void set_size_limit(std::size_t size_bytes) { max_size_bytes_ = size_bytes; }
  void reserve_bytes(std::size_t size_bytes) { frame_.reserve(frame_.size() + size_bytes); }
  [[nodiscard]] std::string_view get_message() const { return std::string_view(frame_).substr(kSizeFieldBytes); }
  void send_frame(service::ServiceConnection& connection);

 private:
  static constexpr std::size_t kSizeFieldBytes = 4;

  void write_sized(std::string_view bytes, std::size_t size_field_bytes);

  std::string frame_ = std::string(kSizeFieldBytes, '\0');
  std::size_t max_size_bytes_ = kMaxResponseBytes;
};

// Returns the size of the next frame's message. Throws ProtocolError if it is larger than `max_size_bytes`.
std::size_t receive_size(service::ServiceConnection& connection, std::size_t max_size_bytes);
// Returns the message that follows that size.
std::string receive_message(service::ServiceConnection& connection, std::size_t size_bytes);

}  // namespace flatlog::kafka
