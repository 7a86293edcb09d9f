#include "stream/remote_log.h"

#include <algorithm>

namespace flatlog {

StreamConnection RemoteLog::connect_to_node(const NodeConfig& node, StreamFrameType type) {
  return {*network_,
          clock_,
          {.id = node.id, .address = node.address, .avoids_leader = false},
          {.type = type,
           .first_index = kMaxIndex,
           .max_payload_bytes = EntryStreamOptions().max_batch_bytes,
           .silence_timeout_ns = StreamTiming(config_).probe_interval_ns}};
}

// A subscription from kMaxIndex gets only heartbeats.
LogEnd RemoteLog::query_node(const NodeConfig& node) {
  StreamConnection connection = connect_to_node(node, StreamFrameType::kSubscribe);
  for (;;) {
    if (const std::optional<StreamFrame> frame = connection.read_frame(kNoDeadline)) {
      return {node.id, frame->header.commit_index, frame->header.staleness_ns == 0};
    }
  }
}

RemoteLog::CommitState RemoteLog::query_commit_state() {
  CommitState state;
  bool is_rejected = false;
  std::string causes;
  for (const NodeConfig& node : config_.nodes) {
    if (node.is_observer) continue;
    try {
      const LogEnd log_end = query_node(node);
      state = {std::max(state.commit_index, log_end.commit_index), state.replica_count + 1,
               state.has_leader || log_end.is_up_to_date};
    } catch (const StreamFailure& failure) {
      causes += fmt::format("\n  {}", failure.what());
      is_rejected |= failure.get_reason() == DisconnectReason::kRejected;
    }
  }
  if (state.replica_count > 0) return state;
  const std::string message = "no replica answers; check that the cluster runs" + causes;
  if (is_rejected) throw ClusterUnavailable(message);
  throw ClusterUnreachable(message);
}

std::vector<LogEnd> RemoteLog::read_log_ends() {
  std::vector<LogEnd> log_ends;
  std::string causes;
  bool has_refusal = false;
  const auto read_node = [&](const NodeConfig& node) {
    try {
      try {
        StreamConnection connection = connect_to_node(node, StreamFrameType::kReadUncommitted);
        log_ends.push_back(read_log_end(connection));
      } catch (const StreamFailure& failure) {
        if (failure.get_reason() != DisconnectReason::kInvalidRequest) throw;
        log_ends.push_back(query_node(node));
        if (node.is_observer) return;  // It holds only committed entries.
        causes += fmt::format("\n  node {} runs version 0.1; restart it with this version", node.id);
        has_refusal = true;
      }
    } catch (const StreamFailure& failure) {
      causes += fmt::format("\n  {}", failure.what());
      const DisconnectReason reason = failure.get_reason();
      has_refusal |= reason != DisconnectReason::kUnreachable && reason != DisconnectReason::kTimeout &&
                     reason != DisconnectReason::kRejected;
    }
  };
  for (const NodeConfig& node : config_.nodes) {
    if (!node.is_observer) read_node(node);
  }
  // A majority holds every committed entry. Otherwise an observer may have some from a replica that is now lost.
  const std::size_t up_to_date_count = std::ranges::count(log_ends, true, &LogEnd::is_up_to_date);
  for (const NodeConfig& node : config_.nodes) {
    if (node.is_observer && 2 * up_to_date_count <= config_.count_replicas()) read_node(node);
  }
  if (log_ends.empty()) throw ClusterUnavailable("no replica answers; check that the cluster runs" + causes);
  if (has_refusal && up_to_date_count == 0) {
    throw ClusterUnavailable("there is no leader, and a node that may hold acknowledged commands does not send them" +
                             causes);
  }
  return log_ends;
}

}  // namespace flatlog
