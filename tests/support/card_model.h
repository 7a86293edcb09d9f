// The card rules of docs/guide/ledger.md, on maps and 128-bit integers.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "base/units.h"
#include "flatlog/ledger_card.h"
#include "support/packed_model.h"
#include "support/window_model.h"

namespace flatlog::ledger::card {

class CardModel {
 public:
  using enum ResultCode;
  using Integer = __int128_t;

  explicit CardModel(const StateMachineSettings& settings) : settings_(settings) {}

  void advance_time(Nanoseconds time_ns) {
    time_ns_ = time_ns;
    for (int count = 0; count < 4 && !old_holds_.empty(); ++count) {
      const auto hold =
          std::ranges::min_element(old_holds_, {}, [](const auto& pair) { return pair.second.deadline_ns; });
      if (hold->second.deadline_ns > time_ns) break;
      old_holds_.erase(hold);
    }
    window_.advance_time(get_now_s(), static_cast<std::int64_t>(settings_.parameters[2]));
    for (int count = 0; count < 4; ++count) {
      Timed* record = find_earliest_record();
      if (record == nullptr || record->deadline_s > get_now_s()) break;
      erase_record(*record);
    }
    for (int count = 0; count < 2 && !outcomes_.empty(); ++count) {
      if (!window_.is_outside(outcomes_.front().request.origin_time_s)) break;
      if (!try_forget(outcomes_.front())) deferred_.push_back(outcomes_.front());
      outcomes_.pop_front();
    }
    for (int count = 0; count < 2 && !deferred_.empty() && try_forget(deferred_.front()); ++count) {
      ++rule_counts["deleted deferred outcome"];
      deferred_.pop_front();
    }
  }
  void apply_lag(Nanoseconds lag_ns) { window_.lag_s = lag_ns / kSecond; }

  void apply_settings(const StateMachineSettings& settings) { settings_ = settings; }

  Result apply_command(const Request& request, Index index) {
    index_ = index;
    Result result;
    if (request.operation == Operation::kSetAccount) {
      result = set_account(request);
    } else {
      Timed* overdue = find_card_hold(request);
      if (overdue != nullptr && overdue->deadline_s <= get_now_s()) erase_record(*overdue);
      Request named = request;  // A version 2 hold does not replace the card hold that the message closes.
      if (find_card_hold(request) != nullptr) named.flags |= kReverse;
      const bool was_open = get_hold(request).code == kOk;
      result = request.has_flag(kBatch) ? apply_row(request) : apply_online(request);
      if (was_open) result.flags |= kHoldWasOpen;
      result.hold_remaining = get_hold(named).remaining;
    }
    const AccountResult account = get_account(request.account_id);
    if (account.code == kOk) result.flags |= kHasBalances;
    std::tie(result.posted, result.held, result.available) = std::tie(account.posted, account.held, account.available);
    return result;
  }

  // Version 2: a deposit without an id, and a hold with a new id.
  ResultCode apply_old_command(const ledger::Request& request) {
    const AccountResult account = get_account(request.account_id);
    if (request.operation == ledger::Operation::kDeposit) {
      if (account.code != kOk && accounts_.size() == settings_.capacities[0]) return kAccountsFull;
      if (Integer{account.posted} + account.credit_limit + request.amount > kMaxBalance) return kBalanceOverflow;
      ranks_.emplace(request.account_id, ranks_.size());
      accounts_[request.account_id].posted += static_cast<Balance>(request.amount);
      return kOk;
    }
    if (account.code != kOk) return kUnknownAccount;
    if (account.status != AccountStatus::kActive || request.amount > std::max<Integer>(account.available, 0)) {
      return kInsufficientFunds;
    }
    take_funds(request.account_id, request.amount);
    last_start_ns_ = std::max(time_ns_, last_start_ns_ + 1);
    old_holds_[request.hold_id.low] = {request.hold_id, request.account_id, request.amount,
                                       last_start_ns_ + request.timeout_ms * kMillisecond};
    return kOk;
  }

