#pragma once

#include <chrono>

#include "archive/archive_stream.h"
#include "stream/background_stream.h"
#include "stream/remote_log.h"

namespace flatlog {

// A saved position replaces `start` entirely: a time that is computed anew in each run would skip commands after it.
inline StartPoint select_start_point(const StartPoint& start, const ReadPosition& position) {
  return position == ReadPosition() ? start : StartPoint();
}

// Whether entries before the start time may follow the position that find_start_position returns. A reader then reports
// ReadPosition() until it has reached that time, because any other saved position would replace `start`.
inline bool is_future_start(const StartPoint& start) {
  return std::chrono::nanoseconds(start.get_min_timestamp_ns()) > std::chrono::system_clock::now().time_since_epoch();
}

// A cluster, its archives, or both. It outlives its streams.
class LogAccess {
 public:
  // Throws Error if both are empty, or if they are not of one cluster.
  LogAccess(const std::filesystem::path& config_path, std::vector<std::filesystem::path> archive_directories,
            std::string_view certificate_name, ReplicaId node_id, Nanoseconds unavailable_timeout_ns);

  // Returns where a reader starts: `position` if it is a saved one or `start` needs no search. A search blocks, and
  // throws ClusterUnavailable and IndexNotRetained.
  ReadPosition find_start_position(const StartPoint& start, const ReadPosition& position);
  // Opens a subscriber's stream. While its thread runs, it owns this object. See EntryStreamOptions.
  std::unique_ptr<BackgroundStream> open_stream(const ReadPosition& position, Index last_index,
                                                bool needs_only_commands,
                                                std::function<void(const Disconnect&)> on_disconnect);
  // Precondition: get_remote_log() is not null.
  EntryStream open_live_stream(EntryStreamOptions options);

  // Null without a cluster.
  [[nodiscard]] RemoteLog* get_remote_log() { return log_ ? &*log_ : nullptr; }
  // Null without archives.
  [[nodiscard]] const ArchiveReader* get_archive() const { return archive_ ? &archive_->get_reader() : nullptr; }
  [[nodiscard]] ClusterId get_cluster_id() const {
    return log_ ? log_->get_config().cluster_id : get_archive()->get_cluster_id();
  }
  [[nodiscard]] std::string_view get_state_machine_name() const {
    return log_ ? log_->get_config().state_machine : get_archive()->get_state_machine_name();
  }

 private:
  EntryId find_last_entry(EntryStream* stream, Nanoseconds timeout_ns);

  std::optional<RemoteLog> log_;
  std::optional<ArchiveStream> archive_;
  ReplicaId node_id_;
  Nanoseconds unavailable_timeout_ns_;
};

}  // namespace flatlog
