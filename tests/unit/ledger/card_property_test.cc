#include <gmock/gmock.h>

#include <set>

#include "base/random.h"
#include "card_model.h"
#include "ledger/page_pool.h"
#include "test_card_ledger.h"

namespace flatlog::ledger::card {
namespace {

constexpr AccountId kAccountCount = 4;

// Sends one random history to the model and to two ledgers. The second has reserved more, and is often reloaded.
class RandomHistory {
 public:
  RandomHistory(std::uint64_t seed, bool has_packed_holds)
      : random_(seed),
        has_large_amounts_(seed % 3 == 0),
        has_packed_holds_(has_packed_holds),
        has_lag_(seed % 7 >= 5),
        hold_id_count_(seed % 4 == 0 ? 60 : 4),
        exact_({{"max_accounts", kAccountCount - seed % 2},
                {"max_holds", 1000},
                {"max_card_records", seed % 5 == 0 ? 600 : draw_number(1, 40)},
                {"max_packed_holds", has_packed_holds ? draw_number(1, 65'536 * (seed % 4 == 0 ? 20 : 3)) : 0},
                {"id_retention_s", draw_number(1, 30)},
                {"default_hold_timeout_ms", draw_number(1, 100'000)}}),
        oversized_({{"max_holds", 2000}, {"max_card_records", 10'000}, {"max_packed_holds", 3'000'000}}),
        settings_(exact_.get_machine().get_local_settings()),
        model_(settings_) {
    settings_.parameters[5] /= seed % 3 + 1;  // change_settings raises it.
    apply_settings();
  }

  void run_step(std::set<ResultCode>& seen_codes) {
    advance_time();
    if (has_chance(12)) return apply_old_command();
    const Request request = has_chance(8) ? draw_set_account() : draw_message();
    ASSERT_STREQ(get_request_error(request), nullptr);
    const Result result = exact_.execute_request(request);
    ASSERT_EQ(result, model_.apply_command(request, exact_.get_last_index()));
    ASSERT_EQ(result, oversized_.execute_request(request));
    seen_codes.insert(result.code);
    check_state();
    if (has_chance(has_packed_holds_ ? 1000 : 40)) reload_snapshot();
    if (has_chance(100)) change_settings();
    if (has_lag_ && has_chance(40)) change_lag();
  }

  [[nodiscard]] const CardModel& get_model() const { return model_; }

 private:
  std::uint64_t draw_number(std::uint64_t minimum, std::uint64_t maximum) {
    return draw_uniform(random_, minimum, maximum);
  }
  bool has_chance(std::uint64_t denominator) { return draw_number(1, denominator) == 1; }
  Amount draw_amount() {
    if (has_packed_holds_ && has_chance(30)) return (1 << 30) - draw_number(0, 20);
    if (!has_large_amounts_ || has_chance(2)) return draw_number(0, 20);
    return kMaxBalance / draw_number(1, 3) - draw_number(0, 20);
  }
  Currency draw_currency() { return has_chance(12) ? 0 : 840; }

  void advance_time() {
    if (has_chance(3)) offset_ns_ += static_cast<Nanoseconds>(draw_number(0, 4)) * kSecond / 4;
    if (has_chance(150)) offset_ns_ += has_chance(6) ? 250LL * 86'400 * kSecond : 70 * kSecond;
    exact_.set_time(offset_ns_);
    oversized_.set_time(offset_ns_);
    model_.advance_time(kStartTimeNs + offset_ns_);
  }

  void apply_old_command() {
    const AccountId account_id = draw_number(1, kAccountCount);
    // With one timeout, the deadlines are distinct.
    const ledger::Request request = has_chance(2) ? make_deposit(account_id, draw_amount())
                                                  : make_hold(account_id, ++last_old_hold_id_, draw_amount(), 20'000);
    const ledger::Result result = exact_.apply_request(request);
    ASSERT_EQ(result.code, model_.apply_old_command(request));
    ASSERT_EQ(result, oversized_.apply_request(request));
  }

  Request draw_set_account() {
    const AccountId account_id = draw_number(1, kAccountCount);
    return {.operation = Operation::kSetAccount,
            .account_id = account_id,
            .currency = draw_currency(),
            .version = model_.get_account(account_id).version + (has_chance(4) ? 0 : 1),
            .credit_limit = has_chance(2) ? 0 : draw_amount(),
            .status = static_cast<AccountStatus>(has_chance(4) ? draw_number(1, 2) : 0)};
  }

  Request draw_message() {
    if (!messages_.empty() && has_chance(4)) return draw_repeat();
    const auto operation = static_cast<Operation>(draw_number(8, 10));
    const bool is_post = operation == Operation::kPost;
    Request request{
        .operation = operation,
        .id = {.high = has_chance(10) ? 1 : random_()},
        .origin_time_s = static_cast<std::uint32_t>(kStartTimeS + offset_ns_ / kSecond),
        .account_id = draw_number(1, kAccountCount),
        .hold_id = {has_chance(5) ? last_old_hold_id_ + 1 - draw_number(0, 1) : draw_number(1, hold_id_count_)},
        .amount = draw_amount(),
        .currency = draw_currency(),
        .timeout_s = static_cast<std::uint32_t>(is_post || has_chance(2) ? 0 : draw_number(1, 200))};
    if (has_packed_holds_) vary_hold(request);
    if (has_lag_ && !has_chance(4)) request.origin_time_s += static_cast<std::uint32_t>(lag_ns_ / kSecond);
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
      request.id = {.high = draw_number(1, has_packed_holds_ ? 12 : 3)};
      request.id.low = std::max(model_.get_batch(request.id).next_row, 1U) + (has_chance(8) ? 1 : 0);
    }
    messages_.push_back(request);
    if (has_chance(20)) add_reverse_flag(request);
    return request;
  }

  // Selects each kind of id, mostly in two partitions, and the limits of a packed row's times.
  void vary_hold(Request& request) {
    if (request.timeout_s != 0 && has_chance(15)) request.timeout_s = (1 << 22) - draw_uniform(random_, 0U, 3U);
    const std::uint64_t number = request.hold_id.low;
    if (has_chance(8)) return;
    // Times 5 and 6 have the same low 52 bits.
    const Nanoseconds period_ns = 250LL * 86'400 * kSecond;
    const std::array<Nanoseconds, 7> offsets_ns{
        0, 0, 1, 86'500 * kSecond, (100 - 50 * 86'400) * kSecond, 7 - (1LL << 52), 7};
    const Nanoseconds time_ns = kStartTimeNs + offset_ns_ / period_ns * period_ns + offsets_ns.at(number % 7);
    const std::array<Id, 4> ids{Id{number << 16 | 1, number % 3 << 22}, Id{number << 56, ~(number % 3)},
                                make_time_ordered_id(time_ns, (number / 7 + 1) << 16), Id{~number, ~number}};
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
    return request;
  }
  Request draw_previous_message() {
    const std::size_t max_age = has_chance(8) ? messages_.size() : std::min<std::size_t>(messages_.size(), 8);
    return messages_[messages_.size() - draw_number(1, max_age)];
  }
  static void add_reverse_flag(Request& request) {
    if (request.operation != Operation::kAdjust && !request.has_flag(kBatch)) request.flags |= kReverse;
  }

  void check_state() {
    for (AccountId id = 1; id <= kAccountCount; ++id) ASSERT_EQ(exact_.get_account(id), model_.get_account(id));
    ASSERT_EQ(exact_.get_record_count(), model_.get_record_count());
    ASSERT_EQ(exact_.get_machine().get_extra_occupancy(), model_.get_packed_count());
    std::map<Currency, CardModel::Integer> sums;
    visit_accounts(exact_.get_machine(),
                   [&](const AccountRecord& account) { sums[account.currency] += account.posted; });
    for (const auto& [currency, posted] : get_external_balances(exact_.get_machine())) sums[currency] += posted;
    for (const auto& [currency, sum] : sums) ASSERT_TRUE(sum == 0) << "currency=" << currency;
    if (messages_.empty()) return;
    const Request message = draw_previous_message();
    ASSERT_EQ(exact_.get_card_hold(message.account_id, message.hold_id), model_.get_hold(message));
    ASSERT_EQ(exact_.get_outcome(message.origin_time_s, message.id), model_.get_outcome(message));
    ASSERT_EQ(exact_.get_batch(message.id), model_.get_batch(message.id));
  }

  void reload_snapshot() {
    const std::vector<std::byte> snapshot = exact_.save_snapshot();
    ASSERT_TRUE(snapshot == oversized_.save_snapshot());
    oversized_.load_snapshot(snapshot);
    ASSERT_EQ(oversized_.get_machine().get_next_deadline(), exact_.get_machine().get_next_deadline());
  }

  void change_settings() {
    settings_.parameters[5] = exact_.get_machine().get_local_settings().parameters[5];
    settings_.parameters[2] = draw_number(1, 30);
    apply_settings();
  }
  void change_lag() {
    lag_ns_ = static_cast<Nanoseconds>(draw_number(0, 2) * draw_number(0, 200'000)) * kMillisecond;
    exact_.get_machine().apply_wall_clock_lag(lag_ns_);
    oversized_.get_machine().apply_wall_clock_lag(lag_ns_);
    model_.apply_lag(lag_ns_);
  }
  void apply_settings() {
    exact_.get_machine().apply_settings(settings_);
    oversized_.get_machine().apply_settings(settings_);
    model_.apply_settings(settings_);
  }

  Random random_;
  bool has_large_amounts_;
  bool has_packed_holds_;
  bool has_lag_;
  std::uint64_t hold_id_count_;
  TestCardLedger exact_;
  TestCardLedger oversized_;
  StateMachineSettings settings_;
  CardModel model_;
  Nanoseconds offset_ns_ = 0;
  Nanoseconds lag_ns_ = 0;
  std::uint64_t last_old_hold_id_ = 1;
  std::vector<Request> messages_;
};

TEST(CardPropertyTest, AgreesWithTheModelWhateverTheReservedCapacityAndReloads) {
  std::set<ResultCode> seen_codes;
  for (std::uint64_t seed = 0; seed < 120; ++seed) {
    RandomHistory history(seed, false);
    for (int step = 0; step < 800; ++step) {
      history.run_step(seen_codes);
      ASSERT_FALSE(HasFailure()) << "seed=" << seed << " step=" << step;
    }
  }
  EXPECT_EQ(seen_codes.size(), 18) << "every code of a valid card command";
}

// FLATLOG_SEED_COUNT lengthens the test.
TEST(CardPropertyTest, AgreesWithTheModelWithPackedHolds) {
  const char* seed_count = std::getenv("FLATLOG_SEED_COUNT");  // NOLINT(concurrency-mt-unsafe)
  std::set<ResultCode> seen_codes;
  std::set<std::string> seen_rules;
  for (std::uint64_t seed = 0; seed < std::stoull(seed_count != nullptr ? seed_count : "20"); ++seed) {
    RandomHistory history(seed, true);
    for (int step = 0; step < 2000; ++step) {
      history.run_step(seen_codes);
      ASSERT_FALSE(HasFailure()) << "seed=" << seed << " step=" << step;
    }
    for (const auto& [rule, count] : history.get_model().rule_counts) seen_rules.insert(rule);
  }
  EXPECT_THAT(seen_rules,
              testing::IsSupersetOf({"full partition", "move to a record", "new hold", "no space for advice",
                                     "no space for new batch", "no space for reduction", "no space for request",
                                     "reversal without funds"}));
}

// The model's searches are too slow for tables of many pages, so this checks them against a map of open holds.
TEST(CardPropertyTest, HoldsAndOutcomesExchangePagesUpToTheCapacity) {
  constexpr std::uint64_t kCapacity = 5 * kPageRowCount - 1;
  std::map<std::uint64_t, Nanoseconds> deadlines_ns;  // By hold id.
  Nanoseconds last_expiry_ns = 0;
  const StateMachineOptions options{{"max_card_records", kCapacity}, {"id_retention_s", 1}};
  TestCardLedger ledger(options, 3, make_observed_type([&](const Expiry& expiry) {
                          EXPECT_EQ(expiry.hold.deadline_ns, deadlines_ns.at(expiry.hold.hold_id.low));
                          EXPECT_GE(expiry.hold.deadline_ns, std::exchange(last_expiry_ns, expiry.hold.deadline_ns));
                          deadlines_ns.erase(expiry.hold.hold_id.low);
                        }));
  ledger.execute_request({.operation = Operation::kSetAccount, .account_id = 1, .version = 1});
  Random random(1);
  std::uint64_t id = 0;
  for (std::uint32_t time_s = 0; time_s < 36; ++time_s) {
    ledger.set_time(time_s * kSecond);
    const bool is_opening = time_s % 18 < 12;
    for (int count = 0; count < (is_opening ? 4000 : 12'000); ++count) {
      Request request{.operation = Operation::kAdjust,
                      .flags = kForce,
                      .id = {++id},
                      .origin_time_s = kStartTimeS + time_s,
                      .account_id = 1,
                      .hold_id = {id},
                      .amount = is_opening ? 1U : 0U,
                      .timeout_s = draw_uniform(random, 1U, 15U)};
      const auto open_hold = deadlines_ns.upper_bound(random() % id);
      const bool is_closing =
          count % 8 == 0 && open_hold != deadlines_ns.end() && open_hold->second > kStartTimeNs + time_s * kSecond;
      if (is_closing) std::tie(request.hold_id.low, request.amount) = std::pair(open_hold->first, 0);
      // Reversals fill the table further than other advices.
      if (!is_closing && !is_opening)
        std::tie(request.operation, request.flags) = std::pair(Operation::kHold, kReverse);
      const Result result = ledger.execute_request(request);
      if (is_closing) {
        ASSERT_EQ(result.applied_amount, 1);
        deadlines_ns.erase(request.hold_id.low);
      } else if (result.hold_remaining != 0) {
        deadlines_ns[id] = kStartTimeNs + (time_s + request.timeout_s) * kSecond;
      }
      ASSERT_EQ(result.held, deadlines_ns.size());
    }
    if (time_s % 18 == 17) {
      EXPECT_EQ(ledger.get_record_count(), kCapacity);
    }
    if (time_s == 24) ledger.load_snapshot(ledger.save_snapshot());
  }
  ledger.set_time(1000 * kSecond);
  while (ledger.get_machine().get_next_deadline() != kNoDeadline) ledger.apply_no_op();
  EXPECT_EQ(ledger.get_record_count(), 0);
  EXPECT_TRUE(deadlines_ns.empty());
}

}  // namespace
}  // namespace flatlog::ledger::card
