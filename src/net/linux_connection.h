// The hot-path objects of the Linux network.
#pragma once

#include <array>
#include <atomic>
#include <list>
#include <memory>
#include <optional>

#include "base/block_pool.h"
#include "io/network.h"
#include "net/intrusive_queue.h"
#include "net/loss_adapter.h"
#include "net/revocation_filter.h"
#include "os/file_descriptor.h"
#include "os/request_signal.h"
#include "tls/tls_stream.h"

namespace flatlog {

// Requests from any thread to one background thread, which waits for `signal`.
template <typename Node>
class RequestQueue {
 public:
  explicit RequestQueue(RequestSignal& signal) : signal_(signal) {}

  void push_request(Node* node) {
    if (queue_.push_node(node)) signal_.notify_consumer();
  }
  Node* pop_request() { return queue_.pop_node(); }

 private:
  RequestSignal& signal_;
  IntrusiveQueue<Node> queue_;
};

class LinuxPoller;

class LinuxConnection final : public Connection, public ResourceAllocated {
 public:
  LinuxConnection(FileDescriptor socket, RequestQueue<LinuxConnection>& release_queue,
                  std::atomic<std::size_t>& connection_count, std::pmr::memory_resource& memory)
      : socket_(std::move(socket)),
        release_queue_(release_queue),
        connection_count_(connection_count),
        spare_node_({this}, &memory) {
    ++connection_count_;
  }
  ~LinuxConnection() override { --connection_count_; }
  LinuxConnection(const LinuxConnection&) = delete;
  LinuxConnection& operator=(const LinuxConnection&) = delete;

  TransferResult read_bytes(MutableBytes buffer) override;
  TransferResult write_bytes(Bytes bytes) override;
  bool wait_writable(Nanoseconds timeout_ns) override;
  [[nodiscard]] const ConnectionInfo& get_info() const override { return info_; }
  [[nodiscard]] Nanoseconds get_unacknowledged_duration_ns() const override;
  [[nodiscard]] PacketKeys derive_packet_keys(std::uint64_t channel_id) const override;
  DatagramSockets* get_datagram_socket() override { return datagram_socket_.get(); }
  void release_connection() override;

  // Do not store the number: finish_setup changes it.
  [[nodiscard]] int get_socket() const { return socket_.get(); }
  [[nodiscard]] const FileDescriptor& get_descriptor() const { return socket_; }
  [[nodiscard]] std::pmr::memory_resource& get_memory() const { return *spare_node_.get_allocator().resource(); }
  // Null in plaintext.
  [[nodiscard]] TlsStream* get_tls() const { return tls_.get(); }
  void set_tls(std::unique_ptr<TlsStream> tls) { tls_ = std::move(tls); }
  void set_info(const ConnectionInfo& info);
  void set_authority_id(AuthorityId authority_id) { authority_id_ = authority_id; }
  void set_local_certificate(const LocalCertificate& certificate) { local_certificate_ = certificate; }
  // Reads report the connection as closed while `flag` is true. It may be null.
  void set_closing_flag(const std::atomic<bool>* flag) { closing_flag_ = flag; }
  // Call after the handshake, while the socket is in no epoll set.
  void finish_setup(RevocationFilter& revocations) {
    if (info_.channel == Channel::kPeer) move_to_top(socket_);
    registration_ = revocations.register_socket(socket_.get(), info_.certificate, authority_id_, local_certificate_);
  }

  LinuxConnection* next_in_queue = nullptr;

 private:
  friend class LinuxPoller;
  using List = std::pmr::list<LinuxConnection*>;

  FileDescriptor socket_;
  RevocationFilter::Registration registration_;  // It ends before socket_ is closed.
  std::unique_ptr<TlsStream> tls_;
  std::unique_ptr<DatagramSockets> datagram_socket_;
  std::optional<LossAdapter> loss_adapter_;
  LinuxPoller* poller_ = nullptr;
  std::uint64_t token_ = 0;
  bool is_unwatched_ = false;  // Its poller could not add the socket to its epoll set.
  // Set while the connection is in this poller's check_updates_, which then also completes its release.
  LinuxPoller* updating_poller_ = nullptr;
  bool is_in_check_epoll_ = false;
  bool is_released_ = false;
  const std::atomic<bool>* closing_flag_ = nullptr;
  ConnectionInfo info_;
  AuthorityId authority_id_ = 0;
  LocalCertificate local_certificate_;
  RequestQueue<LinuxConnection>& release_queue_;
  std::atomic<std::size_t>& connection_count_;
  // One list node, which is spliced into the poller's list while TLS holds input. Splicing does not allocate.
  List spare_node_;
  List::iterator node_ = spare_node_.begin();
};

class LinuxPoller final : public Poller {
 public:
  // `memory` is that of the connections.
  explicit LinuxPoller(std::pmr::memory_resource& memory);
  ~LinuxPoller() override { apply_check_updates(); }
  LinuxPoller(const LinuxPoller&) = delete;
  LinuxPoller& operator=(const LinuxPoller&) = delete;

  void add_connection(Connection& connection, std::uint64_t token) override;
  void remove_connection(Connection& connection) override;
  void add_sockets(DatagramSockets& sockets, std::uint64_t first_token) override;
  void enable_input_checks() override;
  [[nodiscard]] bool has_input() const override;
  std::size_t wait_readable(std::span<std::uint64_t> tokens, Nanoseconds timeout_ns) override;
  [[nodiscard]] int get_wait_descriptor() const override { return epoll_.get_descriptor(); }

  // Records whether `connection` has input in user space, which epoll cannot see.
  void set_buffered_input(LinuxConnection& connection, bool has_buffered_input);

 private:
  static constexpr std::size_t kMaxEventCount = 512;

  // Makes `connection` ready and closed, after epoll_ctl has failed and set errno.
  void mark_unwatched(LinuxConnection& connection);
  // Adds `connection` to check_epoll_ or removes it, as in epoll_: at once, or in a later wait_readable.
  void request_check_update(LinuxConnection& connection);
  void apply_check_updates();
  void apply_check_update(LinuxConnection& connection);
  bool try_lock_check_epoll() const;
  std::size_t report_buffered_connections(std::span<std::uint64_t> tokens);

  Epoll epoll_;
  // The same connections, for has_input. epoll_ctl, epoll_wait with a timeout of 0 and the close of a watched socket
  // all sleep on one mutex while another caller is stalled, so each instance has one caller at a time.
  std::optional<Epoll> check_epoll_;
  mutable std::atomic<bool> is_check_epoll_locked_ = false;
  std::atomic<bool> has_check_updates_ = false;
  IntrusiveQueue<LinuxConnection> check_updates_;
  LinuxConnection::List buffered_connections_;
  std::list<std::uint64_t> socket_tokens_;  // The address of each is the context of its datagram socket in epoll_.
  EventSemaphore buffered_signal_;          // In epoll_. Positive while buffered_connections_ is not empty.
  std::array<epoll_event, kMaxEventCount> events_{};
};

}  // namespace flatlog
