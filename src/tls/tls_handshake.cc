#include "tls/tls_handshake.h"

#include <openssl/err.h>

#include <string_view>

#include "base/check.h"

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
  // A session ticket would use the first sequence number of the write secret.
  check_openssl(SSL_CTX_set_min_proto_version(&context, TLS1_3_VERSION) == 1 &&
                    SSL_CTX_set_max_proto_version(&context, TLS1_3_VERSION) == 1 &&
                    SSL_CTX_set_ciphersuites(&context, "TLS_AES_128_GCM_SHA256") == 1 &&
                    SSL_CTX_set_num_tickets(&context, 0) == 1,
                "configure TLS 1.3");
  SSL_CTX_set_read_ahead(&context, 0);
  SSL_CTX_clear_options(&context, SSL_OP_ENABLE_KTLS);  // openssl.cnf may have set it.
  SSL_CTX_set_keylog_callback(&context, store_secret);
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

std::unique_ptr<TlsStream> TlsHandshake::advance_handshake() {
  ERR_clear_error();
  if (const int result = SSL_do_handshake(ssl_.get()); result != 1) {
    const int error = SSL_get_error(ssl_.get(), result);
    if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) failure_ = describe_failure(error);
    return nullptr;
  }
  // The secrets are taken only once, since a second stream would repeat the nonces of the first.
  if (!std::exchange(has_read_secret_, false) || !has_write_secret_ || SSL_has_pending(ssl_.get()) == 1) {
    throw_error("OpenSSL did not hand over the TLS connection at the end of the handshake");
  }
  TlsSecret& exported = parameters_.datagram_secret;
  check_openssl(
      SSL_export_keying_material(ssl_.get(), get_octets(exported), exported.size(), kDatagramExporterLabel.data(),
                                 kDatagramExporterLabel.size(), nullptr, 0, 0) == 1,
      "export the datagram secret");
  const unsigned length_code = SSL_SESSION_get_max_fragment_length(SSL_get_session(ssl_.get()));
  if (length_code >= TLSEXT_max_fragment_length_512 && length_code <= TLSEXT_max_fragment_length_4096) {
    parameters_.max_content_bytes = std::size_t{256} << length_code;  // RFC 6066, section 4.
  }
  return std::make_unique<TlsStream>(socket_, parameters_);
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
