#pragma once

#include <mutex>
#include <thread>

#include "events/event_store.h"
#include "net/revocation_file.h"
#include "protocol/operator_records.h"
#include "service/service_connection.h"

namespace flatlog::events {

// Gives a server's Transport the cluster's revocations, and stores them, because a restart applies the log from an
// earlier state, or cannot reach the cluster. A server whose own certificate the nodes reject cannot learn of further
// ones, so it serves no client until it is current again.
class RevocationStore {
 public:
  // With `config`, a thread asks its replicas whether they accept the certificate whenever `store` is not current, and
  // clients wait for the first answer or timeout. The arguments outlive it. Throws Error if the file in `directory` is
  // damaged.
  RevocationStore(const std::filesystem::path& directory, service::Transport& transport, const Config* config,
                  const EventStore& store);

  // Without a stored list, it ignores every list that is not current.
  void update_revocations(const OperatorRecords& records, bool is_current);

 private:
  void check_access(const Config& config, const EventStore& store, const std::stop_token& stop_token);
  void update_transport();

  service::Transport& transport_;
  std::mutex mutex_;
  RevocationFile file_;
  Index index_ = 0;  // Of the last list that update_revocations has added.
  bool is_first_check_pending_;
  std::jthread thread_;
};

}  // namespace flatlog::events
