// The messages of the exceptions in flatlog/subscriber.h.
#include <fmt/format.h>

#include "flatlog/subscriber.h"
#include "stream/restored_index.h"

namespace flatlog {
namespace {

constexpr const char* kRestoreHint =
    ". If the cluster was restored, it lacks the old one's commands above the restored index; reconcile those";

std::string describe_gap(Index requested_index, Index first_available_index,
                         std::span<const ReplicaId> unanswered_ids) {
  const char* hint = first_available_index > requested_index + (kMinRestoreDistance / 2) ? kRestoreHint : "";
  if (unanswered_ids.empty()) {
    return fmt::format(
        "index {} is no longer retained; the first available index is {}. Start there, from a snapshot, or from an "
        "archive{}",
        requested_index, first_available_index, hint);
  }
  return fmt::format(
      "index {} may be retained only by nodes {}, which do not answer. To skip nothing, start them cut off from the "
      "other nodes, whose snapshot would replace their logs, and read again. On the other nodes, the first available "
      "index is {}{}",
      requested_index, fmt::join(unanswered_ids, ","), first_available_index, hint);
}

}  // namespace

IndexNotRetained::IndexNotRetained(Index requested_index, Index first_available_index,
                                   std::vector<ReplicaId> unanswered_node_ids, std::string_view causes)
    : Error(describe_gap(requested_index, first_available_index, unanswered_node_ids).append(causes)),
      first_available_index_(first_available_index),
      unanswered_node_ids_(std::move(unanswered_node_ids)) {}

IndexBeyondLog::IndexBeyondLog(Index requested_index, Index commit_index)
    : Error(fmt::format("index {} is beyond the end of the log, whose commit index is {}; if the cluster was restored "
                        "or created anew, reconcile the commands that were read from the old one",
                        requested_index, commit_index)),
      commit_index_(commit_index) {}

LogConflict::LogConflict(Index last_index)
    : Error(
          fmt::format("no node continues the log after index {}, so the cluster was rolled back to old disks or has a "
                      "corrupt entry; reconcile the commands that were read up to that index",
                      last_index)) {}

}  // namespace flatlog
