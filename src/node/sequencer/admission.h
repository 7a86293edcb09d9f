#pragma once

#include <cstdint>
#include <vector>

#include "node/apply/reply_router.h"
#include "node/replica_view.h"
#include "node/sequencer/backlog_balancer.h"
#include "node/sequencer/overload_controller.h"
#include "node/sequencer/query_limiter.h"
#include "node/sequencer/request_orderer.h"
#include "node/sequencer/session_evictor.h"
#include "node/sequencer/timer_pacer.h"
#include "raft/raft.h"

namespace flatlog {

// Decides which entries a leader appends: those that clients and operators request, and those that
// expire sessions, change settings and advance log time. It judges a request against the applied state
// plus the entries in flight, so the log never holds one (session, sequence) twice.
class Admission {
 public:
  // A cycle has a fixed cost of several microseconds, in cache lines that other threads write.
  static constexpr std::size_t kMaxRequestsPerCycle = 512;

  Admission(const ReplicaView& replica, InjectedFaults& faults, const ClientQueues& queues, Raft& raft,
            const ReplicatedLog& log, ReplicatedState& state, ReplyRouter& replies, Arena& arena);

  [[nodiscard]] bool is_serving() const;
  // While it is true, the state may be offloaded during the next admit_requests.
  [[nodiscard]] bool was_serving_in_last_cycle() const { return overload_term_ != 0; }
  // Returns whether the log has so little free space that commands are refused.
  [[nodiscard]] bool is_log_full(std::size_t unwritten_bytes) const { return lacks_log_space(unwritten_bytes, 0); }

  // `confirmed_index` is ResultAuditor::get_confirmed_index.
  // With `ramps_up`, it takes only a few more than the previous call, so that after a pause the oldest requests do not
  // wait for the whole backlog at each later stage. See journal/slowest-requests-above-500-us.md.
  std::size_t admit_requests(Nanoseconds now_ns, Index durable_index, Index confirmed_index, bool ramps_up);
  // Appends the leader's own entries. Call about once per heartbeat interval.
  void run_timers();
  // Appends a settings entry if one is due.
  void update_settings();

 private:
  static constexpr std::size_t kGroupSize = 32;  // Requests whose cache misses overlap, and that share one space check.
  static constexpr std::size_t kMinQueueLimit = 4;
  static constexpr std::size_t kMaxWaitingRegistrationCount = 4096;

  struct WaitingRegistration {
    Requester requester;
    SessionRegistration registration;
  };

  std::size_t admit_from_queue(RecordQueue& queue);
  // Precondition: `queue` has a record.
  std::size_t admit_group(RecordQueue& queue, std::size_t max_request_count);
  void admit_datagram_request(Bytes record);
  void admit_run(RequestRecord record, Bytes commands);
  // Appends the first `commands` that need no search for a duplicate, with one copy. Advances both arguments past them,
  // and past one that it refuses. Returns whether it should be called again. Precondition: the command before `record`
  // is the last entry.
  bool extend_run(Session& session, RequestRecord& record, Bytes& commands);
  void admit_record(const RequestRecord& record, Bytes payload);
  void admit_request(const RequestRecord& record, Bytes payload);
  void admit_query(const RequestRecord& record, Bytes payload);
  void admit_session_request(const RequestRecord& record, Bytes payload);
  void admit_command(const RequestRecord& record, Session& session, Bytes payload);
  // Answers a command that is applied or in flight, once no number below `mark` can be appended by any leader.
  void admit_retry(const Requester& requester, Session& session, Sequence mark, const WindowSlot* slot);
  // Returns whether a number below `mark` is neither applied nor below the applied mark.
  bool passes_open_number(Session& session, Sequence mark) const;
  // Call after appending the command `sequence`, unless it is inside a run.
  void record_last_command(const Session& session, Sequence sequence);
  [[nodiscard]] bool has_required_role(const Requester& requester, Bytes command) const;
  [[nodiscard]] bool is_in_flight(const Session& session, Sequence sequence) const;
  void admit_registration(const Requester& requester, std::uint64_t identity, const RegisterRequest& request);
  // Precondition: a registration waits. Returns a work count.
  std::size_t admit_waiting_registrations();
  // Appends or refuses `registration`. With `may_wait`, returns false instead while it needs the evictor's scan to go
  // on.
  bool try_finish_registration(const Requester& requester, const SessionRegistration& registration, bool may_wait);
  void admit_member_request(const Requester& requester, const MemberRequest& request);
  void admit_wall_clock_request(const Requester& requester, const WallClockRequest& request);
  void admit_drain_request(const Requester& requester, const DrainRequest& request);
  void admit_revocation(const Requester& requester, const CertificateStamp& revocation);
  // Appends `record` unless `reason` refuses it, or a check that all operator records share.
  void append_operator_record(const Requester& requester, const EntryHeader& record, Reason reason);
  void refuse_request(const Requester& requester, Reason reason);
  [[nodiscard]] bool has_unapplied_operator_record() const;
  // Returns whether `quorum_size` voters other than `id` work and are not drained.
  [[nodiscard]] bool has_available_voters(ReplicaId id, std::size_t quorum_size) const;
  [[nodiscard]] Reason check_removal_beside_drains(ReplicaId id) const;
  [[nodiscard]] Reason check_promotion_beside_drains(ReplicaId id) const;
  void admit_local_request(const Requester& requester, Bytes payload);
  [[nodiscard]] OverloadController::Request describe_load(const RequestRecord& record) const;
  // Returns false, after answering busy, if the request would wait too long.
  bool check_overload(const RequestRecord& record, std::size_t preceding_count = 0);
  void update_overload();
  // Returns false, after answering busy, if an entry of this size does not fit.
  bool reserve_space(const Requester& requester, std::size_t payload_size_bytes);
  void defer_appended(const Requester& requester, Index index);

