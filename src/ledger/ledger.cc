#include "flatlog/ledger.h"

#include <algorithm>
#include <string>

#include "base/check.h"
#include "ledger/held_sum.h"
#include "ledger/ledger_machine.h"
#include "ledger/snapshot_columns.h"

namespace flatlog::ledger {
namespace {

constexpr std::uint64_t kMaxTableSize = 500'000'000;
constexpr std::uint64_t kMinDefaultCardRecordCount = 2'000'000;
constexpr std::uint64_t kMaxDuration = std::numeric_limits<std::uint32_t>::max();
constexpr std::string_view kWrongHeldCause = "an account's held amount is not the sum of its open holds";
static_assert(3 * kMaxTableSize < HashIndex::kMaxCapacityFor32Bits);

std::uint64_t get_option(const StateMachineOptions& options, const std::string& key, std::uint64_t minimum,
                         std::uint64_t maximum) {
  const std::uint64_t value = options.contains(key) ? options.at(key) : get_ledger_type().default_options.at(key);
  if (value < minimum || value > maximum) {
    throw_error("ledger.{}={} is out of range; use a value from {} to {}", key, value, minimum, maximum);
  }
  return value;
}

StateMachineSettings read_options(const StateMachineOptions& options) {
  const std::uint64_t max_holds = get_option(options, "max_holds", 1, kMaxTableSize);
  // 0 selects max_holds, up to `automatic_limit`.
  const auto get_derived_option = [&](const std::string& key, std::uint64_t automatic_limit) {
    const std::uint64_t value = get_option(options, key, 0, kMaxTableSize / 2);
    return value != 0 ? value : std::min(max_holds, automatic_limit);
  };
  const std::uint64_t reserved_holds = get_derived_option("reserved_time_ordered_holds", 1'000'000);
  const std::uint64_t max_card_records = get_option(options, "max_card_records", 0, card::CardTable::kMaxCapacity);
  return {.capacities = {get_option(options, "max_accounts", 1, AccountTable::kMaxCapacity), max_holds,
                         get_option(options, "max_early_releases", 1, kMaxTableSize), reserved_holds,
                         get_derived_option("max_remembered_ids", 2'000'000),
                         max_card_records != 0 ? max_card_records
                                               : std::max(max_holds + reserved_holds, kMinDefaultCardRecordCount)},
          .parameters = {get_option(options, "closed_hold_retention_ms", 1, kMaxDuration),
                         get_option(options, "default_hold_timeout_ms", 1, kMaxDuration),
                         get_option(options, "id_retention_s", 1, kMaxDuration), 0, 0,
                         get_option(options, "max_packed_holds", 0, card::PackedTable::kMaxCapacity)}};
}

const Ledger& get_ledger(const StateMachine& machine) {
  const auto* ledger = dynamic_cast<const Ledger*>(&machine);
  if (ledger == nullptr) throw Error("the state machine is not the ledger, so it has no accounts or holds");
  return *ledger;
}

std::vector<std::string> get_result_names() {
  std::vector<std::string> names(kResultCodeCount);
  for (std::size_t code = 0; code < names.size(); ++code) names[code] = get_name(static_cast<ResultCode>(code));
  return names;
}

}  // namespace

Ledger::Ledger(const StateMachineSettings& local_settings, ExpiryObserver expiry_observer,
               std::pmr::memory_resource& memory)
    : TableStateMachine(memory),
      local_settings_(local_settings),
      accounts_(Settings(local_settings).max_accounts, get_tables()),
      holds_(Settings(local_settings).hold_capacities, get_tables()),
      expiry_observer_(std::move(expiry_observer)),
      cards_(Settings(local_settings), get_tables(), settings_, version_, now_ns_, accounts_, holds_,
             expiry_observer_) {
  get_tables().add_value(version_);
  get_tables().add_value(now_ns_);
  get_tables().add_value(last_hold_start_ns_);
}

void Ledger::apply_settings(const StateMachineSettings& settings) {
  settings_ = Settings(settings);
  CHECK_LE(settings_.max_accounts, Settings(local_settings_).max_accounts);
  CHECK_LE(settings_.max_card_records, Settings(local_settings_).max_card_records);
  holds_.set_limits(settings_.hold_capacities);
  cards_.apply_settings();
}

void Ledger::apply_version(StateMachineVersion version) {
  CHECK_GE(version, 1);
  CHECK_LE(version, kMaxVersion);
  version_ = version;
}

// Time-ordered holds can use both max_holds and their reserve, so the total is divided in proportion to the two
// capacities. Both tables then approach their capacity as the holds approach a decline.
std::array<std::uint64_t, 6> Ledger::get_occupancy() const {
  const std::size_t total_count = holds_.get_permanent_count() + holds_.get_forgettable_open_count();
  const HoldCapacities& capacities = settings_.hold_capacities;
  const std::size_t total_capacity =
      std::max<std::size_t>(capacities.max_holds + capacities.reserved_time_ordered_holds, 1);
  const std::size_t hold_count =
      std::max(holds_.get_permanent_count(), total_count * capacities.max_holds / total_capacity);
  return {accounts_.get_account_count(),    hold_count,
          holds_.get_early_release_count(), total_count - hold_count,
          holds_.get_remembered_count(),    cards_.get_record_count()};
}

// The format's number is the version in force, so that members that lack a later version can install a snapshot.
void Ledger::save_view(SnapshotView& view, SnapshotOutput& output) const {
  // These three release rows that would otherwise collect before-images until the scan reaches them.
  const SourceTable::SavedSources sources(view, holds_.get_sources());
  const card::CardTable::SavedLayout card_layout = cards_.read_layout(view);
  holds_.release_unused_rows(view);

  const StateMachineVersion version = view.read_value(version_);
  write_integer(output, version);
  write_integer(output, static_cast<std::uint64_t>(view.read_value(now_ns_)));
  write_integer(output, static_cast<std::uint64_t>(view.read_value(last_hold_start_ns_)));
  HeldSum held_sum;
  accounts_.save_snapshot(view, output, version, held_sum);
  holds_.save_snapshot(view, output, version, sources, held_sum);
  if (version >= 3) cards_.save_snapshot(view, output, card_layout, held_sum);
  if (!held_sum.is_balanced()) throw_corrupt_memory(kWrongHeldCause);
}

void Ledger::load_snapshot(SnapshotInput& input) {
  const std::uint64_t version = read_integer(input, "version", std::numeric_limits<std::uint64_t>::max());
  if (version != version_) {
    throw_error("the ledger snapshot has version={}, but version={} is in force at its index", version, version_);
  }
  now_ns_ = static_cast<Nanoseconds>(read_integer(input, "timestamp_ns", kNoDeadline));
  last_hold_start_ns_ = static_cast<Nanoseconds>(read_integer(input, "last_hold_start_ns", kNoDeadline));
  HeldSum held_sum;
  accounts_.load_snapshot(input, version_, settings_.max_accounts, held_sum);
  holds_.load_snapshot(input, version_, accounts_.get_account_count(), held_sum);
  if (version_ >= 3) {
    cards_.load_snapshot(input, held_sum);
    if (!held_sum.is_balanced()) throw_invalid_snapshot(kWrongHeldCause);
  } else {
    cards_.clear_state();
    holds_.restore_held_amounts(input, accounts_);
  }
}

StateMachineType make_observed_type(std::function<void(const Expiry&)> observer) {
  return {.name = "ledger",
          .default_options = {{"max_accounts", 1'000'000},
                              {"max_holds", 2'000'000},
                              {"max_early_releases", 100'000},
                              {"reserved_time_ordered_holds", 0},
                              {"max_remembered_ids", 0},
                              {"max_card_records", 0},
                              {"max_packed_holds", 0},
                              {"id_retention_s", kDefaultIdRetentionS},
                              {"closed_hold_retention_ms", 10 * 60 * 1000},
                              {"default_hold_timeout_ms", 7 * 24 * 60 * 60 * 1000}},
          .capacity_names = {"max_accounts", "max_holds", "max_early_releases", "reserved_time_ordered_holds",
                             "max_remembered_ids", "max_card_records"},
          .create =
              [observer = std::move(observer)](const StateMachineOptions& options, std::pmr::memory_resource& memory) {
                return std::make_unique<Ledger>(read_options(options), observer, memory);
              },
          .max_version = Ledger::kMaxVersion,
          .result_names = get_result_names(),
          .parameter_names = {"closed_hold_retention_ms", "default_hold_timeout_ms", "id_retention_s", "", "",
                              "max_packed_holds"},
          .get_required_role = card::get_required_role,
          .has_extra_capacity = true};
}

void visit_accounts(const StateMachine& machine, const std::function<void(const AccountRecord&)>& visitor) {
  for (const Account& account : get_ledger(machine).get_accounts().get_accounts())
    visitor(make_account_record(account));
}

void visit_open_holds(const StateMachine& machine, const std::function<void(const HoldRecord&)>& visitor) {
  const Ledger& ledger = get_ledger(machine);
  for (HoldSlot slot = 0; slot < ledger.get_open_hold_count(); ++slot) visitor(ledger.get_open_hold(slot));
  const card::CardLedger& cards = ledger.get_cards();
  cards.visit_holds([&](const card::HoldRow& hold) { visitor(cards.make_hold_record(hold)); });
}

std::vector<ExternalBalance> card::get_external_balances(const StateMachine& machine) {
  return get_ledger(machine).get_accounts().get_external_balances();
}

}  // namespace flatlog::ledger

const flatlog::StateMachineType& flatlog::get_ledger_type() {
  // Never destroyed, because a reader's thread may use it during the exit.
  static const auto* const type = new StateMachineType(ledger::make_observed_type({}));
  return *type;
}
