// The three programs of scripts/measure_large_state.py. With equal options they agree on every hold.
#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <future>

#include "base/units.h"
#include "flatlog/client.h"
#include "flatlog/server.h"
#include "hold_population.h"
#include "os/cpu_set.h"

namespace flatlog::ledger {
namespace {

constexpr std::uint32_t kWindowSize = 16'384;
constexpr std::uint64_t kSampleInterval = 1024;  // verify_state reads this share of the accounts and holds.
constexpr std::size_t kThreadCount = 8;

struct Options {
  std::filesystem::path config_path;
  std::uint32_t replica_id = 1;
  IdKind id_kind = IdKind::kDerived;
  std::uint64_t account_count = 0;
  std::uint64_t hold_count = 0;
  std::uint64_t pair_count = 0;  // Each pair of commands captures a hold and opens its successor.
  std::uint64_t rate = 300'000;
  Nanoseconds start_time_s = 0;
};

Nanoseconds get_wall_ns() { return std::chrono::system_clock::now().time_since_epoch().count(); }
Nanoseconds get_monotonic_ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

class Benchmark {
 public:
  explicit Benchmark(const Options& options)
      : options_(options),
        holds_(options.hold_count, options.account_count, options.id_kind, options.start_time_s * kSecond) {
    CHECK_LE(options.pair_count, options.hold_count);
  }

  // Runs a replica whose state starts full. Sending the commands through the log would take several times as long.
  void serve_filled_state() const {
    StateMachineType type = get_ledger_type();
    type.create = [this](const StateMachineOptions& options, std::pmr::memory_resource& memory) {
      std::unique_ptr<StateMachine> machine = get_ledger_type().create(options, memory);
      machine->apply_version(get_ledger_type().max_version);
      machine->apply_settings(machine->get_local_settings());
      std::async(std::launch::async, [&] {
        set_thread_affinity(find_selectable_cpus());  // The replicas of a host share few background CPUs.
        fill_state(*machine);
      }).get();
      return machine;
    };
    run_server(options_.config_path, options_.replica_id, type);
  }

