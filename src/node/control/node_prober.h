#pragma once

#include <memory>
#include <vector>

#include "node/control/seal_monitor.h"
#include "node/stream_server/consumer.h"
#include "protocol/seal.h"

namespace flatlog {

// Tells `recover` and `backup` which nodes this one can reach. A handshake needs no disk on either side, so neither a
// stalled write nor a backlog can hide a running node.
class NodeProber {
 public:
  // `seal_monitor` outlives this object.
  NodeProber(const ReplicaView& replica, const SealMonitor& seal_monitor)
      : replica_(replica), seal_monitor_(seal_monitor) {}

  // Starts the probe that a consumer waits for, and collects its results. Does not block.
  void poll_dials(const StreamRound& round);
  // Returns true if `consumer` has sent kProbeNodes. Answers it once a probe that started after the request has ended.
  bool try_answer_request(const StreamRound& round, Consumer& consumer);

 private:
  struct Dial {
    Member node;
    std::unique_ptr<Dialer> dialer;
  };

  void start_probe(const StreamRound& round);
  std::vector<std::byte> encode_result(const StreamRound& round, std::size_t max_payload_bytes);

  ReplicaView replica_;
  const SealMonitor& seal_monitor_;
  std::vector<Dial> dials_;  // Those that are pending.
  std::vector<Member> reached_nodes_;
  std::uint64_t requested_probe_number_ = 0;
  std::uint64_t started_probe_number_ = 0;
  Nanoseconds start_time_ns_ = 0;  // The earliest one of the next probe.
};

}  // namespace flatlog
