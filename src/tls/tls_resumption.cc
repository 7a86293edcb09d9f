#include "tls/tls_resumption.h"

#include <algorithm>
#include <ctime>
#include <span>
#include <string_view>

namespace flatlog {
namespace {

// The ALPN list that requests a ticket: a length byte and one protocol name.
constexpr std::string_view kTicketProtocolList = "\016flatlog-ticket";
constexpr std::int64_t kMaxSessionLifetimeS = 3600;
// OpenSSL starts the lifetime at the ticket, which is at most a handshake timeout after the verification.
constexpr std::int64_t kExpiryMarginS = 60;

int select_protocol(SSL* ssl, const unsigned char** name, unsigned char* name_size_bytes, const unsigned char* list,
                    unsigned list_size_bytes, void* /*context*/) {
  if (!std::ranges::equal(std::span(list, list_size_bytes), kTicketProtocolList)) return SSL_TLSEXT_ERR_NOACK;
  *name = list + 1;
  *name_size_bytes = *list;
  // A resumed session gets no ticket, so that it cannot outlive the verification of its certificates.
  SSL_set_num_tickets(ssl, SSL_session_reused(ssl) == 1 ? 0 : 1);
  return SSL_TLSEXT_ERR_OK;
}

}  // namespace

void enable_ticket_issuing(SSL_CTX& context, std::size_t max_session_count) {
  // A self-contained ticket would hold the client's certificate, and decoding that is the largest cost of a handshake.
  SSL_CTX_set_options(&context, SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(&context, SSL_SESS_CACHE_SERVER);
  // OpenSSL counts the new session before it evicts, and takes 0 for no limit.
  SSL_CTX_sess_set_cache_size(&context, max_session_count + 1);
  SSL_CTX_set_alpn_select_cb(&context, select_protocol, nullptr);
  check_openssl(
      SSL_CTX_set_session_id_context(&context, get_octets(kTicketProtocolList), kTicketProtocolList.size()) == 1,
      "enable TLS session tickets");
}

void enable_ticket_requests(SSL_CTX& context) {
  SSL_CTX_set_session_cache_mode(&context, SSL_SESS_CACHE_OFF);
  check_openssl(SSL_CTX_set_alpn_protos(&context, get_octets(kTicketProtocolList), kTicketProtocolList.size()) == 0,
                "enable TLS session tickets");
}

bool is_ticket_negotiated(const SSL& ssl) {
  const unsigned char* name = nullptr;
  unsigned name_size_bytes = 0;
  SSL_get0_alpn_selected(&ssl, &name, &name_size_bytes);
  return name_size_bytes > 0 && SSL_session_reused(&ssl) == 0;
}

void limit_session_lifetime(const SSL& ssl, std::int64_t chain_expiry_s) {
  const std::int64_t remaining_s = chain_expiry_s - kExpiryMarginS - std::time(nullptr);
  SSL_SESSION_set_timeout(SSL_get_session(&ssl), std::clamp<std::int64_t>(remaining_s, 0, kMaxSessionLifetimeS));
}

bool is_session_current(const SSL_SESSION& session) {
  return std::time(nullptr) < SSL_SESSION_get_time(&session) + SSL_SESSION_get_timeout(&session);
}

}  // namespace flatlog
