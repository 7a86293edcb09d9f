// The public API on real sockets.
#include <gtest/gtest.h>
#include <unistd.h>

#include <atomic>
#include <deque>
#include <thread>

#include "base/allocation_counter.h"
#include "client/endpoint.h"
#include "config/config_file.h"
#include "flatlog/client.h"
#include "provision/cluster_init.h"
#include "scripted_replica.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kTimeoutNs = 60 * kSecond;

// Two scripted replicas on a thread of their own. The parameter enables TLS.
class ClientLoopbackTest : public testing::TestWithParam<bool> {
 protected:
  ClientLoopbackTest()
      : directory_(testing::TempDir() + fmt::format("flatlog-client-test-{}", getpid())),
        config_path_(
            init_cluster({.directory = directory_, .replica_count = 2, .base_port = 0, .use_tls = GetParam()})) {
    const Config config = load_config(config_path_);
    log_.membership = config.get_founding_membership();
    for (const NodeConfig& node : config.nodes) {
      networks_.push_back(create_linux_network(make_node_network_options(config, node.id)));
      replicas_.emplace_back(*networks_.back(), node.id, log_);
    }
    thread_ = std::jthread([this](const std::stop_token& stop) { serve_until_stopped(stop); });
  }

  ~ClientLoopbackTest() override { std::filesystem::remove_all(directory_); }

  void serve_until_stopped(const std::stop_token& stop) {
    for (Term announced_term = 0; !stop.stop_requested();) {
      const Term term = term_;
      for (ScriptedReplica& replica : replicas_) {
        if (term != announced_term) replica.announce_leader(term, term % 2 + 1);
        replica.serve_requests(50 * kMicrosecond);
      }
      announced_term = term;
    }
  }

  std::filesystem::path directory_;
  std::filesystem::path config_path_;
  ScriptedLog log_;
  std::vector<std::unique_ptr<Network>> networks_;
  std::deque<ScriptedReplica> replicas_;
  std::atomic<Term> term_ = 1;  // Each increment moves leadership to the other replica.
  std::jthread thread_;
};

// Submits 8 commands and a query to each session, and returns how many of them end in kOk.
std::size_t run_round(EventLoop& loop, std::span<const SessionHandle> sessions, bool reconnects) {
  static constexpr std::array<std::byte, 700> kPayload{};
  std::size_t unfinished_count = 0;
  for (const SessionHandle session : sessions) {
    for (std::size_t index = 0; index < 8; ++index) {
      const RequestOptions options{.timeout_ns = kTimeoutNs, .defers_send = index % 2 == 0};
      unfinished_count += loop.submit_command(session, Bytes(kPayload).first(index * 100), options).is_accepted();
    }
    unfinished_count += loop.submit_query(session, {}, {.timeout_ns = kTimeoutNs}).is_accepted();
  }
  if (reconnects) loop.reconnect_session(sessions.front());
  std::size_t ok_count = 0;
  while (unfinished_count > 0) {
    const std::span<const Completion> completions = loop.poll(kTimeoutNs);
    unfinished_count -= completions.size();
    ok_count += std::ranges::count(completions, Status::kOk, &Completion::status);
  }
  return ok_count;
}

TEST_P(ClientLoopbackTest, RequestsAndFailoversDoNotAllocate) {
  Client client(config_path_);
  const std::unique_ptr<EventLoop> loop = client.create_event_loop();
  std::atomic<std::uint64_t> allocation_count = 0;
  count_thread_allocations(&allocation_count);
  const std::array sessions{loop->open_session(), loop->open_session(), loop->open_session()};
  const std::uint64_t setup_count = allocation_count;

  std::size_t ok_count = 0;
  for (int round = 0; round < 200; ++round) {
    if (round % 20 == 10) ++term_;
    ok_count += run_round(*loop, sessions, round % 50 == 25);
  }
  const bool is_closed = loop->close_all_sessions(kTimeoutNs);
  count_thread_allocations(nullptr);

  EXPECT_GT(setup_count, 0);
  EXPECT_EQ(allocation_count, setup_count);
  EXPECT_EQ(ok_count, 200 * 3 * 9);
  EXPECT_TRUE(is_closed);
  thread_ = {};
  EXPECT_EQ(log_.commands.size(), 200 * 3 * 8);
}

TEST_P(ClientLoopbackTest, BlockingClientOpensFromThePath) {
  BlockingClient client(config_path_);
  EXPECT_EQ(copy_text(client.execute_command(view_text("hold"), kTimeoutNs).get_result()), "hold");
}

TEST_P(ClientLoopbackTest, CertificateNameMattersOnlyWithTls) {
  BlockingClient client(config_path_, {.certificate_name = "subscriber"});
  if (GetParam()) {
    EXPECT_THROW(client.execute_query({}, kTimeoutNs), Error);
  } else {
    EXPECT_EQ(client.execute_query({}, kTimeoutNs).status, Status::kOk);
  }
}

INSTANTIATE_TEST_SUITE_P(Tls, ClientLoopbackTest, testing::Bool());

}  // namespace
}  // namespace flatlog
