#include "tls/tls_handshake.h"

#include <openssl/err.h>

#include <string_view>

#include "base/check.h"
#include "tls/tls_resumption.h"

namespace flatlog {
namespace {

constexpr std::string_view kRefusalPrefix = "the remote side refused the TLS handshake";

// `reason` is an SSL_R_ code.
std::string describe_reason(std::string_view prefix, int reason) {
  const char* text = ERR_reason_error_string(ERR_PACK(ERR_LIB_SSL, 0, reason));
  return fmt::format("{}: {}", prefix, text != nullptr ? text : "unknown cause");
}

}  // namespace

void TlsHandshake::configure_context(SSL_CTX& context) {
  check_openssl(SSL_CTX_set_min_proto_version(&context, TLS1_3_VERSION) == 1 &&
                    SSL_CTX_set_max_proto_version(&context, TLS1_3_VERSION) == 1 &&
                    SSL_CTX_set_ciphersuites(&context, "TLS_AES_128_GCM_SHA256") == 1 &&
                    SSL_CTX_set_num_tickets(&context, 0) == 1,
                "configure TLS 1.3");
  SSL_CTX_set_read_ahead(&context, 0);
  SSL_CTX_clear_options(&context, SSL_OP_ENABLE_KTLS);  // openssl.cnf may have set it.
  SSL_CTX_set_keylog_callback(&context, store_secret);
  SSL_CTX_set_msg_callback(&context, observe_message);
  SSL_CTX_clear_mode(&context, SSL_MODE_AUTO_RETRY);  // So that SSL_peek returns after a ticket.
}

TlsHandshake::TlsHandshake(SslPointer ssl, const FileDescriptor& socket, TlsSide side,
                           std::size_t key_update_interval_bytes)
    : ssl_(std::move(ssl)),
      socket_(socket),
      parameters_{.side = side, .key_update_interval_bytes = key_update_interval_bytes} {
  check_openssl(SSL_set_fd(ssl_.get(), socket.get()) == 1 && SSL_set_app_data(ssl_.get(), this) == 1,
                "create a TLS connection");
  if (side == TlsSide::kDialing) {
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

TlsHandshake::~TlsHandshake() { OPENSSL_cleanse(&parameters_, sizeof(parameters_)); }

// `line` has the SSLKEYLOGFILE format: a label, the client's random value and a secret in hexadecimal.
void TlsHandshake::store_secret(const SSL* ssl, const char* line) {
  const std::string_view text(line);
  const bool is_client_secret = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_client_secret && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  auto& handshake = *static_cast<TlsHandshake*>(SSL_get_app_data(ssl));
  const bool is_write_secret = is_client_secret == (handshake.parameters_.side == TlsSide::kDialing);
  TlsSecret& secret = is_write_secret ? handshake.parameters_.write_secret : handshake.parameters_.read_secret;
  std::size_t size_bytes = 0;
  (is_write_secret ? handshake.has_write_secret_ : handshake.has_read_secret_) =
      OPENSSL_hexstr2buf_ex(get_octets(secret), secret.size(), &size_bytes, line + text.rfind(' ') + 1, '\0') == 1 &&
      size_bytes == secret.size();
}

// Each direction changes to its traffic secret after its Finished message, which OpenSSL reports after that message's
// record headers. The stream continues the sequence numbers of later records, since it would otherwise repeat a nonce.
void TlsHandshake::observe_message(int is_sent, int /*version*/, int content_type, const void* message,
                                   std::size_t size_bytes, SSL* ssl, void* /*context*/) {
  auto& handshake = *static_cast<TlsHandshake*>(SSL_get_app_data(ssl));
  TlsParameters& parameters = handshake.parameters_;
  std::uint64_t& record_count = is_sent != 0 ? parameters.write_record_count : parameters.read_record_count;
  if (content_type == SSL3_RT_HEADER) ++record_count;
  if (content_type != SSL3_RT_HANDSHAKE || size_bytes == 0) return;
  const std::uint8_t message_type = *static_cast<const std::uint8_t*>(message);
  if (message_type == SSL3_MT_FINISHED) record_count = 0;
  handshake.has_ticket_ |= message_type == SSL3_MT_NEWSESSION_TICKET;
}

int TlsHandshake::exchange_messages() {
  if (const int result = SSL_do_handshake(ssl_.get()); result != 1) return result;
  if (has_ticket_ || !is_ticket_negotiated(*ssl_)) return 1;
  std::byte first_byte{};
  const int result = SSL_peek(ssl_.get(), &first_byte, 1);
  if (result > 0) throw_error("the remote side sent data instead of the negotiated TLS session ticket");
  return has_ticket_ && SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ ? 1 : result;
}

std::unique_ptr<TlsStream> TlsHandshake::advance_handshake(std::pmr::memory_resource& memory) {
  ERR_clear_error();
  if (const int result = exchange_messages(); result != 1) {
    const int error = SSL_get_error(ssl_.get(), result);
    if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) failure_ = describe_failure(error);
    return nullptr;
  }
  // The secrets are taken only once, since a second stream would repeat the nonces of the first.
  if (!std::exchange(has_read_secret_, false) || !has_write_secret_ || SSL_has_pending(ssl_.get()) == 1) {
    throw_error("OpenSSL did not hand over the TLS connection at the end of the handshake");
  }
  // Otherwise SSL_free takes the connection for a failed one, and removes its session from the cache.
  SSL_set_shutdown(ssl_.get(), SSL_SENT_SHUTDOWN);
  TlsSecret& exported = parameters_.datagram_secret;
  check_openssl(
      SSL_export_keying_material(ssl_.get(), get_octets(exported), exported.size(), kDatagramExporterLabel.data(),
                                 kDatagramExporterLabel.size(), nullptr, 0, 0) == 1,
      "export the datagram secret");
  const unsigned length_code = SSL_SESSION_get_max_fragment_length(SSL_get_session(ssl_.get()));
  if (length_code >= TLSEXT_max_fragment_length_512 && length_code <= TLSEXT_max_fragment_length_4096) {
    parameters_.max_content_bytes = std::size_t{256} << length_code;  // RFC 6066, section 4.
  }
  return std::unique_ptr<TlsStream>(new (memory) TlsStream(socket_, parameters_, memory));
}

std::string TlsHandshake::describe_failure(int error) const {
  if (const auto result = SSL_get_verify_result(ssl_.get()); result != X509_V_OK) {
    return fmt::format("the remote certificate is not valid under the local CA: {}",
                       X509_verify_cert_error_string(result));
  }
  const int reason = ERR_GET_REASON(ERR_peek_last_error());
  if (error != SSL_ERROR_SSL || reason == SSL_R_UNEXPECTED_EOF_WHILE_READING) return {};
  if (reason == SSL_R_WRONG_VERSION_NUMBER) return "the remote side does not use TLS";
  return describe_reason(reason > SSL_AD_REASON_OFFSET ? kRefusalPrefix : "TLS failed", reason);
}

CertificateSubject TlsHandshake::get_remote_subject() const {
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  CHECK(certificate != nullptr);
  return CertificateSubject(*certificate);
}

std::string describe_alert(const TlsStream::Alert& alert) {
  return describe_reason(alert.is_remote ? kRefusalPrefix : "TLS failed", SSL_AD_REASON_OFFSET + alert.description);
}

}  // namespace flatlog
