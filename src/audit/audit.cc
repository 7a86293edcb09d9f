#include "flatlog/audit.h"

#include <algorithm>
#include <memory_resource>

#include "audit/log_replay.h"
#include "flatlog/ledger_card.h"
#include "stream/command_reader.h"
#include "stream/owning_process.h"

namespace flatlog {
namespace {

// For how long a read may exceed its timeout to apply entries below first_index that have already arrived.
constexpr Nanoseconds kMaxReplayOverrunNs = 20 * kMillisecond;

}  // namespace

class AuditReader::Implementation {
 public:
  Implementation(AuditSource source, const ReadPosition& position, Index last_index, const StartPoint& start)
      : type_(ledger::make_observed_type([this](const ledger::Expiry& expiry) { expiries_.push_back(expiry); })),
        is_before_start_(is_future_start(select_start_point(start, position))),
        replay_(std::move(source), type_),
        position_(replay_.find_start_position(start, position)),
        first_index_(position_.next_index),
        is_empty_(first_index_ > last_index),
        min_timestamp_ns_(select_start_point(start, position).get_min_timestamp_ns()),
        unverified_checksum_(position_.previous_checksum) {
    replay_.set_range(first_index_ - 1, last_index);
    if (start.mode == StartMode::kEarliest && position == ReadPosition()) replay_.allow_later_start();
  }

  std::span<const AuditEvent> read_events(Nanoseconds timeout_ns) {
    if (has_conflict_) throw LogConflict(first_index_ - 1);
    if (is_empty_) return {};
    events_.clear();
    results_.release();
    const Nanoseconds start_time_ns = read_monotonic_ns();
    Nanoseconds remaining_ns = std::max<Nanoseconds>(timeout_ns, 0);
    bool has_backlog = false;  // Entries without events must not delay a caller that polls rarely.
    do {
      const bool has_applied =
          replay_.apply_entries(remaining_ns, [this](const Entry& entry) { record_events(entry); });
      verify_position();
      remaining_ns = std::max<Nanoseconds>(timeout_ns, 0) - (read_monotonic_ns() - start_time_ns);
      has_backlog = has_applied && (remaining_ns > -kMaxReplayOverrunNs || replay_.get_applied_index() >= first_index_);
    } while (events_.empty() && !is_finished() && (remaining_ns > 0 || has_backlog));
    if (has_reached_position()) {
      position_ = {replay_.get_applied_index() + 1, get_applied_checksum()};
      is_before_start_ &= replay_.get_state().get_timestamp_ns() < min_timestamp_ns_;
    }
    return events_;
  }

  [[nodiscard]] bool is_finished() const { return is_empty_ || (!has_conflict_ && replay_.is_finished()); }
  [[nodiscard]] ReadPosition get_position() const { return is_before_start_ ? ReadPosition() : position_; }
  [[nodiscard]] const OwningProcess& get_owner() const { return owner_; }

 private:
  [[nodiscard]] bool has_reached_position() const {
    return !replay_.has_pending_task() && replay_.get_applied_index() + 1 >= position_.next_index;
  }
  [[nodiscard]] std::uint64_t get_applied_checksum() const { return replay_.get_state().get_applied_id().checksum; }

  // While no entry follows the first position, the state shows whether this log has it.
  void verify_position() {
    if (unverified_checksum_ != 0 && has_reached_position()) {
      has_conflict_ = std::exchange(unverified_checksum_, 0) != get_applied_checksum();
    }
    if (has_conflict_) throw LogConflict(first_index_ - 1);
  }

  void record_events(const Entry& entry) {
    const EntryHeader& header = entry.header;
    if (header.index >= first_index_ && unverified_checksum_ != 0) {
      has_conflict_ = header.checksum != compute_entry_checksum(header, std::exchange(unverified_checksum_, 0));
    }
    if (header.index >= first_index_ && header.timestamp_ns >= min_timestamp_ns_) {
      for (const ledger::Expiry& expiry : expiries_) {
        events_.push_back({.type = AuditEventType::kExpiry,
                           .context = {header.index, header.timestamp_ns},
                           .expiry = expiry,
                           .checksum = header.checksum,
                           .term = header.term});
      }
      if (replay_.get_state().executes_command(header)) record_command(make_committed_command(entry));
    }
    expiries_.clear();
  }

