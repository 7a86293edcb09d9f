#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/counter.h"
#include "base/fixed_queue.h"
#include "config/config.h"
#include "raft/raft.h"
#include "replica/channels.h"
#include "session/replicated_state.h"

namespace flatlog {

// Sends the sequencer's replies, and holds the requests that wait for an entry or a read round.
class ReplyRouter {
 public:
  ReplyRouter(std::span<ClientChannel* const> channels, const Raft& raft, const ReplicatedState& state,
              const Config& config, Arena& arena);

  void send_reply(const Requester& requester, Status status, Reason reason = Reason::kNone, Index index = 0,
                  Bytes payload = {});
  // Answers a command with the result in `slot`, which has its sequence number.
  void send_result(const Requester& requester, const WindowSlot& slot);
  void publish_replies();

  // Answers when the entry at `index` is applied. Successive indexes never decrease.
  void defer_reply(const Requester& requester, Index index, std::uint32_t append_delay_ns = 0) {
    Deferred& deferred = deferred_.emplace();
    deferred.index = index;
    deferred.requester = requester;
    deferred.requester.append_delay_ns = append_delay_ns;
  }
  // Answers when `round` is confirmed and `index` is applied. Returns false if too many queries wait.
  [[nodiscard]] bool defer_query(const Requester& requester, Bytes query, std::uint64_t round, Index index);

  // Call after each applied entry, with what ReplicatedState::apply_entry returned.
  void complete_deferred(SessionId registered_id, Nanoseconds commit_time_ns);
  std::size_t complete_queries();
  // Answers everything that waits, because leadership was lost.
  void abort_deferred();

  [[nodiscard]] const LatencyCounters& get_commit_latency() const { return commit_latency_; }

 private:
  struct Deferred {
    Index index = 0;
    Requester requester;
  };

  struct DeferredQuery {
    std::uint64_t round = 0;
    Index index = 0;
    Requester requester;
  };

  void complete_other_request(const Deferred& deferred, SessionId registered_id);

  std::vector<ClientChannel*> channels_;
  const Raft& raft_;
  const ReplicatedState& state_;
  const Nanoseconds session_timeout_ns_;
  FixedQueue<Deferred> deferred_;
  RecordQueue queries_;
  Nanoseconds commit_time_ns_ = 0;  // Nonzero while committed requests are being answered.
  LatencyCounters commit_latency_;
};

}  // namespace flatlog
