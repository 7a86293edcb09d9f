// Blocking connections for protocols of other projects, with the cluster's certificates and access rules.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "config/config.h"
#include "net/revocation_filter.h"
#include "os/socket.h"
#include "tls/tls_context.h"
#include "tls/tls_stream.h"

namespace flatlog::service {

// Parses HOST:PORT or [IPV6]:PORT. Throws Error that names `option_name`.
Address parse_address(std::string_view text, std::string_view option_name);

// Returns the numeric addresses of the host. Throws Error. It may block.
std::vector<std::string> resolve_host(const Address& address);

// The connection has ended, or its deadline has passed.
class ConnectionFailure : public Error {
 public:
  using Error::Error;
};

// For one thread, except for interrupt_connection. Its transfers throw ConnectionFailure.
class ServiceConnection {
 public:
  explicit ServiceConnection(FileDescriptor socket) : socket_(std::move(socket)) {}
  ~ServiceConnection();
  ServiceConnection(const ServiceConnection&) = delete;
  ServiceConnection& operator=(const ServiceConnection&) = delete;

  // All later transfers together must end within `timeout_ns`.
  void set_timeout(Nanoseconds timeout_ns);
  // Returns at least one byte.
  std::size_t read_available(MutableBytes buffer);
  void read_bytes(MutableBytes buffer);
  void write_bytes(Bytes bytes);

  // Makes the present and all later transfers fail.
  void interrupt_connection() const;
  // Whether either side has ended the connection.
  [[nodiscard]] bool is_closed() const { return has_input_ended(socket_.get()); }
  [[nodiscard]] std::string get_remote_host() const;
  // Identifies the remote certificate across renewals. 0 without TLS.
  [[nodiscard]] std::uint64_t get_remote_name_hash() const { return remote_name_hash_; }
  // Whether the remote certificate names `host`. True without TLS.
  [[nodiscard]] bool may_serve_host(std::string_view host) const;

 private:
  friend class Transport;

  void wait_for_socket(short events) const;

  FileDescriptor socket_;
  std::unique_ptr<TlsStream> tls_;
  OpensslPointer<X509, X509_free> remote_certificate_;
  std::uint64_t remote_name_hash_ = 0;
  RevocationFilter::Registration registration_;
  Nanoseconds deadline_ns_ = 0;
};

struct ServerUse {
  Address address;  // Of the first port.
  bool dials_servers = false;
};

// Applies `tls` and `insecure` of cluster.toml. Both sides of a TLS connection need the role subscriber, and a server's
// certificate must name its host. Thread-safe, except that one thread calls check_server_address and
// reload_certificates.
class Transport {
 public:
  // Plaintext for everyone.
  Transport() = default;
  // With TLS, it presents `certificate_name`.pem. Throws Error if the files are invalid.
  Transport(const Config& config, std::string_view certificate_name,
            const std::optional<ServerUse>& server = std::nullopt);

  // Throws Error if plaintext is not allowed on `address`, or if the certificate cannot serve its host. Later
  // certificates must serve it too.
  void check_server_address(const Address& address) const;
  // Completes the handshake of an accepted connection. Throws Error with the cause of a refusal.
  void authenticate_client(ServiceConnection& connection) const;
  // Throws Error.
  [[nodiscard]] std::unique_ptr<ServiceConnection> dial_server(const Address& address, Nanoseconds timeout_ns) const;
  void reload_certificates() const;
  // Closes the connections of these certificates, and refuses new ones.
  void add_revocations(std::span<const CertificateStamp> revocations);
  // With TLS, no client is accepted until this is called with true, and false closes all connections.
  void set_accepts_clients(bool accepts_clients);
  // For a server: the expiries of its certificate, its CA and its clients' certificates.
  [[nodiscard]] CertificateStatus get_certificate_status(std::int64_t now_s) { return expiries_.get_status(now_s); }
  [[nodiscard]] const std::string& get_certificate_name() const { return certificate_name_; }
  [[nodiscard]] bool has_access_control() const { return tls_ || !is_insecure_; }

 private:
  void check_host(const Address& address) const;
  void check_server_certificate(X509& certificate) const;
  void run_handshake(ServiceConnection& connection, SslPointer ssl, TlsSide side) const;

  ClusterId cluster_id_ = 0;
  bool is_insecure_ = true;
  std::string certificate_name_;
  mutable std::set<std::string> server_hosts_;
  CertificateExpiries expiries_;
  std::unique_ptr<TlsContext> tls_;
  mutable RevocationFilter revocation_filter_;
  std::atomic<bool> accepts_clients_ = false;
};

}  // namespace flatlog::service