  // Starts this leader's view of `session`, which includes a full timeout after an election.
  void adopt_session(Session& session) const;
  // As adopt_session, without a request. A session of an earlier term counts as silent since the election.
  void adopt_idle_session(Session& session);
  // Closes one abandoned session to make room for a registration. Returns false if there is none.
  bool evict_session();
  void refresh_registrations();
  Index close_session(Session& session);
  // Appends a lag record if one is due.
  void update_wall_clock_lag();
  void schedule_expiry_visits();
  void expire_sessions();
  // Advances the scans for expired and for abandoned sessions by a bounded number of slots. Returns a work count.
  std::size_t continue_session_scans();
  void advance_log_time();
  // Appends the no-op that the first deferred query needs, or refuses that query if no entry fits.
  void append_awaited_entry();
  std::size_t drain_overdue_timers();
  // Returns whether the next registration makes the SessionCounter skip numbers. May request a poll of the observers.
  bool check_session_skip();
  [[nodiscard]] bool has_heard_member_below(std::uint8_t feature_level) const;
  Index append_registration(SessionRegistration registration);
  [[nodiscard]] bool has_applied_term_start() const;
  // `borrowed_bytes` of the reserve count as free.
  [[nodiscard]] bool lacks_log_space(std::size_t unwritten_bytes, std::size_t borrowed_bytes) const;
  void update_borrowed_log_bytes();
  [[nodiscard]] bool is_uncommitted_tail_too_long(std::size_t added_entry_count) const;
  [[nodiscard]] bool is_unconfirmed_tail_too_long(std::size_t added_bytes) const;
  [[nodiscard]] Reason check_space(std::size_t payload_size_bytes, std::size_t preceding_count = 0,
                                   std::size_t preceding_bytes = 0) const;

  ReplicaView replica_;
  InjectedFaults& faults_;
  std::vector<RecordQueue*> queues_;
  const std::size_t groups_per_channel_;  // In one cycle.
  std::size_t queue_limit_ = 0;           // The requests that this cycle may take from one queue.
  std::size_t previous_queue_count_ = 0;  // The most that the previous cycle took from one.
  BacklogBalancer balancer_;
  Raft& raft_;
  const ReplicatedLog& log_;
  ReplicatedState& state_;
  ReplyRouter& replies_;
  const StorageStatistics& storage_statistics_;
  RequestOrderer orderer_;
  ConnectionTable& connections_;
  SessionEvictor evictor_;
  FixedQueue<WaitingRegistration> waiting_registrations_;  // For the evictor's scan.
  OverloadController overload_;
  QueryLimiter query_limiter_;
  SharedRequestInterval& request_interval_;
  Term skip_term_ = 0;                   // In which this replica last made the SessionCounter skip numbers.
  Term overload_term_ = 0;               // In which overload_ measures, or 0 while this replica does not serve.
  std::array<Bytes, kGroupSize> group_;  // A local array would be zeroed for every group.
  Nanoseconds now_ns_ = 0;
  Index durable_index_ = 0;
  Index confirmed_index_ = 0;
  bool has_deleted_file_ = false;  // A copy, so that admitting a command loads no further shared cache line.
  bool admits_commands_ = false;   // is_serving, which only a request other than a command can end within a group.
  bool has_group_space_ = false;   // Every request of the current group may append an entry.

  // The session table's occupancy once the registrations and closes up to last_index are applied.
  struct Registrations {
    Term term = 0;
    Index last_index = 0;
    std::size_t session_count = 0;
    std::size_t window_slot_count = 0;
  } registrations_;
  EntryId settings_id_;                 // Of the last settings entry appended, without its checksum.
  EntryId operator_record_id_;          // The same for the last drain or revocation record.
  EntryId lag_record_id_;               // And for the last lag record.
  int full_log_timer_count_ = 0;        // Consecutive calls of run_timers with a full log.
  std::size_t borrowed_log_bytes_ = 0;  // Of the reserve, for commands.
  Index timer_last_index_ = 0;
  TimerPacer timer_pacer_;
  std::size_t expiry_cursor_ = 0;
  std::size_t due_expiry_visit_count_ = 0;
};

}  // namespace flatlog
