#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/counter.h"
#include "base/fixed_queue.h"
#include "config/config.h"
#include "io/clock.h"
#include "node/apply/held_replies.h"
#include "node/channels.h"
#include "node/frontend/long_result_pool.h"
#include "node/frontend/shared_reply_queue.h"
#include "node/queue_progress.h"
#include "node/stalls/commit_meter.h"
#include "raft/raft.h"
#include "session/replicated_state.h"

namespace flatlog {

// Sends the sequencer's replies, and holds the requests that wait for an entry or a read round.
class ReplyRouter {
 public:
  ReplyRouter(const ClientQueues& queues, const Raft& raft, const ReplicatedState& state, const Config& config,
              Arena& arena);

  // For a run, `index` and `payload` must be empty.
  void send_reply(const Requester& requester, Status status, Reason reason = Reason::kNone, Index index = 0,
                  Bytes payload = {});
  // Answers a command with the result in `slot`, which has its sequence number.
  void send_result(const Requester& requester, const WindowSlot& slot);
  void publish_replies();

  // Returns whether a request from a datagram may be deferred. A client agent limits its own requests.
  [[nodiscard]] bool has_room_for_datagram() const { return deferred_.size() + held_.get_count() < max_outstanding_; }
  // Answers when the entry at `index` is applied. Successive indexes never decrease.
  void defer_reply(const Requester& requester, Index index, std::uint32_t append_delay_ns = 0) {
    Deferred& deferred = deferred_.emplace();
    deferred.index = index;
    deferred.requester = requester;
    deferred.requester.append_delay_ns = append_delay_ns;
  }
  // Makes the last deferred reply, which is for an appended command, cover the `count` that were appended after it.
  void extend_deferred_run(std::size_t count) { deferred_.back().requester.request_count += count; }
  // Answers when `round` is confirmed and `index` is applied. Returns false if too many queries wait. Drops a further
  // copy of a datagram query that still waits.
  [[nodiscard]] bool defer_query(const Requester& requester, Bytes query, std::uint64_t round, Index index);
  // Answers a request whose session is closed, or whose number is below the mark, under the conditions of a query. Only
  // then does that hold for every later leader.
  void defer_refusal(const Requester& requester, std::uint64_t round, Index index);
  // Returns the log time that an entry must have for the first deferred query to be answered, or 0 if it needs none.
  [[nodiscard]] Nanoseconds get_awaited_time_ns() const { return awaited_time_ns_; }
  // Answers the first deferred query, which must exist, with kBusy and `reason`.
  void refuse_first_query(Reason reason);

  // Call on a leader, after it has advanced the commit index and before it applies entries. Returns the count sent.
  std::size_t release_held_replies();
  // Returns whether a reply waits for the result of this replica, or for those of other voters.
  [[nodiscard]] bool awaits_results() const { return held_.get_count() > 0 || !deferred_.empty(); }
  // While the id is not 0, no result can be confirmed without that silent or diverged voter.
  void set_awaited_voter_id(ReplicaId id) { awaited_voter_id_ = id; }
  [[nodiscard]] ReplicaId get_awaited_voter_id() const { return awaited_voter_id_; }
  [[nodiscard]] bool may_hold_replies() const { return held_.may_hold(); }
  [[nodiscard]] Index get_matching_index(const Peer& peer) const { return held_.get_matching_index(peer); }
  // Call with the result of each ReplicatedState::apply_commands or apply_entry. Precondition: if may_hold_replies,
  // that applied one entry.
  void complete_deferred(std::span<const CommandResult> results, SessionId registered_id, Nanoseconds commit_time_ns);
  // Starts no further query of an embedded state machine after `max_duration_ns`.
  std::size_t complete_queries(std::size_t max_count, const Clock& clock, Nanoseconds max_duration_ns);
  // Answers everything that waits, because leadership was lost.
  void abort_deferred();
  // Call on a leader, once per heartbeat interval. Answers the requests that have waited for kMaxRequestWaitNs,
  // whatever the cause, and the queries that wait for an overdue commit and would delay all later ones.
  void abort_overdue_requests(Nanoseconds now_ns, Index commit_index);

  [[nodiscard]] QueueProgress get_query_progress() const { return query_progress_; }
  [[nodiscard]] const LatencyCounters& get_commit_latency() const { return commit_latency_; }
  [[nodiscard]] CommitMeter& get_commit_meter() { return commit_meter_; }

 private:
  struct Deferred {
    Index index = 0;
    Requester requester;
  };

  struct DeferredQuery {
    std::uint64_t round = 0;
    Index index = 0;
    Nanoseconds admission_time_ns = 0;  // In log time.
    Requester requester;
  };

  // The first copies of a datagram channel's queries enter and leave queries_ in the order of their request numbers.
  struct ChannelQueries {
    std::uint64_t channel_id = 0;
    std::uint32_t max_deferred_number = 0;
    std::uint32_t max_popped_number = 0;
  };

  [[nodiscard]] ChannelQueries& get_channel_queries(const Requester& requester) const;
  [[nodiscard]] bool is_blocked_query(const DeferredQuery& query, Index commit_index) const;
  void answer_refusal(const Requester& requester);
  void answer_query(const Requester& requester, Bytes query, const Clock& clock);
  void answer_with_long_result(Requester requester, Bytes result);
  // Sends or releases the requester's LongResult. Returns false if the reply is still to be sent.
  bool try_send_long_result(const Requester& requester, Status status, Index index);
  void send_busy_reply(const Requester& requester, Reason reason);
  void pop_query(const Requester& requester);
  // Answers kOk, once enough voters agree with the results up to `index`.
  void send_or_hold_reply(const Requester& requester, Index index, Bytes payload,
                          CommandFailure failure = CommandFailure::kNone);
  void send_outcome(const Requester& requester, Index index, Bytes payload, CommandFailure failure);
  void fill_header(ReplyHeader& header, const Requester& requester, std::size_t payload_size_bytes);
  // Answers the first commands of `run`, whose results start `results`. Returns their count.
  std::size_t complete_commands(const Deferred& run, std::span<const CommandResult> results);
  void complete_other_request(const Deferred& deferred, SessionId registered_id);

  std::vector<ClientChannel*> channels_;
  SharedReplyQueue& datagram_replies_;
  const std::size_t max_outstanding_;  // Of one client agent, or of all datagram channels.
  const Raft& raft_;
  const ReplicatedState& state_;
  const Nanoseconds session_timeout_ns_;
  FixedQueue<Deferred> deferred_;
  RecordQueue queries_;
  QueueProgress query_progress_;
  std::span<ChannelQueries> channel_queries_;  // By slot of the DatagramChannelTable.
  HeldReplies held_;
  MutableBytes query_buffer_;
  std::size_t used_query_bytes_ = 0;  // The rest of query_buffer_ is zero.
  LongResultPool long_results_;
  Nanoseconds next_failure_message_ns_ = 0;
  Nanoseconds awaited_time_ns_ = 0;
  ReplicaId awaited_voter_id_ = 0;
  Nanoseconds commit_time_ns_ = 0;  // Nonzero while committed requests are being answered.
  CommitMeter commit_meter_;
  LatencyCounters commit_latency_;
};

}  // namespace flatlog
