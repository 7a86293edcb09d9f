#include "flatlog/audit.h"

#include <algorithm>
#include <memory_resource>

#include "audit/log_replay.h"
#include "stream/command_reader.h"
#include "stream/owning_process.h"

namespace flatlog {
namespace {

// For how long a read may exceed its timeout to apply entries below first_index that have already arrived.
constexpr Nanoseconds kMaxReplayOverrunNs = 20 * kMillisecond;

}  // namespace

class AuditReader::Implementation {
 public:
  Implementation(AuditSource source, Index first_index, Index last_index)
      : type_(ledger::make_observed_type([this](const ledger::Expiry& expiry) { expiries_.push_back(expiry); })),
        replay_(std::move(source), type_),
        first_index_(first_index),
        next_index_(first_index) {
    replay_.set_range(first_index - 1, last_index);
  }

  std::span<const AuditEvent> read_events(Nanoseconds timeout_ns) {
    events_.clear();
    results_.release();
    const Nanoseconds start_time_ns = read_monotonic_ns();
    Nanoseconds remaining_ns = std::max<Nanoseconds>(timeout_ns, 0);
    bool has_backlog = false;  // Entries without events must not delay a caller that polls rarely.
    do {
      const bool has_applied =
          replay_.apply_entries(remaining_ns, [this](const Entry& entry) { record_events(entry); });
      remaining_ns = std::max<Nanoseconds>(timeout_ns, 0) - (read_monotonic_ns() - start_time_ns);
      has_backlog = has_applied && (remaining_ns > -kMaxReplayOverrunNs || replay_.get_applied_index() >= first_index_);
    } while (events_.empty() && !is_finished() && (remaining_ns > 0 || has_backlog));
    if (!replay_.has_pending_task()) next_index_ = std::max(next_index_, replay_.get_applied_index() + 1);
    return events_;
  }

  [[nodiscard]] bool is_finished() const { return replay_.is_finished(); }
  [[nodiscard]] Index get_next_index() const { return next_index_; }
  [[nodiscard]] const OwningProcess& get_owner() const { return owner_; }

 private:
  void record_events(const Entry& entry) {
    const EntryHeader& header = entry.header;
    if (header.index >= first_index_) {
      for (const ledger::Expiry& expiry : expiries_) {
        events_.push_back(
            {.type = AuditEventType::kExpiry, .context = {header.index, header.timestamp_ns}, .expiry = expiry});
      }
      if (header.type == EntryType::kCommand) record_command(make_committed_command(entry));
    }
    expiries_.clear();
  }

  // The result is copied, because a later command of the batch can reuse its window slot.
  void record_command(const CommittedCommand& command) {
    const Bytes result = replay_.get_state().get_last_result().get_result();
    const MutableBytes copy(static_cast<std::byte*>(results_.allocate(result.size(), 1)), result.size());
    copy_bytes(copy, result);
    events_.push_back({.context = command.context, .payload = command.payload, .result = copy});
  }

  OwningProcess owner_;
  std::vector<ledger::Expiry> expiries_;  // Of the entry that is being applied.
  StateMachineType type_;
  LogReplay replay_;
  Index first_index_;
  Index next_index_;  // Advances only when read_events returns.
  std::vector<AuditEvent> events_;
  std::pmr::monotonic_buffer_resource results_;
};

AuditReader::AuditReader(AuditSource source, Index first_index, Index last_index) {
  if (first_index == 0 || first_index > last_index) {
    throw_error("first_index={} is not in the range from 1 to last_index={}", first_index, last_index);
  }
  implementation_ = std::make_unique<Implementation>(std::move(source), first_index, last_index);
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

Index AuditReader::get_next_index() const { return implementation_->get_next_index(); }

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
  return {replay.get_applied_index(), state.get_timestamp_ns()};
}

}  // namespace flatlog
