// Ordered byte streams between processes. Name resolution, connecting, accepting, the TLS handshake,
// the Hello exchange and closing all happen in the background, inside the Network. Unless noted, the
// methods of Connection, Poller, Dialer and Listener neither block nor allocate.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "flatlog/types.h"
#include "io/datagram.h"
#include "protocol/certificate_stamp.h"
#include "protocol/frame.h"
#include "protocol/membership.h"

namespace flatlog {

struct ConnectionInfo {
  Channel channel{};
  ReplicaId remote_id = 0;     // 0 unless the remote side is a replica or observer.
  std::uint64_t identity = 0;  // Checksum of the remote certificate's subject; 0 without TLS.
  IpEndpoint local;
  IpEndpoint remote;
  std::size_t max_segment_bytes = 0;  // TCP's, on Channel::kClient. It reflects the MTU of both hosts. 0 if unknown.
  bool has_observer_certificate = false;  // These four describe the remote side, and are false without TLS.
  bool has_learner_certificate = false;
  bool lacks_client_role = false;
  bool lacks_archiver_role = false;
  std::uint8_t withheld_roles = 0;  // The CommandRole bits that the remote certificate lacks.
  CertificateStamp certificate;     // The remote one.

  [[nodiscard]] bool has_non_voter_certificate() const { return has_observer_certificate || has_learner_certificate; }
};

struct TransferResult {
  std::size_t size_bytes = 0;  // 0 if the call would block or the connection is closed.
  bool is_closed = false;
  // Of a read on Channel::kClient: when its last bytes arrived in the socket, on the monotonic clock. 0 if unknown.
  Nanoseconds arrival_time_ns = 0;
};

// Used by one thread at a time.
class Connection {
 public:
  // A result shorter than `buffer` means that no more input is buffered in user space. After a full
  // one, the Poller reports the connection again if more is left.
  virtual TransferResult read_bytes(MutableBytes buffer) = 0;
  // May accept a prefix. The next call must start with the bytes that were not accepted, at any address.
  virtual TransferResult write_bytes(Bytes bytes) = 0;
  // Blocks up to `timeout_ns`, so no Agent may call it. Returns whether the send buffer has space or the connection is
  // closed. A write may be accepted even if it returns false.
  virtual bool wait_writable(Nanoseconds timeout_ns) = 0;
  [[nodiscard]] virtual const ConnectionInfo& get_info() const = 0;
  // Returns the time since the other host last acknowledged anything, if retransmissions are unanswered, and otherwise
  // 0.
  [[nodiscard]] virtual Nanoseconds get_unacknowledged_duration_ns() const { return 0; }
  // Returns the keys of a client connection's datagram channel, or of a peer connection's key epoch. Zeros without TLS.
  [[nodiscard]] virtual PacketKeys derive_packet_keys(std::uint64_t channel_id) const = 0;
  // Returns a peer connection's one socket, which exchanges datagrams with the other end's only, or null.
  virtual DatagramSockets* get_datagram_socket() = 0;
  // Leaves its Poller, and closes and destroys the connection in the background. Accepted bytes are still sent.
  virtual void release_connection() = 0;

 protected:
  virtual ~Connection() = default;
};

struct ConnectionReleaser {
  void operator()(Connection* connection) const { connection->release_connection(); }
};
// Must not outlive its Network or Poller.
using ConnectionPointer = std::unique_ptr<Connection, ConnectionReleaser>;

// Level-triggered readiness for reading. A closed connection is ready. Writers retry by themselves.
class Poller {
 public:
  virtual ~Poller() = default;
  // A connection is in at most one Poller. One that the kernel cannot watch becomes ready and closed.
  virtual void add_connection(Connection& connection, std::uint64_t token) = 0;
  virtual void remove_connection(Connection& connection) = 0;
  // At most once. `sockets` come from Network::create_client_sockets, and have successive tokens.
  virtual void add_sockets(DatagramSockets& sockets, std::uint64_t first_token) = 0;
  // Makes has_input available. Call it before adding a connection.
  virtual void enable_input_checks() {}
  // Any thread. Returns false only if no connection is ready. A thread that stalls in it does not affect wait_readable.
  [[nodiscard]] virtual bool has_input() const = 0;
  // Stores the tokens of ready connections and returns their count. Blocks up to `timeout_ns`, which
  // is 0 in an Agent. Repeated calls rotate through the ready connections.
  virtual std::size_t wait_readable(std::span<std::uint64_t> tokens, Nanoseconds timeout_ns) = 0;
  [[nodiscard]] virtual int get_wait_descriptor() const = 0;
};

enum class DialStatus : std::uint8_t {
  kIdle,
  kPending,
  kConnected,
  kRefused,   // The host is up and nothing listens on the port.
  kRejected,  // The handshake failed for a reason that a retry will not change: CA, role, version or cluster id.
  kFailed,    // Timeout, unreachable host, unknown name or reset.
};

struct DialResult {
  DialStatus status = DialStatus::kIdle;
  ConnectionPointer connection;
  std::string_view error;  // Valid until the next start_dial.
};

// Makes one outgoing connection at a time.
class Dialer {
 public:
  virtual ~Dialer() = default;
  // Precondition: no attempt is pending. Every attempt ends within the Network's handshake timeout.
  virtual void start_dial(const Address& address, Channel channel, ReplicaId recipient_id) = 0;
  // Makes no system call. Returns each final result once, and then kIdle.
  virtual DialResult poll_dial() = 0;
};

// Incoming connections of some channels, for one consumer.
class Listener {
 public:
  virtual ~Listener() = default;
  // Returns null if no connection is waiting. Makes no system call while none arrives.
  virtual ConnectionPointer accept_connection() = 0;
  // Further connections go to other listeners of the channel, unless all of them are full.
  virtual void set_full(bool /*is_full*/) {}
  // Readable when a connection may be waiting, or -1. Only a thread that is about to sleep needs it.
  [[nodiscard]] virtual int get_wait_descriptor() const = 0;
};

// The endpoint of one node or client process. These methods allocate.
class Network {
 public:
  virtual ~Network() = default;
  virtual std::unique_ptr<Poller> create_poller() = 0;
  virtual std::unique_ptr<Dialer> create_dialer() = 0;
  // Returns whether dials to `recipient_id` are queued behind others that are succeeding.
  // Any thread; does not allocate.
  [[nodiscard]] virtual bool has_dial_backlog(ReplicaId /*recipient_id*/) const { return false; }
  // The connections of a channel go to its listeners in turn. Call before start_listening.
  virtual std::unique_ptr<Listener> create_listener(std::span<const Channel> channels) = 0;
  // Sockets that share the UDP port of the node's address. Returns null, with a warning, if that is in use.
  virtual std::unique_ptr<DatagramSockets> create_node_sockets(std::size_t socket_count) = 0;
  // Sockets with an ephemeral port each.
  virtual std::unique_ptr<DatagramSockets> create_client_sockets(std::size_t socket_count) = 0;
  // Returns null without TLS.
  virtual std::unique_ptr<PacketCipher> create_packet_cipher() = 0;
  // Closes the connections whose remote certificates `revocations` cover, and rejects their handshakes. The revocations
  // of earlier calls stay in force.
  virtual void set_revocations(std::vector<CertificateStamp> revocations) = 0;
  // Until this call, connections to the node's address are refused.
  virtual void start_listening() = 0;
};

}  // namespace flatlog
