#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "stream/remote_log.h"

namespace flatlog::events {

// A frame of the stream tells how current it was when the node wrote it, but on a slow link it then waits in the
// node's send buffer. So a thread asks that node for its commit index every second, on a new connection.
class DeliveryProbe {
 public:
  DeliveryProbe(Config config, std::string_view certificate_name);

  // Returns the monotonic time of the first probe that `last_index` does not satisfy, or kNoDeadline. `source_id` is
  // the node that serves the stream, or 0.
  Nanoseconds get_max_up_to_date_time_ns(ReplicaId source_id, Index last_index);

 private:
  struct Sample {
    Nanoseconds time_ns = 0;
    Index commit_index = 0;
  };

  void run_probes(const std::stop_token& stop_token);
  void probe_node(const NodeConfig& node);

  RemoteLog log_;
  std::mutex mutex_;
  ReplicaId source_id_ = 0;
  std::deque<Sample> samples_;                    // With ascending indexes.
  Nanoseconds unanswered_time_ns_ = kNoDeadline;  // Of the first probe of source_id_ since its last answer.
  std::jthread thread_;
};

}  // namespace flatlog::events
