#include "simulation/history.h"

#include <algorithm>

#include "base/checksum.h"
#include "raft/clock/clock_anchor_math.h"

namespace flatlog {
namespace {

constexpr std::string_view kCommandMagic = "!COMMAND";

// Starts each payload, so that commands can be found in the bytes of a disk write.
struct CommandPrefix {
  std::uint64_t magic = load_struct<std::uint64_t>(std::as_bytes(std::span(kCommandMagic)));
  CommandId id = 0;
};
static_assert(sizeof(CommandPrefix) == History::kMinCommandBytes);

bool is_refusal(std::optional<Status> outcome) {
  return outcome && *outcome != Status::kOk && *outcome != Status::kOutcomeUnknown;
}

StateDigest load_digest(Bytes result) {
  require_property(result.size() == sizeof(StateDigest), "wrong result: size_bytes={}", result.size());
  return load_struct<StateDigest>(result);
}

}  // namespace

CommandId History::create_command(std::size_t size_bytes) {
  const std::vector<std::byte> body = draw_body_ ? draw_body_() : std::vector<std::byte>();
  commands_.push_back({.size_bytes = std::max(size_bytes, kMinCommandBytes + body.size()), .body = body});
  if (log_time_bound_) commands_.back().start = log_time_bound_->get_start();
  return commands_.size() - 1;
}

std::vector<std::byte> History::get_payload(CommandId id) const {
  std::vector<std::byte> payload(commands_.at(id).size_bytes, static_cast<std::byte>(id));
  store_struct(payload, CommandPrefix{.id = id});
  std::ranges::copy(commands_[id].body, payload.begin() + kMinCommandBytes);
  return payload;
}

std::optional<CommandId> History::find_command_id(Bytes payload) const {
  if (payload.size() < sizeof(CommandPrefix)) return std::nullopt;
  const auto prefix = load_struct<CommandPrefix>(payload);
  if (prefix.magic != CommandPrefix().magic || prefix.id >= commands_.size()) return std::nullopt;
  return prefix.id;
}

void History::record_outcome(CommandId id, Status status, Index index, Bytes result) {
  Command& command = commands_.at(id);
  require_property(!command.outcome, "second outcome: command_id={}", id);
  command.outcome = status;
  require_property(!is_refusal(status) || !command.position, "refused command applied: command_id={} status={}", id,
                   get_name(status));
  if (status != Status::kOk) return;
  if (!command.position) throw Violation(fmt::format("acknowledged command not applied: command_id={}", id));
  const AppliedCommand& applied = applied_commands_[*command.position];
  require_property(applied.index == index && applied.result == load_digest(result),
                   "wrong result: command_id={} reply_index={} applied_index={}", id, index, applied.index);
  observed_count_ = std::max(observed_count_, applied.result.command_count);
}

void History::record_datagram_request(Bytes payload, bool is_retransmission) {
  const std::optional<CommandId> id = find_command_id(payload);
  if (!id) return;
  ++(is_retransmission ? datagram_counts_.retransmission_count : datagram_counts_.attempt_count);
  if (is_retransmission) ++commands_[*id].retransmission_count;
}

void History::check_send_order(CommandId id, std::uint32_t send_count) const {
  const Command& command = commands_.at(id);
  require_property(
      command.outcome != Status::kOk || send_count > 1 + command.retransmission_count || !command.follows_later_command,
      "send order changed: command_id={} was applied after a later command of its session", id);
}

void History::record_read(std::uint64_t observed_count_at_start, Bytes result) {
  const StateDigest digest = load_digest(result);
  require_property(digest.command_count >= observed_count_at_start, "stale read: command_count={} expected at least {}",
                   digest.command_count, observed_count_at_start);
  require_property(digest.command_count == 0 || (digest.command_count <= applied_commands_.size() &&
                                                 applied_commands_[digest.command_count - 1].result == digest),
                   "read of a state that never existed: command_count={}", digest.command_count);
  observed_count_ = std::max(observed_count_, digest.command_count);
}

void History::record_subscribed_entry(Index expected_index, const Entry& entry) {
  require_property(entry.header.index == expected_index, "subscriber gap or duplicate: index={} expected_index={}",
                   entry.header.index, expected_index);
  record_checksum("log", entry.header.index, entry.header.checksum);
  record_checksum("payload", entry.header.index, compute_checksum(entry.payload));
}

void History::record_durable_write(ReplicaId replica_id, Bytes log_bytes) {
  const std::string_view text(reinterpret_cast<const char*>(log_bytes.data()), log_bytes.size());
  for (std::size_t offset = sizeof(EntryHeader); (offset = text.find(kCommandMagic, offset)) != text.npos; ++offset) {
    if (const std::optional<CommandId> id = find_command_id(log_bytes.subspan(offset))) {
      const auto header = load_struct<EntryHeader>(log_bytes.subspan(offset - sizeof(EntryHeader)));
      commands_[*id].durable_copies.emplace(header.index, header.timestamp_ns, replica_id);
    }
  }
}

void History::record_apply(const CommandContext& context, Bytes payload, const StateDigest& result) {
  const std::optional<CommandId> id = find_command_id(payload);
  if (!id) throw Violation(fmt::format("applied a command that nobody sent: index={}", context.index));
  const AppliedCommand applied{*id, context.index, context.timestamp_ns, context.session_id, context.sequence, result};
  const std::size_t position = result.command_count - 1;
  if (position == applied_commands_.size()) record_first_apply(applied, payload);
  require_property(position < applied_commands_.size() && applied_commands_[position] == applied,
                   "applied sequences differ: position={} index={} command_id={}", position, context.index, *id);
}

void History::record_first_apply(const AppliedCommand& applied, Bytes payload) {
  Command& command = commands_[applied.id];
  require_property(std::ranges::equal(payload, get_payload(applied.id)), "payload changed: command_id={}", applied.id);
  require_property(!command.position && applied_sequences_.emplace(applied.session_id, applied.sequence).second,
                   "command applied twice: command_id={} index={}", applied.id, applied.index);
  require_property(!is_refusal(command.outcome), "refused command applied: command_id={} index={}", applied.id,
                   applied.index);
  require_property(applied_commands_.empty() || applied_commands_.back().index < applied.index,
                   "applied sequences differ: index={} does not increase", applied.index);
  const auto copy_count = static_cast<std::size_t>(std::ranges::count_if(command.durable_copies, [&](const auto& copy) {
    return std::get<0>(copy) == applied.index && std::get<1>(copy) == applied.timestamp_ns;
  }));
  require_property(copy_count >= quorum_size_, "committed without a durable majority: index={} copy_count={} of {}",
                   applied.index, copy_count, quorum_size_);
  const auto later_command = applied_sequences_.upper_bound({applied.session_id, applied.sequence});
  command.follows_later_command =
      later_command != applied_sequences_.end() && later_command->first == applied.session_id;
  command.position = applied_commands_.size();
  applied_commands_.push_back(applied);
  if (log_time_bound_ && command.start) log_time_bound_->record_command(*command.start, applied.timestamp_ns);
  record_checksum("payload", applied.index, compute_checksum(payload));
}

void History::record_log_time(Nanoseconds timestamp_ns) {
  if (log_time_ns_ == 0) first_log_time_ns_ = timestamp_ns;
  if (log_time_bound_ && timestamp_ns > log_time_ns_) {
    const Nanoseconds excess_ns = log_time_bound_->compute_excess_ns(timestamp_ns);
    require_property(excess_ns <= 0, "log time is early: by {} ns beyond its bound", excess_ns);
  }
  log_time_ns_ = std::max(log_time_ns_, timestamp_ns);
  // Correcting drift changes the rate of log time by less than 0.1%.
  const Nanoseconds max_elapsed_ns = scheduler_.get_now_ns() * 1001 / 1000 + max_step_total_ns_;
  require_property(are_log_time_jumps_allowed_ || log_time_ns_ - first_log_time_ns_ <= max_elapsed_ns,
                   "log time jumped: {} ns since the first entry", log_time_ns_ - first_log_time_ns_);
}

void History::record_log_time_loss(ReplicaId host_id) {
  hosts_without_log_time_[host_id] = leaders_.size();
  if (log_time_bound_) log_time_bound_->allow_outage_step();
}

void History::record_leader(Term term, ReplicaId replica_id, std::uint64_t process_number) {
  const auto [leader, is_new] = leaders_.try_emplace(term, replica_id, process_number);
  if (is_new && log_time_bound_ && !hosts_without_log_time_.empty()) log_time_bound_->allow_outage_step();
  if (is_new && are_outage_steps_allowed_ && hosts_without_log_time_.size() >= quorum_size_) {
    max_step_total_ns_ += kMaxOutageStepNs;
  }
  require_property(leader->second == std::pair(replica_id, process_number),
                   "two leaders in one term: term={} replicas {} and {}", term, leader->second.first, replica_id);
}

void History::record_padding(const StateDigest& digest, std::uint64_t padding_checksum) {
  require_property(padding_checksums_.try_emplace(digest.checksum, padding_checksum).first->second == padding_checksum,
                   "loaded a corrupt snapshot: command_count={}", digest.command_count);
}

void History::record_committed_membership(const Membership& membership) {
  if (membership.get_rank() > committed_membership_.get_rank()) committed_membership_ = membership;
}

void History::record_status(const ReplicaStatus& status) {
  // The recovery checks count no such replica toward a majority.
  require_property(status.wait_reason != WaitReason::kRemoved || committed_membership_.has_removed(status.id) ||
                       allows_false_removals_,
                   "replica {} reports a removal that is not committed", status.id);
  commit_index_ = std::max(commit_index_, status.commit_index);
  record_checksum("log", status.applied_index, status.log_checksum);
  record_checksum("result", status.applied_index, status.result_checksum);
  if (status.id != corrupt_node_id_) record_checksum("state", status.state_checksum_index, status.state_checksum);
}

void History::record_details(ReplicaId id, const StatusDetails& details) {
  if (const auto host = hosts_without_log_time_.find(id);
      host != hosts_without_log_time_.end() && details.log_time_ns != 0) {
    // A single voter can win an election and crash in one round of polls, which record_leader does not see.
    if (quorum_size_ == 1 && are_outage_steps_allowed_ && host->second == leaders_.size()) {
      max_step_total_ns_ += kMaxOutageStepNs;
    }
    hosts_without_log_time_.erase(host);
  }
  require_property(
      details.result_state == ResultState::kConsistent || !is_within_fault_bound_ || id == corrupt_node_id_,
      "checksums differ: replica {} is {}", id, get_name(details.result_state));
}

void History::record_checksum(std::string_view kind, Index index, std::uint64_t checksum) {
  const auto [recorded, is_new] = checksums_.try_emplace({kind, index}, checksum);
  require_property(recorded->second == checksum || !is_within_fault_bound_, "checksums differ: kind={} index={}", kind,
                   index);
}

}  // namespace flatlog
