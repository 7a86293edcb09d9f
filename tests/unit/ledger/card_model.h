// The card rules of docs/guide/ledger.md, on maps and 128-bit integers.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "base/units.h"
#include "flatlog/ledger_card.h"
#include "packed_model.h"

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
    window_start_s_ = std::max(window_start_s_, get_now_s() - static_cast<std::int64_t>(settings_.parameters[2]));
    for (int count = 0; count < 4; ++count) {
      Timed* record = find_earliest_record();
      if (record == nullptr || record->deadline_s > get_now_s()) break;
      if (record->marker && record->marker->request.origin_time_s >= window_start_s_) {
        record->deadline_s = get_marker_deadline_s(record->marker->request);
      } else {
        erase_record(*record);
      }
    }
    for (int count = 0; count < 2 && !outcomes_.empty(); ++count) {
      if (outcomes_.front().request.origin_time_s < window_start_s_) outcomes_.pop_front();
    }
  }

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
    if (request.origin_time_s < window_start_s_) return {.code = kIdTooOld};
    const Outcome* outcome = find_outcome(request);
    if (outcome != nullptr) return outcome->result;
    return {.code = request.origin_time_s <= max_unrecorded_origin_s_ ? kIdsFull : kUnknownMessage};
  }

  BatchResult get_batch(Id id) {
    const Timed* record = find_batch(id);
    return record == nullptr ? BatchResult{.code = kUnknownBatch} : record->batch;
  }

  [[nodiscard]] std::size_t get_record_count() const {
    return timed_.empty() && outcomes_.empty() ? 0
                                               : static_cast<std::size_t>(settings_.capacities[5] - get_free_count());
  }

  [[nodiscard]] std::size_t get_packed_count() const { return packed_.size(); }
  [[nodiscard]] std::optional<std::uint64_t> find_hold_partition(const Request& request) const {
    if (!ranks_.contains(request.account_id) || request.hold_id == Id{}) return std::nullopt;
    return find_partition(ranks_.at(request.account_id), request.hold_id);
  }

  // How often each rule of the packed rows was applied.
  std::map<std::string, std::size_t> rule_counts;

 private:
  struct Outcome {
    Request request;
    OutcomeResult result;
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
    std::optional<Outcome> marker;
  };

  static std::uint32_t round_up_to_s(Nanoseconds time_ns, std::uint64_t duration_s = 0) {
    return static_cast<std::uint32_t>(std::min<Integer>(Integer{(time_ns + kSecond - 1) / kSecond} + duration_s, ~0U));
  }
  [[nodiscard]] std::int64_t get_now_s() const { return time_ns_ / kSecond; }
  [[nodiscard]] Integer get_unused_count() const { return settings_.capacities[5] - timed_.size() - outcomes_.size(); }
  [[nodiscard]] Integer get_free_count() const {
    const Integer batch_count = settings_.parameters[5] == 0 ? 0 : std::min(settings_.capacities[5] / 4, 65'536UL);
    return std::max<Integer>(get_batch_space_count() - batch_count, 0);
  }
  [[nodiscard]] Integer get_batch_space_count() const {
    return get_unused_count() - std::min(old_holds_.size(), settings_.capacities[5] / 2);
  }
  [[nodiscard]] Integer get_reserve_count() const { return (settings_.capacities[5] + 255) / 256; }

  template <typename Range, typename Predicate>
  static Range::value_type* find_element(Range& range, Predicate is_match) {
    const auto element = std::ranges::find_if(range, is_match);
    return element == range.end() ? nullptr : &*element;
  }
  Timed* find_card_hold(const Request& request) {
    const auto is_match = [&](const Timed& record) {
      return !record.is_batch && !record.marker && record.id == request.hold_id &&
             record.account_id == request.account_id;
    };
    Timed* record = find_element(timed_, is_match);
    return record != nullptr ? record : find_element(packed_, is_match);
  }
  Timed* find_marker(const Request& request) {
    return find_element(packed_, [&](const Timed& row) {
      return row.marker && row.marker->request.id == request.id &&
             row.marker->request.origin_time_s == request.origin_time_s;
    });
  }
  Timed* find_earliest_record() {
    const auto record = std::ranges::min_element(timed_, {}, &Timed::deadline_s);
    const auto row = std::ranges::min_element(
        packed_, {}, [](const Timed& each) { return std::pair(each.deadline_s, each.address); });
    if (row == packed_.end()) return record == timed_.end() ? nullptr : &*record;
    return record == timed_.end() || row->deadline_s < record->deadline_s ? &*row : &*record;
  }
  Timed* find_batch(Id id) {
    return find_element(timed_,
                        [&](const Timed& record) { return record.is_batch && record.id == make_row_id(id, 0); });
  }
  Outcome* find_outcome(const Request& request) {
    return find_element(outcomes_, [&](const Outcome& outcome) {
      return outcome.request.id == request.id && outcome.request.origin_time_s == request.origin_time_s;
    });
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
  [[nodiscard]] std::uint32_t get_marker_deadline_s(const Request& request) const {
    const auto retention_s = static_cast<std::int64_t>(settings_.parameters[2]);
    return static_cast<std::uint32_t>(std::min(request.origin_time_s + retention_s + 1, get_max_packed_deadline_s()));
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
    if (Integer{old.posted} + request.credit_limit > kMaxBalance) return {.code = kBalanceOverflow};
    if (!accounts_.contains(request.account_id) && accounts_.size() == settings_.capacities[0]) {
      return {.code = kAccountsFull};
    }
    ranks_.emplace(request.account_id, ranks_.size());
    accounts_[request.account_id] = account;
    return {};
  }

  Result apply_online(const Request& request) {
    if (request.origin_time_s < window_start_s_) return {.code = kIdTooOld};
    if (request.origin_time_s > get_now_s() + 60) return {.code = kIdTooNew};
    if (Outcome* outcome = find_outcome(request)) return apply_repeat(request, *outcome);
    if (Timed* row = find_marker(request)) {
      ++rule_counts[request.has_flag(kReverse) ? "reversal of a marker" : "repeat of a marker"];
      return apply_repeat(request, *row->marker);
    }
    const bool may_use_reserve = request.has_flag(kForce | kReverse) || request.operation == Operation::kAdjust;
    if (!may_use_reserve && get_free_count() <= get_reserve_count()) return {.code = kIdsFull};
    if (request.has_flag(kReverse) && get_free_count() == 0) return {.code = kIdsFull};
    const Result result = request.has_flag(kReverse) ? Result{.original_index = index_} : book_message(request, true);
    if (result.code == kOk && result.original_index == 0) {
      max_unrecorded_origin_s_ = std::max<std::int64_t>(max_unrecorded_origin_s_, request.origin_time_s);
    }
    if (result.original_index == 0) return result;
    outcomes_.push_back({request,
                         {.outcome_code = request.has_flag(kReverse) ? kReversed : result.code,
                          .applied_amount = result.applied_amount,
                          .original_index = index_}});
    return result;
  }

  Result apply_repeat(const Request& request, Outcome& outcome) {
    Request original = outcome.request;
    std::tie(original.flags, original.timeout_s) = std::tie(request.flags, request.timeout_s);
    if (original != request) return {.code = kIdConflict};
    const auto [found_code, code, reserved_bytes, amount, index] = outcome.result;
    if (!request.has_flag(kReverse)) {
      return {.code = code, .flags = kIsRepeat, .applied_amount = code == kOk ? amount : 0, .original_index = index};
    }
    if (code == kOk && request.operation == Operation::kPost) {
      const std::set<Currency> currencies{0, get_account(request.account_id).currency,
                                          get_account(request.counterparty_id).currency};
      if (!request.has_flag(kForce) && currencies.size() == 3) return {.code = kCurrencyMismatch};
      if (!request.has_flag(kForce) && amount != 0 &&
          Integer{amount} > get_account(request.counterparty_id).available) {
        ++rule_counts["reversal without funds"];
        return {.code = kInsufficientFunds};
      }
      if (overflows_account(request.account_id, amount, 0) ||
          overflows_account(request.counterparty_id, -Integer{amount}, 0)) {
        return {.code = kBalanceOverflow};
      }
      move_funds(request, -Integer{amount});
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
    if (request.origin_time_s > get_now_s() + 60) return {.code = kIdTooNew};
    const bool is_new = find_batch(request.id) == nullptr;
    const std::uint32_t next_row = is_new ? 1 : get_batch(request.id).next_row;
    if (get_row_number(request.id) < next_row) return {.code = kRowProcessed, .flags = kIsRepeat};
    if (get_row_number(request.id) > next_row) return {.code = kRowOutOfOrder};
    const Result result = book_message(request, is_new);
    if (result.original_index == 0) return result;
    if (is_new) timed_.push_back({.is_batch = true, .id = make_row_id(request.id, 0)});
    Timed& record = *find_batch(request.id);
    record.deadline_s = std::max(record.deadline_s, request.origin_time_s + kBatchRetentionS + 1);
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

  static ResultCode get_full_code(const Request& request) { return request.has_flag(kBatch) ? kBatchesFull : kIdsFull; }

  [[nodiscard]] bool overflows_party(const Request& request, Integer amount, Integer held_change) const {
    if (request.operation != Operation::kPost) return overflows_account(request.account_id, 0, held_change);
    return overflows_account(request.account_id, -amount, held_change) ||
           overflows_account(request.counterparty_id, amount, 0);
  }

  [[nodiscard]] bool has_record_space(const Request& request, bool names_open_hold) const {
    return get_free_count() > (names_open_hold || request.has_flag(kBatch) ? 0 : get_reserve_count() / 2);
  }
  [[nodiscard]] bool has_hold_space(const HoldResult& old, bool is_packed, bool adds_record) const {
    if (is_packed) return get_free_count() - get_reserve_count() / 2 > (adds_record ? 1 : 0);
    return (old.code == kOk ? get_unused_count() : get_free_count() - get_reserve_count()) > (adds_record ? 1 : 0);
  }

  // Returns whether a message that has no space for its record applies. Sets `remaining` to 0 if it takes its hold's
  // record, and `index` to 0 if it is not recorded.
  static bool admit_without_record(const Request& request, ResultCode code, bool has_hold_record, Integer& remaining,
                                   Index& index) {
    if (code != kOk) return false;
    if (has_hold_record && (request.operation == Operation::kPost || remaining == 0)) {
      remaining = 0;
      return true;
    }
    index = 0;
    return request.operation == Operation::kAdjust && !request.has_flag(kForce | kBatch);
  }

  void add_marker(const Request& request) {
    const Amount kept_amount = request.operation == Operation::kPost ? request.amount : 0;
    packed_.push_back({.deadline_s = get_marker_deadline_s(request),
                       .address = partitions_.take_address(*find_hold_partition(request)),
                       .marker = Outcome{request, {.applied_amount = kept_amount}}});
  }

  Result book_message(const Request& request, bool needs_record) {
    const bool is_post = request.operation == Operation::kPost;
    const bool is_adjust = request.operation == Operation::kAdjust;
    const Timed* card_hold = find_card_hold(request);
    const bool is_packed = card_hold != nullptr && card_hold->address;
    const HoldResult old = get_hold(request);
    Integer amount = request.amount;
    ResultCode code = check_message(request, amount);
    Integer remaining = get_remaining(request, old, amount);
    if (code == kOk && overflows_party(request, amount, remaining - old.remaining)) code = kBalanceOverflow;
    const bool names_open_hold = old.code == kOk && (is_post || is_adjust);
    const bool lacks_record = needs_record && !has_record_space(request, names_open_hold);
    const bool has_hold_record =
        (card_hold != nullptr && !is_packed) || has_hold_space(old, is_packed, needs_record && !lacks_record);
    const auto get_new_hold = [&] { return change_hold(request, old, remaining, is_post ? amount : 0); };
    const bool lacks_hold_space =
        code == kOk && remaining > 0 && !has_hold_record && !can_pack_hold(request, get_new_hold());
    if (lacks_hold_space && is_post) remaining = 0;
    if (lacks_hold_space && !is_post) code = kHoldsFull;
    Index index = code == kHoldsFull ? 0 : index_;
    const bool closes_packed_hold =
        code == kOk && lacks_record && is_packed && names_open_hold && (is_post || remaining == 0);
    const bool leaves_marker = closes_packed_hold && !request.has_flag(kBatch);
    if (leaves_marker) {
      std::tie(remaining, index) = std::pair(0, 0);
    } else if (closes_packed_hold && get_batch_space_count() > 0) {
      ++rule_counts["reserved batch"];
      remaining = 0;
    } else if (lacks_record &&
               !admit_without_record(request, code, names_open_hold && has_hold_record, remaining, index)) {
      return {.code = get_full_code(request)};
    }
    if (code != kOk) return {.code = code, .original_index = index};
    store_hold(request, old, get_new_hold());
    if (leaves_marker) add_marker(request);
    if (is_post) move_funds(request, amount);
    if (is_adjust) amount = std::max(remaining - old.remaining, old.remaining - remaining);
    return {.applied_amount = static_cast<Amount>(amount), .original_index = index};
  }

  [[nodiscard]] HoldResult change_hold(const Request& request, const HoldResult& old, Integer remaining,
                                       Integer captured_change) const {
    HoldResult hold{.deadline_s = old.deadline_s,
                    .remaining = static_cast<Amount>(remaining),
                    .captured = static_cast<Amount>(std::min<Integer>(old.captured + captured_change, kMaxBalance))};
    if (request.timeout_s != 0 && (old.code != kOk || request.operation == Operation::kHold)) {
      hold.deadline_s = std::max(hold.deadline_s, round_up_to_s(time_ns_, request.timeout_s));
    } else if (old.code != kOk) {
      hold.deadline_s = round_up_to_s(time_ns_, (settings_.parameters[1] + 999) / 1000);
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
  std::int64_t window_start_s_ = 0;
  std::map<AccountId, AccountResult> accounts_;  // Without `held` and `available`.
  std::map<std::uint64_t, HoldRecord> old_holds_;
  std::vector<Timed> timed_;
  std::vector<Timed> packed_;
  PartitionModel partitions_;
  std::map<AccountId, std::uint64_t> ranks_;
  std::deque<Outcome> outcomes_;
  std::int64_t max_unrecorded_origin_s_ = -1;
};

}  // namespace flatlog::ledger::card
