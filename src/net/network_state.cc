#include "net/network_state.h"

#include "base/logging.h"
#include "os/linux_clock.h"
#include "os/socket_owner.h"

namespace flatlog {

void RateLimitedLog::log_warning(std::string_view message) {
  constexpr std::size_t kMaxLinesPerSecond = 5;
  const std::scoped_lock lock(mutex_);
  if (const Nanoseconds now_ns = read_monotonic_ns(); now_ns >= interval_end_ns_) {
    interval_end_ns_ = now_ns + kSecond;
    logged_count_ = 0;
  }
  if (++logged_count_ > kMaxLinesPerSecond) {
    ++suppressed_count_;
  } else if (suppressed_count_ > 0) {
    log_message(LogLevel::kWarning, "{} ({} earlier warnings suppressed)", message,
                std::exchange(suppressed_count_, 0));
  } else {
    log_message(LogLevel::kWarning, "{}", message);
  }
}

NetworkState::NetworkState(LinuxNetworkOptions network_options)
    : options(std::move(network_options)), resolver(options.lookup_host) {
  if (options.tls) {
    tls = std::make_unique<TlsContext>(*options.tls, options.cluster_id, options.node_id, options.certificate_expiries,
                                       options.max_tls_session_count);
    revocations.load_files(*tls);
  }
  if (!options.listen_address) return;
  const Address& address = *options.listen_address;
  if (const std::string cause = check_transport(address.get_host()); !cause.empty()) {
    throw_error("cannot listen on {}:{}: {}", address.get_host(), address.port, cause);
  }
  try {
    if (tls == nullptr && !options.insecure) check_socket_owner_lookup();
  } catch (const Error& error) {
    throw_error(
        "{}, so other users of this host cannot be refused; allow AF_NETLINK, configure TLS, or set insecure = true",
        error.what());
  }
  listen_socket = bind_socket(address);
  move_to_top(listen_socket);
}

std::string NetworkState::check_transport(std::string_view host) const {
  if (tls != nullptr || options.insecure || is_loopback_host(host)) return {};
  return "plaintext is allowed only on localhost or a loopback address; configure TLS, or set insecure = true";
}

}  // namespace flatlog
