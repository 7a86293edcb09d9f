// TLS 1.3 session resumption, which spares a client's further connections the certificates and signatures.
// A ticket only names a session in the memory of the node's SSL_CTX, so reloading a TLS file invalidates all tickets.
// See journal/connection-setup.md.
#pragma once

#include <cstdint>

#include "tls/openssl.h"

namespace flatlog {

using SessionPointer = OpensslPointer<SSL_SESSION, SSL_SESSION_free>;

// A node sends one ticket after each full handshake in which the dialing side requested it. It keeps the last
// `max_session_count` sessions.
void enable_ticket_issuing(SSL_CTX& context, std::size_t max_session_count);
void enable_ticket_requests(SSL_CTX& context);
// Returns whether a ticket follows the completed handshake of `ssl`.
bool is_ticket_negotiated(const SSL& ssl);

// Ends the lifetime of the session of `ssl` before `chain_expiry_s`, the Unix time at which the remote chain expires.
void limit_session_lifetime(const SSL& ssl, std::int64_t chain_expiry_s);
bool is_session_current(const SSL_SESSION& session);

}  // namespace flatlog
