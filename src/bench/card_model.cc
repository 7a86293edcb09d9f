#include "bench/card_model.h"

#include <algorithm>

#include "bench/card_flows.h"

namespace flatlog::bench {
namespace {

namespace card = ledger::card;
using enum ledger::ResultCode;
using ledger::Amount;
using ledger::Balance;

constexpr int kMaxExpiriesPerEntry = 4;
constexpr std::size_t kPartitionCount = 65'536;
constexpr std::size_t kFirstPackedPosition = std::size_t{1} << 40;

// No id of a run has this key.
constexpr std::uint64_t kNoHoldKey = ~std::uint64_t{0};

std::uint64_t get_hold_key(card::Id id) { return id == card::Id{} ? kNoHoldKey : get_dense_key(id); }

// Precondition: `id` is time-ordered.
std::size_t compute_partition(card::Id id, std::uint64_t account_rank) {
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const std::uint64_t source = id.low & ledger::kSourceMask;
  const __uint128_t number =
      source == 0 ? __uint128_t{id.high} << 24 | id.low >> 40 : __uint128_t{id.high} << 40 | source;
  const std::uint64_t sum = static_cast<std::uint64_t>(number >> 16) + (account_rank * kMultiplier);
  return (static_cast<std::uint64_t>(number) + ((sum ^ sum >> 32) * kMultiplier >> 48)) % kPartitionCount;
}

}  // namespace

CardModel::CardModel(const CardModelOptions& options)
    : options_(options), accounts_(options.account_count), partitions_(kPartitionCount) {}

void CardModel::run_timers(Nanoseconds time_ns) {
  time_ns_ = time_ns;
  const std::int64_t now_s = time_ns / kSecond;
  for (int count = 0; count < kMaxExpiriesPerEntry && !deadlines_.empty() && deadlines_.begin()->first.first <= now_s;
       ++count) {
    remove_hold(deadlines_.begin()->second);
  }
  for (; !outcome_keys_.empty() && outcome_keys_.front().first < now_s - options_.id_retention_s;
       outcome_keys_.pop_front()) {
    outcomes_.erase_key(outcome_keys_.front().second);
  }
}

card::Result CardModel::apply_command(const card::EncodedRequest& request, Index index) {
  card::Result result;
  if (request.operation == card::Operation::kSetAccount) {
    result = set_account(request);
  } else {
    const std::uint64_t key = get_hold_key(request.hold_id);
    const Hold* stored_hold = holds_.find_value(key);
    const bool is_open = stored_hold != nullptr && stored_hold->deadline_s > time_ns_ / kSecond;
    Hold hold = is_open ? *stored_hold : Hold{request.account_id};
    if (!is_open && stored_hold != nullptr) remove_hold(key);
    result = apply_message(request, hold, index);
    store_hold(request.hold_id, hold);
    if (is_open) result.flags |= card::kHoldWasOpen;
    result.hold_remaining = hold.remaining;
  }
  const card::AccountResult account = read_account(request.account_id);
  result.flags |= card::kHasBalances;
  std::tie(result.posted, result.held, result.available) = std::tie(account.posted, account.held, account.available);
  return result;
}

card::AccountResult CardModel::read_account(ledger::AccountId id) const {
  const auto& [posted, held, credit_limit, version, rank] = accounts_.at(id - options_.first_account_id);
  return {.currency = kRunCurrency,
          .version = version,
          .posted = posted,
          .held = held,
          .available = posted + static_cast<Balance>(credit_limit - held),
          .credit_limit = credit_limit};
}

card::Result CardModel::set_account(const card::EncodedRequest& request) {
  Account& account = get_account(request.account_id);
  if (account.version == request.origin_time_or_version) return {.flags = card::kIsRepeat};
  if (account.version == 0) account.rank = account_count_++;
  account.version = request.origin_time_or_version;
  account.credit_limit = request.amount_or_credit_limit;
  return {};
}

card::Result CardModel::apply_message(const card::EncodedRequest& request, Hold& hold, Index index) {
  const std::int64_t age_s = (time_ns_ / kSecond) - request.origin_time_or_version;
  if (age_s > options_.id_retention_s) return {.code = kIdTooOld};
  const std::uint64_t key = get_dense_key(unscramble_id(request.id));
  const bool is_reversal = (request.flags & card::kReverse) != 0;
  const bool is_known = outcomes_.find_value(key) != nullptr;
  MessageOutcome& outcome = outcomes_[key];
  if (!is_known) {
    outcome = is_reversal ? MessageOutcome{kReversed, 0, index} : evaluate_message(request, hold, index);
    outcome_keys_.emplace_back(request.origin_time_or_version, key);
  }
  if (is_reversal && outcome.code == kOk && request.operation == card::Operation::kPost &&
      (request.flags & card::kForce) == 0 &&
      std::max<Balance>(read_account(request.argument).available, 0) < static_cast<Balance>(outcome.applied_amount)) {
    return {.code = kInsufficientFunds};
  }
  card::Result result{.applied_amount = outcome.applied_amount, .original_index = outcome.index};
  if (is_known && (!is_reversal || outcome.code == kReversed)) result.flags = card::kIsRepeat;
  if (!is_reversal) {
    result.code = outcome.code;
    if (result.code != kOk) result.applied_amount = 0;
  } else if (std::exchange(outcome.code, kReversed) == kOk) {
    if (request.operation == card::Operation::kPost) {
      move_funds(request, -static_cast<Balance>(outcome.applied_amount));
    } else {
      hold.remaining -= std::min(hold.remaining, outcome.applied_amount);
    }
  }
  return result;
}

CardModel::MessageOutcome CardModel::evaluate_message(const card::EncodedRequest& request, Hold& hold, Index index) {
  Amount amount = request.amount_or_credit_limit;
  if (request.operation == card::Operation::kAdjust) {
    const Amount remaining = std::min(amount - std::min(amount, hold.captured), hold.remaining);
    return {kOk, std::exchange(hold.remaining, remaining) - remaining, index};
  }
  const bool is_post = request.operation == card::Operation::kPost;
  if ((request.flags & card::kForce) == 0) {
    const Balance balance = read_account(request.account_id).available + (is_post ? Balance(hold.remaining) : 0);
    const auto funds = static_cast<Amount>(std::max<Balance>(balance, 0));
    if (amount > funds && (funds == 0 || (request.flags & card::kPartial) == 0)) return {kInsufficientFunds, 0, index};
    amount = std::min(amount, funds);
  }
  if (is_post) {
    move_funds(request, static_cast<Balance>(amount));
    hold.captured += amount;
    hold.remaining -= (request.flags & card::kFinal) != 0 ? hold.remaining : std::min(hold.remaining, amount);
  } else {
    const std::int64_t start_s =
        std::max<std::int64_t>((time_ns_ + kSecond - 1) / kSecond, request.origin_time_or_version);
    hold.deadline_s = std::max(hold.deadline_s, start_s + static_cast<std::int64_t>(request.argument));
    hold.remaining += amount;
  }
  return {kOk, amount, index};
}

void CardModel::move_funds(const card::EncodedRequest& post, Balance amount) {
  get_account(post.account_id).posted -= amount;
  get_account(post.argument).posted += amount;
}

// Deletes the hold if `hold.remaining` is 0.
void CardModel::store_hold(card::Id id, Hold hold) {
  const std::uint64_t key = get_hold_key(id);
  const Hold* previous = holds_.find_value(key);
  const bool was_open = previous != nullptr;
  if (was_open && hold.remaining != 0 && (hold.position < kFirstPackedPosition || hold.captured == 0)) {
    get_account(hold.account_id).held -= previous->remaining;
    deadlines_.erase({previous->deadline_s, previous->position});
  } else {
    if (was_open) remove_hold(key);
    if (hold.remaining == 0) return;
    hold.position = take_position(id, hold, !was_open);
  }
  get_account(hold.account_id).held += hold.remaining;
  deadlines_[{hold.deadline_s, hold.position}] = key;
  holds_[key] = hold;
}

std::size_t CardModel::take_position(card::Id id, const Hold& hold, bool may_pack) {
  const std::size_t partition = compute_partition(id, get_account(hold.account_id).rank);
  auto& [used_count, freed_positions] = partitions_[partition];
  if (may_pack && !freed_positions.empty()) {
    const std::size_t position = freed_positions.back();
    freed_positions.pop_back();
    return position;
  }
  if (may_pack && used_count * kPartitionCount < options_.max_packed_holds) {
    const std::size_t offset = used_count++;
    return kFirstPackedPosition + ((offset / 16 * kPartitionCount + partition) * 16) + (offset % 16);
  }
  hold_keys_.push_back(get_hold_key(id));
  return hold_keys_.size() - 1;
}

void CardModel::remove_hold(std::uint64_t key) {
  const Hold hold = holds_[key];
  holds_.erase_key(key);
  get_account(hold.account_id).held -= hold.remaining;
  deadlines_.erase({hold.deadline_s, hold.position});
  if (hold.position >= kFirstPackedPosition) {
    partitions_[hold.position / 16 % kPartitionCount].freed_positions.push_back(hold.position);
    return;
  }
  if (const std::uint64_t last_key = hold_keys_.back(); last_key != key) {
    Hold& last = holds_[hold_keys_[hold.position] = last_key];
    deadlines_.erase({last.deadline_s, std::exchange(last.position, hold.position)});
    deadlines_[{last.deadline_s, last.position}] = last_key;
  }
  hold_keys_.pop_back();
}

}  // namespace flatlog::bench
