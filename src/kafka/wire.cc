#include "kafka/wire.h"

#include <array>

namespace flatlog::kafka {

std::string_view Reader::take_bytes(std::int64_t size_bytes) {
  if (size_bytes == -1) return {};
  if (size_bytes < 0 || size_bytes > std::ssize(unread_)) {
    throw ProtocolError(fmt::format("a field has size_bytes={}, but {} bytes remain", size_bytes, unread_.size()));
  }
  const std::string_view bytes = unread_.substr(0, static_cast<std::size_t>(size_bytes));
  unread_.remove_prefix(bytes.size());
  return bytes;
}

std::uint64_t Reader::read_integer(std::int64_t size_bytes) {
  std::uint64_t value = 0;
  for (const char byte : take_bytes(size_bytes)) value = value << 8 | static_cast<std::uint8_t>(byte);
  return value;
}

void append_integer(std::string& output, std::int64_t value, std::size_t size_bytes) {
  while (size_bytes-- > 0) output.push_back(static_cast<char>(value >> (8 * size_bytes)));
}

void Writer::write_sized(std::string_view bytes, std::size_t size_field_bytes) {
  CHECK_LT(bytes.size(), std::size_t{1} << ((8 * size_field_bytes) - 1));
  if (frame_.size() + bytes.size() > max_size_bytes_) {
    throw ProtocolError(fmt::format("the response would exceed {} bytes", max_size_bytes_));
  }
  append_integer(frame_, std::ssize(bytes), size_field_bytes);
  frame_.append(bytes);
}

void Writer::send_frame(service::ServiceConnection& connection) {
  std::string size_field;
  append_integer(size_field, std::ssize(get_message()), kSizeFieldBytes);
  frame_.replace(0, kSizeFieldBytes, size_field);
  connection.write_bytes(std::as_bytes(std::span(frame_)));
}

std::size_t receive_size(service::ServiceConnection& connection, std::size_t max_size_bytes) {
  std::array<char, 4> size_field{};
  connection.read_bytes(std::as_writable_bytes(std::span(size_field)));
  const auto size_bytes =
      static_cast<std::uint32_t>(Reader(std::string_view(size_field.data(), size_field.size())).read_int32());
  if (size_bytes > max_size_bytes) {
    throw ProtocolError(
        fmt::format("a frame has size_bytes={}, above the limit of {}; check that both sides use the Kafka "
                    "protocol, and both or neither TLS",
                    size_bytes, max_size_bytes));
  }
  return size_bytes;
}

std::string receive_message(service::ServiceConnection& connection, std::size_t size_bytes) {
  std::string message(size_bytes, '\0');
  connection.read_bytes(std::as_writable_bytes(std::span(message)));
  return message;
}

}  // namespace flatlog::kafka
