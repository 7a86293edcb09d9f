// Submits commands and queries to a cluster. docs/guide/clients.md is the guide.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "flatlog/types.h"

namespace flatlog {

inline constexpr Nanoseconds kDefaultRequestTimeoutNs = 5'000'000'000;

struct ClientOptions {
  // With TLS, the client presents NAME.pem and NAME.key from the configuration's TLS directory.
  std::string certificate_name = "client";
};

struct EventLoopOptions {
  // The pool that holds the unfinished requests of all sessions. It is allocated and touched at creation.
  std::size_t max_requests = 65'536;
  std::size_t payload_pool_bytes = std::size_t{16} << 20;  // Each payload takes a multiple of 128 bytes.
  // Each session keeps an idle connection to every other replica, so that a failover needs no handshake.
  bool uses_standby_connections = true;
  Nanoseconds standby_dial_interval_ns = 2'000'000;  // Per replica.
  // A connection that owes a reply and is silent for this long is replaced.
  Nanoseconds retransmission_timeout_ns = 1'000'000'000;
  // A session reads and writes its connection in batches of this size, or of 16 bytes per window slot if that is
  // more, up to 64 KiB. Raise it in a loop with few, busy sessions.
  std::size_t min_batch_bytes = 1024;
  // False: no datagram has the requests or replies of two sessions, so a load test can stand for separate processes.
  bool shares_datagrams = true;
  // For a loop that keeps polling. Under a sustained load, a request may then wait until a later poll to share a
  // datagram, which about doubles the rate that a network with a packet limit carries (journal/client-packets.md). It
  // is off by default, because a caller that blocks elsewhere without flush_requests would leave that request unsent.
  bool paces_requests = false;
};

struct SessionOptions {
  // Limits the distance from the oldest unfinished command to the newest, and likewise for queries.
  // Choose the session's peak rate times the longest failover. 1 to kMaxWindowSize.
  std::uint32_t window_size = 256;
  bool registers_on_open = true;  // False: register at the first command. Queries need no registration.
  // True: only the window limits the unfinished requests, however long they wait. The leader may still refuse them.
  bool waits_in_overload = false;
};

// Names a session within its event loop. It stays the same when an expired session is registered again.
struct SessionHandle {
  std::uint32_t index = 0;
  std::uint32_t generation = 0;
};

enum class SessionState : std::uint8_t {
  kConnecting,  // Accepts requests, and sends them once it has a leader and a registration.
  kReady,
  kClosing,
  kClosed,
};

struct RequestOptions {
  std::uint64_t token = 0;                            // Returned in the Completion.
  Nanoseconds timeout_ns = kDefaultRequestTimeoutNs;  // Includes all retries.
  bool defers_send = false;  // Send at the next flush_requests or poll, in one write per session.
};

struct SubmitResult {
  // kOk: exactly one Completion follows. Otherwise none does, and nothing was sent: kBusy with
  // kWindowFull or kQueueFull (the pool, or an overload), or kInvalidRequest with kCommandTooLarge.
  // Once the leader is lost, and until another serves, kQueueFull has the status kNotLeader.
  Status status = Status::kOk;
  Reason reason = Reason::kNone;
  Sequence sequence = 0;

  [[nodiscard]] bool is_accepted() const { return status == Status::kOk; }
};

// The leader's monotonic clock when the answered attempt arrived in its socket, and the time from then to each stage.
struct ServerTiming {
  Nanoseconds read_time_ns = 0;
  std::uint32_t append_delay_ns = 0;
  std::uint32_t commit_delay_ns = 0;  // 0 unless that attempt appended the entry.
  std::uint32_t send_delay_ns = 0;
};

struct Completion {
  std::uint64_t token = 0;
  // kOk: applied exactly once. kOutcomeUnknown: applied at most once, possibly later. Any other status:
  // never applied. kNotLeader means that no leader answered before the timeout.
  Status status = Status::kOk;
  Reason reason = Reason::kNone;
  bool is_query = false;
  bool has_conflicting_reply = false;  // After duplicate_command: a later reply contradicted the first kOk.
  std::uint32_t attempt_count = 0;     // How often the request was sent.
  SessionId session_id = 0;            // 0 for a query, and for a command that was never sent.
  Sequence sequence = 0;
  Index index = 0;  // With kOk: the command's entry, or the last entry that the query saw.
  ServerTiming timing;
  // When the final reply arrived in this process's socket, by the kernel's timestamp, on CLOCK_MONOTONIC. 0 if the
  // request timed out or the kernel gave no timestamp.
  Nanoseconds arrival_time_ns = 0;
  std::uint32_t result_size_bytes = 0;
  std::array<std::byte, kMaxResultBytes> result{};
  // Set instead of the previous two for a query result above kMaxResultBytes. Copies of the completion share it.
  std::shared_ptr<const std::vector<std::byte>> long_result;

