// Random card commands on few accounts and holds, so that every rule applies often.
#pragma once

#include <vector>

#include "base/random.h"
#include "support/card_model.h"

namespace flatlog::ledger::card {

struct CardGeneratorOptions {
  bool has_large_amounts = false;
  bool has_packed_holds = false;
  std::uint64_t hold_id_count = 4;
  std::uint64_t max_timeout_s = 200;
  std::uint64_t max_old_hold_count = 1000;
};

class CardGenerator {
 public:
  static constexpr AccountId kAccountCount = 4;

  // `model` supplies the accounts' versions and ranks, and the batches' next rows. It may be behind the commands.
  CardGenerator(Random& random, CardModel& model, const CardGeneratorOptions& options)
      : random_(random), model_(model), options_(options) {}

  // A deposit or a hold of version 2.
  ledger::Request draw_old_command() {
    const AccountId account_id = draw_number(1, kAccountCount);
    if (has_chance(2) || last_old_hold_id_ >= options_.max_old_hold_count)
      return make_deposit({}, account_id, draw_amount());
    // With one timeout, the deadlines are distinct.
    return make_hold({++last_old_hold_id_}, account_id, draw_amount(),
                     static_cast<std::uint32_t>(100 * options_.max_timeout_s));
  }

  Request draw_command(Nanoseconds time_ns, Nanoseconds lag_ns) {
    if (has_chance(8)) return draw_set_account();
    return has_messages() && has_chance(4) ? draw_repeat() : draw_message(time_ns, lag_ns);
  }

  [[nodiscard]] bool has_messages() const { return !messages_.empty(); }
  Request draw_previous_message() {
    const std::size_t max_age = has_chance(8) ? messages_.size() : std::min<std::size_t>(messages_.size(), 8);
    return messages_[messages_.size() - draw_number(1, max_age)];
  }

  bool has_chance(std::uint64_t denominator) { return draw_number(1, denominator) == 1; }

 private:
  std::uint64_t draw_number(std::uint64_t minimum, std::uint64_t maximum) {
    return draw_uniform(random_, minimum, maximum);
  }
  Amount draw_amount() {
    if (options_.has_packed_holds && has_chance(30)) return (1 << 30) - draw_number(0, 20);
    if (!options_.has_large_amounts || has_chance(2)) return draw_number(0, 20);
    return kMaxBalance / draw_number(1, 3) - draw_number(0, 20);
  }
  Currency draw_currency() { return has_chance(12) ? 0 : 840; }

  Request draw_set_account() {
    const AccountId account_id = draw_number(1, kAccountCount);
    const std::uint32_t version = model_.get_account(account_id).version;
    return {.operation = Operation::kSetAccount,
            .account_id = account_id,
            .currency = draw_currency(),
            .version = version + (has_chance(4) ? 0 : 1),
            .credit_limit = has_chance(2) ? 0 : draw_amount(),
            .status = static_cast<AccountStatus>(has_chance(4) ? draw_number(1, 2) : 0),
            .expected_next_version =
                model_.version >= 4 && has_chance(4) ? draw_uniform(random_, version, version + 1) : 0};
  }

  Request draw_message(Nanoseconds time_ns, Nanoseconds lag_ns) {
    const auto operation = static_cast<Operation>(draw_number(8, 10));
    const bool is_post = operation == Operation::kPost;
    Request request{
        .operation = operation,
        .id = {.high = has_chance(10) ? 1 : random_()},
        .origin_time_s = static_cast<std::uint32_t>(time_ns / kSecond),
        .account_id = draw_number(1, kAccountCount),
        .hold_id = {has_chance(5) ? last_old_hold_id_ + 1 - draw_number(0, 1) : draw_number(1, options_.hold_id_count)},
        .amount = draw_amount(),
        .currency = draw_currency(),
        .timeout_s = static_cast<std::uint32_t>(is_post || has_chance(2) ? 0 : draw_number(1, options_.max_timeout_s))};
    if (options_.has_packed_holds) vary_hold(request, time_ns);
    if (lag_ns != 0 && !has_chance(4)) request.origin_time_s += static_cast<std::uint32_t>(lag_ns / kSecond);
    if (has_chance(20)) request.origin_time_s += static_cast<std::uint32_t>(draw_number(0, 100)) - 35;
    if (has_chance(2)) {
      request.flags = kForce;
    } else if (operation != Operation::kAdjust && has_chance(3)) {
      request.flags = kPartial;
    }
    if (is_post) {
      request.counterparty_id = (request.account_id + draw_number(0, kAccountCount - 2)) % kAccountCount + 1;
      if (has_chance(3)) request.flags |= kFinal;
      if (has_chance(4)) request.hold_id = {};
    }
    if (has_chance(6)) {
      request.flags |= kBatch;
      request.id = {.high = draw_number(1, options_.has_packed_holds ? 12 : 3)};
      request.id.low = std::max(model_.get_batch(request.id).next_row, 1U) + (has_chance(8) ? 1 : 0);
    }
    messages_.push_back(request);
    if (has_chance(20)) add_reverse_flag(request);
    return request;
  }

  // Selects each kind of id, mostly in two partitions, and the limits of a packed row's times.
  void vary_hold(Request& request, Nanoseconds time_ns) {
    if (request.timeout_s != 0 && has_chance(15)) request.timeout_s = (1 << 22) - draw_uniform(random_, 0U, 3U);
    const std::uint64_t number = request.hold_id.low;
    if (has_chance(8)) return;
    // Times 5 and 6 have the same low 52 bits.
    const Nanoseconds period_ns = 250LL * 86'400 * kSecond;
    const std::array<Nanoseconds, 7> offsets_ns{
        0, 0, 1, 86'500 * kSecond, (100 - 50 * 86'400) * kSecond, 7 - (1LL << 52), 7};
    if (time_ns >= id_time_ns_ + period_ns) id_time_ns_ = time_ns;
    const Nanoseconds id_time_ns = id_time_ns_ + offsets_ns.at(number % 7);
    const std::array<Id, 4> ids{Id{number << 16 | 1, number % 3 << 22}, Id{number << 56, ~(number % 3)},
                                make_time_ordered_id(id_time_ns, (number / 7 + 1) << 16), Id{~number, ~number}};
    const std::size_t kind = (number + request.account_id) % ids.size();
    request.hold_id = ids.at(kind);
    const std::uint64_t partition = model_.find_hold_partition(request).value_or(0);
    const unsigned shift = kind == 1 ? 40 : 0;
    const auto low_bits = static_cast<std::uint16_t>((request.hold_id.low >> shift) - partition - number / 7 % 2);
    request.hold_id.low = (request.hold_id.low & ~(0xFFFFULL << shift)) | std::uint64_t{low_bits} << shift;
  }

  Request draw_repeat() {
    Request request = draw_previous_message();
    if (has_chance(2)) add_reverse_flag(request);
    if (has_chance(5) && !request.has_flag(kPartial)) request.flags ^= kForce;
    return request;
  }

  static void add_reverse_flag(Request& request) {
    if (request.operation != Operation::kAdjust && !request.has_flag(kBatch)) request.flags |= kReverse;
  }

  Random& random_;
  CardModel& model_;
  CardGeneratorOptions options_;
  std::uint64_t last_old_hold_id_ = 1;
  Nanoseconds id_time_ns_ = 0;  // It changes rarely, so that time-ordered hold ids repeat.
  std::vector<Request> messages_;
};

}  // namespace flatlog::ledger::card
