#pragma once

#include <memory>
#include <optional>
#include <string>

#include "tls/openssl.h"
#include "tls/tls_stream.h"

namespace flatlog {

// OpenSSL's TLS 1.3 handshake on a non-blocking socket. It reads no byte beyond the handshake and a negotiated session
// ticket, so that a TlsStream can continue. For threads that block SIGPIPE.
class TlsHandshake {
 public:
  // Makes the connections of `context` fit for this class.
  static void configure_context(SSL_CTX& context);

  // `socket` must outlive the handshake and its stream.
  TlsHandshake(SslPointer ssl, const FileDescriptor& socket, TlsSide side, std::size_t key_update_interval_bytes);
  ~TlsHandshake();
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;

  // Returns the stream once the handshake is complete, and must not be called after that or after a failure.
  // Returns null if the handshake failed or waits for the socket. The stream is allocated from `memory`.
  std::unique_ptr<TlsStream> advance_handshake(std::pmr::memory_resource& memory = *std::pmr::new_delete_resource());
  // Returns nullopt unless the handshake failed. The text is empty if the socket closed without a TLS error.
  [[nodiscard]] const std::optional<std::string>& get_failure() const { return failure_; }
  // Precondition: the handshake is complete.
  [[nodiscard]] CertificateSubject get_remote_subject() const;
  [[nodiscard]] const SSL& get_ssl() const { return *ssl_; }

 private:
  static void store_secret(const SSL* ssl, const char* line);
  static void observe_message(int is_sent, int version, int content_type, const void* message, std::size_t size_bytes,
                              SSL* ssl, void* context);
  // Returns 1 once the handshake and its ticket are complete, and otherwise a result for SSL_get_error.
  int exchange_messages();
  [[nodiscard]] std::string describe_failure(int error) const;

  SslPointer ssl_;
  const FileDescriptor& socket_;
  TlsParameters parameters_;
  bool has_read_secret_ = false;
  bool has_write_secret_ = false;
  bool has_ticket_ = false;
  std::optional<std::string> failure_;
};

// In TLS 1.3, the dialing side learns that its certificate was refused from an alert after the handshake.
std::string describe_alert(const TlsStream::Alert& alert);

}  // namespace flatlog
