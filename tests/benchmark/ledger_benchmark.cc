// Times the ledger's state machine by itself: commands, expiry and snapshots. Every result is checked.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <ctime>
#include <sstream>
#include <vector>

#include "base/arena.h"
#include "base/bytes.h"
#include "base/random.h"
#include "flatlog/ledger_card.h"

namespace flatlog::ledger {
namespace {

using Command = card::EncodedRequest;  // A command of version 2 takes the first 40 bytes.

constexpr Nanoseconds kStartTimeNs = 1'800'000'000 * kSecond;
constexpr Nanoseconds kCommandIntervalNs = kSecond / 300'000;
constexpr std::size_t kAcquirerCount = 100;

struct Options {
  bool uses_version_2 = false;
  std::uint64_t account_count = 1'000'000;
  std::uint64_t hold_count = 1'000'000;
  std::uint64_t retention_s = 5;
  std::uint64_t command_count = 6'000'000;
  std::size_t group_size = 32;
  std::uint64_t fill_percent = 80;
};

// Processor time, which leaves out preemption.
template <typename Function>
double measure_ns(Function function) {
  const std::clock_t start = std::clock();
  function();
  return static_cast<double>(std::clock() - start) * 1e9 / CLOCKS_PER_SEC;
}

class MemorySnapshot final : public SnapshotOutput, public SnapshotInput {
 public:
  void write_bytes(Bytes bytes) override {
    stream_.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  }
  void read_bytes(MutableBytes bytes) override {
    stream_.read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes));
  }
  [[nodiscard]] double get_size_bytes() { return static_cast<double>(stream_.tellp()); }

 private:
  std::stringstream stream_;
};

class Benchmark {
 public:
  explicit Benchmark(const Options& options) : options_(options) {
    const std::uint64_t id_count = (options.retention_s + 1) * 300'000;
    const std::uint64_t record_count = (options.hold_count + id_count) * 100 / options.fill_percent;
    arena_.request_huge_pages();
    machine_ =
        get_ledger_type().create({{"max_accounts", options.account_count + kAcquirerCount},
                                  {"max_holds", 1},
                                  {"max_early_releases", 1},
                                  {"reserved_time_ordered_holds", options.uses_version_2 ? options.hold_count + 1 : 1},
                                  {"max_remembered_ids", options.uses_version_2 ? id_count / 2 : 1},
                                  {"max_card_records", options.uses_version_2 ? 1 : record_count},
                                  {"id_retention_s", options.retention_s}},
                                 arena_);
    arena_.commit_memory();
    machine_->apply_version(3);
    machine_->apply_settings(machine_->get_local_settings());
  }

