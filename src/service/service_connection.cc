#include "service/service_connection.h"

#include <fmt/ranges.h>
#include <openssl/x509v3.h>
#include <poll.h>
#include <unistd.h>

#include <charconv>
#include <csignal>
#include <thread>

#include "net/linux_network.h"
#include "os/linux_clock.h"
#include "os/socket_owner.h"
#include "tls/tls_handshake.h"

namespace flatlog::service {
namespace {

constexpr Nanoseconds kHandshakeTimeoutNs = 5 * kSecond;

// OpenSSL's writes would raise SIGPIPE. A pending one is discarded.
class ScopedPipeSignalBlock {
 public:
  ScopedPipeSignalBlock() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &signals_, &previous_signals_);
  }
  ~ScopedPipeSignalBlock() {
    const timespec no_wait{};
    sigtimedwait(&signals_, nullptr, &no_wait);
    pthread_sigmask(SIG_SETMASK, &previous_signals_, nullptr);
  }
  ScopedPipeSignalBlock(const ScopedPipeSignalBlock&) = delete;
  ScopedPipeSignalBlock& operator=(const ScopedPipeSignalBlock&) = delete;

 private:
  sigset_t signals_{};
  sigset_t previous_signals_{};
};

bool has_host_name(X509* certificate, const std::string& host) {
  return X509_check_ip_asc(certificate, host.c_str(), 0) == 1 ||
         X509_check_host(certificate, host.data(), host.size(), X509_CHECK_FLAG_NEVER_CHECK_SUBJECT, nullptr) == 1;
}

void check_remote_user(int socket) {
  const std::optional<uid_t> user_id = find_remote_user_id(socket);
  if (user_id && (*user_id == 0 || *user_id == geteuid())) return;
  if (!user_id && has_input_ended(socket)) throw ConnectionFailure("the connection was closed");
  throw_error("without TLS, only user {} and root may connect, not user {}; configure TLS, or set insecure = true",
              geteuid(), user_id ? std::to_string(*user_id) : "unknown");
}

std::string describe_closure(const TlsStream* tls) {
  if (tls == nullptr || !tls->get_fatal_alert()) return "the connection was closed";
  const TlsStream::Alert& alert = *tls->get_fatal_alert();
  return describe_alert(alert) + (alert.description == SSL_AD_ACCESS_DENIED
                                      ? "; use a certificate of this cluster with the role subscriber"
                                      : "");
}

}  // namespace

std::vector<std::string> resolve_host(const Address& address) {
  const std::string host(address.get_host());
  return parse_numeric_address(host, 0) ? std::vector{host} : lookup_system_host(host);
}

Address parse_address(std::string_view text, std::string_view option_name) {
  const std::size_t separator = text.rfind(':');
  std::string_view host = text.substr(0, separator);
  const std::string digits(text.substr(std::min(text.size(), host.size() + 1)));
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  std::uint16_t port = 0;
  const char* end = digits.data() + digits.size();
  if (std::from_chars(digits.data(), end, port).ptr != end || port == 0 || host.empty() || host == "0.0.0.0" ||
      host == "::") {
    throw_error("{} \"{}\" is not valid; use HOST:PORT, with the host that clients dial", option_name, text);
  }
  return make_address(host, port);
}

ServiceConnection::~ServiceConnection() {
  if (tls_) tls_->send_close_notification();
}

void ServiceConnection::set_timeout(Nanoseconds timeout_ns) { deadline_ns_ = read_monotonic_ns() + timeout_ns; }

std::size_t ServiceConnection::read_available(MutableBytes buffer) {
  for (;;) {
    const TransferResult result = tls_ ? tls_->read_bytes(buffer) : receive_from_socket(socket_.get(), buffer);
    if (result.size_bytes != 0) return result.size_bytes;
    if (result.is_closed) throw ConnectionFailure(describe_closure(tls_.get()));
    if (!tls_ || !tls_->has_buffered_input()) wait_for_socket(POLLIN);
  }
}

