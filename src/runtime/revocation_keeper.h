#pragma once

#include <optional>

#include "net/revocation_file.h"
#include "node/replica.h"
#include "node/replica_view.h"

namespace flatlog {

// Keeps the revocations of a node with TLS in its state directory, because a rebuild or an old disk starts from an
// earlier state, and publishes those that clients need. For the thread that owns the Replica.
class RevocationKeeper {
 public:
  // Gives `network` the stored list. The references outlive it.
  RevocationKeeper(const std::filesystem::path& path, const Config& config, const PublishedState& published,
                   TaskState& tasks, Network& network);

  // Call between Replica::recover and the start of the threads. A node without a log withholds what it then fetches
  // until it is current.
  void check_last_index(Index last_index);
  // Calls Replica::enforce_revocations, and stores the list. It may block, and logs its errors.
  void update_revocations(Replica& replica);

 private:
  [[nodiscard]] bool has_caught_up(Index applied_index);
  void merge_applied_revocations();
  void publish_node_revocations();
  void set_outdated(bool is_outdated);
  void report_error(const Error& error);

  const Config& config_;
  const PublishedState& published_;
  TaskState& tasks_;
  RevocationFile file_;
  Index saved_index_ = 0;
  std::optional<Index> current_index_;  // The commit index when this node was first current.
  bool has_reported_error_ = false;
};

}  // namespace flatlog
