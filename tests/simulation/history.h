// The record of one simulated run, and the safety checks on it.
#pragma once

#include <fmt/core.h>

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <stdexcept>
#include <string>
#include <tuple>
#include <vector>

#include "protocol/admin_messages.h"
#include "protocol/status_details.h"
#include "simulation/log_time_bound.h"
#include "support/scheduler.h"

namespace flatlog {

// A broken promise. It is not an Error, so that the product never catches it.
class Violation : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

template <typename... Args>
void require_property(bool condition, fmt::format_string<Args...> format, Args&&... args) {
  if (!condition) throw Violation(fmt::format(format, std::forward<Args>(args)...));
}

using CommandId = std::uint64_t;  // Numbers the commands of a run, from 0.

// The state of RecordingStateMachine, and the result of each command and query.
struct StateDigest {
  std::uint64_t command_count = 0;
  std::uint64_t checksum = 0;  // Chained over everything that the state machine was told.

  bool operator==(const StateDigest&) const = default;
};

struct AppliedCommand {
  CommandId id = 0;
  Index index = 0;
  Nanoseconds timestamp_ns = 0;
  SessionId session_id = 0;
  Sequence sequence = 0;
  StateDigest result;

  bool operator==(const AppliedCommand&) const = default;
};

struct DatagramCounts {
  std::uint64_t attempt_count = 0;  // Of commands.
  std::uint64_t retransmission_count = 0;
  std::uint64_t preemption_count = 0;  // Of a datagram worker inside its poll.

  bool operator==(const DatagramCounts&) const = default;
};

// Every record_ and check_ method throws Violation.
class History {
 public:
  History(const Scheduler& scheduler, std::size_t quorum_size) : scheduler_(scheduler), quorum_size_(quorum_size) {}

  // ---- Clients ----

  // Returns the next id. The payload has at least kMinCommandBytes.
  static constexpr std::size_t kMinCommandBytes = 16;
  CommandId create_command(std::size_t size_bytes);
  // From now on, the result of `draw_body` follows the first kMinCommandBytes of each payload.
  void set_body_source(std::function<std::vector<std::byte>()> draw_body) { draw_body_ = std::move(draw_body); }
  [[nodiscard]] std::vector<std::byte> get_payload(CommandId id) const;
  // The final outcome that the application saw.
  void record_outcome(CommandId id, Status status, Index index, Bytes result);

  // A client put the request with `payload` into a datagram.
  void record_datagram_request(Bytes payload, bool is_retransmission);
  void record_preemption() { ++datagram_counts_.preemption_count; }
  // A command that was accepted at its only attempt precedes all later commands of its session. `send_count` includes
  // the retransmissions of that attempt.
  void check_send_order(CommandId id, std::uint32_t send_count) const;

  // A read is linearizable if it includes every command that any client had observed when it started.
  [[nodiscard]] std::uint64_t get_observed_count() const { return observed_count_; }
  void record_read(std::uint64_t observed_count_at_start, Bytes result);

  // A subscriber that needed `expected_index` received `entry`.
  void record_subscribed_entry(Index expected_index, const Entry& entry);

  // ---- Replicas ----