  [[nodiscard]] AccountResult get_account(AccountId id) const {
    if (!accounts_.contains(id)) return {.code = kUnknownAccount};
    AccountResult account = accounts_.at(id);
    for (const Timed& record : timed_) account.held += record.account_id == id ? record.remaining : 0;
    for (const Timed& row : packed_) account.held += row.account_id == id ? row.remaining : 0;
    for (const auto& [hold_id, hold] : old_holds_) account.held += hold.account_id == id ? hold.amount : 0;
    account.available = static_cast<Balance>(Integer{account.posted} + account.credit_limit - account.held);
    return account;
  }

  HoldResult get_hold(const Request& request) {
    if (const Timed* hold = find_card_hold(request); hold != nullptr && hold->deadline_s > get_now_s()) {
      return {.deadline_s = hold->deadline_s, .remaining = hold->remaining, .captured = hold->captured};
    }
    const auto old = old_holds_.find(request.hold_id.low);
    if (request.has_flag(kReverse) || request.hold_id.high != 0 || old == old_holds_.end() ||
        old->second.account_id != request.account_id || old->second.deadline_ns <= time_ns_) {
      return {.code = kUnknownHold};
    }
    return {.deadline_s = round_up_to_s(old->second.deadline_ns), .remaining = old->second.amount};
  }

  OutcomeResult get_outcome(const Request& request) {
    if (is_too_old(request)) return {.code = kIdTooOld};
    const Outcome* outcome = find_outcome(request);
    return outcome != nullptr ? outcome->result : OutcomeResult{.code = kUnknownMessage};
  }

  BatchResult get_batch(Id id) {
    const Timed* record = find_batch(id);
    return record == nullptr ? BatchResult{.code = kUnknownBatch} : record->batch;
  }

  [[nodiscard]] std::size_t get_record_count() const {
    const std::size_t used_count = timed_.size() + outcomes_.size();
    return used_count == 0
               ? 0
               : std::min(settings_.capacities[5], used_count + get_reserve("request", get_other_hold_count()));
  }

  [[nodiscard]] std::size_t get_packed_count() const { return packed_.size(); }
  [[nodiscard]] std::optional<std::uint64_t> find_hold_partition(const Request& request) const {
    if (!ranks_.contains(request.account_id) || request.hold_id == Id{}) return std::nullopt;
    return find_partition(ranks_.at(request.account_id), request.hold_id);
  }

  StateMachineVersion version = get_ledger_type().max_version;
  bool is_restricted = false;  // Whether the next command's sender lacks the role `clearing`.
  // How often each rule of the packed rows and the reserves was applied.
  std::map<std::string, std::size_t> rule_counts;

 private:
  struct Outcome {
    Request request;
    OutcomeResult result;
    StateMachineVersion version = 0;
    bool had_forced_post = false;
    bool may_be_spent = false;  // A restricted sender has since taken funds of the counterparty.
  };

  struct Timed {
    bool is_batch = false;
    Id id;
    std::uint32_t deadline_s = 0;
    AccountId account_id = 0;
    Amount remaining = 0;
    Amount captured = 0;
    BatchResult batch;
    std::optional<std::uint64_t> address;  // Of a packed row.
  };

