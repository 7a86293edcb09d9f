#include "event_server/revocation_store.h"

#include <condition_variable>

#include "base/logging.h"
#include "stream/remote_log.h"

namespace flatlog::events {
namespace {

constexpr auto kCheckInterval = std::chrono::seconds(1);

// Returns whether a replica rejects the handshake, and none accepts it.
bool is_certificate_rejected(const Config& config, const std::stop_token& stop_token) {
  try {
    RemoteLog(config).check_access(stop_token);
  } catch (const ClusterUnreachable&) {
    return false;
  } catch (const ClusterUnavailable&) {
    return true;
  }
  return false;
}

}  // namespace

RevocationStore::RevocationStore(const std::filesystem::path& directory, service::Transport& transport,
                                 const Config* config, const EventStore& store)
    : transport_(transport),
      file_(directory / "revocations"),
      is_first_check_pending_(config != nullptr && config->tls.is_enabled) {
  transport_.add_revocations(file_.get_revocations());
  update_transport();
  if (!is_first_check_pending_) return;
  thread_ = std::jthread([this, config, &store](const std::stop_token& stop_token) {
    std::condition_variable_any condition;
    while (!stop_token.stop_requested()) {
      try {
        if (!store.is_current()) check_access(*config, store, stop_token);
      } catch (const Error& error) {
        log_message(LogLevel::kWarning, "cannot check or record whether the nodes accept subscriber.pem: {}",
                    error.what());
      }
      if (stop_token.stop_requested()) return;
      std::unique_lock lock(mutex_);
      is_first_check_pending_ = false;
      update_transport();
      condition.wait_for(lock, stop_token, kCheckInterval, [] { return false; });
    }
  });
}

void RevocationStore::check_access(const Config& config, const EventStore& store, const std::stop_token& stop_token) {
  if (!is_certificate_rejected(config, stop_token)) return;
  const std::scoped_lock lock(mutex_);
  if (store.is_current() || file_.is_outdated()) return;
  log_message(LogLevel::kError, "the nodes reject subscriber.pem, so no client is served; install a new certificate");
  file_.set_outdated(true);
}

void RevocationStore::update_revocations(const OperatorRecords& records, bool is_current) {
  const std::scoped_lock lock(mutex_);
  if (!file_.is_stored() && !is_current) return;
  if (const Index index = records.get_revocation_index(); index != index_ || !file_.is_stored()) {
    transport_.add_revocations(records.get_revocations());
    file_.add_revocations(records.get_revocations(), index);
    index_ = index;
  }
  if (!is_current) return;
  is_first_check_pending_ = false;
  file_.set_outdated(false);
  update_transport();
}

void RevocationStore::update_transport() {
  transport_.set_accepts_clients(file_.is_stored() && !file_.is_outdated() && !is_first_check_pending_);
}

}  // namespace flatlog::events
