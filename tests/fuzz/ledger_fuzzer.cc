// Sends arbitrary commands of all versions to a small ledger, and loads edited snapshots into it. Every state must
// reload, which checks that the balances sum to 0 and that `held` is the sum of the open holds.
#include "base/bytes.h"
#include "unit/ledger/test_card_ledger.h"

namespace flatlog::ledger::card {
namespace {

constexpr std::size_t kStepBytes = 10;
using Step = std::array<std::uint8_t, kStepBytes>;

// Mostly small, so that ids repeat, and otherwise near a limit.
std::uint64_t expand_value(std::uint8_t byte) {
  return byte < 224 ? byte % 4 : (std::uint64_t{1} << (byte % 2 == 0 ? 63 : 62)) - (byte % 8 / 2);
}

void send_request(TestCardLedger& ledger, const Step& step, std::uint32_t time_s) {
  EncodedRequest request{.operation = static_cast<Operation>(step[0] % 16),
                         .flags = static_cast<std::uint8_t>(step[1] % 32),
                         .currency = static_cast<Currency>(step[1] / 128),
                         .origin_time_or_version = step[2] < 16 ? step[2] : time_s + step[2] - 128,
                         .account_id = expand_value(step[3]),
                         .hold_id = {expand_value(step[4])},
                         .amount_or_credit_limit = expand_value(step[5]),
                         .id = {expand_value(step[6]), expand_value(step[7])},
                         .argument = expand_value(step[8])};
  ledger.apply_command(get_bytes(request));
  ledger.execute_query(get_bytes(request));
  std::ignore = ledger.get_machine().get_query_deadline(get_bytes(request));
}

void load_edited_snapshot(TestCardLedger& ledger, const Step& step) {
  const std::vector<std::byte> original = ledger.save_snapshot();
  ledger.load_snapshot(original);
  CHECK(ledger.save_snapshot() == original);
  std::vector<std::byte> edited = original;
  constexpr std::size_t kHeaderBytes = 24;  // The version and two times, which the log determines.
  edited[kHeaderBytes + (step[1] + 256U * step[2]) % (edited.size() - kHeaderBytes)] ^= std::byte{step[3]};
  try {
    ledger.load_snapshot(edited);
  } catch (const Error&) {
    ledger.load_snapshot(original);
  }
}

void fuzz_ledger(Bytes input) {
  TestCardLedger ledger({{"max_accounts", 4}, {"max_holds", 3}, {"max_card_records", 8}, {"id_retention_s", 3}});
  std::uint32_t offset_s = 0;
  for (; input.size() >= kStepBytes; input = input.subspan(kStepBytes)) {
    const auto step = load_struct<Step>(input);
    offset_s += step[9] == 255 ? kBatchRetentionS / 2 : step[9] / 128;
    ledger.set_time(offset_s * kSecond);
    if (step[0] % 16 == 15) {
      load_edited_snapshot(ledger, step);
    } else {
      send_request(ledger, step, kStartTimeS + offset_s);
    }
  }
  ledger.load_snapshot(ledger.save_snapshot());
}

}  // namespace
}  // namespace flatlog::ledger::card

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  flatlog::ledger::card::fuzz_ledger(std::as_bytes(std::span(data, size)));
  return 0;
}
