#include "stream/remote_log.h"

namespace flatlog {

Index RemoteLog::query_commit_index() {
  const StreamConnectionOptions options{.first_index = kMaxIndex,
                                        .silence_timeout_ns = StreamTiming(config_).probe_interval_ns};
  std::optional<Index> commit_index;
  std::string causes;
  for (const NodeConfig& node : config_.nodes) {
    if (node.is_observer) continue;
    try {
      StreamConnection connection(*network_, clock_, {.id = node.id, .address = node.address, .avoids_leader = false},
                                  options);
      if (const std::optional<StreamFrame> frame = connection.read_frame(kNoDeadline)) {
        commit_index = std::max(commit_index.value_or(0), frame->header.commit_index);
      }
    } catch (const StreamFailure& failure) {
      causes += fmt::format("\n  {}", failure.what());
    }
  }
  if (!commit_index) throw ClusterUnavailable("no replica answers; check that the cluster runs" + causes);
  return *commit_index;
}

}  // namespace flatlog
