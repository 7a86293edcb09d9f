// A server of the client protocol whose replies a test controls.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/units.h"
#include "io/frame_connection.h"
#include "protocol/admin_messages.h"
#include "protocol/request_interval.h"

namespace flatlog {

// The state that all scripted replicas share, as if replication took no time.
struct ScriptedLog {
  Membership membership;
  Nanoseconds session_timeout_ns = 60 * kSecond;
  std::set<SessionId> open_sessions;
  SessionId last_session_id = 100;
  std::map<std::pair<SessionId, Sequence>, Index> command_indexes;
  std::vector<std::string> commands;  // Applied, in order. The command at index i is commands[i - 1].
};

// Overrides the handling of one request.
struct ScriptedReply {
  std::optional<Status> status;  // nullopt: the reply is never sent.
  Reason reason = Reason::kNone;
  bool is_applied = false;
  Index index = 0;
};

struct ReceivedRequest {
  RequestHeader header;
  std::string payload;
  std::uint64_t connection_number = 0;
};

// By default a leader echoes the first 64 bytes of a command or query, and a follower refuses.
class ScriptedReplica {
 public:
  ScriptedReplica(Network& network, ReplicaId id, ScriptedLog& log);

  void serve_requests(Nanoseconds timeout_ns = 0);
  void announce_leader(Term term, ReplicaId leader_id);
  // For the later notices.
  void set_revocations(std::vector<CertificateStamp> revocations) { revocations_ = std::move(revocations); }
  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  void set_request_interval(Nanoseconds interval_ns) { request_interval_ = encode_request_interval(interval_ns); }
  void set_closes_new_connections(bool closes) { closes_new_connections_ = closes; }
  void script_reply(RequestType type, const ScriptedReply& reply) { scripts_[type].push_back(reply); }
  void close_watches() {
    std::erase_if(clients_, [](const auto& client) { return client.second.is_watching; });
  }
  // The current watch connections stay open, and get no further notice.
  void silence_watches() {
    for (auto& [number, client] : clients_) client.is_silent = client.is_watching;
  }
  void close_session_connections() {
    std::erase_if(clients_, [](const auto& client) { return !client.second.is_watching; });
  }
  // Writes `bytes` to each connection that is not a watch.
  void inject_bytes(Bytes bytes);

  [[nodiscard]] const std::vector<ReceivedRequest>& get_requests(RequestType type) { return requests_[type]; }
  [[nodiscard]] std::size_t get_connection_count() const { return clients_.size(); }
  [[nodiscard]] std::uint64_t get_accepted_count() const { return accepted_count_; }

 private:
  struct ClientConnection {
    FrameConnection connection{64 * kKibibyte, 256 * kKibibyte};
    bool is_watching = false;
    bool is_silent = false;
  };

  void accept_connections();
  bool read_requests(std::uint64_t number, ClientConnection& client);
  void answer_request(ClientConnection& client, const RequestHeader& request, Bytes payload);
  void answer_as_leader(ClientConnection& client, const RequestHeader& request, Bytes payload);
  [[nodiscard]] std::vector<std::byte> encode_notice() const;
  Index apply_command(const RequestHeader& request, Bytes payload);

  ReplicaId id_;
  ScriptedLog& log_;
  std::unique_ptr<Poller> poller_;
  std::unique_ptr<Listener> listener_;
  std::map<std::uint64_t, ClientConnection> clients_;
  std::uint64_t accepted_count_ = 0;
  LeaderNotice notice_;
  std::vector<CertificateStamp> revocations_;
  std::uint16_t request_interval_ = 0;
  bool is_paused_ = false;
  bool closes_new_connections_ = false;
  std::map<RequestType, std::deque<ScriptedReply>> scripts_;
  std::map<RequestType, std::vector<ReceivedRequest>> requests_;
};

inline Bytes view_text(std::string_view text) { return std::as_bytes(std::span(text)); }

inline std::string copy_text(Bytes bytes) {
  std::string text(bytes.size(), '\0');
  copy_bytes(std::as_writable_bytes(std::span(text)), bytes);
  return text;
}

}  // namespace flatlog
