#include "events/ledger_publisher.h"

#include "events/event_json.h"
#include "flatlog/ledger_card.h"
#include "ledger/ledger_machine.h"

namespace flatlog::events {
namespace {

namespace card = ledger::card;
using ledger::AccountId;
using ledger::Balance;

enum class EventKind : std::uint8_t { kCommand = 1, kCounterparty = 2, kExpiry = 3 };

struct Balances {
  Balance posted = 0;
  Balance held = 0;
  Balance available = 0;
};

// Followed by an ExpiryBody, or by the result and the command.
struct LedgerHeader {
  EventOrigin origin;
  AccountId account_id = 0;
  Balance posted_change = 0;
  Balance held_change = 0;
  Balances balances;
  EventKind kind{};
  std::uint8_t has_account_id = 0;
  std::uint16_t has_balances = 0;
  std::uint32_t result_size_bytes = 0;
};

struct ExpiryBody {
  ledger::HoldId hold_id;
  Nanoseconds deadline_ns = 0;
  ledger::Amount captured = 0;
  std::uint64_t is_card_hold = 0;
};

// What a command names. A malformed command names nothing.
struct CommandKeys : LookupKeys {
  bool closes_version_2_hold = false;
};

CommandKeys decode_keys(Bytes command) {
  using ledger::Operation;
  CommandKeys keys;
  if (const auto request = ledger::decode_request(command); request && request->operation <= Operation::kSettle) {
    keys.closes_version_2_hold = request->operation >= Operation::kRelease;
    if (!keys.closes_version_2_hold || request->account_id != 0) keys.account_id = request->account_id;
    (request->operation == Operation::kDeposit ? keys.id : keys.hold_id) = request->hold_id;
  } else if (const auto message = card::decode_request(command); message && is_command(message->operation)) {
    keys = {{message->account_id, message->id, message->hold_id}};
    if (message->operation == card::Operation::kPost) keys.counterparty_id = message->counterparty_id;
  }
  return keys;
}

// The publisher's type creates only ledgers. Reading the table costs a third of a query.
const ledger::AccountTable& get_accounts(const StateMachine& machine) {
  return static_cast<const ledger::Ledger&>(machine).get_accounts();
}

Balances get_balances(const ledger::Account& account) {
  return {account.posted, static_cast<Balance>(account.held), get_available_balance(account)};
}

std::optional<AccountId> query_open_hold_account(const StateMachine& machine, ledger::HoldId hold_id) {
  std::array<std::byte, kMaxResultBytes> buffer;
  const ledger::Request query{.operation = ledger::Operation::kGetHold, .hold_id = hold_id};
  const auto hold = ledger::decode_hold_details(Bytes(buffer).first(machine.execute_query(get_bytes(query), buffer)));
  if (!hold || hold->state != ledger::HoldState::kOpen) return std::nullopt;
  return AccountId{hold->account_id};
}

ledger::Expiry decode_expiry(const LedgerHeader& header, const ExpiryBody& body) {
  const Balances& balances = header.balances;
  return {.hold = {body.hold_id, header.account_id, static_cast<ledger::Amount>(-header.held_change), body.deadline_ns,
                   body.captured, body.is_card_hold != 0},
          .held = static_cast<ledger::Amount>(balances.held),
          .posted = balances.posted,
          .credit_limit = static_cast<ledger::Amount>(balances.available - (balances.posted - balances.held))};
}

void append_effect(fmt::memory_buffer& output, const LedgerHeader& header) {
  if (header.has_balances == 0) return;
  output.append(std::string_view(R"(,"effect":)"));
  const std::size_t start = output.size();
  append_json_field(output, "account", header.account_id);
  output[start] = '{';
  append_json_field(output, "posted_change", header.posted_change);
  append_json_field(output, "held_change", header.held_change);
  append_json_field(output, "posted", header.balances.posted);
  append_json_field(output, "held", header.balances.held);
  append_json_field(output, "available", header.balances.available);
  output.push_back('}');
}

class LedgerPublisher final : public EventPublisher {
 public:
  LedgerPublisher()
      : type_(ledger::make_observed_type([this](const ledger::Expiry& expiry) { expiries_.push_back(expiry); })) {}

  [[nodiscard]] const StateMachineType& get_type() const override { return type_; }

  void prepare_command(const StateMachine& machine, Bytes command) override {
    CommandKeys keys = decode_keys(command);
    if (keys.closes_version_2_hold && !keys.account_id)
      keys.account_id = query_open_hold_account(machine, keys.hold_id);
    read_party(get_accounts(machine), keys.account_id, account_);
    read_party(get_accounts(machine), keys.counterparty_id, counterparty_);
  }

