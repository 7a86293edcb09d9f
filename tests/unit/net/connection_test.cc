// The contracts of Connection, Poller, Dialer and Listener, in plaintext and with TLS.
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <latch>
#include <set>
#include <thread>

#include "base/random.h"
#include "network_fixture.h"
#include "os/code_pages.h"
#include "os/cpu_set.h"
#include "os/linux_clock.h"

namespace flatlog {
namespace {

std::vector<std::byte> make_random_bytes(std::size_t size_bytes) {
  Random random(size_bytes);
  std::vector<std::byte> bytes(size_bytes);
  std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random()); });
  return bytes;
}

// Writes until the connection accepts no more, and returns the number of bytes accepted.
std::size_t fill_connection(Connection& connection, Bytes bytes) {
  std::size_t total_bytes = 0;
  while (const std::size_t size_bytes = connection.write_bytes(bytes.subspan(total_bytes)).size_bytes) {
    total_bytes += size_bytes;
  }
  return total_bytes;
}

// Reads until `buffer` is full or the connection closes, and returns the number of bytes read.
std::size_t read_fully(Connection& connection, MutableBytes buffer) {
  std::size_t total_bytes = 0;
  EXPECT_TRUE(wait_until([&] {
    const TransferResult result = connection.read_bytes(buffer.subspan(total_bytes));
    total_bytes += result.size_bytes;
    return result.is_closed || total_bytes == buffer.size();
  }));
  return total_bytes;
}

class ConnectionTest : public NetworkFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    if (GetParam()) enable_tls();
    start_server();
    LinuxNetworkOptions options = make_dialer_options();
    options.key_update_interval_bytes = 256 * kKibibyte;
    client_ = &add_network(options);
    poller_ = server_->create_poller();
    poller_->enable_input_checks();
  }

  Network* client_ = nullptr;
  std::unique_ptr<Poller> poller_;
  std::array<std::uint64_t, 1> tokens_{};
};

// With more threads than CPUs, one that spins on a mutex in the kernel sleeps at the end of its time slice.
TEST_P(ConnectionTest, ThreadsThatCheckOnePollerNeverSleep) {
  const auto [dialed, accepted] = connect_pair(*client_);
  poller_->add_connection(*accepted, 0);
  ASSERT_EQ(dialed->write_bytes(make_random_bytes(1)).size_bytes, 1);
  ASSERT_TRUE(wait_until([&] { return poller_->has_input(); }));
  const auto get_sleep_count = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
  };
  constexpr int kThreadCount = 6;
  std::latch all_started(kThreadCount);  // A page fault can sleep while another thread maps its stack.
  const auto check_poller = [&] {
    const std::vector<int> cpus = get_thread_affinity();
    set_thread_affinity(std::array{cpus.front(), cpus.back()});
    all_started.arrive_and_wait();
    const Nanoseconds end_ns = read_monotonic_ns() + 300 * kMillisecond;
    const auto initial_sleep_count = get_sleep_count();
    while (read_monotonic_ns() < end_ns) static_cast<void>(poller_->has_input());
    EXPECT_EQ(get_sleep_count(), initial_sleep_count);
  };
  std::array<std::jthread, kThreadCount> threads;
  for (std::jthread& thread : threads) thread = std::jthread(check_poller);
}

// The signal mostly arrives at the end of the system call in has_input.
TEST_P(ConnectionTest, ThreadThatStallsInAnInputCheckHidesNoInput) {
  static std::atomic<bool> is_stalled = false;
  const auto previous_handler = std::signal(SIGUSR2, [](int) {
    is_stalled = true;
    while (is_stalled) sched_yield();
  });
  const auto [dialed, accepted] = connect_pair(*client_);
  poller_->add_connection(*accepted, 0);
  ASSERT_EQ(dialed->write_bytes(make_random_bytes(1)).size_bytes, 1);
  ASSERT_EQ(poller_->wait_readable(tokens_, 30 * kSecond), 1);
  std::jthread checker([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) static_cast<void>(poller_->has_input());
  });
  for (int count = 0; count < 20; ++count) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    ASSERT_EQ(pthread_kill(checker.native_handle(), SIGUSR2), 0);
    EXPECT_TRUE(wait_until([] { return is_stalled.load(); }));
    EXPECT_TRUE(poller_->has_input());
    EXPECT_EQ(poller_->wait_readable(tokens_, 0), 1);
    is_stalled = false;
  }
  EXPECT_NE(std::signal(SIGUSR2, previous_handler), SIG_ERR);
}

