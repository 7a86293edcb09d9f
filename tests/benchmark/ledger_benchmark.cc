// Times the ledger's state machine by itself: commands, expiry and snapshots. Every result is checked.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <ctime>
#include <sstream>
#include <vector>

#include "base/arena.h"
#include "base/bytes.h"
#include "base/random.h"
#include "hold_population.h"

namespace flatlog::ledger {
namespace {

using Command = card::EncodedRequest;  // A command of version 2 takes the first 40 bytes.

constexpr Nanoseconds kStartTimeNs = 1'800'000'000 * kSecond;
constexpr Nanoseconds kCommandIntervalNs = kSecond / 300'000;

struct Options {
  bool uses_version_2 = false;
  IdKind id_kind = IdKind::kDerived;
  bool skips_snapshot = false;
  bool is_restricted = false;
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
  explicit Benchmark(const Options& options)
      : options_(options),
        holds_(options.hold_count, options.account_count,
               options.uses_version_2 ? IdKind::kTimeOrdered : options.id_kind, kStartTimeNs),
        id_times_ns_(options.uses_version_2 ? options.hold_count : 0) {
    const std::uint64_t id_count = (options.retention_s + 1) * 300'000;
    const bool is_packed = !options.uses_version_2 && options.id_kind != IdKind::kArbitrary;
    // The holds of full partitions take records.
    const std::uint64_t used_count = options.hold_count / (is_packed ? 10 : 1) + id_count;
    const std::uint64_t record_count =
        std::max(used_count * 100 / options.fill_percent,
                 card::add_record_reserves(used_count, is_packed ? options.hold_count : 0));
    if (options.is_restricted) context_.withheld_roles = static_cast<std::uint8_t>(CommandRole::kClearing);
    arena_.request_huge_pages();
    machine_ =
        get_ledger_type().create({{"max_accounts", options.account_count + kAcquirerCount},
                                  {"max_holds", 1},
                                  {"max_early_releases", 1},
                                  {"reserved_time_ordered_holds", options.uses_version_2 ? options.hold_count + 1 : 1},
                                  {"max_remembered_ids", options.uses_version_2 ? id_count / 2 : 1},
                                  {"max_card_records", options.uses_version_2 ? 1 : record_count},
                                  {"max_packed_holds", is_packed ? options.hold_count * 100 / options.fill_percent : 0},
                                  {"id_retention_s", options.retention_s}},
                                 arena_);
    arena_.commit_memory();
    machine_->apply_version(get_ledger_type().max_version);
    machine_->apply_settings(machine_->get_local_settings());
  }