  void publish_entry(const StateMachine& machine, const AppliedEntry& entry, EventOutput& output) override {
    for (const ledger::Expiry& expiry : expiries_) publish_expiry(expiry, entry, output);
    expiries_.clear();
    if (!entry.is_command) return;
    publish_command(machine, account_, EventKind::kCommand, entry, output);
    if (counterparty_.id) publish_command(machine, counterparty_, EventKind::kCounterparty, entry, output);
  }

  void format_value(const Event& event, std::string& output) const override {
    const auto header = load_struct<LedgerHeader>(event.value);
    const Bytes body = event.value.subspan(sizeof(header));
    const CommandContext context = header.origin.make_context(event);
    append_event_json(event, header.origin.submitter, output, [&](fmt::memory_buffer& buffer) {
      if (header.kind == EventKind::kExpiry) {
        append_expiry(buffer, context, header.origin.checksum, decode_expiry(header, load_struct<ExpiryBody>(body)));
      } else {
        const Bytes command = body.subspan(header.result_size_bytes);
        append_command_start(buffer, context, header.origin.checksum);
        append_payload(buffer, command, true);
        append_result(buffer, command, body.first(header.result_size_bytes));
        if (header.kind == EventKind::kCounterparty) buffer.append(std::string_view(R"(,"is_counterparty":true)"));
      }
      append_effect(buffer, header);
    });
  }

 private:
  // An account of the present command.
  struct Party {
    std::optional<AccountId> id;
    ledger::AccountSlot slot = ledger::kNoAccount;  // Before the command, which may create the account.
    Balances previous;                              // After the expiries that have been published.
  };

  static void read_party(const ledger::AccountTable& accounts, const std::optional<AccountId>& id, Party& party) {
    party.id.reset();
    party.slot = id ? accounts.find_account(party.id.emplace(*id)) : ledger::kNoAccount;
    party.previous = party.slot != ledger::kNoAccount ? get_balances(accounts.get_account(party.slot)) : Balances{};
  }

  void publish_expiry(const ledger::Expiry& expiry, const AppliedEntry& entry, EventOutput& output) {
    const ledger::HoldRecord& hold = expiry.hold;
    const LedgerHeader header{
        .origin = {entry.checksum},
        .account_id = hold.account_id,
        .held_change = -static_cast<Balance>(hold.amount),
        .balances = {expiry.posted, static_cast<Balance>(expiry.held), get_available_balance(expiry)},
        .kind = EventKind::kExpiry,
        .has_account_id = 1,
        .has_balances = 1};
    const ExpiryBody body{hold.hold_id, hold.deadline_ns, hold.captured, hold.is_card_hold ? 1U : 0U};
    publish_parts(output, hold.account_id, {view_bytes(header), view_bytes(body)});
    for (Party* party : {&account_, &counterparty_}) {
      if (party->id == hold.account_id) party->previous = header.balances;
    }
  }

  static void publish_command(const StateMachine& machine, const Party& party, EventKind kind,
                              const AppliedEntry& entry, EventOutput& output) {
    LedgerHeader header{.origin = EventOrigin::from_entry(entry),
                        .account_id = party.id.value_or(0),
                        .kind = kind,
                        .has_account_id = static_cast<std::uint8_t>(party.id.has_value()),
                        .result_size_bytes = static_cast<std::uint32_t>(entry.result.size())};
    const ledger::AccountTable& accounts = get_accounts(machine);
    const ledger::AccountSlot slot =
        party.id && party.slot == ledger::kNoAccount ? accounts.find_account(*party.id) : party.slot;
    if (slot != ledger::kNoAccount) {
      header.balances = get_balances(accounts.get_account(slot));
      header.posted_change = header.balances.posted - party.previous.posted;
      header.held_change = header.balances.held - party.previous.held;
      header.has_balances = 1;
    }
    publish_parts(output, party.id, {view_bytes(header), entry.result, entry.command});
  }

  std::vector<ledger::Expiry> expiries_;  // Of the entry that is being applied.
  StateMachineType type_;
  Party account_;
  Party counterparty_;
};

}  // namespace

std::unique_ptr<EventPublisher> create_ledger_publisher() { return std::make_unique<LedgerPublisher>(); }

LookupKeys get_lookup_keys(const Event& event) {
  const auto header = load_struct<LedgerHeader>(event.value);
  const Bytes body = event.value.subspan(sizeof(header));
  LookupKeys keys;
  if (header.kind == EventKind::kExpiry) keys.hold_id = load_struct<ExpiryBody>(body).hold_id;
  if (header.kind == EventKind::kCommand) {
    const CommandKeys command_keys = decode_keys(body.subspan(header.result_size_bytes));
    keys = {.id = command_keys.id, .hold_id = command_keys.hold_id, .counterparty_id = command_keys.counterparty_id};
  }
  if (header.has_account_id != 0) keys.account_id = header.account_id;
  return keys;
}

}  // namespace flatlog::events
