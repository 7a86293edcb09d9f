#pragma once

#include <map>
#include <memory>
#include <vector>

#include "node/stream_server/consumer.h"
#include "protocol/seal.h"
#include "stream/stream_connection.h"

namespace flatlog {

// The replicas that `recover` took for lost may be a majority by themselves. So a sealed replica sends its generation
// to all others, which seals one that returns before its first election timeout. The responses end an outdated seal.
// A replica that leads or has no leader also asks each silent voter, which may lack its address.
class SealMonitor {
 public:
  explicit SealMonitor(const ReplicaView& replica) : replica_(replica) {}

  // Starts the requests that are due, and reads their responses. Does not block.
  void poll_requests(const StreamRound& round);
  // Answers and finishes `consumer`, and returns true, if it has sent kExchangeSeal.
  bool try_answer_request(const StreamRound& round, Consumer& consumer);
  // Returns the unsealed replicas that have recently asked. Unlike a peer frame, a request waits for no disk write.
  [[nodiscard]] std::vector<ReplicaId> list_contact_ids(Nanoseconds now_ns) const;

 private:
  struct Exchange {
    Member node;
    Nanoseconds request_time_ns = 0;  // Of the next attempt.
    std::unique_ptr<StreamConnection> connection = nullptr;
    bool has_response = false;
  };

  [[nodiscard]] std::vector<Member> list_recipients(const StreamRound& round) const;
  void record_query(ReplicaId id, Nanoseconds now_ns);
  void read_response(const StreamRound& round, Exchange& exchange);
  void adopt_generation(const StreamRound& round, ReplicaId source_id, SealGeneration generation) const;

  ReplicaView replica_;
  SealGeneration generation_ = 0;  // That exchanges_ send.
  std::vector<Exchange> exchanges_;
  Nanoseconds check_time_ns_ = 0;  // When requests may next start.
  std::map<ReplicaId, Nanoseconds> query_times_ns_;
};

}  // namespace flatlog
