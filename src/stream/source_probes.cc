#include "stream/source_probes.h"

namespace flatlog {
namespace {

constexpr std::size_t kStaleSourceProbeCount = 4;

}  // namespace

void SourceProbes::start_probes(const SourceList& candidates, bool is_source_stale, Index index) {
  restart_interval();
  index_ = index;
  const std::size_t count = std::min(candidates.size(), is_source_stale ? kStaleSourceProbeCount : 1);
  for (std::size_t number = 0; number < count; ++number) {
    StreamSource source = candidates[probe_count_++ % candidates.size()];
    source.avoids_leader = !is_source_stale;
    connections_.emplace_back(
        network_, clock_, source,
        StreamConnectionOptions{.first_index = kMaxIndex, .idle_timeout_ns = 2 * timing_.max_staleness_ns});
  }
}

std::vector<ReplicaId> SourceProbes::poll_probes(const std::function<void(StreamConnection&)>& adopt_notice) {
  std::vector<ReplicaId> ids;
  connections_.remove_if([&](StreamConnection& probe) {
    try {
      const std::optional<StreamFrame> frame = probe.read_frame(0);
      adopt_notice(probe);
      if (frame && timing_.is_current(frame->header.staleness_ns) && frame->header.commit_index >= index_) {
        ids.push_back(probe.get_source().id);
      }
      return frame.has_value();
    } catch (const StreamFailure&) {
      return true;
    }
  });
  return ids;
}

}  // namespace flatlog
