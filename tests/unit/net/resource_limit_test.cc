#include <future>

#include "network_fixture.h"
#include "support/system_call_failure.h"

namespace flatlog {
namespace {

using ResourceLimitTest = NetworkFixture;

TEST_F(ResourceLimitTest, ConnectionThatCannotBeWatchedIsReadyAndClosed) {
  start_server();
  const std::unique_ptr<Poller> poller = server_->create_poller();
  const std::array<ConnectionPointer, 2> connections = connect_pair(add_network(make_dialer_options()));
  std::async(std::launch::async, [&] {
    fail_system_call(SYS_epoll_ctl, ENOSPC);
    poller->add_connection(*connections[1], 7);
  }).get();
  std::array<std::uint64_t, 2> tokens{};
  ASSERT_EQ(poller->wait_readable(tokens, 0), 1);
  EXPECT_EQ(tokens[0], 7);
  std::array<std::byte, 1> buffer{};
  EXPECT_TRUE(connections[1]->read_bytes(buffer).is_closed);
}

TEST_F(ResourceLimitTest, ClientsLeaveDescriptorsForOtherChannels) {
  server_options_.max_connection_count = 130;
  start_server();
  Network& network = add_network(make_dialer_options());
  const std::array admitted = {connect_pair(network), connect_pair(network)};
  const DialOutcome excess = dial_server(network);
  ASSERT_TRUE(wait_until([] { return count_log_lines("closed a client connection") == 1; }));
  EXPECT_EQ(connect_pair(network, Channel::kAdmin)[1]->get_info().channel, Channel::kAdmin);
}

TEST_F(ResourceLimitTest, OldKernelIsAnErrorOfTheCaller) {
  std::async(std::launch::async, [&] {
    fail_system_call(SYS_epoll_pwait2, ENOSYS);
    EXPECT_THAT([&] { create_linux_network(make_dialer_options()); }, match_error("Linux 5.11"));
  }).get();
}

}  // namespace
}  // namespace flatlog
