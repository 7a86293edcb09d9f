#pragma once

#include <string>

#include "io/file_descriptor.h"
#include "io/network.h"
#include "io/openssl.h"

namespace flatlog {

// TLS over a non-blocking socket that the caller owns.
class TlsStream {
 public:
  enum class Side : std::uint8_t { kDialing, kAccepting };

  // `socket` must outlive the stream. It may be renumbered between calls.
  TlsStream(SslPointer ssl, const FileDescriptor& socket, Side side, std::size_t key_update_interval_bytes);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;
  ~TlsStream() = default;

  // These have the contracts of Connection, and do not call malloc.
  TransferResult read_bytes(MutableBytes buffer);
  TransferResult write_bytes(Bytes bytes);
  // Returns whether read_bytes may have a result although the socket is not readable.
  [[nodiscard]] bool has_buffered_input() const { return has_buffered_input_ || is_input_closed_; }

  // The remaining methods are for background threads.

  // Returns whether the TLS handshake is complete. If not, it failed or waits for the socket.
  bool advance_handshake();
  [[nodiscard]] bool has_handshake_failed() const { return is_input_closed_; }
  // Returns why TLS failed, or an empty string if the socket closed without a TLS error.
  [[nodiscard]] std::string describe_failure() const;
  // Precondition: the handshake is complete.
  [[nodiscard]] CertificateSubject get_remote_subject() const;
  // Sizes the record buffers: small for the many client connections, large for bulk channels.
  void resize_buffers(Channel channel);
  void send_close_notification();

 private:
  static const BIO_METHOD* get_socket_method();
  static int read_socket(BIO* bio, char* data, std::size_t capacity_bytes, std::size_t* size_bytes);
  static int write_socket(BIO* bio, const char* data, std::size_t offered_bytes, std::size_t* size_bytes);

  // Converts `result` to the conventions of a BIO callback.
  int report_transfer(BIO* bio, TransferResult result, int direction_flag, std::size_t& size_bytes);
  void prepare_call();
  // Call after an OpenSSL function fails. Returns true unless it only waits for the socket.
  bool record_failure();
  void update_key_if_due(std::size_t written_bytes);

  SslPointer ssl_;
  const FileDescriptor& socket_;
  bool may_receive_ = true;  // False once a short recv has shown that the socket is empty.
  bool has_socket_failed_ = false;
  bool has_buffered_input_ = false;
  bool has_pending_record_ = false;
  bool is_input_closed_ = false;
  bool is_output_closed_ = false;
  int failure_reason_ = 0;  // An SSL_R_ code.
  std::size_t key_update_interval_bytes_;
  std::size_t key_usage_bytes_ = 0;
};

}  // namespace flatlog
