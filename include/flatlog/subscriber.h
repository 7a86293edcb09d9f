// Reads the committed commands of a cluster, in log order.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <limits>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "flatlog/state_machine.h"
#include "flatlog/types.h"

namespace flatlog {

inline constexpr Index kMaxIndex = std::numeric_limits<Index>::max();

// What a consumer saves in order to continue. The checksum covers the whole log before next_index, so it also tells a
// rolled-back or unrelated log from the one that was read.
struct ReadPosition {
  Index next_index = 1;
  std::uint64_t previous_checksum = 0;  // Of the entry before next_index. 0 if unknown, which any log satisfies.

  bool operator==(const ReadPosition&) const = default;
};

enum class StartMode : std::uint8_t {
  kPosition = 0,
  kEarliest = 1,  // The oldest entry that a node or an archive has at the first read.
  kLatest = 2,    // After every command that was acknowledged before the reader was created.
  kTime = 3,      // The first entry whose log time is at least timestamp_ns.
};

// Where a reader starts that has no saved position. Any position other than ReadPosition() takes precedence.
struct StartPoint {
  StartMode mode = StartMode::kPosition;
  Nanoseconds timestamp_ns = 0;  // With kTime; since the Unix epoch.

  // No entry with an earlier log time is delivered.
  [[nodiscard]] Nanoseconds get_min_timestamp_ns() const {
    return mode == StartMode::kTime ? timestamp_ns : std::numeric_limits<Nanoseconds>::min();
  }
};

// Why a stream from one node ended.
enum class DisconnectReason : std::uint8_t {
  // Sent by the node.
  kNotRetained = 1,
  kTooSlow = 2,  // The consumer accepted no bytes for subscriber_timeout_ms.
  kTooManySubscribers = 3,
  kInvalidRequest = 4,
  kUnreadable = 5,  // The node could not read its log or snapshot.
  kNoSnapshot = 6,
  kNodeIsLeader = 7,  // The consumer asked not to be served by the leader.
  // Detected by the consumer.
  kUnreachable = 32,
  kRejected = 33,  // Wrong CA, role, version or cluster id.
  kClosed = 34,
  kTimeout = 35,
  kStale = 36,    // The node is behind, cut off from the leader, or slower than another may be.
  kCorrupt = 37,  // A malformed frame or a wrong checksum.
};

// Returns the snake_case name, such as "too_slow".
const char* get_name(DisconnectReason reason) noexcept;

struct Disconnect {
  ReplicaId node_id = 0;
  DisconnectReason reason{};
  std::string message;  // Names the node and the cause.
};

// No archive and no node that answers retains the next entry. That includes the indexes that a restore lost, which the
// restored cluster never uses.
class IndexNotRetained : public Error {
 public:
  IndexNotRetained(Index requested_index, Index first_available_index, std::vector<ReplicaId> unanswered_node_ids = {},
                   std::string_view causes = {});
  IndexNotRetained(const std::string& message, Index first_available_index)
      : Error(message), first_available_index_(first_available_index) {}
  [[nodiscard]] Index get_first_available_index() const { return first_available_index_; }
  // The members and observers that may still retain the entry. If there are any, a later read may return it.
  [[nodiscard]] const std::vector<ReplicaId>& get_unanswered_node_ids() const { return unanswered_node_ids_; }

 private:
  Index first_available_index_;
  std::vector<ReplicaId> unanswered_node_ids_;
};

// The entry before the next one is not committed, so the position comes from another cluster.
class IndexBeyondLog : public Error {
 public:
  IndexBeyondLog(Index requested_index, Index commit_index);
  [[nodiscard]] Index get_commit_index() const { return commit_index_; }

 private:
  Index commit_index_;
};

// The cluster's log, or an archive, does not continue the reader's position.
class LogConflict : public Error {
 public:
  explicit LogConflict(Index last_index);
  explicit LogConflict(const std::string& message) : Error(message) {}
};

// No node could serve the subscription for unavailable_timeout_ns, or all rejected the handshake.
class ClusterUnavailable : public Error {
 public:
  using Error::Error;
};

// Every node refuses the certificate or the cluster id.
class SubscriberRejected : public ClusterUnavailable {
 public:
  using ClusterUnavailable::ClusterUnavailable;
};

struct SubscriberOptions {
  Index first_index = 1;
  Index last_index = kMaxIndex;  // Inclusive.
  ReplicaId node_id = 0;         // Read from this node only. 0: observers, then followers, then the leader.
  Nanoseconds unavailable_timeout_ns = 10'000'000'000;
  // Called when a stream from a node ends. The subscriber then resumes without a gap or duplicate.
  std::function<void(const Disconnect&)> on_disconnect;
  // If set, the subscriber keeps an instance equal to the replicas' own. It outlives the subscriber,
  // and first_index is 1.
  const StateMachineType* state_machine_type = nullptr;
  std::uint64_t previous_checksum = 0;  // With first_index, a saved ReadPosition.
  StartPoint start = {};
  // Archives and backups of the cluster. They supply the entries that no node retains.
  std::vector<std::filesystem::path> archive_directories = {};
  std::string certificate_name = "subscriber";  // With TLS, NAME.pem and NAME.key in the TLS directory.
};

struct CommittedCommand {
  CommandContext context;  // Indexes increase, and skip the entries that are not commands.
  Bytes payload;
  std::uint64_t checksum = 0;  // The previous_checksum of the position after this command.
  Term term = 0;
};

// Not thread-safe. It remains usable after IndexNotRetained, IndexBeyondLog and ClusterUnavailable.
class Subscriber {
 public:
  // `config_path` is the cluster's cluster.toml, or empty to read only the archives. Throws Error for invalid options.
  // Connects on first use, except to find the position of kLatest or kTime. That throws IndexNotRetained, and
  // ClusterUnavailable after unavailable_timeout_ns or 10 s, whichever is less.
  explicit Subscriber(const std::filesystem::path& config_path, SubscriberOptions options = {});
  ~Subscriber();
  Subscriber(Subscriber&& other) noexcept;
  Subscriber& operator=(Subscriber&& other) noexcept;

  // Returns the next commands, which are valid until the next call and already applied to
  // get_state_machine(). Empty after `timeout_ns` or once is_finished(). Throws IndexNotRetained,
  // IndexBeyondLog, LogConflict and ClusterUnavailable.
  std::span<const CommittedCommand> read_commands(Nanoseconds timeout_ns);

  // True once every entry up to last_index was read or, without config_path, the last entry of the archives.
  [[nodiscard]] bool is_finished() const;
  // A new subscriber with this first_index and previous_checksum continues without a gap or duplicate.
  [[nodiscard]] ReadPosition get_position() const;
  [[nodiscard]] Index get_next_index() const;
  // The highest commit index that a node has reported.
  [[nodiscard]] Index get_commit_index() const;

  // Continues at `index`. Throws Error if it is 0, or if state_machine_type is set.
  void seek_to_index(Index index);

  // Loads a node's newest snapshot at or above get_next_index() into the state machine, continues
  // after it and returns its index. Throws Error if state_machine_type is not set or no node has one.
  Index load_snapshot();
  // Throws Error if state_machine_type is not set, or until a load_snapshot that failed is repeated.
  [[nodiscard]] const StateMachine& get_state_machine() const;

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace flatlog
