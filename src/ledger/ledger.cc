#include "flatlog/ledger.h"

#include <fmt/core.h>

#include <algorithm>
#include <string>

#include "ledger/account_table.h"
#include "ledger/expiry_prefetcher.h"
#include "ledger/hold_table.h"
#include "ledger/request_prefetcher.h"
#include "ledger/snapshot_columns.h"

namespace flatlog::ledger {
namespace {

constexpr std::uint64_t kSnapshotVersion = 1;
constexpr std::uint64_t kNanosecondsPerMillisecond = 1'000'000;
constexpr std::uint64_t kMaxTableSize = HashIndex::kMaxCapacity / 2;
constexpr std::uint64_t kMaxDurationMs = std::numeric_limits<std::uint32_t>::max();

// The named form of StateMachineSettings.
struct Settings {
  std::uint64_t max_accounts = 0;
  HoldCapacities hold_capacities;
  std::uint64_t closed_hold_retention_ms = 0;
  std::uint64_t default_hold_timeout_ms = 0;

  Settings() = default;
  explicit Settings(const StateMachineSettings& settings)
      : max_accounts(settings.capacities[0]),
        hold_capacities{.max_holds = settings.capacities[1], .max_early_releases = settings.capacities[2]},
        closed_hold_retention_ms(settings.parameters[0]),
        default_hold_timeout_ms(settings.parameters[1]) {}
};

Result make_decline(ResultCode code) { return {.code = code, .available = 0, .held = 0}; }

Result make_result(ResultCode code, const Account& account) {
  return {.code = code, .available = account.available, .held = account.held};
}

Result make_closed_decline(HoldState state) {
  if (state == HoldState::kSettled) return make_decline(ResultCode::kHoldSettled);
  return make_decline(state == HoldState::kExpired ? ResultCode::kHoldExpired : ResultCode::kHoldReleased);
}

std::size_t write_result(const Result& result, ResultBuffer buffer) {
  const Amount available = result.available;
  const Amount held = result.held;
  buffer[offsetof(Result, code)] = static_cast<std::byte>(result.code);
  std::memcpy(&buffer[offsetof(Result, available)], &available, sizeof(available));
  std::memcpy(&buffer[offsetof(Result, held)], &held, sizeof(held));
  return kResultBytes;
}

// Saturates below kNoDeadline.
Nanoseconds add_duration(Nanoseconds time_ns, std::uint64_t duration_ns) {
  const std::uint64_t sum_ns = static_cast<std::uint64_t>(time_ns) + duration_ns;
  return static_cast<Nanoseconds>(std::min<std::uint64_t>(sum_ns, kNoDeadline - 1));
}

class Ledger final : public StateMachine {
 public:
  Ledger(const StateMachineSettings& local_settings, std::pmr::memory_resource& memory)
      : local_settings_(local_settings),
        accounts_(Settings(local_settings).max_accounts, memory),
        holds_(Settings(local_settings).hold_capacities, memory) {}

  // Flattened, because passing the small structs through memory stalls store forwarding.
  [[gnu::flatten]] std::size_t apply_command(const CommandContext& context, Bytes command,
                                             ResultBuffer result) override {
    now_ns_ = context.timestamp_ns;
    const std::optional<Request> request = decode_request(command);
    return write_result(
        request && request->flags == 0 ? apply_request(*request) : make_decline(ResultCode::kMalformedRequest), result);
  }

  [[nodiscard]] std::size_t execute_query(Bytes query, ResultBuffer result) const override {
    const Request request = decode_request(query).value_or(Request{});
    if (request.operation == Operation::kBalance) return write_result(get_balance(request.account_id), result);
    if (request.operation == Operation::kGetHold) return write_hold(request.hold_id, result);
    return write_result(make_decline(ResultCode::kMalformedRequest), result);
  }

  // An entry adds at most one timer of each kind, so any limit above 1 keeps up with every rate.
  void advance_time(Nanoseconds timestamp_ns) override {
    now_ns_ = timestamp_ns;
    if (has_overdue_hold()) expire_holds();
    const std::uint64_t cutoff_ms = get_now_ms() - std::min(get_now_ms(), settings_.closed_hold_retention_ms);
    holds_.forget_holds(cutoff_ms, kMaxTimersPerEntry);
  }

  // Forgetting needs no entries of its own: it only makes room, and runs before each command.
  [[nodiscard]] Nanoseconds get_next_deadline() const override {
    return holds_.get_deadlines().get_earliest_deadline();
  }

  [[gnu::flatten]] void prefetch_commands(std::span<const Bytes> commands) const override {
    prefetcher_.prefetch_requests(commands, accounts_, holds_);
  }

  void save_snapshot(SnapshotOutput& output) const override {
    write_integer(output, kSnapshotVersion);
    write_integer(output, static_cast<std::uint64_t>(now_ns_));
    write_integer(output, static_cast<std::uint64_t>(last_hold_start_ns_));
    accounts_.save_snapshot(output);
    holds_.save_snapshot(output);
  }

