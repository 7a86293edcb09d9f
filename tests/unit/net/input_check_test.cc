// Poller::has_input beside the thread that adds and removes connections.
#include <pthread.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>

#include "net/linux_connection.h"
#include "network_fixture.h"

namespace flatlog {
namespace {

// A thread that calls has_input of a poller without input, and stays inside one call until destruction.
class StalledChecker {
 public:
  explicit StalledChecker(const Poller& poller) : previous_handler_(std::signal(SIGUSR1, wait_for_resumption)) {
    thread_ = std::jthread([&poller](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) static_cast<void>(poller.has_input());
    });
    for (;; resume_thread()) {
      CHECK(pthread_kill(thread_.native_handle(), SIGUSR1) == 0);
      while (state != State::kStalled) std::this_thread::yield();
      if (poller.has_input()) break;
    }
  }
  ~StalledChecker() {
    resume_thread();
    thread_ = {};
    static_cast<void>(std::signal(SIGUSR1, previous_handler_));
  }
  StalledChecker(const StalledChecker&) = delete;
  StalledChecker& operator=(const StalledChecker&) = delete;

 private:
  enum class State : std::uint8_t { kRunning, kStalled, kResuming };

  static void wait_for_resumption(int /*signal_number*/) {
    state = State::kStalled;
    while (state == State::kStalled) sched_yield();
    state = State::kRunning;
  }

  static void resume_thread() {
    state = State::kResuming;
    while (state != State::kRunning) std::this_thread::yield();
    std::this_thread::sleep_for(std::chrono::microseconds(100));  // Otherwise the next signal has the same position.
  }

  static inline std::atomic<State> state = State::kRunning;
  sighandler_t previous_handler_;
  std::jthread thread_;
};

// Returns the number of this process's epoll instances that watch `socket`.
std::size_t count_epoll_instances(int socket) {
  std::size_t instance_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fdinfo")) {
    std::ifstream file(entry.path());
    for (std::string word; file >> word;) {
      if (word == "tfd:" && file >> word && word == std::to_string(socket)) ++instance_count;
    }
  }
  return instance_count;
}

class InputCheckTest : public NetworkFixture {
 protected:
  InputCheckTest() {
    start_server();
    poller_ = server_->create_poller();
    poller_->enable_input_checks();
    connections_ = connect_pair(add_network(make_dialer_options()));
    socket_ = dynamic_cast<LinuxConnection&>(*connections_[1]).get_socket();
  }

  bool is_closed_by_server() {
    std::array<std::byte, 1> buffer{};
    return connections_[0]->read_bytes(buffer).is_closed;
  }

  std::unique_ptr<Poller> poller_;
  std::array<ConnectionPointer, 2> connections_;
  int socket_ = -1;
  std::array<std::uint64_t, 1> tokens_{};
};

TEST_F(InputCheckTest, AdditionDoesNotUseTheEpollInstanceOfAStalledCheck) {
  {
    const StalledChecker checker(*poller_);
    poller_->add_connection(*connections_[1], 7);
    EXPECT_EQ(poller_->wait_readable(tokens_, 0), 0);
    EXPECT_EQ(count_epoll_instances(socket_), 1);
  }
  EXPECT_TRUE(poller_->has_input()) << "the connection could have input that the check does not see";
  EXPECT_EQ(poller_->wait_readable(tokens_, 0), 0);
  EXPECT_FALSE(poller_->has_input());
  ASSERT_EQ(connections_[0]->write_bytes(std::array{std::byte{1}}).size_bytes, 1);
  EXPECT_TRUE(wait_until([&] { return poller_->has_input(); }));
}

TEST_F(InputCheckTest, ReleasedSocketStaysOpenUntilTheStalledCheckHasReturned) {
  poller_->add_connection(*connections_[1], 7);
  {
    const StalledChecker checker(*poller_);
    poller_->remove_connection(*connections_[1]);
    poller_->add_connection(*connections_[1], 7);
    connections_[1].reset();
    EXPECT_EQ(poller_->wait_readable(tokens_, 0), 0);
    EXPECT_EQ(count_epoll_instances(socket_), 1);
    EXPECT_FALSE(is_closed_by_server());
  }
  EXPECT_EQ(poller_->wait_readable(tokens_, 0), 0);
  EXPECT_FALSE(poller_->has_input());
  EXPECT_TRUE(wait_until([&] { return is_closed_by_server(); }));
}

TEST_F(InputCheckTest, DestructionOfThePollerCompletesARelease) {
  poller_->add_connection(*connections_[1], 7);
  {
    const StalledChecker checker(*poller_);
    connections_[1].reset();
  }
  poller_.reset();
  EXPECT_TRUE(wait_until([&] { return is_closed_by_server(); }));
}

}  // namespace
}  // namespace flatlog