void ServiceConnection::read_bytes(MutableBytes buffer) {
  while (!buffer.empty()) buffer = buffer.subspan(read_available(buffer));
}

void ServiceConnection::write_bytes(Bytes bytes) {
  while (!bytes.empty()) {
    const TransferResult result = tls_ ? tls_->write_bytes(bytes) : send_to_socket(socket_.get(), bytes);
    if (result.is_closed) throw ConnectionFailure("the connection was closed");
    bytes = bytes.subspan(result.size_bytes);
    if (!bytes.empty()) wait_for_socket(POLLOUT);
  }
}

void ServiceConnection::interrupt_connection() const { shutdown(socket_.get(), SHUT_RDWR); }

std::string ServiceConnection::get_remote_host() const {
  const std::optional<ConnectionAddresses> addresses = get_connection_addresses(socket_.get());
  return addresses ? format_numeric_host(addresses->remote) : "unknown";
}

bool ServiceConnection::may_serve_host(std::string_view host) const {
  return !tls_ || has_host_name(remote_certificate_.get(), std::string(host));
}

void ServiceConnection::wait_for_socket(short events) const {
  const Nanoseconds timeout_ns = deadline_ns_ - read_monotonic_ns();
  pollfd request{.fd = socket_.get(), .events = events};
  if (timeout_ns <= 0 || poll(&request, 1, static_cast<int>(timeout_ns / kMillisecond) + 1) == 0) {
    throw ConnectionFailure("the connection timed out");
  }
}

Transport::Transport(const Config& config, std::string_view certificate_name, const std::optional<ServerUse>& server)
    : cluster_id_(config.cluster_id), is_insecure_(config.insecure), certificate_name_(certificate_name) {
  if (!config.tls.is_enabled) return;
  const TlsFiles files = get_tls_files(config.tls.directory, certificate_name);
  if (!std::filesystem::exists(files.certificate_path)) {
    throw_error(
        "{} does not exist; run `flatlog admin issue-certificate --name {} --role subscriber`, for a server with "
        "--host",
        files.certificate_path.native(), certificate_name);
  }
  ServerRequirements requirements;
  if (server) {
    server_hosts_.emplace(server->address.get_host());
    requirements = {std::bind_front(&Transport::check_server_certificate, this), server->dials_servers};
  }
  tls_ = std::make_unique<TlsContext>(files, cluster_id_, 0, &expiries_, 1, std::move(requirements));
  revocation_filter_.load_files(*tls_);
}

void Transport::check_host(const Address& address) const {
  if (tls_ || is_insecure_ || is_loopback_host(address.get_host())) return;
  throw_error(
      "plaintext is allowed only on localhost or a loopback address, not on {}; configure TLS, or set insecure = true",
      address.get_host());
}

void Transport::check_server_address(const Address& address) const {
  check_host(address);
  if (!tls_) return;
  server_hosts_.emplace(address.get_host());
  check_server_certificate(*SSL_get_certificate(tls_->create_ssl().get()));
}

void Transport::check_server_certificate(X509& certificate) const {
  const std::string cause = CertificateSubject(certificate).check_role(cluster_id_, CertificateRole::kSubscriber);
  if (!cause.empty()) throw_error("cannot use {}.pem: {}", certificate_name_, cause);
  for (const std::string& host : server_hosts_) {
    if (has_host_name(&certificate, host)) continue;
    throw_error(
        "{0}.pem does not name the host {1}; run `flatlog admin issue-certificate --name {0} --role subscriber --host "
        "{2}`",
        certificate_name_, host, fmt::join(server_hosts_, ","));
  }
}

void Transport::authenticate_client(ServiceConnection& connection) const {
  if (tls_) {
    connection.set_timeout(kHandshakeTimeoutNs);
    for (; !accepts_clients_; std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
      if (connection.is_closed() || read_monotonic_ns() >= connection.deadline_ns_) {
        throw Error(
            "a new directory accepts no client until it has been current, and so knows the revoked certificates; nor "
            "does an instance whose certificate the nodes have rejected");
      }
    }
    run_handshake(connection, tls_->create_ssl(), TlsSide::kAccepting);
    if (!accepts_clients_) throw ConnectionFailure("the instance has stopped accepting clients");
  } else if (!is_insecure_) {
    check_remote_user(connection.socket_.get());
  }
}

