#include <deque>
#include <map>
#include <set>

#include "support/property.h"
#include "test_ledger.h"

namespace flatlog::ledger {
namespace {

using enum ResultCode;

constexpr std::uint64_t kAccountIdCount = 6;
constexpr std::uint64_t kHoldIdCount = 60;

// The rules of docs/guide/ledger.md on standard containers.
class LedgerModel {
 public:
  StateMachineSettings settings;

  void advance_time(Nanoseconds time_ns) {
    now_ns_ = time_ns;
    for (std::size_t count = 0; count < kMaxTimersPerEntry && get_next_deadline() <= now_ns_; ++count) {
      close_hold(deadlines_.begin()->second, HoldState::kExpired, 0);
    }
    const Nanoseconds cutoff_ms = now_ns_ / kMillisecond - static_cast<Nanoseconds>(settings.parameters[0]);
    for (std::size_t count = 0; count < kMaxTimersPerEntry && !closed_.empty() && closed_[0].first < cutoff_ms;
         ++count) {
      holds_.erase(closed_[0].second);
      closed_.pop_front();
    }
  }

  Result apply_request(const Request& request) {
    if (request.operation == Operation::kDeposit) return apply_deposit(request);
    if (request.operation == Operation::kHold) return apply_hold(request);
    const std::uint64_t id = request.hold_id.low;
    if (request.operation == Operation::kSettle) {
      return holds_.contains(id) ? try_close_hold(id, HoldState::kSettled, request.amount) : Result{kUnknownHold};
    }
    if (holds_.contains(id)) return try_close_hold(id, HoldState::kReleased, 0);
    if (count_early_releases() >= settings.capacities[2]) return {kEarlyReleasesFull};
    remember_hold(id, HoldState::kReleasedEarly);
    return {kOk};
  }

  [[nodiscard]] Nanoseconds get_next_deadline() const {
    return deadlines_.empty() ? kNoDeadline : deadlines_.begin()->first;
  }

  [[nodiscard]] Result get_balance(AccountId id, ResultCode code = kOk) const {
    if (!balances_.contains(id)) return {kUnknownAccount};
    Amount held = 0;
    for (const auto& [hold_id, hold] : holds_) held += hold.account_id == id ? hold.amount : 0;
    return {code, balances_.at(id) - held, held};
  }

  [[nodiscard]] std::optional<HoldDetails> get_hold(std::uint64_t id) const {
    if (!holds_.contains(id)) return std::nullopt;
    const HoldDetails& hold = holds_.at(id);
    return hold.state == HoldState::kOpen && hold.deadline_ns <= now_ns_ ? HoldDetails{HoldState::kExpired} : hold;
  }

 private:
  Result apply_deposit(const Request& request) {
    if (!balances_.contains(request.account_id) && balances_.size() >= settings.capacities[0]) return {kAccountsFull};
    balances_[AccountId{request.account_id}] += request.amount;
    return get_balance(request.account_id);
  }

  Result apply_hold(const Request& request) {
    const std::uint64_t id = request.hold_id.low;
    if (holds_.contains(id)) return {holds_[id].state == HoldState::kReleasedEarly ? kHoldReleased : kDuplicateHold};
    if (!balances_.contains(request.account_id)) return {kUnknownAccount};
    if (request.amount > get_balance(request.account_id).available)
      return get_balance(request.account_id, kInsufficientFunds);
    if (holds_.size() - count_early_releases() >= settings.capacities[1])
      return get_balance(request.account_id, kHoldsFull);
    start_ns_ = std::max(now_ns_, start_ns_ + 1);
    const auto timeout_ms =
        static_cast<Nanoseconds>(request.timeout_ms != 0 ? request.timeout_ms : settings.parameters[1]);
    const Nanoseconds deadline_ns = start_ns_ + timeout_ms * kMillisecond;
    holds_[id] = {HoldState::kOpen, request.account_id, request.amount, deadline_ns};
    RC_ASSERT(deadlines_.emplace(deadline_ns, id).second);
    return get_balance(request.account_id);
  }

  Result try_close_hold(std::uint64_t id, HoldState state, Amount debit) {
    const HoldDetails hold = holds_[id];
    if (hold.state == HoldState::kOpen && hold.deadline_ns <= now_ns_) close_hold(id, HoldState::kExpired, 0);
    if (holds_[id].state == HoldState::kExpired) return {kHoldExpired};
    if (hold.state != HoldState::kOpen) return {hold.state == HoldState::kSettled ? kHoldSettled : kHoldReleased};
    if (debit > hold.amount) return get_balance(hold.account_id, kSettleAboveHold);
    close_hold(id, state, debit);
    return get_balance(hold.account_id);
  }

  void close_hold(std::uint64_t id, HoldState state, Amount debit) {
    balances_[AccountId{holds_[id].account_id}] -= debit;
    deadlines_.erase(Nanoseconds{holds_[id].deadline_ns});
    remember_hold(id, state);
  }

  void remember_hold(std::uint64_t id, HoldState state) {
    holds_[id] = {state};
    closed_.emplace_back(now_ns_ / kMillisecond, id);
  }

  [[nodiscard]] std::size_t count_early_releases() const {
    return std::ranges::count_if(holds_,
                                 [](const auto& item) { return item.second.state == HoldState::kReleasedEarly; });
  }

