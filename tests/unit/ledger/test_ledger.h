#pragma once

#include <algorithm>
#include <ostream>
#include <vector>

#include "base/arena.h"
#include "base/bytes.h"
#include "flatlog/ledger.h"
#include "view_checker.h"

namespace flatlog::ledger {

inline constexpr Nanoseconds kStartTimeNs = 1'800'000'000 * kSecond;

inline std::ostream& operator<<(std::ostream& stream, const Result& result) {
  return stream << get_name(result.code) << " available=" << result.available << " held=" << result.held;
}

inline Request make_deposit(AccountId account_id, Amount amount) {
  return {.operation = Operation::kDeposit, .account_id = account_id, .amount = amount};
}
inline Request make_hold(AccountId account_id, std::uint64_t hold_id, Amount amount, std::uint32_t timeout_ms = 0) {
  return {.operation = Operation::kHold,
          .timeout_ms = timeout_ms,
          .account_id = account_id,
          .hold_id = {hold_id},
          .amount = amount};
}
inline Request make_release(std::uint64_t hold_id) { return {.operation = Operation::kRelease, .hold_id = {hold_id}}; }
inline Request make_settle(std::uint64_t hold_id, Amount amount) {
  return {.operation = Operation::kSettle, .hold_id = {hold_id}, .amount = amount};
}

class MemorySnapshot final : public SnapshotOutput, public SnapshotInput {
 public:
  explicit MemorySnapshot(std::vector<std::byte> bytes = {}) : bytes_(std::move(bytes)) {}

  void write_bytes(Bytes bytes) override { bytes_.insert(bytes_.end(), bytes.begin(), bytes.end()); }
  void read_bytes(MutableBytes bytes) override {
    if (bytes.size() > bytes_.size() - read_offset_) throw Error("the snapshot is truncated");
    std::ranges::copy(Bytes(bytes_).subspan(read_offset_, bytes.size()), bytes.begin());
    read_offset_ += bytes.size();
  }
  [[nodiscard]] const std::vector<std::byte>& get_bytes() const { return bytes_; }

 private:
  std::vector<std::byte> bytes_;
  std::size_t read_offset_ = 0;
};

// Calls a ledger in the order that a replica does.
class TestLedger {
 public:
  explicit TestLedger(const StateMachineOptions& options, StateMachineVersion version = 1,
                      const StateMachineType& type = get_ledger_type())
      : machine_(type.create(options, arena_)) {
    raise_version(version, 0x5EC2E7);
    machine_->apply_settings(machine_->get_local_settings());
  }

  void raise_version(StateMachineVersion version, std::uint64_t secret) const {
    machine_->apply_version(version);
    machine_->apply_version_secret(secret);
  }

  [[nodiscard]] StateMachine& get_machine() const { return *machine_; }
  [[nodiscard]] std::size_t get_memory_bytes() const { return arena_.get_used_bytes(); }

  // Sets the time of later entries.
  void set_time(Nanoseconds offset_ns) { time_ns_ = kStartTimeNs + offset_ns; }
  // Sets whether the sender of later commands lacks the role `clearing`.
  void set_restricted(bool is_restricted) {
    withheld_roles_ = is_restricted ? static_cast<std::uint8_t>(CommandRole::kClearing) : 0;
  }
  void apply_no_op() {
    view_checker_.record_entry();
    machine_->advance_time(time_ns_);
  }

  void prefetch_bytes(Bytes command) const { machine_->prefetch_commands({&command, 1}); }

  // The results that are Bytes are valid until the next call.
  Bytes apply_command(Bytes command) {
    prefetch_bytes(command);
    return apply_entry(command);
  }
  Result apply_bytes(Bytes command) { return decode_result(apply_command(command)).value(); }
  Result apply_without_prefetch(Bytes command) { return decode_result(apply_entry(command)).value(); }
  Result apply_request(const Request& request) { return apply_bytes(view_bytes(request)); }
  [[nodiscard]] Index get_last_index() const { return last_index_; }

  Bytes execute_query(Bytes query) { return Bytes(buffer_).first(machine_->execute_query(query, buffer_)); }
  Bytes execute_query(const Request& query) { return execute_query(view_bytes(query)); }
  Result get_balance(AccountId id) {
    return decode_result(execute_query({.operation = Operation::kBalance, .account_id = id})).value();
  }
  std::optional<HoldDetails> get_hold(HoldId id) {
    return decode_hold_details(execute_query({.operation = Operation::kGetHold, .hold_id = id}));
  }

  [[nodiscard]] std::vector<std::byte> save_snapshot() const {
    MemorySnapshot snapshot;
    machine_->save_snapshot(snapshot);
    return snapshot.get_bytes();
  }
  void load_snapshot(std::vector<std::byte> bytes) {
    MemorySnapshot snapshot(std::move(bytes));
    view_checker_.check_view();
    machine_->load_snapshot(snapshot);
  }

 private:
  Bytes apply_entry(Bytes command) {
    apply_no_op();
    const CommandContext context{.index = ++last_index_, .timestamp_ns = time_ns_, .withheld_roles = withheld_roles_};
    return Bytes(buffer_).first(machine_->apply_command(context, command, buffer_));
  }

  Arena arena_{kGibibyte};
  std::unique_ptr<StateMachine> machine_;
  ViewChecker view_checker_{*machine_};
  Index last_index_ = 0;
  std::uint8_t withheld_roles_ = 0;
  Nanoseconds time_ns_ = kStartTimeNs;
  std::array<std::byte, kMaxResultBytes> buffer_{};
};

}  // namespace flatlog::ledger