  void run_phases() {
    time_commands(options_.account_count + kAcquirerCount,
                  [&](AccountId id) { return pad_request(make_deposit({}, id, kMaxBalance / 2)); });
    holds_.resize(options_.hold_count);
    time_commands(holds_.size(), [&](std::size_t position) { return open_hold(holds_[position]); });
    // Each pair of commands captures a random hold and opens one in its place.
    std::size_t position = 0;
    const auto make_command = [&](std::size_t count) {
      if (count % 2 == 0) position = random_() % holds_.size();
      return count % 2 == 0 ? capture_hold(holds_[position]) : open_hold(holds_[position]);
    };
    time_commands(2 * options_.retention_s * 300'000, make_command);
    const double command_ns = time_commands(options_.command_count / 2 * 2, make_command);

    MemorySnapshot snapshot;
    const double save_ns = measure_ns([&] { machine_->save_snapshot(snapshot); });
    const double load_ns = measure_ns([&] { machine_->load_snapshot(snapshot); });
    const double expiry_ns = measure_ns([&] {
      while (machine_->get_next_deadline() != kNoDeadline) machine_->advance_time(2 * kStartTimeNs);
    });
    fmt::print("command_ns={:.0f} expiry_ns={:.0f} memory_mb={} snapshot_mb={:.0f} save_s={:.2f} load_s={:.2f}\n",
               command_ns, expiry_ns / static_cast<double>(holds_.size()), arena_.get_used_bytes() / 1'000'000,
               snapshot.get_size_bytes() / 1e6, save_ns / 1e9, load_ns / 1e9);
  }

 private:
  struct Hold {
    HoldId id;
    AccountId account_id = 0;
  };

  static Command pad_request(const Request& request) { return load_extended_struct<Command>(get_bytes(request)); }

  // The rank of an account is log-uniform, which is a Zipf distribution with exponent 1.
  AccountId draw_account() {
    const double exponent = std::generate_canonical<double, 53>(random_);
    const auto rank = static_cast<AccountId>(std::pow(static_cast<double>(options_.account_count), exponent));
    return kAcquirerCount + rank * 2'654'435'761 % options_.account_count;
  }

  Command open_hold(Hold& hold) {
    hold = {.id = {random_(), random_()}, .account_id = draw_account()};
    const auto timeout_s = draw_uniform<std::uint32_t>(random_, 86'400, 7 * 86'400);
    if (!options_.uses_version_2)
      return make_message({.operation = card::Operation::kHold, .timeout_s = timeout_s}, hold);
    hold.id = make_time_ordered_id(++last_id_time_ns_, random_() % 2000);
    return pad_request(make_hold(hold.id, hold.account_id, 2500, timeout_s * 1000));
  }

  Command capture_hold(const Hold& hold) {
    if (options_.uses_version_2) return pad_request(make_settle(hold.id, hold.account_id, 2500));
    return make_message(
        {.operation = card::Operation::kPost, .flags = card::kForce, .counterparty_id = random_() % kAcquirerCount},
        hold);
  }

  Command make_message(card::Request request, const Hold& hold) {
    request.id = {random_(), random_()};
    request.origin_time_s = static_cast<std::uint32_t>(context_.timestamp_ns / kSecond);
    request.account_id = hold.account_id;
    request.hold_id = hold.id;
    request.amount = 2500;
    return card::encode_request(request);
  }

  // Returns the mean time per command. The commands of a chunk are generated before it is timed.
  template <typename Generator>
  double time_commands(std::size_t command_count, Generator make_command) {
    constexpr std::size_t kChunkSize = 4096;
    std::vector<Command> commands(kChunkSize);
    std::vector<Bytes> views;
    double total_ns = 0;
    for (std::size_t count = 0; count < command_count;) {
      for (views.clear(); views.size() < kChunkSize && count < command_count; ++count) {
        views.push_back(view_bytes(commands[views.size()] = make_command(count)));
      }
      total_ns += measure_ns([&] { apply_commands(views); });
    }
    return total_ns / static_cast<double>(command_count);
  }

  void apply_commands(std::span<const Bytes> commands) {
    std::array<std::byte, kMaxResultBytes> result{};
    while (!commands.empty()) {
      const std::span<const Bytes> group = commands.first(std::min(options_.group_size, commands.size()));
      machine_->prefetch_commands(group);
      for (const Bytes command : group) {
        ++context_.index;
        context_.timestamp_ns += kCommandIntervalNs;
        machine_->advance_time(context_.timestamp_ns);
        machine_->apply_command(context_, command, result);
        CHECK(static_cast<ResultCode>(result[0]) == ResultCode::kOk);
      }
      commands = commands.subspan(group.size());
    }
  }

  Options options_;
  Arena arena_;
  std::unique_ptr<StateMachine> machine_;
  CommandContext context_{.timestamp_ns = kStartTimeNs};
  Nanoseconds last_id_time_ns_ = kStartTimeNs;
  Random random_{1};
  std::vector<Hold> holds_;
};

}  // namespace
}  // namespace flatlog::ledger

int main(int argument_count, char** arguments) {
  flatlog::ledger::Options options;
  CLI::App app("Time the ledger's state machine at 300,000 commands per second of log time");
  app.add_flag("--version-2", options.uses_version_2, "Send hold and settle of version 2, instead of card commands");
  app.add_option("--accounts", options.account_count)->check(CLI::PositiveNumber);
  app.add_option("--holds", options.hold_count, "Open holds")->check(CLI::PositiveNumber);
  app.add_option("--retention-s", options.retention_s, "For how long ids are remembered")->check(CLI::PositiveNumber);
  app.add_option("--commands", options.command_count)->check(CLI::Range(2, 2'000'000'000));
  app.add_option("--group-size", options.group_size, "Commands per prefetch")->check(CLI::Range(1, 64));
  app.add_option("--fill-percent", options.fill_percent, "Of max_card_records")->check(CLI::Range(1, 99));
  CLI11_PARSE(app, argument_count, arguments);
  flatlog::ledger::Benchmark(options).run_phases();
}