TEST_P(ConnectionTest, FullListenerIsSkippedUnlessAllAreFull) {
  const std::unique_ptr<Listener> second_listener = server_->create_listener(std::array{Channel::kClient});
  second_listener->set_full(true);
  for (int count = 0; count < 3; ++count) EXPECT_NE(connect_pair(*client_)[1], nullptr);
  listener_->set_full(true);
  const DialOutcome outcome = dial_server(*client_);
  EXPECT_NE(wait_accept(*second_listener), nullptr);
}

TEST_P(ConnectionTest, ReadReportsTheArrivalInTheSocketAndNotTheTimeOfTheRead) {
  const auto [dialed, accepted] = connect_pair(*client_);
  for (const auto& ends : {std::pair(dialed.get(), accepted.get()), std::pair(accepted.get(), dialed.get())}) {
    poller_->add_connection(*ends.second, 0);
    // The kernel turns its timestamps on in the background.
    EXPECT_TRUE(wait_until([&] {
      std::array<std::byte, 1> buffer{};
      const Nanoseconds write_time_ns = read_monotonic_ns();
      EXPECT_EQ(ends.first->write_bytes(buffer).size_bytes, 1);
      EXPECT_EQ(poller_->wait_readable(tokens_, 30 * kSecond), 1);
      const Nanoseconds readable_time_ns = read_monotonic_ns();
      const Nanoseconds arrival_time_ns = ends.second->read_bytes(buffer).arrival_time_ns;
      if (arrival_time_ns == 0) return false;
      EXPECT_GE(arrival_time_ns, write_time_ns);
      EXPECT_LE(arrival_time_ns, readable_time_ns);
      return true;
    }));
  }
}

TEST_P(ConnectionTest, BothEndsLearnTheChannelAndTheRemoteNode) {
  const auto [dialed, accepted] =
      connect_pair(add_network(make_dialer_options(CertificateRole::kPeer)), Channel::kPeer);
  EXPECT_EQ(dialed->get_info().remote_id, 1);
  EXPECT_EQ(accepted->get_info().remote_id, 2);
  EXPECT_EQ(accepted->get_info().channel, Channel::kPeer);
  EXPECT_EQ(accepted->get_info().identity != 0, GetParam());
}

TEST_P(ConnectionTest, PeerConnectionCarriesBytesAfterItsSocketIsRenumbered) {
  const auto [dialed, accepted] =
      connect_pair(add_network(make_dialer_options(CertificateRole::kPeer)), Channel::kPeer);
  const std::vector<std::byte> expected = make_random_bytes(100);
  std::vector<std::byte> received(expected.size());
  ASSERT_EQ(fill_connection(*dialed, expected), expected.size());
  EXPECT_EQ(read_fully(*accepted, received), expected.size());
  EXPECT_EQ(received, expected);
}

