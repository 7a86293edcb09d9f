// LinuxNetworkOptions::connection_memory.
#include <bit>

#include "base/arena.h"
#include "net/linux_connection.h"
#include "network_fixture.h"

namespace flatlog {
namespace {

struct ConnectionMemory {
  Arena arena{kGibibyte};
  const std::byte* first_byte = arena.allocate_array<std::byte>(1).data();
  BlockPool pool{arena};
};

// The memory is the first base, so that it outlives the networks.
class ConnectionMemoryTest : protected ConnectionMemory, public NetworkFixture {
 protected:
  [[nodiscard]] bool is_in_arena(const void* object) const {
    return std::bit_cast<std::uintptr_t>(object) - std::bit_cast<std::uintptr_t>(first_byte) < kGibibyte;
  }
};

TEST_F(ConnectionMemoryTest, PeerConnectionIsWhollyInTheResource) {
  enable_tls();
  server_options_.connection_memory = &pool;
  start_server();
  const auto [dialed, accepted] =
      connect_pair(add_network(make_dialer_options(CertificateRole::kPeer)), Channel::kPeer);
  EXPECT_TRUE(is_in_arena(accepted.get()));
  EXPECT_TRUE(is_in_arena(accepted->get_datagram_socket()));
  EXPECT_TRUE(is_in_arena(dynamic_cast<LinuxConnection&>(*accepted).get_tls()));
  EXPECT_GE(arena.get_used_bytes(), TlsStream::compute_memory_bytes(1, 1));
}

}  // namespace
}  // namespace flatlog
