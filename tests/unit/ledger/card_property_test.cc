#include <gmock/gmock.h>

#include <set>

#include "base/random.h"
#include "ledger/page_pool.h"
#include "support/card_generator.h"
#include "test_card_ledger.h"

namespace flatlog::ledger::card {
namespace {

constexpr AccountId kAccountCount = CardGenerator::kAccountCount;

StateMachineVersion get_first_version(std::uint64_t seed) { return seed % 11 < 4 ? 3 : 4; }

// Sends one random history to the model and to two ledgers. The second has reserved more, and is often reloaded.
class RandomHistory {
 public:
  RandomHistory(std::uint64_t seed, bool has_packed_holds)
      : random_(seed),
        has_packed_holds_(has_packed_holds),
        has_lag_(seed % 7 >= 5),
        has_roles_(seed % 13 >= 4),
        exact_({{"max_accounts", kAccountCount - seed % 2},
                {"max_holds", 1000},
                {"max_card_records", seed % 5 == 0 ? 600 : draw_number(1, 40)},
                {"max_packed_holds", has_packed_holds ? draw_number(1, 65'536 * (seed % 4 == 0 ? 20 : 3)) : 0},
                {"id_retention_s", draw_number(1, 30)},
                {"default_hold_timeout_ms", draw_number(1, 100'000)}},
               get_first_version(seed)),
        oversized_({{"max_holds", 2000}, {"max_card_records", 10'000}, {"max_packed_holds", 3'000'000}},
                   get_first_version(seed)),
        settings_(exact_.get_machine().get_local_settings()),
        model_(settings_),
        generator_(random_, model_,
                   {.has_large_amounts = seed % 3 == 0,
                    .has_packed_holds = has_packed_holds,
                    .hold_id_count = seed % 4 == 0 ? 60U : 4U}) {
    model_.version = get_first_version(seed);
    settings_.parameters[5] /= seed % 3 + 1;  // change_settings raises it.
    apply_settings();
  }

  void run_step(std::set<ResultCode>& seen_codes) {
    advance_time();
    if (has_chance(12)) return apply_old_command();
    const Request request = generator_.draw_command(kStartTimeNs + offset_ns_, lag_ns_);
    ASSERT_STREQ(get_request_error(request), nullptr);
    select_sender(view_bytes(encode_request(request)));
    const Result result = exact_.execute_request(request);
    ASSERT_EQ(result, model_.apply_command(request, exact_.get_last_index()));
    ASSERT_EQ(result, oversized_.execute_request(request));
    seen_codes.insert(result.code);
    check_state();
    if (has_chance(has_packed_holds_ ? 1000 : 40)) reload_snapshot();
    if (has_chance(100)) change_settings();
    if (model_.version == 3 && has_chance(400)) raise_version();
    if (has_lag_ && has_chance(40)) change_lag();
  }

  [[nodiscard]] const CardModel& get_model() const { return model_; }

 private:
  std::uint64_t draw_number(std::uint64_t minimum, std::uint64_t maximum) {
    return draw_uniform(random_, minimum, maximum);
  }
  bool has_chance(std::uint64_t denominator) { return generator_.has_chance(denominator); }

  void advance_time() {
    if (has_chance(3)) offset_ns_ += static_cast<Nanoseconds>(draw_number(0, 4)) * kSecond / 4;
    if (has_chance(150)) offset_ns_ += has_chance(6) ? 250LL * 86'400 * kSecond : 70 * kSecond;
    exact_.set_time(offset_ns_);
    oversized_.set_time(offset_ns_);
    model_.advance_time(kStartTimeNs + offset_ns_);
  }

  // It draws no random number, so that a seed gives the same commands with and without roles.
  void select_sender(Bytes command) {
    model_.is_restricted =
        has_roles_ && get_required_role(command) != Role::kClearing && exact_.get_last_index() % 4 != 0;
    exact_.set_restricted(model_.is_restricted);
    oversized_.set_restricted(model_.is_restricted);
  }

  void apply_old_command() {
    const ledger::Request request = generator_.draw_old_command();
    select_sender(view_bytes(request));
    const ledger::Result result = exact_.apply_request(request);
    ASSERT_EQ(result.code, model_.apply_old_command(request));
    ASSERT_EQ(result, oversized_.apply_request(request));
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
    if (!generator_.has_messages()) return;
    const Request message = generator_.draw_previous_message();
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

  void raise_version() {
    model_.version = 4;
    const std::uint64_t secret = random_();
    exact_.raise_version(4, secret);
    oversized_.raise_version(4, secret);
    apply_settings();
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
  bool has_packed_holds_;
  bool has_lag_;
  bool has_roles_;
  TestCardLedger exact_;
  TestCardLedger oversized_;
  StateMachineSettings settings_;
  CardModel model_;
  CardGenerator generator_;
  Nanoseconds offset_ns_ = 0;
  Nanoseconds lag_ns_ = 0;
};

TEST(CardPropertyTest, AgreesWithTheModelWhateverTheReservedCapacityAndReloads) {
  std::set<ResultCode> seen_codes;
  std::set<std::string> seen_rules;
  for (std::uint64_t seed = 0; seed < 120; ++seed) {
    RandomHistory history(seed, false);
    for (int step = 0; step < 800; ++step) {
      history.run_step(seen_codes);
      ASSERT_FALSE(HasFailure()) << "seed=" << seed << " step=" << step;
    }
    for (const auto& [rule, count] : history.get_model().rule_counts) seen_rules.insert(rule);
  }
  EXPECT_THAT(seen_rules, testing::IsSupersetOf({"deleted deferred outcome", "replaced outcome",
                                                 "reversal without force", "reversal with an overdraft"}));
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
