#pragma once

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "cluster/test_cluster.h"
#include "flatlog/client.h"
#include "flatlog/ledger.h"

namespace flatlog::cluster_test {

// Keeps deposits of 1 to kAccountId in flight on one session, from construction until finish_load.
// The account's balance must then equal the number of acknowledgements.
class DepositLoad {
 public:
  static constexpr ledger::AccountId kAccountId = 1000;

  explicit DepositLoad(const TestCluster& cluster, std::uint32_t window_size = 64)
      : window_size_(window_size),
        client_(cluster.get_config_path()),
        thread_([this](const std::stop_token& stop_token) { run_load(stop_token); }) {}

  void wait_for_acknowledgements(std::uint64_t additional_count) const {
    const std::uint64_t target_count = acknowledged_count_ + additional_count;
    wait_until("acknowledgements", [&] { return acknowledged_count_ >= target_count; });
  }

  // Lets the unfinished deposits complete, and returns the number that were acknowledged.
  std::uint64_t finish_load() {
    thread_.request_stop();
    thread_.join();
    return acknowledged_count_;
  }

 private:
  void run_load(const std::stop_token& stop_token) {
    const std::unique_ptr<EventLoop> loop =
        client_.create_event_loop({.max_requests = window_size_, .payload_pool_bytes = kMebibyte});
    const SessionHandle session = loop->open_session({.window_size = window_size_});
    std::array<std::byte, ledger::kMaxRequestBytes> command{};
    ledger::encode_request({.operation = ledger::Operation::kDeposit, .account_id = kAccountId, .amount = 1}, command);
    std::size_t unfinished_count = 0;
    while (!stop_token.stop_requested() || unfinished_count > 0) {
      while (!stop_token.stop_requested() &&
             loop->submit_command(session, command, {.timeout_ns = kTimeoutNs}).is_accepted()) {
        ++unfinished_count;
      }
      for (const Completion& completion : loop->poll(10 * kMillisecond)) {
        --unfinished_count;
        if (completion.status == Status::kOk) ++acknowledged_count_;
        // A full log or ring refuses a command, which is then not applied.
        EXPECT_THAT(get_name(completion.status), testing::AnyOf(testing::StrEq("ok"), testing::StrEq("busy")));
      }
    }
    loop->close_all_sessions(kTimeoutNs);
  }

  std::uint32_t window_size_;
  Client client_;
  std::atomic<std::uint64_t> acknowledged_count_ = 0;
  std::jthread thread_;
};

// More deposits than the default test cluster's log holds.
inline constexpr std::uint64_t kLogWrapDepositCount = 16'000;

// Returns the number of deposits, which is at least `deposit_count`.
inline std::uint64_t run_deposits(const TestCluster& cluster, std::uint64_t deposit_count) {
  DepositLoad load(cluster);
  load.wait_for_acknowledgements(deposit_count);
  return load.finish_load();
}

struct RetainedEntries {
  Index first_index = 1;
  CommandResult tail;
};

// Runs `flatlog tail` from index 1, and then from the index that each refusal names. An idle cluster also appends
// entries, which may recycle a segment between two runs, so a refusal is valid if it names a higher index.
inline RetainedEntries tail_retained_entries(const TestCluster& cluster, const std::string& last_index) {
  for (Index first_index = 1;;) {
    CommandResult tail = cluster.run_command({"tail", "--from", std::to_string(first_index), "--to", last_index});
    if (tail.exit_status != 3) return {first_index, std::move(tail)};
    const Index available_index = Json::parse(tail.error).at("first_available_index");
    if (available_index <= first_index) throw_error("--from {} was refused with {}", first_index, tail.error);
    first_index = available_index;
  }
}

// Expects the balance of kAccountId, and equal state checksums on `node_count` nodes.
inline void expect_consistent_state(TestCluster& cluster, std::uint64_t deposit_count, std::size_t node_count) {
  cluster.wait_for_convergence();
  EXPECT_EQ(cluster.read_balance(DepositLoad::kAccountId), deposit_count);
  const Json checksums = cluster.run_request({"admin", "checksum"});
  EXPECT_EQ(checksums.at("equal"), true);
  EXPECT_EQ(checksums.at("replicas").size(), node_count);
}

}  // namespace flatlog::cluster_test
