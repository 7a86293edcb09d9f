#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "base/logging.h"
#include "net/linux_network.h"
#include "os/socket.h"
#include "support/io_test_support.h"

namespace flatlog {

struct DialOutcome {
  DialStatus status = DialStatus::kIdle;
  ConnectionPointer connection;
  std::string error;
};

// Node 1 on a loopback port, and networks that dial it. Log messages are captured.
class NetworkFixture : public testing::Test {
 public:
  NetworkFixture(const NetworkFixture&) = delete;
  NetworkFixture& operator=(const NetworkFixture&) = delete;

 protected:
  static constexpr ClusterId kClusterId = 77;

  NetworkFixture();
  ~NetworkFixture() override;

  // Creates the CA and node 1's certificate, and makes server_options_ use them.
  void enable_tls();
  [[nodiscard]] TlsFiles issue_files(const CertificateRequest& request) const;
  // Uses TLS if the server does.
  [[nodiscard]] LinuxNetworkOptions make_dialer_options(CertificateRole role = CertificateRole::kClient) const;
  Network& add_network(const LinuxNetworkOptions& options);
  void start_server();

  static DialOutcome wait_dial(Dialer& dialer);
  DialOutcome dial_server(Network& network, Channel channel = Channel::kClient, ReplicaId recipient_id = 1) const;
  static ConnectionPointer wait_accept(Listener& listener);
  // Returns the dialing end and the accepting end.
  std::array<ConnectionPointer, 2> connect_pair(Network& network, Channel channel = Channel::kClient);
  // Expects a rejection whose text contains `dialer_cause`, and a log line that contains `server_cause`.
  void expect_rejection(const LinuxNetworkOptions& options, Channel channel, const std::string& dialer_cause,
                        const std::string& server_cause);
  // Returns a connected socket that has sent nothing.
  [[nodiscard]] FileDescriptor connect_raw_socket() const;
  static std::size_t count_log_lines(const std::string& text);

  TestDirectory directory_;
  Address address_;
  LinuxNetworkOptions server_options_;
  std::unique_ptr<Network> server_;
  std::unique_ptr<Listener> listener_;  // Of all channels.
  std::vector<std::unique_ptr<Network>> networks_;
};

}  // namespace flatlog