  [[nodiscard]] Bytes get_result() const { return long_result ? *long_result : Bytes(result).first(result_size_bytes); }
};

struct ClusterState {
  ReplicaId leader_id = 0;  // 0 while no replica is known to serve.
  Term term = 0;
  bool is_rejected = false;          // No replica accepts this client, and some refuse its certificate or cluster id.
  bool is_rejection_recent = false;  // As is_rejected, but counts only the rejections of the last 2 s.
};

// Drives any number of sessions on one thread; it is not thread-safe. Retries, timeouts and keep-alives
// happen only inside poll. Only open_session, describe_replicas, errors and long query results allocate. A method that
// takes a SessionHandle throws Error if the session is closed or closing, unless noted.
class EventLoop {
 public:
  // Drops unfinished requests, and leaves open sessions to expire.
  virtual ~EventLoop() = default;

  // Does not block. Throws Error for invalid options.
  virtual SessionHandle open_session(const SessionOptions& options = {}) = 0;
  // Lets the unfinished requests complete, and then frees the session in the cluster. Does not block.
  virtual void close_session(SessionHandle session) = 0;
  // Also accepts a closed session.
  [[nodiscard]] virtual SessionState get_session_state(SessionHandle session) const = 0;
  // Returns how many more requests of either kind fit in the session's windows, or 0 if it is closed.
  [[nodiscard]] virtual std::size_t count_free_window_slots(SessionHandle session) const = 0;

  // Both copy the bytes. A session's requests are sent, and sent again, in the order of these calls.
  [[nodiscard]] virtual SubmitResult submit_command(SessionHandle session, Bytes command,
                                                    const RequestOptions& options = {}) = 0;
  [[nodiscard]] virtual SubmitResult submit_query(SessionHandle session, Bytes query,
                                                  const RequestOptions& options = {}) = 0;
  // Sends the requests that wait because of defers_send or paces_requests.
  virtual void flush_requests() = 0;
  // Finishes the session's unfinished requests as their timeouts would. The next poll returns the completions.
  virtual void expire_requests(SessionHandle session) = 0;

  // Does a bounded amount of work, and waits up to `timeout_ns` for a completion. The result is valid
  // until the next poll; the caller may submit while it iterates.
  virtual std::span<const Completion> poll(Nanoseconds timeout_ns) = 0;

  // For a caller that sleeps in its own poll(2) or epoll, between calls of poll(0). The descriptor is readable
  // while there is input; it never changes, and belongs to the loop. The second returns how long the caller may
  // sleep without input. Any other call on the loop can shorten that time.
  [[nodiscard]] virtual int get_wait_descriptor() const = 0;
  [[nodiscard]] virtual Nanoseconds get_wait_timeout_ns() const = 0;

  // Both block, keep completions for the next poll, and return false after `timeout_ns`. The first waits
  // until every open session is ready and has its standby connections to the reachable replicas.
  virtual bool wait_until_ready(Nanoseconds timeout_ns) = 0;
  virtual bool close_all_sessions(Nanoseconds timeout_ns) = 0;

  [[nodiscard]] virtual ClusterState get_cluster_state() const = 0;
  // Returns the address and the state or last error of each replica, and any kSessionsFull refusal, for error messages.
  [[nodiscard]] virtual std::string describe_replicas() const = 0;

  // For load tests. Sends an unfinished command once more with the same sequence number, and completes
  // it after both replies. Returns false if it has already finished.
  virtual bool duplicate_command(SessionHandle session, Sequence sequence) = 0;
  // For load tests. Replaces the session's connection to the leader, as if it had been reset.
  virtual void reconnect_session(SessionHandle session) = 0;
};

// A cluster's configuration and the background threads that open connections. One per process is enough.
// Thread-safe. It must outlive its event loops and blocking clients.
class Client {
 public:
  // `config_path` is the cluster's cluster.toml. Throws Error if it or a certificate cannot be loaded.
  explicit Client(const std::filesystem::path& config_path, const ClientOptions& options = {});
  ~Client();
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  // Throws Error for invalid options.
  [[nodiscard]] std::unique_ptr<EventLoop> create_event_loop(const EventLoopOptions& options = {});

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// One session with one request at a time. Not thread-safe.
class BlockingClient {
 public:
  explicit BlockingClient(const std::filesystem::path& config_path, const ClientOptions& options = {});
  explicit BlockingClient(Client& client);
  explicit BlockingClient(std::unique_ptr<EventLoop> loop);  // `loop` has no sessions.
  // Closes the session, waiting briefly for the leader.
  ~BlockingClient();
  BlockingClient(const BlockingClient&) = delete;
  BlockingClient& operator=(const BlockingClient&) = delete;

  // Both throw Error, having sent nothing, if the replicas reject the certificate or the cluster id. If the
  // session expired while the client was idle, execute_command registers a new one.
  Completion execute_command(Bytes command, Nanoseconds timeout_ns = kDefaultRequestTimeoutNs);
  Completion execute_query(Bytes query, Nanoseconds timeout_ns = kDefaultRequestTimeoutNs);

  [[nodiscard]] std::string describe_replicas() const { return loop_->describe_replicas(); }

 private:
  using SubmitMethod = SubmitResult (EventLoop::*)(SessionHandle, Bytes, const RequestOptions&);
  Completion execute_request(SubmitMethod submit, Bytes payload, Nanoseconds timeout_ns);

  std::unique_ptr<Client> owned_client_;
  std::unique_ptr<EventLoop> loop_;
  SessionHandle session_;
};

}  // namespace flatlog
