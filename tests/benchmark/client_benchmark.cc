// The C and C++ part of scripts/benchmark_clients.sh.
// Usage: client_benchmark CLUSTER_TOML {loop RATE | threads RATE | closed REQUEST_COUNT}
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <random>
#include <thread>
#include <utility>
#include <vector>

#include "flatlog/client.h"
#include "flatlog/flatlog.h"
#include "flatlog/ledger.h"

namespace flatlog {
namespace {

constexpr std::uint64_t kWarmupSeconds = 1;
constexpr std::uint64_t kMeasuredSeconds = 2;
constexpr Nanoseconds kSecondNs = 1'000'000'000;

Nanoseconds read_clock_ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

void print_latencies(std::span<Nanoseconds> latencies_ns, std::uint64_t failure_count) {
  std::ranges::sort(latencies_ns);
  fmt::print("commands_per_s={} p50_us={} p99_us={} max_us={} failures={}\n", latencies_ns.size() / kMeasuredSeconds,
             latencies_ns[latencies_ns.size() / 2] / 1000, latencies_ns[latencies_ns.size() * 99 / 100] / 1000,
             latencies_ns.back() / 1000, failure_count);
}

// A command's token is its number, which determines its due time.
class OpenLoopRun {
 public:
  explicit OpenLoopRun(std::uint64_t rate) : rate_(rate), latencies_ns_(rate * (kWarmupSeconds + kMeasuredSeconds)) {}

  // A refused command is offered again, and stays due at its original time.
  template <typename Submit>
  void submit_due_commands(Submit submit) {
    while (!is_submitted() && get_due_time_ns(next_token_) <= read_clock_ns()) {
      ledger::encode_request(ledger::make_deposit({}, next_token_ % 1000, 1), command_);
      if (!submit(next_token_, command_)) return;
      ++next_token_;
    }
  }

  void record_completion(std::uint64_t token, bool is_ok) {
    latencies_ns_[token] = read_clock_ns() - get_due_time_ns(token);
    failure_count_ += is_ok ? 0 : 1;
    ++completed_count_;
  }

  [[nodiscard]] bool is_submitted() const { return next_token_ == latencies_ns_.size(); }
  [[nodiscard]] bool is_completed() const { return completed_count_ == latencies_ns_.size(); }

  void print_report() { print_latencies(std::span(latencies_ns_).subspan(rate_ * kWarmupSeconds), failure_count_); }

 private:
  [[nodiscard]] Nanoseconds get_due_time_ns(std::uint64_t token) const { return start_ns_ + token * kSecondNs / rate_; }

