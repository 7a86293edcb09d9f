#pragma once

#include <functional>
#include <list>

#include "stream/stream_connection.h"
#include "stream/stream_timing.h"

namespace flatlog {

// Further connections that ask for heartbeats only, so that a stream is not interrupted for a source that is no better.
class SourceProbes {
 public:
  SourceProbes(Network& network, Clock& clock, const StreamTiming& timing)
      : network_(network), clock_(clock), timing_(timing) {}

  void restart_interval() { start_time_ns_ = clock_.get_monotonic_ns(); }
  [[nodiscard]] bool is_due(bool is_source_stale) const {
    return clock_.get_monotonic_ns() - start_time_ns_ >=
           (is_source_stale ? timing_.idle_timeout_ns : timing_.probe_interval_ns);
  }
  // Dials the next one of `candidates`, or the next few for a stale source. They must have committed `index`.
  void start_probes(const SourceList& candidates, bool is_source_stale, Index index);
  // Returns the current nodes that have now shown that they have committed that index. Does not block.
  std::vector<ReplicaId> poll_probes(const std::function<void(StreamConnection&)>& adopt_notice);
  void close_probes() { connections_.clear(); }

 private:
  Network& network_;
  Clock& clock_;
  StreamTiming timing_;
  std::list<StreamConnection> connections_;
  Nanoseconds start_time_ns_ = 0;  // Of the last probes, or of the stream's dial.
  Index index_ = 0;
  std::size_t probe_count_ = 0;
};

}  // namespace flatlog
