#include "events/ledger_publisher.h"

#include <gmock/gmock.h>

#include "events/event_block.h"
#include "unit/ledger/test_card_ledger.h"

namespace flatlog::events {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

// Collects each event as its key, a space and its JSON.
class PublishedLedger final : public EventOutput {
 public:
  explicit PublishedLedger(StateMachineVersion version) : ledger_({}, version, publisher_->get_type()) {}

  template <typename Request>
  std::vector<std::string> apply_command(const Request& request, Nanoseconds time_ns = 0) {
    const Bytes command = get_bytes(request);
    ledger_.set_time(time_ns);
    publisher_->prepare_command(ledger_.get_machine(), command);
    const Bytes result = ledger_.apply_command(command);
    publisher_->publish_entry(ledger_.get_machine(), {.is_command = true, .command = command, .result = result}, *this);
    return std::exchange(lines_, {});
  }

  void publish_event(Bytes key, Bytes value) override {
    publisher_->format_value({.key = key, .value = value}, lines_.emplace_back(view_as_text(key)).append(" "));
  }

 private:
  std::unique_ptr<EventPublisher> publisher_ = create_ledger_publisher();
  ledger::card::TestCardLedger ledger_;
  std::vector<std::string> lines_;
};

auto has_effect(int posted_change, int held_change, int posted, int held) {
  return AllOf(
      StartsWith("5 {"),
      HasSubstr(fmt::format(R"("effect":{{"account":5,"posted_change":{},"held_change":{},"posted":{},"held":{},)",
                            posted_change, held_change, posted, held)));
}

TEST(LedgerPublisherTest, SettleWithoutAnAccountGetsThatOfItsHoldInEveryVersion) {
  for (const StateMachineVersion version : {1, 2, 3}) {
    PublishedLedger published(version);
    EXPECT_THAT(published.apply_command(ledger::make_deposit(5, 100)), ElementsAre(has_effect(100, 0, 100, 0)));
    EXPECT_THAT(published.apply_command(ledger::make_hold(5, 9, 60)), ElementsAre(has_effect(0, 60, 100, 60)));
    EXPECT_THAT(published.apply_command(ledger::make_settle(9, 25)), ElementsAre(has_effect(-25, -60, 75, 0)));
    EXPECT_THAT(published.apply_command(ledger::make_settle(9, 25)), ElementsAre(StartsWith(" {")));
  }
}

TEST(LedgerPublisherTest, ExpiryInTheEntryOfACommandIsCountedOnce) {
  PublishedLedger published(3);
  published.apply_command(ledger::make_deposit(5, 100));
  published.apply_command(ledger::make_hold(5, 9, 60, 1));
  EXPECT_THAT(
      published.apply_command(ledger::make_hold(5, 10, 7), kSecond),
      ElementsAre(AllOf(HasSubstr(R"("operation":"expiry")"), has_effect(0, -60, 100, 0)), has_effect(0, 7, 100, 7)));
}

}  // namespace
}  // namespace flatlog::events