  void load_snapshot(SnapshotInput& input) override {
    const std::uint64_t version = read_integer(input, "version", std::numeric_limits<std::uint64_t>::max());
    if (version != kSnapshotVersion) {
      throw Error(fmt::format("the ledger snapshot has version={}, but this build reads version={}; upgrade flatlog",
                              version, kSnapshotVersion));
    }
    now_ns_ = static_cast<Nanoseconds>(read_integer(input, "timestamp_ns", kNoDeadline));
    last_hold_start_ns_ = static_cast<Nanoseconds>(read_integer(input, "last_hold_start_ns", kNoDeadline));
    accounts_.load_snapshot(input, settings_.max_accounts);
    holds_.load_snapshot(input, settings_.hold_capacities, accounts_.get_account_count());
    for (const OpenHold& hold : holds_.get_open_holds()) {
      Account& account = accounts_.get_account(hold.account_slot);
      check_maximum("hold amount", hold.amount, kMaxBalance - account.available - account.held);
      account.held += hold.amount;
    }
  }

  [[nodiscard]] StateMachineSettings get_local_settings() const override { return local_settings_; }
  void apply_settings(const StateMachineSettings& settings) override { settings_ = Settings(settings); }
  [[nodiscard]] std::array<std::uint64_t, 6> get_occupancy() const override {
    return {accounts_.get_account_count(), holds_.get_hold_count(), holds_.get_early_release_count()};
  }

 private:
  // Not inlined, so that an entry without timer work saves no registers.
  [[gnu::noinline]] void expire_holds() {
    for (std::size_t count = 0; count < kMaxTimersPerEntry && has_overdue_hold(); ++count) {
      expiry_prefetcher_.prefetch_holds(accounts_, holds_);
      close_hold(static_cast<HoldSlot>(holds_.get_deadlines().find_earliest_slot()), HoldState::kExpired, 0);
    }
  }

  Result apply_request(const Request& request) {
    switch (request.operation) {
      case Operation::kDeposit:
        return apply_deposit(request);
      case Operation::kHold:
        return apply_hold(request);
      case Operation::kRelease:
        return apply_release(request);
      case Operation::kSettle:
        return apply_settle(request);
      default:
        return make_decline(ResultCode::kMalformedRequest);
    }
  }

  Result apply_deposit(const Request& request) {
    AccountSlot slot = accounts_.find_account(request.account_id);
    if (slot == kNoAccount) {
      if (request.amount > kMaxBalance) return make_decline(ResultCode::kBalanceOverflow);
      if (accounts_.get_account_count() >= settings_.max_accounts) return make_decline(ResultCode::kAccountsFull);
      slot = accounts_.create_account(request.account_id);
    }
    Account& account = accounts_.get_account(slot);
    if (request.amount > kMaxBalance - account.available - account.held) {
      return make_result(ResultCode::kBalanceOverflow, account);
    }
    account.available += request.amount;
    return make_result(ResultCode::kOk, account);
  }

  Result apply_hold(const Request& request) {
    if (const std::optional<HoldLookup> hold = holds_.find_hold(request.hold_id)) {
      return make_decline(hold->state == HoldState::kReleasedEarly ? ResultCode::kHoldReleased
                                                                   : ResultCode::kDuplicateHold);
    }
    const AccountSlot slot = accounts_.find_account(request.account_id);
    if (slot == kNoAccount) return make_decline(ResultCode::kUnknownAccount);
    Account& account = accounts_.get_account(slot);
    if (request.amount > account.available) return make_result(ResultCode::kInsufficientFunds, account);
    if (holds_.get_hold_count() >= settings_.hold_capacities.max_holds) {
      return make_result(ResultCode::kHoldsFull, account);
    }

    // Distinct start times make holds with equal timeouts expire in log order.
    last_hold_start_ns_ = std::max(now_ns_, add_duration(last_hold_start_ns_, 1));
    const std::uint64_t timeout_ms = request.timeout_ms != 0 ? request.timeout_ms : settings_.default_hold_timeout_ms;
    holds_.open_hold(request.hold_id, slot, request.amount,
                     add_duration(last_hold_start_ns_, timeout_ms * kNanosecondsPerMillisecond));
    account.available -= request.amount;
    account.held += request.amount;
    return make_result(ResultCode::kOk, account);
  }

  Result apply_release(const Request& request) {
    if (const std::optional<HoldLookup> hold = holds_.find_hold_to_close(request.hold_id)) {
      return try_close_hold(*hold, HoldState::kReleased, 0);
    }
    if (holds_.get_early_release_count() >= settings_.hold_capacities.max_early_releases) {
      return make_decline(ResultCode::kEarlyReleasesFull);
    }
    holds_.record_early_release(request.hold_id, get_now_ms());
    return {};
  }

  Result apply_settle(const Request& request) {
    const std::optional<HoldLookup> hold = holds_.find_hold_to_close(request.hold_id);
    return hold ? try_close_hold(*hold, HoldState::kSettled, request.amount) : make_decline(ResultCode::kUnknownHold);
  }