TEST_P(ConnectionTest, StreamSurvivesPartialWritesFromMovingBuffersAndShortReads) {
  const auto [sender, receiver] = connect_pair(*client_);
  poller_->add_connection(*receiver, 5);
  const std::vector<std::byte> expected = make_random_bytes(16 * kMebibyte);
  std::vector<std::byte> received(expected.size());
  Random random(1);
  std::size_t sent_bytes = fill_connection(*sender, expected);
  ASSERT_LT(sent_bytes, expected.size());
  for (std::size_t received_bytes = 0; received_bytes < expected.size();) {
    const Bytes unsent = Bytes(expected).subspan(sent_bytes);
    const std::vector copy(unsent.begin(), unsent.begin() + std::min<std::ptrdiff_t>(std::ssize(unsent), 50'000));
    sent_bytes += sender->write_bytes(copy).size_bytes;
    if (sent_bytes == received_bytes) continue;
    ASSERT_EQ(poller_->wait_readable(tokens_, 30 * kSecond), 1);
    const std::size_t size_bytes =
        std::min(draw_uniform<std::size_t>(random, 1, 40'000), expected.size() - received_bytes);
    const TransferResult result = receiver->read_bytes(MutableBytes(received).subspan(received_bytes, size_bytes));
    ASSERT_FALSE(result.is_closed);
    received_bytes += result.size_bytes;
  }
  EXPECT_TRUE(received == expected);
}

TEST_P(ConnectionTest, AcceptedBytesArriveWithoutAnotherWrite) {
  const auto [sender, receiver] = connect_pair(*client_);
  std::vector<std::byte> bytes(16 * kMebibyte);
  const std::size_t sent_bytes = fill_connection(*sender, bytes);
  EXPECT_EQ(read_fully(*receiver, MutableBytes(bytes).first(sent_bytes)), sent_bytes);
}

TEST_P(ConnectionTest, FullConnectionBecomesWritableWhenTheReceiverReads) {
  const auto [sender, receiver] = connect_pair(*client_);
  std::vector<std::byte> bytes(16 * kMebibyte);
  std::size_t sent_bytes = 0;
  ASSERT_TRUE(wait_until([&] {
    sent_bytes += fill_connection(*sender, bytes);
    return !sender->wait_writable(kMillisecond);
  }));
  bytes.resize(sent_bytes);
  ASSERT_EQ(read_fully(*receiver, bytes), sent_bytes);
  EXPECT_TRUE(sender->wait_writable(30 * kSecond));
}

TEST_P(ConnectionTest, AcceptedBytesArriveAfterReleaseWithUnreadInput) {
  auto [receiver, sender] = connect_pair(*client_);
  std::vector<std::byte> bytes(16 * kMebibyte);
  ASSERT_EQ(receiver->write_bytes(Bytes(bytes).first(10)).size_bytes, 10);
  const std::size_t sent_bytes = fill_connection(*sender, bytes);
  sender.reset();
  EXPECT_EQ(read_fully(*receiver, bytes), sent_bytes);
}

TEST_P(ConnectionTest, PollerRotatesAndReportsInputLeftByAFullRead) {
  const std::array pairs{connect_pair(*client_), connect_pair(*client_), connect_pair(*client_)};
  std::array<std::byte, 2> buffer{};
  for (std::size_t index = 0; index < pairs.size(); ++index) {
    ASSERT_EQ(pairs[index][0]->write_bytes(buffer).size_bytes, 2);
    ASSERT_EQ(read_fully(*pairs[index][1], MutableBytes(buffer).first(1)), 1);
    poller_->add_connection(*pairs[index][1], index);
  }
  std::set<std::uint64_t> reported;
  for (std::size_t count = 0; count < pairs.size(); ++count) {
    EXPECT_TRUE(is_readable(poller_->get_wait_descriptor()));
    ASSERT_EQ(poller_->wait_readable(tokens_, 0), 1);
    reported.insert(tokens_[0]);
  }
  EXPECT_EQ(reported.size(), pairs.size());

  EXPECT_EQ(pairs[0][1]->read_bytes(buffer).size_bytes, 1);
  EXPECT_EQ(pairs[1][1]->read_bytes(buffer).size_bytes, 1);
  poller_->remove_connection(*pairs[2][1]);
  EXPECT_EQ(poller_->wait_readable(tokens_, kMicrosecond), 0);
  EXPECT_FALSE(is_readable(poller_->get_wait_descriptor()));
}

TEST_P(ConnectionTest, ClosedConnectionStaysReadyAndFailsWrites) {
  auto pair = connect_pair(*client_);
  Connection& connection = *pair[1];
  poller_->add_connection(connection, 1);
  pair[0].reset();
  std::array<std::byte, 8> buffer{};
  for (int repetition = 0; repetition < 2; ++repetition) {
    ASSERT_EQ(poller_->wait_readable(tokens_, 30 * kSecond), 1);
    EXPECT_TRUE(connection.read_bytes(buffer).is_closed);
  }
  EXPECT_TRUE(wait_until([&] { return connection.write_bytes(buffer).is_closed; }));
}

TEST_P(ConnectionTest, WholeLifetimeOnANewThreadNeitherAllocatesNorFaults) {
  populate_code_pages();
  const auto dialer = client_->create_dialer();
  const std::vector<std::byte> expected = make_random_bytes(kMebibyte);
  std::vector<std::byte> received(expected.size());
  bool is_closed = false;
  const auto use_connection = [&] {
    dialer->start_dial(address_, Channel::kClient, 1);
    ConnectionPointer sender = wait_dial(*dialer).connection;
    const ConnectionPointer receiver = wait_accept(*listener_);
    poller_->add_connection(*receiver, 1);
    for (std::size_t offset = 0; offset < expected.size(); offset += 16 * kKibibyte) {
      fill_connection(*sender, Bytes(expected).subspan(offset, 16 * kKibibyte));
      poller_->wait_readable(tokens_, kSecond);
      read_fully(*receiver, MutableBytes(received).subspan(offset, 16 * kKibibyte));
    }
    sender.reset();
    is_closed =
        read_fully(*receiver, received) == 0 && wait_until([&] { return receiver->write_bytes(expected).is_closed; });
  };
  std::thread([&] { expect_no_allocation_or_fault(use_connection); }).join();
  EXPECT_TRUE(received == expected);
  EXPECT_TRUE(is_closed);
}

TEST_P(ConnectionTest, SimultaneousDialsAllConnectAndAlternateBetweenListeners) {
  constexpr std::size_t kDialCount = 200;
  const auto second_listener = server_->create_listener(std::array{Channel::kClient});
  std::vector<std::unique_ptr<Dialer>> dialers;
  for (std::size_t index = 0; index < kDialCount; ++index) {
    dialers.emplace_back(client_->create_dialer())->start_dial(address_, Channel::kClient, 0);
  }
  for (const auto& dialer : dialers) {
    ASSERT_EQ(wait_dial(*dialer).status, DialStatus::kConnected);
    EXPECT_EQ(dialer->poll_dial().status, DialStatus::kIdle);
  }
  for (Listener* listener : {listener_.get(), second_listener.get()}) {
    for (std::size_t index = 0; index < kDialCount / 2; ++index) {
      ASSERT_TRUE(is_readable(listener->get_wait_descriptor(), 30'000));
      ASSERT_NE(listener->accept_connection(), nullptr);
    }
    EXPECT_TRUE(
        wait_until([&] { return !listener->accept_connection() && !is_readable(listener->get_wait_descriptor()); }));
  }
}

TEST_P(ConnectionTest, DestroyedDialerClosesItsPendingConnection) {
  client_->create_dialer()->start_dial(address_, Channel::kClient, 1);
  std::array<std::byte, 1> buffer{};
  EXPECT_EQ(read_fully(*wait_accept(*listener_), buffer), 0);
  client_->create_dialer()->start_dial(address_, Channel::kClient, 1);  // Pending when the network stops.
}

INSTANTIATE_TEST_SUITE_P(Transports, ConnectionTest, testing::Bool(),
                         [](const auto& parameter) { return parameter.param ? "Tls" : "Plaintext"; });

}  // namespace
}  // namespace flatlog
