#pragma once

#include <filesystem>
#include <string_view>

#include "operations/cluster_view.h"

namespace flatlog {

// An exchange of two voters passes through three, and the membership does not tell that from a cluster that is meant
// to have three. So an empty file beside the operator's cluster.toml marks such a command until it has finished.
class ExchangeRecord {
 public:
  // `command` identifies the command and its arguments. Creates the file if `view` has two voters.
  ExchangeRecord(const std::filesystem::path& config_path, ClusterId cluster_id, std::string_view command,
                 const ClusterView& view);

  // Returns whether this command, or an interrupted call of it, has started with two voters.
  [[nodiscard]] bool has_started_with_two_voters() const { return has_started_with_two_voters_; }
  void remove_file() const;

 private:
  std::filesystem::path path_;
  bool has_started_with_two_voters_;
};

}  // namespace flatlog
