#include <gmock/gmock.h>

#include <map>

#include "base/random.h"
#include "support/packed_model.h"
#include "test_card_ledger.h"

namespace flatlog::ledger::card {
namespace {

using enum ResultCode;

class PackedHoldTest : public testing::Test {
 protected:
  void create_ledger(const StateMachineOptions& options) {
    ledger.emplace(options, 3, make_observed_type([this](const Expiry& expiry) { expired.push_back(expiry.hold); }));
    for (const AccountId id : {1, 2}) {
      ledger->execute_request(
          {.operation = Operation::kSetAccount, .account_id = id, .version = 1, .credit_limit = kMaxBalance / 2});
    }
  }
  Request make_hold(Id hold_id, Amount amount, std::uint32_t timeout_s = 1000) {
    return {.operation = Operation::kHold,
            .id = {++last_id_},
            .origin_time_s = kStartTimeS,
            .account_id = 1,
            .hold_id = hold_id,
            .amount = amount,
            .timeout_s = timeout_s};
  }
  Request make_capture(Id hold_id, Amount amount) {
    Request request = make_hold(hold_id, amount, 0);
    std::tie(request.operation, request.flags, request.counterparty_id) = std::tuple(Operation::kPost, kForce, 2);
    return request;
  }
  std::uint64_t get_packed_count() { return ledger->get_machine().get_extra_occupancy(); }

  std::optional<TestCardLedger> ledger;
  std::vector<HoldRecord> expired;

 private:
  std::uint64_t last_id_ = 0;
};

TEST_F(PackedHoldTest, ABillionTakeLessThan24BytesEach) {
  const auto measure_bytes = [](std::uint64_t capacity) {
    Arena arena;
    get_ledger_type().create({{"max_packed_holds", capacity}}, arena);
    return arena.get_used_bytes();
  };
  EXPECT_LT(measure_bytes(1'000'000'000) - measure_bytes(0), 24'000'000'000);
}

TEST_F(PackedHoldTest, DerivedGeneratedAndNumericIdsArePackedAndRestored) {
  create_ledger({{"max_packed_holds", 1'000'000}});
  const std::vector<Id> ids{derive_id("payment"), make_time_ordered_id(kStartTimeNs - 1, kSourceMask),
                            Id{999'999'999'999'999}, Id{~0ULL, (1 << 24) - 1}, Id{~0ULL << 40, ~0ULL}};
  std::uint32_t timeout_s = 0;
  for (const Id id : ids) ledger->execute_request(make_hold(id, (1 << 30) - 1, timeout_s += 9 * 86'400));
  EXPECT_EQ(get_packed_count(), ids.size());
  ledger->load_snapshot(ledger->save_snapshot());
  ledger->set_time(200LL * 86'400 * kSecond);
  for (int count = 0; count < 2; ++count) ledger->apply_no_op();
  ASSERT_EQ(expired.size(), ids.size());
  for (std::size_t index = 0; index < ids.size(); ++index) {
    EXPECT_EQ(expired[index].hold_id, ids[index]);
    EXPECT_EQ(expired[index].amount, (1 << 30) - 1);
    EXPECT_EQ(expired[index].deadline_ns, kStartTimeNs + static_cast<Nanoseconds>(index + 1) * 9 * 86'400 * kSecond);
  }
}

// The random histories fill no bucket of the index. This one fills 40 partitions, and reuses their rows.
TEST_F(PackedHoldTest, FullPartitionsOverflowToRecordsAndExpireByAddress) {
  constexpr std::uint64_t kCapacity = 72 * 65'536;
  create_ledger({{"max_packed_holds", kCapacity}, {"max_card_records", 100'000}});
  Random random(1);
  PartitionModel partitions;
  struct ExpectedHold {
    std::uint32_t timeout_s;
    std::optional<std::uint64_t> address;
  };
  std::map<std::uint64_t, ExpectedHold> holds;
  for (int step = 0; step < 30'000; ++step) {
    const std::uint64_t partition = random() % 40 * 1680;
    const std::uint64_t number = random() << 16;
    if (const auto hold = holds.upper_bound(number); holds.size() > 3000 && hold != holds.end()) {
      ASSERT_TRUE(ledger->execute_request(make_capture({hold->first}, 1)).has_flag(kHoldWasOpen));
      if (hold->second.address) partitions.free_address(*hold->second.address);
      holds.erase(hold);
      continue;
    }
    const std::uint64_t id = number | static_cast<std::uint16_t>(partition - *find_partition(0, {number | 1}) + 1);
    ExpectedHold& hold = holds[id] = {.timeout_s = draw_uniform(random, 1U, 50U)};
    if (partitions.has_space(partition, kCapacity)) hold.address = partitions.take_address(partition);
    ASSERT_EQ(ledger->execute_request(make_hold({id}, 1, hold.timeout_s)).held, holds.size());
    if (step % 10'000 == 9000) ledger->load_snapshot(ledger->save_snapshot());
  }
  const auto packed_count =
      std::ranges::count_if(holds, [](const auto& hold) { return hold.second.address.has_value(); });
  EXPECT_EQ(get_packed_count(), packed_count);
  EXPECT_LT(packed_count, holds.size());
  ledger->set_time(50 * kSecond);
  while (ledger->get_account(1).held != 0) ledger->apply_no_op();
  ASSERT_EQ(expired.size(), holds.size());
  EXPECT_TRUE(std::ranges::is_sorted(expired, {}, [&](const HoldRecord& hold) {
    return std::pair(holds.at(hold.hold_id.low).timeout_s, holds.at(hold.hold_id.low).address);
  }));
}

// A snapshot that loads must be usable: all its holds expire, and free all that is held.
TEST_F(PackedHoldTest, AnEditedSnapshotIsRefusedOrConsistent) {
  create_ledger({{"max_packed_holds", 3 * 65'536}});
  const std::size_t empty_size_bytes = ledger->save_snapshot().size();
  std::vector<Id> ids;
  for (std::uint64_t number = 1 << 16; ids.size() < 3; number += 1 << 16) {
    ids.push_back({number | static_cast<std::uint16_t>(65'536 - *find_partition(0, {number | 1}))});
    ledger->execute_request(make_hold(ids.back(), 5));
  }
  ledger->execute_request(make_capture(ids[0], 5));
  const std::vector<std::byte> original = ledger->save_snapshot();
  ASSERT_GT(original.size(), empty_size_bytes);
  std::size_t refused_count = 0;
  // The last block has the rows of the last partition.
  for (std::size_t offset = original.size() - 100; offset < original.size(); offset += 3) {
    std::vector<std::byte> edited = original;
    edited[offset] ^= std::byte{1};
    try {
      ledger->load_snapshot(edited);
    } catch (const Error&) {
      ++refused_count;
      continue;
    }
    ledger->set_time(100LL * 86'400 * kSecond);
    ledger->apply_no_op();
    EXPECT_EQ(ledger->get_account(1).held, 0) << "offset=" << offset;
  }
  EXPECT_GT(refused_count, 20);
}

}  // namespace
}  // namespace flatlog::ledger::card
