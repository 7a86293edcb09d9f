#include "io/tls_stream.h"

#include <openssl/err.h>

#include "base/units.h"
#include "io/socket.h"
#include "io/tls_memory.h"

namespace flatlog {
namespace {

constexpr std::size_t kClientRecordBytes = 4 * kKibibyte;
constexpr std::size_t kBulkReadBufferBytes = 64 * kKibibyte;
constexpr std::size_t kKeyUsagePerRecordBytes = 32;  // The tag's AES block, and padding to a whole block.

}  // namespace

TlsStream::TlsStream(SslPointer ssl, const FileDescriptor& socket, Side side, std::size_t key_update_interval_bytes)
    : ssl_(std::move(ssl)), socket_(socket), key_update_interval_bytes_(key_update_interval_bytes) {
  BIO* bio = BIO_new(get_socket_method());
  check_openssl(bio != nullptr, "create a TLS connection");
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_.get(), bio, bio);
  if (side == Side::kDialing) {
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

TransferResult TlsStream::read_bytes(MutableBytes buffer) {
  const TlsPoolScope pool_scope;
  prepare_call();
  std::size_t total_bytes = 0;
  while (!is_input_closed_ && total_bytes < buffer.size() && (may_receive_ || SSL_has_pending(ssl_.get()) == 1)) {
    const MutableBytes remainder = buffer.subspan(total_bytes);
    std::size_t size_bytes = 0;
    if (SSL_read_ex(ssl_.get(), remainder.data(), remainder.size(), &size_bytes) != 1) {
      is_input_closed_ = record_failure();
      break;
    }
    total_bytes += size_bytes;
  }
  has_buffered_input_ = total_bytes == buffer.size() && SSL_has_pending(ssl_.get()) == 1;
  return {.size_bytes = total_bytes, .is_closed = is_input_closed_ && total_bytes == 0};
}

// Counts a record only when the kernel has all of it. OpenSSL keeps the rest of a partly sent record,
// and sends it when the caller offers the same bytes again.
TransferResult TlsStream::write_bytes(Bytes bytes) {
  const TlsPoolScope pool_scope;
  prepare_call();
  std::size_t total_bytes = 0;
  while (!is_output_closed_ && total_bytes < bytes.size()) {
    const Bytes remainder = bytes.subspan(total_bytes);
    std::size_t size_bytes = 0;
    has_pending_record_ = SSL_write_ex(ssl_.get(), remainder.data(), remainder.size(), &size_bytes) != 1;
    if (has_pending_record_) {
      is_output_closed_ = record_failure();
      break;
    }
    total_bytes += size_bytes;
    update_key_if_due(size_bytes);
  }
  return {.size_bytes = total_bytes, .is_closed = is_output_closed_ && total_bytes == 0};
}

void TlsStream::update_key_if_due(std::size_t written_bytes) {
  key_usage_bytes_ += written_bytes + kKeyUsagePerRecordBytes;
  if (key_usage_bytes_ < key_update_interval_bytes_) return;
  if (SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) key_usage_bytes_ = 0;
}

void TlsStream::prepare_call() {
  may_receive_ = true;
  has_socket_failed_ = false;
  // SSL_get_error needs an empty error queue, and the application may share this thread.
  if (ERR_peek_error() != 0) ERR_clear_error();
}

bool TlsStream::record_failure() {
  const int error = SSL_get_error(ssl_.get(), -1);
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return false;
  if (!has_socket_failed_ && failure_reason_ == 0) failure_reason_ = ERR_GET_REASON(ERR_peek_last_error());
  ERR_clear_error();
  return true;
}

bool TlsStream::advance_handshake() {
  prepare_call();
  if (SSL_do_handshake(ssl_.get()) == 1) return true;
  is_input_closed_ = record_failure();
  return false;
}

std::string TlsStream::describe_failure() const {
  if (const auto result = SSL_get_verify_result(ssl_.get()); result != X509_V_OK) {
    return fmt::format("the remote certificate is not valid under the local CA: {}",
                       X509_verify_cert_error_string(result));
  }
  if (failure_reason_ == 0) return {};
  if (failure_reason_ == SSL_R_WRONG_VERSION_NUMBER) return "the remote side does not use TLS";
  const char* reason = ERR_reason_error_string(ERR_PACK(ERR_LIB_SSL, 0, failure_reason_));
  return fmt::format(
      "{}: {}", failure_reason_ > SSL_AD_REASON_OFFSET ? "the remote side refused the TLS handshake" : "TLS failed",
      reason != nullptr ? reason : "unknown cause");
}

CertificateSubject TlsStream::get_remote_subject() const {
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  CHECK(certificate != nullptr);
  return CertificateSubject(*certificate);
}

void TlsStream::resize_buffers(Channel channel) {
  if (SSL_has_pending(ssl_.get()) == 1 || SSL_free_buffers(ssl_.get()) != 1) return;
  if (channel == Channel::kPeer || channel == Channel::kStream) {
    SSL_set_default_read_buffer_len(ssl_.get(), kBulkReadBufferBytes);
  } else {
    SSL_set_max_send_fragment(ssl_.get(), kClientRecordBytes);
  }
  check_openssl(SSL_alloc_buffers(ssl_.get()) == 1, "allocate TLS record buffers");
}

void TlsStream::send_close_notification() {
  if (is_input_closed_ || is_output_closed_ || has_pending_record_ || SSL_is_init_finished(ssl_.get()) != 1) return;
  SSL_shutdown(ssl_.get());
  ERR_clear_error();
}

// OpenSSL's socket BIO would raise SIGPIPE, and would call recv until EAGAIN.
const BIO_METHOD* TlsStream::get_socket_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "flatlog socket");
    CHECK(result != nullptr);
    BIO_meth_set_read_ex(result, read_socket);
    BIO_meth_set_write_ex(result, write_socket);
    // NOLINTNEXTLINE(google-runtime-int): OpenSSL defines the signature.
    BIO_meth_set_ctrl(result, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return result;
  }();
  return method;
}

int TlsStream::read_socket(BIO* bio, char* data, std::size_t capacity_bytes, std::size_t* size_bytes) {
  auto& stream = *static_cast<TlsStream*>(BIO_get_data(bio));
  const MutableBytes buffer = std::as_writable_bytes(std::span(data, capacity_bytes));
  const TransferResult result =
      stream.may_receive_ ? receive_from_socket(stream.socket_.get(), buffer) : TransferResult{};
  stream.may_receive_ = result.size_bytes == capacity_bytes;
  return stream.report_transfer(bio, result, BIO_FLAGS_READ, *size_bytes);
}

int TlsStream::write_socket(BIO* bio, const char* data, std::size_t offered_bytes, std::size_t* size_bytes) {
  auto& stream = *static_cast<TlsStream*>(BIO_get_data(bio));
  const TransferResult result = send_to_socket(stream.socket_.get(), std::as_bytes(std::span(data, offered_bytes)));
  return stream.report_transfer(bio, result, BIO_FLAGS_WRITE, *size_bytes);
}

int TlsStream::report_transfer(BIO* bio, TransferResult result, int direction_flag, std::size_t& size_bytes) {
  BIO_clear_retry_flags(bio);
  size_bytes = result.size_bytes;
  if (result.size_bytes > 0) return 1;
  has_socket_failed_ = result.is_closed;
  if (!result.is_closed) BIO_set_flags(bio, direction_flag | BIO_FLAGS_SHOULD_RETRY);
  return 0;
}

}  // namespace flatlog
