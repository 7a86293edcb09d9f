// Plaintext connections between users of one host.
#include <sys/fsuid.h>

#include <thread>

#include "network_fixture.h"
#include "os/socket_owner.h"
#include "support/system_call_failure.h"

namespace flatlog {
namespace {

constexpr uid_t kOtherUserId = 4321;

class LocalUserTest : public NetworkFixture {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "creating a socket of another user needs root";
  }

  // Returns the node's answer to a Hello from a socket of `user_id`.
  Hello exchange_hellos(uid_t user_id) {
    setfsuid(user_id);
    const FileDescriptor socket = connect_raw_socket();
    setfsuid(0);
    send_to_socket(socket.get(), view_bytes(Hello{.channel = Channel::kAdmin, .cluster_id = kClusterId}));
    Hello answer;
    EXPECT_TRUE(
        wait_until([&] { return receive_from_socket(socket.get(), view_mutable_bytes(answer)).size_bytes > 0; }));
    return answer;
  }
};

TEST_F(LocalUserTest, AnotherUserIsRefused) {
  start_server();
  EXPECT_GT(exchange_hellos(kOtherUserId).error_size_bytes, 0);
  EXPECT_TRUE(wait_until([] { return count_log_lines("not to user 4321") > 0; }));
  EXPECT_EQ(listener_->accept_connection(), nullptr);
  EXPECT_EQ(exchange_hellos(0).error_size_bytes, 0);
}

TEST_F(LocalUserTest, InsecureAdmitsAnotherUser) {
  server_options_.insecure = true;
  start_server();
  EXPECT_EQ(exchange_hellos(kOtherUserId).error_size_bytes, 0);
}

TEST_F(LocalUserTest, ClientAcceptsAnotherUserOnlyAsTheOwnerOfADataDirectory) {
  const FileDescriptor listener = bind_socket(address_);
  listen_on_socket(listener.get(), address_);
  LinuxNetworkOptions options = make_dialer_options();
  options.node_directories = {directory_.get_path() / "replica-1"};
  for (const uid_t owner_id : {uid_t{0}, kOtherUserId}) {
    ASSERT_EQ(chown(directory_.get_path().c_str(), owner_id, 0), 0);
    const std::unique_ptr<Dialer> dialer = add_network(options).create_dialer();
    dialer->start_dial(address_, Channel::kClient, 1);
    FileDescriptor accepted;
    setfsuid(kOtherUserId);
    EXPECT_TRUE(
        wait_until([&] { return (accepted = FileDescriptor(accept(listener.get(), nullptr, nullptr))).is_open(); }));
    setfsuid(0);
    send_to_socket(accepted.get(),
                   view_bytes(Hello{.channel = Channel::kClient, .cluster_id = kClusterId, .sender_id = 1}));
    const DialOutcome outcome = wait_dial(*dialer);
    EXPECT_EQ(outcome.status, owner_id == 0 ? DialStatus::kRejected : DialStatus::kConnected) << outcome.error;
  }
}

TEST_F(LocalUserTest, ClosedSocketDoesNotPassForRoot) {
  const FileDescriptor listener = bind_socket(address_);
  listen_on_socket(listener.get(), address_);
  FileDescriptor dialed = connect_raw_socket();
  FileDescriptor accepted;
  ASSERT_TRUE(
      wait_until([&] { return (accepted = FileDescriptor(accept(listener.get(), nullptr, nullptr))).is_open(); }));
  EXPECT_EQ(find_remote_user_id(accepted.get()), 0);
  dialed = {};
  EXPECT_EQ(find_remote_user_id(accepted.get()), std::nullopt);
}

using LocalUserLookupTest = NetworkFixture;

TEST_F(LocalUserLookupTest, NodeThatCannotIdentifyUsersDoesNotStart) {
  std::thread([&] {
    fail_system_call(SYS_sendto, EPERM);
    EXPECT_THAT([&] { start_server(); }, match_error("allow AF_NETLINK"));
  }).join();
}

}  // namespace
}  // namespace flatlog
