// The TLS handshake and the Hello exchange on a connected, non-blocking socket.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "net/network_state.h"
#include "tls/tls_handshake.h"

namespace flatlog {

inline constexpr std::uint32_t kHandshakeEvents = EPOLLIN | EPOLLOUT | EPOLLET;

struct HandshakeResult {
  DialStatus status = DialStatus::kPending;  // Also kConnected, kRejected or kFailed.
  std::string error;
};

// Receives a Hello and its error text, and no byte beyond them.
class HelloReader {
 public:
  // Returns kConnected once both are complete.
  HandshakeResult read_hello(LinuxConnection& connection);
  [[nodiscard]] Hello get_hello() const { return load_struct<Hello>(buffer_); }
  // Bytes other than printable ASCII become '?'.
  [[nodiscard]] std::string get_error_text() const;

 private:
  [[nodiscard]] std::size_t get_expected_size_bytes() const;

  std::array<std::byte, sizeof(Hello) + UINT8_MAX> buffer_{};
  std::size_t size_bytes_ = 0;
};

// In both classes, call advance_handshake after each of kHandshakeEvents, until the result is not kPending.
class DialingHandshake {
 public:
  DialingHandshake(NetworkState& state, Channel channel, ReplicaId recipient_id);
  HandshakeResult advance_handshake(LinuxConnection& connection);

 private:
  HandshakeResult send_request(LinuxConnection& connection);
  HandshakeResult read_answer(LinuxConnection& connection);

  NetworkState& state_;
  Hello request_;
  bool is_request_sent_ = false;
  std::optional<TlsHandshake> tls_;
  HelloReader reader_;
};

class AcceptingHandshake {
 public:
  explicit AcceptingHandshake(NetworkState& state) : state_(state) {}
  HandshakeResult advance_handshake(LinuxConnection& connection);

 private:
  HandshakeResult secure_connection(LinuxConnection& connection);
  HandshakeResult answer_request(LinuxConnection& connection);
  // Returns the cause of a refusal, or an empty string.
  [[nodiscard]] std::string check_request(const Hello& request, const std::optional<CertificateSubject>& subject) const;

  NetworkState& state_;
  bool is_transport_ready_ = false;
  std::optional<TlsHandshake> tls_;
  HelloReader reader_;
};

// Advances `handshake`. A lack of resources fails only this connection.
template <typename Handshake>
HandshakeResult advance_safely(Handshake& handshake, LinuxConnection& connection) {
  try {
    return handshake.advance_handshake(connection);
  } catch (const Error& error) {
    return {DialStatus::kFailed, error.what()};
  }
}

}  // namespace flatlog