std::unique_ptr<ServiceConnection> Transport::dial_server(const Address& address, Nanoseconds timeout_ns) const {
  check_host(address);
  const std::string host(address.get_host());
  std::string cause = "the name has no address";
  for (const std::string& numeric_host : resolve_host(address)) {
    try {
      const SocketAddress remote = parse_numeric_address(numeric_host, address.port).value();
      auto connection = std::make_unique<ServiceConnection>(create_socket(remote.storage.ss_family));
      const int socket = connection->socket_.get();
      connection->set_timeout(timeout_ns);
      if (connect(socket, remote.get_pointer(), remote.size_bytes) != 0 && errno != EINPROGRESS) {
        throw Error(describe_errno(errno));
      }
      connection->wait_for_socket(POLLOUT);
      if (const int error_number = get_connect_error(socket); error_number != 0)
        throw Error(describe_errno(error_number));
      if (!tls_) return connection;
      SslPointer ssl = tls_->create_ssl();
      SSL_set_hostflags(ssl.get(), X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
      check_openssl(SSL_set1_host(ssl.get(), host.c_str()) == 1, "set the expected host");
      run_handshake(*connection, std::move(ssl), TlsSide::kDialing);
      return connection;
    } catch (const Error& error) {
      cause = error.what();
    }
  }
  throw_error("cannot connect to {}:{}: {}", host, address.port, cause);
}

void Transport::run_handshake(ServiceConnection& connection, SslPointer ssl, TlsSide side) const {
  const ScopedPipeSignalBlock signal_block;
  TlsHandshake handshake(std::move(ssl), connection.socket_, side, LinuxNetworkOptions().key_update_interval_bytes);
  while (!(connection.tls_ = handshake.advance_handshake())) {
    if (const std::optional<std::string>& failure = handshake.get_failure()) {
      if (failure->empty()) throw ConnectionFailure("the connection was closed in the TLS handshake");
      throw Error(*failure);
    }
    connection.wait_for_socket(SSL_want_write(&handshake.get_ssl()) ? POLLOUT : POLLIN);
  }
  const CertificateSubject subject = handshake.get_remote_subject();
  if (const std::string cause = subject.check_role(cluster_id_, CertificateRole::kSubscriber); !cause.empty()) {
    connection.tls_->fail_connection(SSL_AD_ACCESS_DENIED);
    throw Error(cause);
  }
  const auto check_revocation = [&] {
    if (!revocation_filter_.is_revoked(subject.get_stamp())) return;
    connection.tls_->fail_connection(SSL_AD_CERTIFICATE_REVOKED);
    throw_error("the certificate {} is revoked", subject.get_display_name());
  };
  check_revocation();  // The registration would shut the socket down before the alert.
  connection.registration_ = revocation_filter_.register_socket(connection.socket_.get(), subject.get_stamp(),
                                                                get_remote_authority_id(handshake.get_ssl()));
  check_revocation();
  if (side == TlsSide::kAccepting) {
    connection.tls_->set_certificate_use(tls_->record_client_certificate(handshake.get_ssl()));
  }
  connection.remote_certificate_.reset(SSL_get1_peer_certificate(&handshake.get_ssl()));
  connection.remote_name_hash_ = subject.get_stamp().name_hash;
  connection.tls_->enlarge_buffers();
}

void Transport::add_revocations(std::span<const CertificateStamp> revocations) {
  revocation_filter_.add_revocations(revocations);
  expiries_.apply_revocations(revocations);
}

void Transport::set_accepts_clients(bool accepts_clients) {
  if (accepts_clients_.exchange(accepts_clients) && !accepts_clients) revocation_filter_.shut_down_all_sockets();
}

void Transport::reload_certificates() const {
  if (tls_) revocation_filter_.reload_files(*tls_);
}

}  // namespace flatlog::service