  static std::uint32_t round_up_to_s(Nanoseconds time_ns, std::uint64_t duration_s = 0) {
    return static_cast<std::uint32_t>(std::min<Integer>(Integer{(time_ns + kSecond - 1) / kSecond} + duration_s, ~0U));
  }
  [[nodiscard]] std::int64_t get_now_s() const { return time_ns_ / kSecond; }
  [[nodiscard]] std::size_t get_used_count() const { return timed_.size() + outcomes_.size() + deferred_.size(); }
  bool is_too_old(const Request& request) {
    const std::int64_t time_s = request.origin_time_s;
    if (version >= 4 && find_outcome(request) != nullptr) return window_.is_before_start(time_s);
    return window_.is_too_old(time_s) || (version == 3 && window_.is_in_gap(time_s));
  }
  bool try_forget(const Outcome& outcome) {
    const std::int64_t time_s = outcome.request.origin_time_s;
    const std::size_t needed_count = get_used_count() + 2 + get_reserve("request", get_other_hold_count());
    if (version >= 4 && !window_.is_too_old(time_s) && needed_count <= settings_.capacities[5]) return false;
    window_.forget_time(time_s);
    return true;
  }
  static bool is_forced_post(const Request& request) {
    return request.operation == Operation::kPost && request.has_flag(kForce);
  }
  [[nodiscard]] std::size_t get_other_hold_count() const { return packed_.size() + old_holds_.size(); }
  [[nodiscard]] std::size_t get_reserve(const std::string& kind, std::size_t hold_count) const {
    const std::size_t capacity = settings_.capacities[5];
    const std::size_t step = (capacity - 1) / 1024 + 1;
    const std::map<std::string, std::size_t> reserves{{"new batch", 0},
                                                      {"close", std::min(hold_count, step)},
                                                      {"reduction", std::min(hold_count, capacity / 8) + step},
                                                      {"advice", std::min(hold_count, capacity / 4) + 2 * step},
                                                      {"request", std::min(hold_count, capacity / 4) + 4 * step}};
    return reserves.at(kind);
  }

  template <typename Range, typename Predicate>
  static Range::value_type* find_element(Range& range, Predicate is_match) {
    const auto element = std::ranges::find_if(range, is_match);
    return element == range.end() ? nullptr : &*element;
  }
  Timed* find_card_hold(const Request& request) {
    const auto is_match = [&](const Timed& record) {
      return !record.is_batch && record.id == request.hold_id && record.account_id == request.account_id;
    };
    Timed* record = find_element(timed_, is_match);
    return record != nullptr ? record : find_element(packed_, is_match);
  }
  Timed* find_earliest_record() {
    const auto record = std::ranges::min_element(timed_, {}, &Timed::deadline_s);
    const auto row = std::ranges::min_element(
        packed_, {}, [](const Timed& each) { return std::pair(each.deadline_s, each.address); });
    if (row == packed_.end()) return record == timed_.end() ? nullptr : &*record;
    return record == timed_.end() || row->deadline_s < record->deadline_s ? &*row : &*record;
  }
  Timed* find_batch(Id id) {
    return find_element(timed_, [&](const Timed& record) { return record.is_batch && record.id == get_batch_id(id); });
  }
  Outcome* find_outcome(const Request& request) {
    const auto is_match = [&](const Outcome& outcome) {
      return outcome.request.id == request.id && outcome.request.origin_time_s == request.origin_time_s;
    };
    Outcome* outcome = find_element(outcomes_, is_match);
    return outcome != nullptr ? outcome : find_element(deferred_, is_match);
  }
  void erase_record(Timed& record) {
    if (record.address) partitions_.free_address(*record.address);
    std::vector<Timed>& list = record.address ? packed_ : timed_;
    record = list.back();
    list.pop_back();
  }