  std::map<AccountId, Amount> balances_;  // Available plus held.
  std::map<std::uint64_t, HoldDetails> holds_;
  std::map<Nanoseconds, std::uint64_t> deadlines_;
  std::deque<std::pair<Nanoseconds, std::uint64_t>> closed_;  // Closing time in ms, and id.
  Nanoseconds now_ns_ = 0;
  Nanoseconds start_ns_ = 0;
};

struct Step {
  Nanoseconds delay_ns = 0;
  Request request;
};

// Each delay is 1 us above a whole number of milliseconds, so that no two deadlines are equal.
std::vector<Step> generate_steps() {
  return *rc::gen::container<std::vector<Step>>(rc::gen::exec([] {
    const Nanoseconds delay_ms = *rc::gen::weightedElement<Nanoseconds>({{30, 0}, {10, 1}, {1, 50}});
    const auto operation = *rc::gen::weightedElement<Operation>(
        {{2, Operation::kDeposit}, {6, Operation::kHold}, {1, Operation::kRelease}, {3, Operation::kSettle}});
    return Step{.delay_ns = delay_ms == 0 ? 0 : delay_ms * kMillisecond + kMicrosecond,
                .request = {.operation = operation,
                            .timeout_ms = generate_uniform<std::uint32_t>(0, 30),
                            .account_id = generate_uniform<AccountId>(0, kAccountIdCount - 1),
                            .hold_id = {generate_uniform<std::uint64_t>(0, kHoldIdCount - 1)},
                            .amount = generate_uniform<Amount>(0, operation == Operation::kDeposit ? 100 : 20)}};
  }));
}

StateMachineOptions generate_options() {
  return {{"max_accounts", generate_uniform<std::uint64_t>(1, kAccountIdCount)},
          {"max_holds", generate_uniform<std::uint64_t>(1, kHoldIdCount)},
          {"max_early_releases", generate_uniform<std::uint64_t>(1, 4)},
          {"closed_hold_retention_ms", generate_uniform<std::uint64_t>(1, 40)},
          {"default_hold_timeout_ms", generate_uniform<std::uint64_t>(1, 200)}};
}

TEST(LedgerPropertyTest, AgreesWithAMapModel) {
  std::set<ResultCode> seen_codes;
  expect_property([&] {
    TestLedger ledger(generate_options());
    LedgerModel model;
    model.settings = ledger.get_machine().get_local_settings();
    Nanoseconds offset_ns = 0;
    for (const auto& [delay_ns, request] : generate_steps()) {
      offset_ns += delay_ns;
      ledger.set_time(offset_ns);
      model.advance_time(kStartTimeNs + offset_ns);
      const Result result = ledger.apply_request(request);
      seen_codes.insert(result.code);
      RC_ASSERT(result == model.apply_request(request));
      RC_ASSERT(ledger.get_machine().get_next_deadline() == model.get_next_deadline());
      for (AccountId id = 0; id < kAccountIdCount; ++id) RC_ASSERT(ledger.get_balance(id) == model.get_balance(id));
      for (std::uint64_t id = 0; id < kHoldIdCount; ++id) RC_ASSERT(ledger.get_hold({id}) == model.get_hold(id));
    }
  });
  EXPECT_EQ(seen_codes.size(), 12) << "every code but malformed_request and balance_overflow";
}

// Replicas prefetch at different times, and also for entries that are truncated or replaced by a snapshot.
TEST(LedgerPropertyTest, ResultsAndSnapshotsIgnorePrefetches) {
  expect_property([] {
    const StateMachineOptions options = generate_options();
    const auto version = generate_uniform<StateMachineVersion>(1, 2);
    TestLedger plain(options, version);
    TestLedger prefetched(options, version);
    const std::vector<Step> steps = generate_steps();
    const auto lead_count = generate_uniform<std::size_t>(0, 20);
    Nanoseconds offset_ns = 0;
    for (std::size_t index = 0; index < steps.size(); ++index) {
      offset_ns += steps[index].delay_ns;
      plain.set_time(offset_ns);
      prefetched.set_time(offset_ns);
      if (index + lead_count < steps.size()) prefetched.prefetch_bytes(view_bytes(steps[index + lead_count].request));
      const Bytes command = view_bytes(steps[index].request);
      RC_ASSERT(plain.apply_without_prefetch(command) == prefetched.apply_without_prefetch(command));
    }
    RC_ASSERT(std::ranges::equal(plain.save_snapshot(), prefetched.save_snapshot()));
  });
}

TEST(LedgerPropertyTest, ResultsAndSnapshotsIgnoreReservedCapacityAndReloading) {
  expect_property([] {
    TestLedger exact(generate_options());
    TestLedger oversized({{"max_accounts", 100}, {"max_holds", 1000}, {"max_early_releases", 10}});
    oversized.get_machine().apply_settings(exact.get_machine().get_local_settings());
    const auto reload_interval = generate_uniform<std::size_t>(1, 100);
    Nanoseconds offset_ns = 0;
    std::size_t step_count = 0;
    for (const auto& [delay_ns, request] : generate_steps()) {
      offset_ns += delay_ns / kMillisecond * kMillisecond;  // Equal deadlines are common.
      exact.set_time(offset_ns);
      oversized.set_time(offset_ns);
      RC_ASSERT(exact.apply_request(request) == oversized.apply_request(request));
      RC_ASSERT(std::ranges::equal(exact.save_snapshot(), oversized.save_snapshot()));
      if (++step_count % reload_interval != 0) continue;
      oversized.apply_request(make_hold(0, kHoldIdCount, 0));  // Loading must discard this.
      oversized.load_snapshot(exact.save_snapshot());
    }
  });
}

}  // namespace
}  // namespace flatlog::ledger
