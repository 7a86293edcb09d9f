// Formats replica 1 with a ledger of any size, much faster than a client could fill it. scripts/measure_recovery.py
// uses it.
#include <CLI/CLI.hpp>
#include <chrono>
#include <cmath>

#include "base/random.h"
#include "flatlog/ledger_card.h"
#include "protocol/state_machine_id.h"
#include "provision/format_replica.h"
#include "stream/local_state.h"

namespace flatlog::ledger {
namespace {

constexpr Nanoseconds kCommandIntervalNs = kMicrosecond;
constexpr std::uint64_t kSourceCount = 2000;

struct Options {
  std::filesystem::path config_path;
  std::uint64_t account_count = 0;
  std::uint64_t hold_count = 0;
  std::uint64_t expiring_count = 0;
  std::int64_t expiry_time_s = 0;
  std::string commands = "card";
};

class StateGenerator {
 public:
  explicit StateGenerator(const Options& options)
      : options_(options), config_(load_config(options.config_path)), local_(config_, get_ledger_type()) {
    local_.arena.request_huge_pages();
    local_.arena.commit_memory();
    const Nanoseconds now_ns = std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
    time_ns_ = now_ns - static_cast<Nanoseconds>(options.account_count + options.hold_count) * kCommandIntervalNs;
  }

  void generate_replica() {
    ReplicatedState& state = local_.state;
    ClusterSettings settings = state.get_local_settings();
    settings.state_machine_id = encode_state_machine_id(settings.state_machine_id, get_ledger_type().max_version);
    state.apply_entry({{.index = 1, .term = 1, .type = EntryType::kSettings}, view_bytes(settings)});
    apply_commands(options_.account_count, [](AccountId id) { return pad_request(make_deposit({}, id, 1ULL << 50)); });
    apply_commands(options_.hold_count, [this](std::uint64_t number) { return create_hold(number); });
    state.apply_entry({{.index = 2, .term = 1, .timestamp_ns = time_ns_, .type = EntryType::kNoOp}, {}});
    state.replace_membership(config_.get_founding_membership());
    format_replica(config_, 1, InitialSnapshot{state.get_applied_id(), [&](SnapshotOutput& output) {
                                                 state.save_snapshot(output);
                                               }});
  }

 private:
  using Command = card::EncodedRequest;

  static Command pad_request(const Request& request) { return load_extended_struct<Command>(get_bytes(request)); }

  // The rank of an account is log-uniform, which is a Zipf distribution with exponent 1.
  Command create_hold(std::uint64_t number) {
    const double rank = std::pow(options_.account_count, std::generate_canonical<double, 53>(random_));
    const AccountId account_id = static_cast<AccountId>(rank) * 2'654'435'761 % options_.account_count;
    const bool expires = options_.expiring_count != 0 && number % (options_.hold_count / options_.expiring_count) == 0;
    const auto timeout_s = expires ? static_cast<std::uint32_t>(options_.expiry_time_s - time_ns_ / kSecond)
                                   : draw_uniform<std::uint32_t>(random_, 86'400, 7 * 86'400);
    const Amount amount = random_() % 50'000 + 1;
    const HoldId id = options_.commands == "card" ? HoldId{random_(), random_()}
                                                  : make_time_ordered_id(time_ns_, random_() % kSourceCount);
    if (options_.commands == "version_2") return pad_request(make_hold(id, account_id, amount, timeout_s * 1000));
    card::Request request{.operation = card::Operation::kHold, .timeout_s = timeout_s};
    request.id = {random_(), random_()};
    request.origin_time_s = static_cast<std::uint32_t>(time_ns_ / kSecond);
    request.account_id = account_id;
    request.hold_id = id;
    request.amount = amount;
    return card::encode_request(request);
  }

  // The commands bypass the session table, so the state machine is called directly.
  template <typename Generator>
  void apply_commands(std::uint64_t command_count, Generator create_command) {
    auto& machine = const_cast<StateMachine&>(local_.state.get_state_machine());  // NOLINT(*-const-cast)
    std::array<Command, ReplicatedState::kPrefetchGroupSize> commands{};
    std::array<std::byte, kMaxResultBytes> result{};
    std::vector<Bytes> group;
    for (std::uint64_t number = 0; number < command_count;) {
      for (group.clear(); group.size() < commands.size() && number < command_count; time_ns_ += kCommandIntervalNs) {
        group.push_back(view_bytes(commands[group.size()] = create_command(number++)));
      }
      machine.prefetch_commands(group);
      for (const Bytes command : group) {
        machine.advance_time(time_ns_);
        machine.apply_command({.index = 1, .timestamp_ns = time_ns_}, command, result);
        CHECK(static_cast<ResultCode>(result[0]) == ResultCode::kOk);
      }
    }
  }

  Options options_;
  Config config_;
  LocalState local_;
  Random random_{1};
  Nanoseconds time_ns_ = 0;
};

}  // namespace
}  // namespace flatlog::ledger

int main(int argument_count, char** arguments) try {
  flatlog::ledger::Options options;
  CLI::App app("Formats replica 1 of a new cluster with a generated ledger");
  app.add_option("--config", options.config_path)->required();
  app.add_option("--accounts", options.account_count)->required()->check(CLI::PositiveNumber);
  app.add_option("--holds", options.hold_count)->required();
  app.add_option("--expiring", options.expiring_count, "About this many of the holds expire at --expiry-time-s");
  app.add_option("--expiry-time-s", options.expiry_time_s, "Since the Unix epoch");
  app.add_option("--commands", options.commands)->check(CLI::IsMember({"card", "card_time_ordered", "version_2"}));
  CLI11_PARSE(app, argument_count, arguments);
  options.expiring_count = std::min(options.expiring_count, options.hold_count);
  flatlog::ledger::StateGenerator(options).generate_replica();
} catch (const std::exception& error) {
  fmt::print(stderr, "state_generator: {}\n", error.what());
  return 1;
}