  void run_phases() {
    time_commands(options_.account_count + kAcquirerCount,
                  [&](AccountId id) { return pad_request(make_deposit({}, id, kMaxBalance / 2)); });
    time_commands(options_.hold_count, [&](std::size_t number) { return open_hold(number); });
    // A command captures a random hold, or opens the successor of a captured one. No branch predictor can tell which.
    constexpr std::size_t kMaxCapturedCount = 16;
    std::vector<std::size_t> captured_numbers;
    const auto make_command = [&](std::size_t /*count*/) {
      const std::size_t number = random_() % options_.hold_count;
      if (captured_numbers.size() <= random_() % kMaxCapturedCount &&
          std::ranges::count(captured_numbers, number) == 0) {
        return capture_hold(captured_numbers.emplace_back(number));
      }
      const std::size_t captured_number = captured_numbers.front();
      captured_numbers.erase(captured_numbers.begin());
      holds_.replace_hold(captured_number);
      return open_hold(captured_number);
    };
    time_commands(2 * options_.retention_s * 300'000, make_command);
    const double command_ns = time_commands(options_.command_count / 2 * 2, make_command);
    group_durations_ns_.reserve(options_.command_count / options_.group_size + 1);
    time_commands(options_.command_count / 2 * 2, make_command);
    std::ranges::sort(group_durations_ns_);
    const auto get_quantile_ns = [&](double quantile) {
      return group_durations_ns_[static_cast<std::size_t>(quantile * static_cast<double>(group_durations_ns_.size()))];
    };
    fmt::print("command_ns={:.0f} group_p50_ns={} group_p99_ns={} group_p99.99_ns={} memory_mb={} packed_count={} ",
               command_ns, get_quantile_ns(0.5), get_quantile_ns(0.99), get_quantile_ns(0.9999),
               arena_.get_used_bytes() / 1'000'000, machine_->get_extra_occupancy());
    if (!options_.skips_snapshot) time_snapshot();
    const std::uint64_t entry_count = std::min<std::uint64_t>(options_.hold_count / 4, 2'500'000);
    const double expiry_ns = measure_ns([&] {
      for (std::uint64_t count = 0; count < entry_count; ++count) machine_->advance_time(2 * kStartTimeNs);
    });
    fmt::print("expiry_ns={:.0f}\n", expiry_ns / static_cast<double>(4 * entry_count));
  }

 private:
  void time_snapshot() {
    MemorySnapshot snapshot;
    const double save_ns = measure_ns([&] { machine_->save_snapshot(snapshot); });
    const double load_ns = measure_ns([&] { machine_->load_snapshot(snapshot); });
    fmt::print("snapshot_mb={:.0f} save_s={:.2f} load_s={:.2f} ", snapshot.get_size_bytes() / 1e6, save_ns / 1e9,
               load_ns / 1e9);
  }

  static Command pad_request(const Request& request) { return load_extended_struct<Command>(get_bytes(request)); }

  [[nodiscard]] HoldId get_version_2_id(const card::Request& request, std::uint64_t number) const {
    return make_time_ordered_id(id_times_ns_[number], request.hold_id.low);
  }

  Command open_hold(std::uint64_t number) {
    const card::Request hold = holds_.make_hold(number);
    if (!options_.uses_version_2) return encode_message(hold);
    // An id must be later than the forgotten ones of its source.
    id_times_ns_[number] = ++last_id_time_ns_;
    return pad_request(make_hold(get_version_2_id(hold, number), hold.account_id, hold.amount, hold.timeout_s * 1000));
  }

  Command capture_hold(std::uint64_t number) {
    const card::Request capture = holds_.make_capture(number);
    if (!options_.uses_version_2) return encode_message(capture);
    return pad_request(make_settle(get_version_2_id(capture, number), capture.account_id, capture.amount));
  }

  Command encode_message(card::Request request) {
    request.id = {random_(), random_()};
    request.origin_time_s = static_cast<std::uint32_t>(context_.timestamp_ns / kSecond);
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
      const bool is_timed = group_durations_ns_.size() < group_durations_ns_.capacity();
      const auto start = is_timed ? std::chrono::steady_clock::now() : std::chrono::steady_clock::time_point();
      machine_->prefetch_commands(group);
      for (const Bytes command : group) {
        ++context_.index;
        context_.timestamp_ns += kCommandIntervalNs;
        machine_->advance_time(context_.timestamp_ns);
        machine_->apply_command(context_, command, result);
        CHECK(static_cast<ResultCode>(result[0]) == ResultCode::kOk);
      }
      if (is_timed) group_durations_ns_.push_back((std::chrono::steady_clock::now() - start).count());
      commands = commands.subspan(group.size());
    }
  }

  Options options_;
  HoldPopulation holds_;
  std::vector<Nanoseconds> id_times_ns_;  // Of the version 2 holds.
  Nanoseconds last_id_time_ns_ = kStartTimeNs;
  Arena arena_;
  std::unique_ptr<StateMachine> machine_;
  CommandContext context_{.timestamp_ns = kStartTimeNs};
  Random random_{1};
  std::vector<Nanoseconds> group_durations_ns_;  // Filled up to its capacity.
};

}  // namespace
}  // namespace flatlog::ledger

int main(int argument_count, char** arguments) {
  flatlog::ledger::Options options;
  CLI::App app("Time the ledger's state machine at 300,000 commands per second of log time");
  app.add_flag("--version-2", options.uses_version_2, "Send hold and settle of version 2, instead of card commands");
  flatlog::ledger::add_id_kind_option(app, options.id_kind);
  app.add_flag("--no-snapshot", options.skips_snapshot, "Skip the save and the load, which keep a snapshot in memory");
  app.add_flag("--restricted", options.is_restricted, "The sender lacks the role clearing");
  app.add_option("--accounts", options.account_count)->check(CLI::PositiveNumber);
  app.add_option("--holds", options.hold_count, "Open holds")->check(CLI::PositiveNumber);
  app.add_option("--retention-s", options.retention_s, "For how long ids are remembered")->check(CLI::PositiveNumber);
  app.add_option("--commands", options.command_count)->check(CLI::Range(2, 2'000'000'000));
  app.add_option("--group-size", options.group_size, "Commands per prefetch")->check(CLI::Range(1, 64));
  app.add_option("--fill-percent", options.fill_percent, "Of the card tables")->check(CLI::Range(1, 99));
  CLI11_PARSE(app, argument_count, arguments);
  flatlog::ledger::Benchmark(options).run_phases();
}