  [[nodiscard]] std::int64_t get_max_packed_deadline_s() const {
    std::int64_t base_s = get_now_s();
    for (const Timed& row : packed_) base_s = std::min<std::int64_t>(base_s, row.deadline_s);
    return std::min<std::int64_t>(base_s + (1 << 22) - 1, 0xFFFF'FFFE);
  }
  // Whether the named hold is packed once it is `hold`.
  bool can_pack_hold(const Request& request, const HoldResult& hold) {
    const std::optional<std::uint64_t> partition = find_hold_partition(request);
    if (!partition || hold.captured != 0 || hold.remaining >= 1 << 30 ||
        hold.deadline_s > get_max_packed_deadline_s() || !has_packed_time(request.hold_id, hold.deadline_s)) {
      return false;
    }
    if (const Timed* record = find_card_hold(request)) return record->address.has_value();
    if (get_hold(request).code == kOk) return false;
    const bool has_space = partitions_.has_space(*partition, settings_.parameters[5]);
    if (settings_.parameters[5] != 0) ++rule_counts[has_space ? "new hold" : "full partition"];
    return has_space;
  }

  [[nodiscard]] bool overflows_account(AccountId id, Integer posted_change, Integer held_change) const {
    const AccountResult account = get_account(id);
    const Integer posted = account.posted + posted_change;
    const Integer held = account.held + held_change;
    return held > kMaxBalance || posted + account.credit_limit > kMaxBalance || held - posted > kMaxBalance;
  }
  void take_funds(AccountId id, Integer amount) {
    if (!is_restricted || amount == 0) return;
    for (auto* outcomes : {&outcomes_, &deferred_}) {
      for (Outcome& outcome : *outcomes) outcome.may_be_spent |= outcome.request.counterparty_id == id;
    }
  }
  void move_funds(const Request& request, Integer amount) {
    accounts_[request.account_id].posted -= static_cast<Balance>(amount);
    accounts_[request.counterparty_id].posted += static_cast<Balance>(amount);
  }

  Result set_account(const Request& request) {
    const AccountResult old = accounts_.contains(request.account_id) ? accounts_[request.account_id] : AccountResult{};
    const AccountResult account{.status = request.status,
                                .currency = request.currency,
                                .version = request.version,
                                .posted = old.posted,
                                .credit_limit = request.credit_limit};
    if (old.currency != 0 && old.currency != request.currency) return {.code = kCurrencyMismatch};
    if (request.version != 0 && account == old) return {.flags = kIsRepeat};
    if (request.version <= old.version) return {.code = kStaleVersion};
    if (request.expected_next_version != 0 && request.expected_next_version - 1 != old.version)
      return {.code = kStaleVersion};
    if (Integer{old.posted} + request.credit_limit > kMaxBalance) return {.code = kBalanceOverflow};
    if (!accounts_.contains(request.account_id) && accounts_.size() == settings_.capacities[0]) {
      return {.code = kAccountsFull};
    }
    ranks_.emplace(request.account_id, ranks_.size());
    accounts_[request.account_id] = account;
    return {};
  }

  Result apply_online(const Request& request) {
    if (is_too_old(request)) return {.code = kIdTooOld};
    Outcome* outcome = find_outcome(request);
    if (outcome != nullptr) {
      const bool is_replaceable =
          outcome->version >= 4 && !outcome->had_forced_post && outcome->result.outcome_code != kOk;
      if (!is_replaceable || !is_forced_post(request) || request.has_flag(kReverse)) {
        const Result result = apply_repeat(request, *outcome);
        const bool is_declined_reversal = request.has_flag(kReverse) && result.code != kOk;
        if (is_forced_post(request) && !is_declined_reversal) outcome->had_forced_post = true;
        return result;
      }
      ++rule_counts["replaced outcome"];
    }
    if (window_.is_outside(request.origin_time_s)) return {.code = kIdTooNew};
    if (request.has_flag(kReverse) && !has_space("reduction", 1, 0)) return {.code = kIdsFull};
    const Result result =
        request.has_flag(kReverse) ? Result{.original_index = index_} : book_message(request, outcome == nullptr);
    if (result.original_index == 0) return result;
    (outcome != nullptr ? *outcome : outcomes_.emplace_back()) = {
        request,
        {.outcome_code = request.has_flag(kReverse) ? kReversed : result.code,
         .applied_amount = result.applied_amount,
         .original_index = index_},
        version,
        is_forced_post(request)};
    return result;
  }

  static bool has_conflict(const Request& request, const Outcome& outcome) {
    Request original = outcome.request;
    std::tie(original.flags, original.timeout_s) = std::tie(request.flags, request.timeout_s);
    if (original != request) return true;
    return outcome.version >= 4 && is_forced_post(request) && !request.has_flag(kReverse) &&
           outcome.result.outcome_code == kOk && outcome.result.applied_amount < request.amount;
  }

  ResultCode check_unforced_reversal(const Request& request, const Outcome& outcome, bool may_overdraw) {
    const AccountResult counterparty = get_account(request.counterparty_id);
    const std::set<Currency> currencies{0, get_account(request.account_id).currency, counterparty.currency};
    if (currencies.size() == 3) return kCurrencyMismatch;
    if (outcome.version == 3 && counterparty.status == AccountStatus::kClosed) return kAccountClosed;
    if (outcome.version == 3 && counterparty.status == AccountStatus::kFrozen) return kAccountFrozen;
    const Amount amount = outcome.result.applied_amount;
    if (amount == 0 || Integer{amount} <= counterparty.available) return kOk;
    ++rule_counts[may_overdraw ? "reversal with an overdraft" : "reversal without funds"];
    return may_overdraw ? kOk : kInsufficientFunds;
  }

  ResultCode reverse_post(const Request& request, const Outcome& outcome) {
    const bool may_overdraw = is_restricted && outcome.version >= 4 && !outcome.may_be_spent;
    const ResultCode code = request.has_flag(kForce) ? kOk : check_unforced_reversal(request, outcome, may_overdraw);
    if (code != kOk) return code;
    const Integer amount = outcome.result.applied_amount;
    if (overflows_account(request.account_id, amount, 0) || overflows_account(request.counterparty_id, -amount, 0)) {
      return kBalanceOverflow;
    }
    move_funds(request, -amount);
    if (!may_overdraw) take_funds(request.counterparty_id, amount);
    return kOk;
  }

  Result apply_repeat(const Request& request, Outcome& outcome) {
    if (has_conflict(request, outcome)) return {.code = kIdConflict};
    const auto [found_code, code, reserved_bytes, amount, index] = outcome.result;
    if (!request.has_flag(kReverse)) {
      return {.code = code, .flags = kIsRepeat, .applied_amount = code == kOk ? amount : 0, .original_index = index};
    }
    if (outcome.version >= 4 && outcome.had_forced_post && !request.has_flag(kForce)) {
      ++rule_counts["reversal without force"];
      return {.code = kIdConflict};
    }
    if (code == kOk && request.operation == Operation::kPost) {
      if (const ResultCode decline = reverse_post(request, outcome); decline != kOk) return {.code = decline};
    } else if (Timed* hold = find_card_hold(request); code == kOk && hold != nullptr) {
      hold->remaining -= std::min(hold->remaining, amount);
      if (hold->remaining == 0) erase_record(*hold);
    }
    outcome.result.outcome_code = kReversed;
    return {
        .flags = code == kReversed ? kIsRepeat : std::uint8_t{0}, .applied_amount = amount, .original_index = index};
  }

  Result apply_row(const Request& request) {
    if (std::int64_t{request.origin_time_s} + kBatchRetentionS < get_now_s()) return {.code = kIdTooOld};
    const bool is_new = find_batch(request.id) == nullptr;
    const std::uint32_t next_row = is_new ? 1 : get_batch(request.id).next_row;
    if (get_row_number(request.id) < next_row) return {.code = kRowProcessed, .flags = kIsRepeat};
    if (window_.is_too_new(request.origin_time_s)) return {.code = kIdTooNew};
    if (get_row_number(request.id) > next_row) return {.code = kRowOutOfOrder};
    const Result result = book_message(request, is_new);
    if (result.original_index == 0) return result;
    if (is_new) timed_.push_back({.is_batch = true, .id = get_batch_id(request.id)});
    Timed& record = *find_batch(request.id);
    const std::uint64_t lifetime_s = version >= 4 ? std::max(request.timeout_s, kBatchRetentionS) : kBatchRetentionS;
    record.deadline_s = std::max(record.deadline_s, round_up_to_s(request.origin_time_s * kSecond, lifetime_s + 1));
    record.batch.next_row = next_row + 1;
    ++(result.code == kOk ? record.batch.applied_count : record.batch.declined_count);
    Amount& sum = result.code == kOk ? record.batch.applied_sum : record.batch.declined_sum;
    sum = static_cast<Amount>(std::min<Integer>(Integer{sum} + request.amount, ~Amount{0}));
    return result;
  }

  // Lowers `amount` for a partial approval.
  ResultCode check_message(const Request& request, Integer& amount) {
    const bool is_post = request.operation == Operation::kPost;
    const AccountResult account = get_account(request.account_id);
    const AccountResult other = is_post ? get_account(request.counterparty_id) : account;
    if (account.code != kOk || other.code != kOk) return kUnknownAccount;
    if (account.currency != request.currency || other.currency != request.currency) return kCurrencyMismatch;
    if (request.has_flag(kForce) || request.operation == Operation::kAdjust) return kOk;
    if (account.status == AccountStatus::kClosed || other.status == AccountStatus::kClosed) return kAccountClosed;
    if (account.status == AccountStatus::kFrozen) return kAccountFrozen;
    const Integer funds =
        std::max<Integer>(Integer{account.available} + (is_post ? get_hold(request).remaining : 0), 0);
    if (amount > funds && (!request.has_flag(kPartial) || funds == 0)) return kInsufficientFunds;
    amount = std::min(amount, funds);
    return kOk;
  }

  static Integer get_remaining(const Request& request, const HoldResult& old, Integer amount) {
    if (request.operation == Operation::kHold) return old.remaining + amount;
    if (request.operation == Operation::kPost) {
      return request.has_flag(kFinal) ? 0 : std::max<Integer>(old.remaining - amount, 0);
    }
    return std::clamp<Integer>(amount - old.captured, 0, request.has_flag(kForce) ? kMaxBalance : old.remaining);
  }

  [[nodiscard]] bool overflows_party(const Request& request, Integer amount, Integer held_change) const {
    if (request.operation != Operation::kPost) return overflows_account(request.account_id, 0, held_change);
    return overflows_account(request.account_id, -amount, held_change) ||
           overflows_account(request.counterparty_id, amount, 0);
  }

  // The changes are those of the used records and of the open holds without a record.
  bool has_space(const std::string& kind, int record_change, int hold_change) {
    const bool has_space = get_used_count() + record_change + get_reserve(kind, get_other_hold_count() + hold_change) <=
                           settings_.capacities[5];
    if (!has_space) ++rule_counts["no space for " + kind];
    return has_space;
  }

  // `hold` is the named one after the message, which changes nothing unless `code` is kOk.
  bool admit_message(const Request& request, ResultCode code, const HoldResult& hold, bool needs_record) {
    const HoldResult old = get_hold(request);
    const Timed* card_hold = find_card_hold(request);
    const bool was_open = old.code == kOk;
    const bool is_open = code == kOk ? hold.remaining != 0 : was_open;
    const bool had_record = card_hold != nullptr && !card_hold->address;
    const bool has_record = code == kOk ? is_open && !can_pack_hold(request, hold) : had_record;
    const int record_change = int{needs_record} + int{has_record} - int{had_record};
    const int hold_change = int{is_open && !has_record} - int{was_open && !had_record};
    if (is_open && !was_open) return has_space("request", record_change, hold_change);
    if (record_change <= 0) return true;
    if (needs_record && request.has_flag(kBatch)) return has_space("new batch", record_change, hold_change);
    if (code == kOk && was_open && !is_open) return has_space("close", record_change, hold_change);
    if (code == kOk && hold.remaining < old.remaining) return has_space("reduction", record_change, hold_change);
    const bool is_advice = request.has_flag(kForce) || request.operation == Operation::kAdjust;
    return has_space(is_advice ? "advice" : "request", record_change, hold_change);
  }

  Result book_message(const Request& request, bool needs_record) {
    const bool is_post = request.operation == Operation::kPost;
    const HoldResult old = get_hold(request);
    Integer amount = request.amount;
    ResultCode code = check_message(request, amount);
    const Integer remaining = get_remaining(request, old, amount);
    if (code == kOk && overflows_party(request, amount, remaining - old.remaining)) code = kBalanceOverflow;
    const HoldResult hold = change_hold(request, old, remaining, is_post ? amount : 0);
    if (!admit_message(request, code, hold, needs_record)) {
      if (!request.has_flag(kBatch)) return {.code = kIdsFull};
      return {.code = needs_record ? kBatchesFull : kHoldsFull};
    }
    if (code != kOk) return {.code = code, .original_index = index_};
    store_hold(request, old, hold);
    if (is_post) move_funds(request, amount);
    if (request.operation != Operation::kAdjust) take_funds(request.account_id, amount);
    if (request.operation == Operation::kAdjust)
      amount = std::max(remaining - old.remaining, old.remaining - remaining);
    return {.applied_amount = static_cast<Amount>(amount), .original_index = index_};
  }

  [[nodiscard]] HoldResult change_hold(const Request& request, const HoldResult& old, Integer remaining,
                                       Integer captured_change) const {
    HoldResult hold{.deadline_s = old.deadline_s,
                    .remaining = static_cast<Amount>(remaining),
                    .captured = static_cast<Amount>(std::min<Integer>(old.captured + captured_change, kMaxBalance))};
    const Nanoseconds start_ns = std::max(time_ns_, version >= 4 ? request.origin_time_s * kSecond : 0);
    if (request.timeout_s != 0 && (old.code != kOk || request.operation == Operation::kHold)) {
      hold.deadline_s = std::max(hold.deadline_s, round_up_to_s(start_ns, request.timeout_s));
    } else if (old.code != kOk) {
      hold.deadline_s = round_up_to_s(start_ns, (settings_.parameters[1] + 999) / 1000);
    }
    return hold;
  }

  void store_hold(const Request& request, const HoldResult& old, const HoldResult& hold) {
    const bool is_packed = hold.remaining != 0 && can_pack_hold(request, hold);
    Timed* record = find_card_hold(request);
    if (record == nullptr && old.code == kOk) old_holds_.erase(request.hold_id.low);
    if (record != nullptr && (hold.remaining == 0 || record->address.has_value() != is_packed)) {
      if (hold.remaining != 0) ++rule_counts["move to a record"];
      erase_record(*std::exchange(record, nullptr));
    }
    if (hold.remaining == 0) return;
    if (record == nullptr) {
      record =
          &(is_packed ? packed_ : timed_).emplace_back(Timed{.id = request.hold_id, .account_id = request.account_id});
      if (is_packed) record->address = partitions_.take_address(*find_hold_partition(request));
    }
    std::tie(record->remaining, record->captured, record->deadline_s) =
        std::tie(hold.remaining, hold.captured, hold.deadline_s);
  }

  StateMachineSettings settings_;
  Nanoseconds time_ns_ = 0;
  Nanoseconds last_start_ns_ = 0;
  Index index_ = 0;
  WindowModel window_;
  std::map<AccountId, AccountResult> accounts_;  // Without `held` and `available`.
  std::map<std::uint64_t, HoldRecord> old_holds_;
  std::vector<Timed> timed_;
  std::vector<Timed> packed_;
  PartitionModel partitions_;
  std::map<AccountId, std::uint64_t> ranks_;
  std::deque<Outcome> outcomes_;
  std::deque<Outcome> deferred_;
};

}  // namespace flatlog::ledger::card