  // The result is copied, because a later command of the batch can reuse its window slot.
  void record_command(const CommittedCommand& command) {
    const Bytes result = replay_.get_state().get_last_result().get_result();
    const MutableBytes copy(static_cast<std::byte*>(results_.allocate(result.size(), 1)), result.size());
    copy_bytes(copy, result);
    events_.push_back({.context = command.context,
                       .payload = command.payload,
                       .result = copy,
                       .checksum = command.checksum,
                       .term = command.term});
  }

  OwningProcess owner_;
  std::vector<ledger::Expiry> expiries_;  // Of the entry that is being applied.
  StateMachineType type_;
  bool is_before_start_;  // See is_future_start.
  LogReplay replay_;
  ReadPosition position_;  // Advances only when read_events returns.
  Index first_index_;
  bool is_empty_;  // The start was found above last_index.
  Nanoseconds min_timestamp_ns_;
  std::uint64_t unverified_checksum_;  // The first position's, until it has been compared with the log.
  bool has_conflict_ = false;
  std::vector<AuditEvent> events_;
  std::pmr::monotonic_buffer_resource results_;
};

AuditReader::AuditReader(AuditSource source, Index first_index, Index last_index)
    : AuditReader(std::move(source), ReadPosition{.next_index = first_index}, last_index) {}

AuditReader::AuditReader(AuditSource source, ReadPosition position, Index last_index, const StartPoint& start) {
  if (position.next_index == 0 || position.next_index > last_index) {
    throw_error("first_index={} is not in the range from 1 to last_index={}", position.next_index, last_index);
  }
  implementation_ = std::make_unique<Implementation>(std::move(source), position, last_index, start);
}

AuditReader::~AuditReader() {
  if (implementation_ && !implementation_->get_owner().is_current()) std::ignore = implementation_.release();
}

AuditReader::AuditReader(AuditReader&& other) noexcept = default;

AuditReader& AuditReader::operator=(AuditReader&& other) noexcept {
  AuditReader previous(std::move(other));
  implementation_.swap(previous.implementation_);
  return *this;
}

std::span<const AuditEvent> AuditReader::read_events(Nanoseconds timeout_ns) {
  implementation_->get_owner().check_is_current();
  return implementation_->read_events(timeout_ns);
}

bool AuditReader::is_finished() const { return implementation_->is_finished(); }

ReadPosition AuditReader::get_position() const { return implementation_->get_position(); }

Index AuditReader::get_next_index() const { return get_position().next_index; }

ListingPosition list_ledger(AuditSource source, Index index,
                            const std::function<void(const ledger::AccountRecord&)>& visit_account,
                            const std::function<void(const ledger::HoldRecord&)>& visit_hold) {
  LogReplay replay(std::move(source), get_ledger_type());
  const std::optional<Index> commit_index = replay.query_commit_index(std::max<Index>(index, 1));
  if (commit_index && index == kMaxIndex) {
    index = *commit_index;
    replay.set_latest_range(index);
  } else {
    if (commit_index && index > *commit_index) {
      throw_error("index={} is above the commit index, {}", index, *commit_index);
    }
    replay.set_range(index, index);
  }
  try {
    while (!replay.is_finished()) replay.apply_entries(kSecond, [](const Entry& /*entry*/) {});
  } catch (const IndexNotRetained& error) {
    throw IndexNotRetained(index, error.get_first_available_index() - 1, error.get_unanswered_node_ids());
  }
  const ReplicatedState& state = replay.get_state();
  ledger::visit_accounts(state.get_state_machine(), visit_account);
  ledger::visit_open_holds(state.get_state_machine(), visit_hold);
  return {replay.get_applied_index(), state.get_timestamp_ns(), state.get_applied_id().checksum,
          ledger::card::get_external_balances(state.get_state_machine())};
}

}  // namespace flatlog
