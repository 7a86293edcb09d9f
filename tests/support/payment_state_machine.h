// A state machine whose behavior differs between versions, and between builds that claim the same version.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <stdexcept>
#include <thread>

#include "base/bytes.h"
#include "flatlog/state_machine.h"

namespace flatlog {

// What one executable implements.
struct PaymentBuild {
  StateMachineVersion min_version = 1;
  StateMachineVersion max_version = 1;
  std::uint64_t version_1_limit = 10'000;  // Another value is a change without a new version.
  StateMachineSettings settings;
  std::uint64_t snapshot_error = 0;  // Added to the total that a snapshot stores.
  std::uint64_t executable_id = 0;   // With equal ids, a difference stands for one that no executable shows.
  std::uint64_t query_error = 0;     // Added to the total that a query returns.
  Nanoseconds apply_delay_ns = 0;    // Real time that each command or query takes.
  bool has_extra_capacity = false;
};

struct PaymentResult {
  std::uint64_t total = 0;
  std::uint64_t version = 0;
  Nanoseconds log_time_ns = 0;
};

// A command is a u64 amount, which is approved if it keeps the total within the limit. Commands and queries return a
// PaymentResult. Later versions have a lower limit and a longer snapshot.
class PaymentStateMachine final : public StateMachine {
 public:
  static constexpr std::uint64_t kLaterLimit = 1000;
  // As a command or query, these break the rules for state machines.
  static constexpr std::uint64_t kThrowingAmount = 0x6572'726f'7200'0001;
  static constexpr std::uint64_t kOversizedResultAmount = kThrowingAmount + 1;

  // `build` outlives this instance, and a test may change it to inject a fault.
  explicit PaymentStateMachine(const PaymentBuild& build) : build_(build) {}

  std::size_t apply_command(const CommandContext& /*context*/, Bytes command, ResultBuffer result) override {
    std::this_thread::sleep_for(std::chrono::nanoseconds(build_.apply_delay_ns));
    const auto amount = load_extended_struct<std::uint64_t>(command);
    if (has_oversized_result(command)) return kMaxResultBytes + 1;
    if (state_.total + amount <= (state_.version == 1 ? build_.version_1_limit : kLaterLimit)) state_.total += amount;
    store_struct(result, state_);
    return sizeof(state_);
  }

  [[nodiscard]] std::size_t execute_query(Bytes query, ResultBuffer result) const override {
    std::this_thread::sleep_for(std::chrono::nanoseconds(build_.apply_delay_ns));
    if (has_oversized_result(query)) return kMaxResultBytes + 1;
    PaymentResult state = state_;
    state.total += build_.query_error;
    store_struct(result, state);
    return sizeof(state_);
  }

  [[nodiscard]] Nanoseconds get_query_deadline(Bytes query) const override {
    return has_oversized_result(query) ? kNoDeadline : get_next_deadline();
  }

  [[nodiscard]] StateMachineSettings get_local_settings() const override { return build_.settings; }
  void advance_time(Nanoseconds timestamp_ns) override { state_.log_time_ns = timestamp_ns; }
  void apply_version(StateMachineVersion version) override { state_.version = version; }

  void save_snapshot(SnapshotOutput& output) const override {
    if (state_.version > 1) output.write_bytes(view_bytes(state_.log_time_ns));
    output.write_bytes(view_bytes(state_.total + build_.snapshot_error));
  }

  void load_snapshot(SnapshotInput& input) override {
    if (state_.version > 1) input.read_bytes(view_mutable_bytes(state_.log_time_ns));
    input.read_bytes(view_mutable_bytes(state_.total));
  }

 private:
  // Throws for kThrowingAmount.
  static bool has_oversized_result(Bytes request) {
    const auto amount = load_extended_struct<std::uint64_t>(request);
    if (amount == kThrowingAmount) throw std::out_of_range("no such payment");
    return amount == kOversizedResultAmount;
  }

  const PaymentBuild& build_;
  PaymentResult state_;
};

// `build` outlives the type.
inline StateMachineType make_payment_type(const PaymentBuild& build) {
  return {.name = "payments",
          .create = [&build](const auto& /*options*/,
                             auto& /*memory*/) { return std::make_unique<PaymentStateMachine>(build); },
          .min_version = build.min_version,
          .max_version = build.max_version,
          .has_extra_capacity = build.has_extra_capacity};
}

}  // namespace flatlog
