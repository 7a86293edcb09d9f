#pragma once

#include "protocol/operator_records.h"
#include "service/service_connection.h"

namespace flatlog::events {

// Gives a server's Transport the cluster's revocations, and stores them, because a restart applies the log from an
// earlier state, or cannot reach the cluster.
class RevocationStore {
 public:
  // `transport` outlives it. Throws Error if the file in `directory` is damaged.
  RevocationStore(const std::filesystem::path& directory, service::Transport& transport);

  // Ignores an older list. Without a stored one, it ignores every list that is not current.
  void update_revocations(const OperatorRecords& records, bool is_current);

 private:
  std::filesystem::path path_;
  service::Transport& transport_;
  std::optional<Index> index_;
};

}  // namespace flatlog::events