  // `log_bytes` is the content of a log write that is now durable.
  void record_durable_write(ReplicaId replica_id, Bytes log_bytes);
  void record_apply(const CommandContext& context, Bytes payload, const StateDigest& result);
  // `padding_checksum` covers the rest of the state that has `digest`. It is the same after an apply and after a load.
  void record_padding(const StateDigest& digest, std::uint64_t padding_checksum);
  // No membership that commits a command from now on has a smaller majority.
  void set_min_quorum_size(std::size_t quorum_size) { quorum_size_ = quorum_size; }
  void record_log_time(Nanoseconds timestamp_ns);
  void allow_log_time_jumps() { are_log_time_jumps_allowed_ = true; }
  // A majority of wall clocks are ahead, which may add kMaxOutageStepNs at an election without a known log time.
  void allow_outage_steps() { are_outage_steps_allowed_ = true; }
  // Node `id` may have other state checksums than the others, and diverge.
  void allow_corrupt_state(ReplicaId id) { corrupt_node_id_ = id; }
  void record_log_time_loss(ReplicaId host_id);
  // From now on, no timeout that a command starts may expire earlier than the returned bound permits.
  LogTimeBound& limit_early_expiry(Nanoseconds outage_step_ns) {
    return log_time_bound_.emplace(scheduler_, outage_step_ns);
  }
  void record_details(ReplicaId id, const StatusDetails& details);
  // `process_number` counts the replica's starts.
  void record_leader(Term term, ReplicaId replica_id, std::uint64_t process_number);
  // Call before a replica can learn of its removal from `membership`.
  void record_committed_membership(const Membership& membership);
  void record_status(const ReplicaStatus& status);
  // For a scenario beyond the fault bound, in which the log is expected to change.
  void exceed_fault_bound() { is_within_fault_bound_ = false; }
  // For a scenario that forges the reports of a removal.
  void allow_false_removals() { allows_false_removals_ = true; }
  // For a rollback of a majority, after which terms are used again.
  void clear_leaders() { leaders_.clear(); }
  [[nodiscard]] bool is_within_fault_bound() const { return is_within_fault_bound_; }

  [[nodiscard]] const std::vector<AppliedCommand>& get_applied_commands() const { return applied_commands_; }
  [[nodiscard]] bool is_applied(CommandId id) const { return commands_.at(id).position.has_value(); }
  [[nodiscard]] std::optional<Status> get_outcome(CommandId id) const { return commands_.at(id).outcome; }
  [[nodiscard]] const DatagramCounts& get_datagram_counts() const { return datagram_counts_; }
  [[nodiscard]] std::size_t get_leader_count() const { return leaders_.size(); }
  // The highest commit index that a replica has reported.
  [[nodiscard]] Index get_commit_index() const { return commit_index_; }
  [[nodiscard]] Nanoseconds get_log_time_ns() const { return log_time_ns_; }

 private:
  struct Command {
    std::size_t size_bytes = 0;
    std::vector<std::byte> body;
    std::optional<LogTimeBound::Start> start;
    std::optional<Status> outcome;
    std::optional<std::size_t> position;  // In applied_commands_.
    std::uint32_t retransmission_count = 0;
    bool follows_later_command = false;  // Of its session, in the log.
    // The (index, timestamp, replica) of each entry with this command that was ever durable.
    std::set<std::tuple<Index, Nanoseconds, ReplicaId>> durable_copies;
  };

  // Everyone reports the same `checksum` for one `kind` and `index`.
  void record_checksum(std::string_view kind, Index index, std::uint64_t checksum);
  void record_first_apply(const AppliedCommand& applied, Bytes payload);
  [[nodiscard]] std::optional<CommandId> find_command_id(Bytes payload) const;

  const Scheduler& scheduler_;
  std::size_t quorum_size_;
  std::function<std::vector<std::byte>()> draw_body_;
  std::vector<Command> commands_;
  std::vector<AppliedCommand> applied_commands_;
  std::set<std::pair<SessionId, Sequence>> applied_sequences_;
  DatagramCounts datagram_counts_;
  std::uint64_t observed_count_ = 0;
  bool is_within_fault_bound_ = true;
  bool allows_false_removals_ = false;
  bool are_log_time_jumps_allowed_ = false;
  bool are_outage_steps_allowed_ = false;
  ReplicaId corrupt_node_id_ = 0;
  std::map<ReplicaId, std::size_t> hosts_without_log_time_;  // With the leader count at the loss.
  Nanoseconds max_step_total_ns_ = 0;
  std::optional<LogTimeBound> log_time_bound_;
  Index commit_index_ = 0;
  Nanoseconds log_time_ns_ = 0;
  Nanoseconds first_log_time_ns_ = 0;
  std::map<Term, std::pair<ReplicaId, std::uint64_t>> leaders_;
  std::map<std::pair<std::string_view, Index>, std::uint64_t> checksums_;
  std::map<std::uint64_t, std::uint64_t> padding_checksums_;  // By StateDigest::checksum.
  Membership committed_membership_;                           // The latest.
};

}  // namespace flatlog
