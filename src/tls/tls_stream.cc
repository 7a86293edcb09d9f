#include "tls/tls_stream.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <cstring>

#include "base/bytes.h"
#include "base/units.h"
#include "os/socket.h"

namespace flatlog {
namespace {

constexpr std::size_t kOutputBufferBytes = 4 * kKibibyte;
constexpr std::size_t kBulkBufferBytes = 4 * kMaxTlsRecordBytes;
constexpr std::size_t kKeyUsagePerRecordBytes = 32;  // The tag's AES block, and padding to a whole block.
constexpr std::size_t kMessageHeaderBytes = 4;
constexpr std::array<std::uint8_t, 5> kKeyUpdateMessage{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED};

// Resizes `buffer`, and makes each of `views` refer to the same part of it as before.
template <typename... Views>
void resize_buffer(std::pmr::vector<std::byte>& buffer, std::size_t size_bytes, Views&... views) {
  std::pmr::vector<std::byte> resized(size_bytes, buffer.get_allocator());
  copy_bytes(resized, buffer);
  ((views = MutableBytes(resized).subspan(views.empty() ? 0 : views.data() - buffer.data(), views.size())), ...);
  buffer = std::move(resized);
}

}  // namespace

TlsStream::TlsStream(const FileDescriptor& socket, const TlsParameters& parameters, std::pmr::memory_resource& memory)
    : socket_(socket),
      side_(parameters.side),
      input_buffer_(kMaxTlsRecordBytes, &memory),
      output_buffer_(kOutputBufferBytes, &memory),
      max_content_bytes_(parameters.max_content_bytes),
      key_update_interval_bytes_(parameters.key_update_interval_bytes),
      read_key_(parameters.read_secret, parameters.read_record_count),
      write_key_(parameters.write_secret, parameters.write_record_count),
      datagram_secret_(parameters.datagram_secret) {}

std::size_t TlsStream::compute_memory_bytes(std::size_t stream_count, std::size_t enlarged_count) {
  return (stream_count * (sizeof(TlsStream) + kMaxTlsRecordBytes + kOutputBufferBytes)) +
         (enlarged_count * 2 * kBulkBufferBytes);
}

void TlsStream::enlarge_buffers() {
  resize_buffer(input_buffer_, kBulkBufferBytes, input_, unread_data_);
  resize_buffer(output_buffer_, kBulkBufferBytes, output_);
}

TransferResult TlsStream::read_bytes(MutableBytes buffer) {
  std::size_t total_bytes = 0;
  std::size_t received_bytes = 0;
  for (bool may_receive = true; total_bytes < buffer.size() && !is_input_closed_;) {
    if (!unread_data_.empty()) {
      const Bytes part = unread_data_.first(std::min(unread_data_.size(), buffer.size() - total_bytes));
      copy_bytes(buffer.subspan(total_bytes), part);
      unread_data_ = unread_data_.subspan(part.size());
      total_bytes += part.size();
    } else if (has_record()) {
      process_record();
    } else if (may_receive) {
      received_bytes += receive_input();
      // A short recv emptied the socket. The second condition bounds the work for records without data.
      may_receive = input_.size() == input_buffer_.size() && received_bytes < buffer.size() + kBulkBufferBytes;
    } else {
      break;
    }
  }
  return {.size_bytes = total_bytes,
          .is_closed = is_input_closed_ && total_bytes == 0,
          .arrival_time_ns = arrival_time_ns_};
}

bool TlsStream::has_record() const {
  if (input_.size() < kTlsHeaderBytes) return false;
  const std::size_t size_bytes = get_tls_record_size(input_);
  return size_bytes <= input_.size() || size_bytes > kMaxTlsRecordBytes;
}

std::size_t TlsStream::receive_input() {
  const MutableBytes buffer(input_buffer_);
  if (!input_.empty()) std::memmove(buffer.data(), input_.data(), input_.size());
  const TransferResult result = receive_from_socket(socket_.get(), buffer.subspan(input_.size()));
  input_ = buffer.first(input_.size() + result.size_bytes);
  is_input_closed_ = result.is_closed;
  if (result.size_bytes > 0) arrival_time_ns_ = result.arrival_time_ns;
  return result.size_bytes;
}

// Sections 5.1, 5.2 and 5.4.
void TlsStream::process_record() {
  const std::size_t size_bytes = get_tls_record_size(input_);
  if (size_bytes > kMaxTlsRecordBytes) {
    fail_connection(SSL_AD_RECORD_OVERFLOW);
    return;
  }
  const MutableBytes record = input_.first(size_bytes);
  input_ = input_.subspan(size_bytes);
  const std::optional<TlsContent> content = read_key_.open_record(record);
  if (!content) {
    fail_connection(SSL_AD_BAD_RECORD_MAC);
    return;
  }
  const bool is_valid = static_cast<TlsContentType>(record.front()) == TlsContentType::kApplicationData &&
                        (message_offset_ == 0 || content->type == TlsContentType::kHandshake);
  if (is_valid && content->type == TlsContentType::kApplicationData) {
    unread_data_ = content->bytes;
  } else if (is_valid && content->type == TlsContentType::kAlert && !content->bytes.empty()) {
    process_alert(content->bytes);
  } else if (is_valid && content->type == TlsContentType::kHandshake && !content->bytes.empty()) {
    process_handshake_fragment(content->bytes);
  } else {
    fail_connection(SSL_AD_UNEXPECTED_MESSAGE);
  }
}

// Section 6. The level is ignored, and close_notify follows user_canceled.
void TlsStream::process_alert(Bytes content) {
  if (content.size() != 2) {
    fail_connection(SSL_AD_DECODE_ERROR);
    return;
  }
  const int description = std::to_integer<int>(content[1]);
  if (description == SSL_AD_USER_CANCELLED) return;
  is_input_closed_ = true;
  if (description == SSL_AD_CLOSE_NOTIFY) return;
  is_output_closed_ = true;
  fatal_alert_ = {.description = description, .is_remote = true};
}

// Section 4.6. TlsHandshake has read the ticket that it requested, so a NewSessionTicket is skipped.
void TlsStream::process_handshake_fragment(Bytes content) {
  for (std::size_t index = 0; index < content.size() && !is_input_closed_; ++index) {
    if (message_offset_ < message_prefix_.size()) {
      message_prefix_[message_offset_] = std::to_integer<std::uint8_t>(content[index]);
    }
    if (++message_offset_ < kMessageHeaderBytes) continue;
    const auto [type, length_high, length_middle, length_low, update_request] = message_prefix_;
    const std::size_t length = (std::size_t{length_high} << 16U) | (std::size_t{length_middle} << 8U) | length_low;
    const bool is_complete = message_offset_ == kMessageHeaderBytes + length;
    if (is_complete) message_offset_ = 0;
    if (type == SSL3_MT_NEWSESSION_TICKET && side_ == TlsSide::kDialing) continue;
    // A key change must end its record.
    if (type != SSL3_MT_KEY_UPDATE || (length == 1 && is_complete && index + 1 < content.size())) {
      fail_connection(SSL_AD_UNEXPECTED_MESSAGE);
    } else if (length != 1) {
      fail_connection(SSL_AD_DECODE_ERROR);
    } else if (is_complete && update_request > SSL_KEY_UPDATE_REQUESTED) {
      fail_connection(SSL_AD_ILLEGAL_PARAMETER);
    } else if (is_complete) {
      read_key_.update_key();
      is_key_update_requested_ |= update_request == SSL_KEY_UPDATE_REQUESTED;
    }
  }
}

void TlsStream::fail_connection(int alert_description) {
  is_input_closed_ = true;
  fatal_alert_ = {.description = alert_description};
  send_last_alert(SSL3_AL_FATAL, alert_description);
}

// Counts bytes only when the kernel has all of their records. Until then, the caller offers the same bytes again.
TransferResult TlsStream::write_bytes(Bytes bytes) {
  std::size_t total_bytes = 0;
  while (total_bytes < bytes.size() && !is_output_closed_) {
    if (unreported_bytes_ == 0) seal_data(bytes.subspan(total_bytes));
    if (!flush_output()) break;
    const std::size_t size_bytes = std::min(unreported_bytes_, bytes.size() - total_bytes);
    unreported_bytes_ -= size_bytes;
    total_bytes += size_bytes;
  }
  return {.size_bytes = total_bytes, .is_closed = is_output_closed_ && total_bytes == 0};
}

// Seals as long a prefix of `bytes` as the empty output buffer holds.
void TlsStream::seal_data(Bytes bytes) {
  if (is_key_update_requested_ || key_usage_bytes_ >= key_update_interval_bytes_) {
    append_record(TlsContentType::kHandshake, view_bytes(kKeyUpdateMessage));
    write_key_.update_key();
    is_key_update_requested_ = false;
    key_usage_bytes_ = 0;
  }
  while (!bytes.empty() && output_.size() + kTlsOverheadBytes < output_buffer_.size()) {
    const std::size_t size_bytes =
        std::min({bytes.size(), max_content_bytes_, output_buffer_.size() - output_.size() - kTlsOverheadBytes});
    append_record(TlsContentType::kApplicationData, bytes.first(size_bytes));
    bytes = bytes.subspan(size_bytes);
    unreported_bytes_ += size_bytes;
  }
}

// Precondition: no part of output_ was sent.
void TlsStream::append_record(TlsContentType type, Bytes content) {
  const MutableBytes buffer(output_buffer_);
  output_ = buffer.first(output_.size() + write_key_.seal_record({type, content}, buffer.subspan(output_.size())));
  key_usage_bytes_ += content.size() + kKeyUsagePerRecordBytes;
}

bool TlsStream::flush_output() {
  if (output_.empty()) return true;
  const TransferResult result = send_to_socket(socket_.get(), output_);
  output_ = output_.subspan(result.size_bytes);
  is_output_closed_ = result.is_closed;
  return output_.empty();
}

void TlsStream::send_close_notification() { send_last_alert(SSL3_AL_WARNING, SSL_AD_CLOSE_NOTIFY); }

// Sends the alert only if the socket takes it now.
void TlsStream::send_last_alert(int level, int description) {
  if (!is_output_closed_ && output_.empty()) {
    append_record(TlsContentType::kAlert,
                  std::array{static_cast<std::byte>(level), static_cast<std::byte>(description)});
    flush_output();
  }
  is_output_closed_ = true;
}

}  // namespace flatlog