  // Latency counts from the time at which a command was due.
  void send_load() {
    Client client(options_.config_path);
    const std::unique_ptr<EventLoop> loop = client.create_event_loop();
    std::array<SessionHandle, 4> sessions;
    for (SessionHandle& session : sessions) session = loop->open_session({.window_size = kWindowSize});
    CHECK(loop->wait_until_ready(60 * kSecond));
    std::vector<Nanoseconds> latencies_ns(2 * options_.pair_count);
    const Nanoseconds start_ns = get_monotonic_ns();
    const auto get_due_ns = [&](std::uint64_t count) {
      return start_ns + static_cast<Nanoseconds>(count * kSecond / options_.rate);
    };
    for (std::uint64_t sent_count = 0, done_count = 0; done_count < latencies_ns.size();) {
      for (const Nanoseconds now_ns = get_monotonic_ns();
           sent_count < latencies_ns.size() && get_due_ns(sent_count) <= now_ns; ++sent_count) {
        const card::EncodedRequest request = make_load_command(sent_count);
        const RequestOptions options{.token = sent_count, .timeout_ns = kNoDeadline, .defers_send = true};
        if (!loop->submit_command(sessions.at(sent_count / 64 % 4), get_bytes(request), options).is_accepted()) break;
      }
      for (const Completion& completion : loop->poll(50 * kMicrosecond)) {
        const auto result = decode_completion<card::Result>(completion);
        const bool is_capture = completion.token % 2 == 0;
        CHECK(result.code == ResultCode::kOk && result.has_flag(card::kHoldWasOpen) == is_capture);
        CHECK_EQ(result.hold_remaining, is_capture ? 0 : result.applied_amount);
        latencies_ns[completion.token] = get_monotonic_ns() - get_due_ns(completion.token);
        ++done_count;
      }
    }
    const double rate =
        static_cast<double>(latencies_ns.size() * kSecond) / static_cast<double>(get_monotonic_ns() - start_ns);
    std::ranges::sort(latencies_ns);
    const auto get_latency_us = [&](std::size_t divisor) {
      return latencies_ns[latencies_ns.size() - 1 - latencies_ns.size() / divisor] / kMicrosecond;
    };
    fmt::print("rate={:.0f} p50_us={} p99_us={} p99.99_us={}\n", rate, get_latency_us(2), get_latency_us(100),
               get_latency_us(10'000));
  }

  // Compares a sample of the state after send_load with what the commands imply.
  void verify_state() {
    std::vector<Amount> debits(get_sampled_account_count());
    for (std::uint64_t pair = 0; pair < options_.pair_count; ++pair) {
      const card::Request capture = holds_.make_capture(get_pair_number(pair));
      add_sampled_amount(debits, capture);
      if (pair % kSampleInterval == 0) expect_hold(capture, 0);
      holds_.replace_hold(get_pair_number(pair));
    }
    for (std::uint64_t number = 0; number < options_.hold_count; number += kSampleInterval) {
      const card::Request hold = holds_.make_hold(number);
      expect_hold(hold, hold.amount);
    }
    const std::vector<Amount> held = sum_sampled_holds();
    for (std::size_t sample = 0; sample < held.size(); ++sample) {
      const card::Request query{.operation = card::Operation::kGetAccount,
                                .account_id = kAcquirerCount + sample * kSampleInterval};
      queries_.push_back({card::encode_request(query), held[sample], debits[sample]});
    }
    run_queries();
    fmt::print("verified_query_count={}\n", queries_.size());
  }

 private:
  struct Query {
    card::EncodedRequest request;
    Amount held = 0;  // By the account or the hold.
    Amount debit = 0;
  };

  template <typename ResultType>
  static ResultType decode_completion(const Completion& completion) {
    CHECK(completion.status == Status::kOk);
    return card::decode_result<ResultType>(completion.get_result()).value();
  }

  // The multiplier is a prime above every hold_count, so no number repeats.
  [[nodiscard]] std::uint64_t get_pair_number(std::uint64_t pair) const {
    return pair * 4'294'967'291 % options_.hold_count;
  }

  // Can be called again for a command that was not accepted.
  card::EncodedRequest make_load_command(std::uint64_t count) {
    const std::uint64_t number = get_pair_number(count / 2);
    if (count % 2 != 0 && replaced_count_ == count / 2) {
      holds_.replace_hold(number);
      ++replaced_count_;
    }
    card::Request request = count % 2 == 0 ? holds_.make_capture(number) : holds_.make_hold(number);
    request.id = card::derive_id(std::as_bytes(std::span(&count, 1)));
    request.origin_time_s = static_cast<std::uint32_t>(get_wall_ns() / kSecond);
    return card::encode_request(request);
  }

  // The holds are the rows of batches, so that they leave no outcomes.
  [[nodiscard]] card::EncodedRequest make_fill_command(std::uint64_t count) const {
    const std::uint64_t account_count = options_.account_count + kAcquirerCount;
    if (count < account_count) {
      return card::encode_request(
          {.operation = card::Operation::kSetAccount, .account_id = count, .version = 1, .credit_limit = 1ULL << 50});
    }
    const std::uint64_t number = count - account_count;
    card::Request hold = holds_.make_hold(number);
    hold.flags = card::kBatch;
    hold.id = card::make_row_id({.high = 1 + number / card::kMaxRowNumber},
                                static_cast<std::uint32_t>(1 + number % card::kMaxRowNumber));
    hold.origin_time_s = static_cast<std::uint32_t>(options_.start_time_s);
    return card::encode_request(hold);
  }

  void fill_state(StateMachine& machine) const {
    constexpr std::uint64_t kChunkSize = 1 << 18;
    const std::uint64_t command_count = options_.account_count + kAcquirerCount + options_.hold_count;
    const auto make_chunk = [&](std::uint64_t first) {
      std::vector<card::EncodedRequest> commands(std::min(kChunkSize, command_count - std::min(first, command_count)));
      for (card::EncodedRequest& command : commands) command = make_fill_command(first++);
      return commands;
    };
    CommandContext context{.timestamp_ns = options_.start_time_s * kSecond};
    machine.advance_time(context.timestamp_ns);
    std::array<std::byte, kMaxResultBytes> result{};
    std::vector<Bytes> group;
    for (std::vector<card::EncodedRequest> commands = make_chunk(0); !commands.empty();) {
      std::future next_commands = std::async(std::launch::async, make_chunk, context.index + commands.size());
      for (const card::EncodedRequest& command : commands) {
        group.push_back(get_bytes(command));
        if (group.size() < kMaxPrefetchCommands && &command != &commands.back()) continue;
        machine.prefetch_commands(group);
        for (const Bytes bytes : group) {
          ++context.index;
          machine.apply_command(context, bytes, result);
          CHECK(static_cast<ResultCode>(result[0]) == ResultCode::kOk);
        }
        group.clear();
      }
      commands = next_commands.get();
    }
  }

  [[nodiscard]] std::size_t get_sampled_account_count() const {
    return (options_.account_count + kSampleInterval - 1) / kSampleInterval;
  }
  static void add_sampled_amount(std::vector<Amount>& sums, const card::Request& request) {
    const std::uint64_t card_index = request.account_id - kAcquirerCount;
    if (card_index % kSampleInterval == 0) sums[card_index / kSampleInterval] += request.amount;
  }

  [[nodiscard]] std::vector<Amount> sum_sampled_holds() const {
    std::vector<std::future<std::vector<Amount>>> parts;
    parts.reserve(kThreadCount);
    for (std::size_t part = 0; part < kThreadCount; ++part) {
      parts.push_back(std::async(std::launch::async, [this, part] {
        std::vector<Amount> sums(get_sampled_account_count());
        for (std::uint64_t number = part; number < options_.hold_count; number += kThreadCount) {
          add_sampled_amount(sums, holds_.make_hold(number));
        }
        return sums;
      }));
    }
    std::vector<Amount> sums(get_sampled_account_count());
    for (auto& part : parts) std::ranges::transform(sums, part.get(), sums.begin(), std::plus());
    return sums;
  }

  void expect_hold(const card::Request& message, Amount remaining) {
    const card::Request query{
        .operation = card::Operation::kGetHold, .account_id = message.account_id, .hold_id = message.hold_id};
    queries_.push_back({card::encode_request(query), remaining});
  }

  void run_queries() const {
    Client client(options_.config_path);
    const std::unique_ptr<EventLoop> loop = client.create_event_loop();
    const SessionHandle session = loop->open_session({.window_size = 1024});
    for (std::size_t sent_count = 0, done_count = 0; done_count < queries_.size();) {
      while (sent_count < queries_.size() &&
             loop->submit_query(session, get_bytes(queries_[sent_count].request),
                                {.token = sent_count, .timeout_ns = 60 * kSecond, .defers_send = true})
                 .is_accepted()) {
        ++sent_count;
      }
      for (const Completion& completion : loop->poll(kMillisecond)) {
        const Query& query = queries_[completion.token];
        if (query.request.operation == card::Operation::kGetHold) {
          CHECK_EQ(decode_completion<card::HoldResult>(completion).remaining, query.held);
        } else {
          const auto account = decode_completion<card::AccountResult>(completion);
          CHECK(account.version == 1 && account.held == query.held && -account.posted == Balance(query.debit));
        }
        ++done_count;
      }
    }
  }

  Options options_;
  HoldPopulation holds_;
  std::uint64_t replaced_count_ = 0;
  std::vector<Query> queries_;
};

}  // namespace
}  // namespace flatlog::ledger

int main(int argument_count, char** arguments) {
  using flatlog::ledger::Benchmark;
  flatlog::ledger::Options options;
  CLI::App app("Fill, load or verify a replica with many open card holds");
  app.add_option("--config", options.config_path)->required();
  app.add_option("--replica", options.replica_id, "For serve-filled");
  flatlog::ledger::add_id_kind_option(app, options.id_kind);
  app.add_option("--accounts", options.account_count)->required()->check(CLI::PositiveNumber);
  app.add_option("--holds", options.hold_count)->required()->check(CLI::Range(1U, 4'290'000'000U));
  app.add_option("--pairs", options.pair_count, "Captures in the load")->required()->check(CLI::PositiveNumber);
  app.add_option("--rate", options.rate, "Commands per second")->check(CLI::PositiveNumber);
  app.add_option("--start-time-s", options.start_time_s, "When the holds were opened")->required();
  app.add_subcommand("serve-filled")->callback([&] { Benchmark(options).serve_filled_state(); });
  app.add_subcommand("load")->callback([&] { Benchmark(options).send_load(); });
  app.add_subcommand("verify")->callback([&] { Benchmark(options).verify_state(); });
  app.require_subcommand(1);
  CLI11_PARSE(app, argument_count, arguments);
}