  Result try_close_hold(HoldLookup hold, HoldState new_state, Amount debit) {
    if (hold.state != HoldState::kOpen) return make_closed_decline(hold.state);
    if (is_overdue(hold.slot)) {
      close_hold(hold.slot, HoldState::kExpired, 0);
      return make_decline(ResultCode::kHoldExpired);
    }
    const OpenHold& open_hold = holds_.get_open_holds()[hold.slot];
    const Account& account = accounts_.get_account(open_hold.account_slot);
    if (debit > open_hold.amount) return make_result(ResultCode::kSettleAboveHold, account);
    close_hold(hold.slot, new_state, debit);
    return make_result(ResultCode::kOk, account);
  }

  void close_hold(HoldSlot slot, HoldState new_state, Amount debit) {
    const OpenHold& hold = holds_.get_open_holds()[slot];
    Account& account = accounts_.get_account(hold.account_slot);
    account.held -= hold.amount;
    account.available += hold.amount - debit;
    holds_.close_hold(slot, new_state, get_now_ms());
  }

  [[nodiscard]] Result get_balance(AccountId id) const {
    const AccountSlot slot = accounts_.find_account(id);
    if (slot == kNoAccount) return make_decline(ResultCode::kUnknownAccount);
    return make_result(ResultCode::kOk, accounts_.get_account(slot));
  }

  [[nodiscard]] std::size_t write_hold(HoldId id, ResultBuffer buffer) const {
    const std::optional<HoldLookup> hold = holds_.find_hold(id);
    if (!hold) return write_result(make_decline(ResultCode::kUnknownHold), buffer);
    Result result;
    HoldDetails details{.state = hold->state};
    if (hold->state == HoldState::kOpen && is_overdue(hold->slot)) {
      details.state = HoldState::kExpired;
    } else if (hold->state == HoldState::kOpen) {
      const OpenHold& open_hold = holds_.get_open_holds()[hold->slot];
      const Account& account = accounts_.get_account(open_hold.account_slot);
      result = make_result(ResultCode::kOk, account);
      details.account_id = account.id;
      details.amount = open_hold.amount;
      details.deadline_ns = holds_.get_deadlines().get_deadline(hold->slot);
    }
    std::memcpy(buffer.data() + kResultBytes, &details, sizeof(details));
    return write_result(result, buffer) + sizeof(details);
  }

  [[nodiscard]] bool is_overdue(HoldSlot slot) const { return holds_.get_deadlines().get_deadline(slot) <= now_ns_; }
  [[nodiscard]] bool has_overdue_hold() const {
    return get_next_deadline() <= now_ns_ && !holds_.get_open_holds().empty();
  }
  [[nodiscard]] std::uint64_t get_now_ms() const {
    return static_cast<std::uint64_t>(now_ns_) / kNanosecondsPerMillisecond;
  }

  StateMachineSettings local_settings_;
  Settings settings_;
  AccountTable accounts_;
  HoldTable holds_;
  Nanoseconds now_ns_ = 0;
  Nanoseconds last_hold_start_ns_ = 0;
  ExpiryPrefetcher expiry_prefetcher_;
  mutable RequestPrefetcher prefetcher_;
};

std::uint64_t get_option(const StateMachineOptions& options, const std::string& key, std::uint64_t maximum) {
  const std::uint64_t value = options.contains(key) ? options.at(key) : get_ledger_type().default_options.at(key);
  if (value == 0 || value > maximum) {
    throw Error(fmt::format("ledger.{}={} is out of range; use a value from 1 to {}", key, value, maximum));
  }
  return value;
}

std::unique_ptr<StateMachine> create_ledger(const StateMachineOptions& options, std::pmr::memory_resource& memory) {
  const StateMachineSettings settings{.capacities = {get_option(options, "max_accounts", kMaxTableSize),
                                                     get_option(options, "max_holds", kMaxTableSize),
                                                     get_option(options, "max_early_releases", kMaxTableSize)},
                                      .parameters = {get_option(options, "closed_hold_retention_ms", kMaxDurationMs),
                                                     get_option(options, "default_hold_timeout_ms", kMaxDurationMs)}};
  return std::make_unique<Ledger>(settings, memory);
}

}  // namespace
}  // namespace flatlog::ledger

const flatlog::StateMachineType& flatlog::get_ledger_type() {
  static const StateMachineType type{.name = "ledger",
                                     .default_options = {{"max_accounts", 1'000'000},
                                                         {"max_holds", 2'000'000},
                                                         {"max_early_releases", 100'000},
                                                         {"closed_hold_retention_ms", 10 * 60 * 1000},
                                                         {"default_hold_timeout_ms", 7 * 24 * 60 * 60 * 1000}},
                                     .capacity_names = {"max_accounts", "max_holds", "max_early_releases"},
                                     .create = ledger::create_ledger};
  return type;
}