  std::uint64_t rate_;
  std::vector<Nanoseconds> latencies_ns_;
  Nanoseconds start_ns_ = read_clock_ns();
  std::array<std::byte, 64> command_{};
  std::uint64_t next_token_ = 0;
  alignas(64) std::uint64_t completed_count_ = 0;
  std::uint64_t failure_count_ = 0;
};

void run_loop(const char* config_path, std::uint64_t rate) {
  Client client(config_path);
  const std::unique_ptr<EventLoop> loop = client.create_event_loop();
  const SessionHandle session = loop->open_session({.window_size = kMaxWindowSize});
  if (!loop->wait_until_ready(5 * kSecondNs)) throw Error(loop->describe_replicas());
  OpenLoopRun run(rate);
  while (!run.is_completed()) {
    run.submit_due_commands([&](std::uint64_t token, Bytes command) {
      return loop->submit_command(session, command, {.token = token, .defers_send = true}).is_accepted();
    });
    for (const Completion& completion : loop->poll(0)) {
      run.record_completion(completion.token, completion.status == Status::kOk && completion.result[0] == std::byte{0});
    }
  }
  loop->close_all_sessions(kSecondNs);
  run.print_report();
}

flatlog_client* open_client(const char* config_path, const flatlog_client_options& options) {
  flatlog_error error;
  flatlog_client* client = flatlog_client_open(config_path, &options, &error);
  if (client == nullptr) throw Error(error.message);
  return client;
}

void run_threads(const char* config_path, std::uint64_t rate) {
  flatlog_client* client = open_client(config_path, {.window_size = kMaxWindowSize});
  OpenLoopRun run(rate);
  std::thread poller([&] {
    std::array<flatlog_completion, 256> completions;
    while (!run.is_completed()) {
      const std::size_t count = flatlog_client_poll(client, completions.data(), completions.size(), kSecondNs);
      for (const flatlog_completion& completion : std::span(completions).first(count)) {
        run.record_completion(completion.token, completion.status == FLATLOG_STATUS_OK && completion.result[0] == 0);
      }
    }
  });
  while (!run.is_submitted()) {
    run.submit_due_commands([&](std::uint64_t token, Bytes command) {
      return flatlog_client_submit(client, command.data(), command.size(), token, 0, FLATLOG_SUBMIT_COALESCED) ==
             FLATLOG_REASON_NONE;
    });
  }
  poller.join();
  flatlog_client_close(client);
  run.print_report();
}

// One thread with default options and flags keeps `request_count` deposits in flight. Each token has a new account.
void run_closed_loop(const char* config_path, std::uint64_t request_count) {
  flatlog_client* client = open_client(config_path, {});
  const std::uint64_t first_account_id = std::uint64_t{std::random_device()()} << 16U;
  std::vector<Nanoseconds> submit_times_ns(request_count);
  std::vector<std::uint64_t> balances(request_count);
  std::vector<std::uint64_t> waiting_tokens;
  std::vector<Nanoseconds> latencies_ns;
  std::uint64_t failure_count = 0;
  const auto submit_deposit = [&](std::uint64_t token) {
    std::array<std::byte, 64> command{};
    ledger::encode_request(ledger::make_deposit({}, first_account_id + token, 1), command);
    submit_times_ns[token] = read_clock_ns();
    const std::int32_t reason = flatlog_client_submit(client, command.data(), command.size(), token, 0, 0);
    if (reason == FLATLOG_REASON_WINDOW_FULL) {  // The reply to an earlier deposit is late.
      waiting_tokens.push_back(token);
    } else if (reason != FLATLOG_REASON_NONE) {
      ++failure_count;
    }
  };
  const Nanoseconds start_ns = read_clock_ns() + (kWarmupSeconds * kSecondNs);
  const Nanoseconds end_ns = start_ns + (kMeasuredSeconds * kSecondNs);
  for (std::uint64_t token = 0; token < request_count; ++token) submit_deposit(token);
  std::array<flatlog_completion, 256> completions;
  while (read_clock_ns() < end_ns) {
    const std::size_t count = flatlog_client_poll(client, completions.data(), completions.size(), kSecondNs);
    for (const std::uint64_t token : std::exchange(waiting_tokens, {})) submit_deposit(token);
    for (const flatlog_completion& completion : std::span(completions).first(count)) {
      const Nanoseconds now_ns = read_clock_ns();
      flatlog_ledger_result result;
      if (completion.status != FLATLOG_STATUS_OK ||
          !flatlog_ledger_decode_result(completion.result, completion.result_size_bytes, &result) ||
          result.available != ++balances[completion.token]) {
        ++failure_count;
      } else if (now_ns >= start_ns) {
        latencies_ns.push_back(now_ns - submit_times_ns[completion.token]);
      }
      submit_deposit(completion.token);
    }
  }
  flatlog_client_close(client);
  print_latencies(latencies_ns, failure_count);
}

}  // namespace
}  // namespace flatlog

int main(int argument_count, char** arguments) {
  if (argument_count != 4) return 2;
  const std::map<std::string_view, void (*)(const char*, std::uint64_t)> modes = {
      {"loop", flatlog::run_loop}, {"threads", flatlog::run_threads}, {"closed", flatlog::run_closed_loop}};
  modes.at(arguments[2])(arguments[1], std::stoull(arguments[3]));
}
