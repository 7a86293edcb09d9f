#include "scripted_replica.h"

#include <array>

namespace flatlog {
namespace {

void send_reply(FrameConnection& connection, const RequestHeader& request, ReplyHeader reply, Bytes payload = {}) {
  reply.frame = make_frame_header(request.frame.type, sizeof(reply) + payload.size());
  reply.session_id = request.session_id;
  reply.sequence = request.sequence;
  CHECK(connection.append_frame(reply, payload));
}

}  // namespace

ScriptedReplica::ScriptedReplica(Network& network, ReplicaId id, ScriptedLog& log)
    : id_(id),
      log_(log),
      poller_(network.create_poller()),
      listener_(network.create_listener(std::array{Channel::kClient, Channel::kAdmin})),
      notice_{.membership = log.membership} {
  network.start_listening();
}

void ScriptedReplica::serve_requests(Nanoseconds timeout_ns) {
  if (is_paused_) return;
  accept_connections();
  std::array<std::uint64_t, 1024> tokens{};
  for (const std::uint64_t number : std::span(tokens).first(poller_->wait_readable(tokens, timeout_ns))) {
    if (!read_requests(number, clients_.at(number))) clients_.erase(number);
  }
  // A closed connection is removed at its next read.
  for (auto& [number, client] : clients_) std::ignore = client.connection.write_output();
}

void ScriptedReplica::announce_leader(Term term, ReplicaId leader_id) {
  notice_ = {term, leader_id, leader_id == id_ ? 1U : 0U, log_.membership};
  const RequestHeader request{make_frame_header(RequestType::kWatchLeader, sizeof(RequestHeader))};
  for (auto& [number, client] : clients_) {
    if (client.is_watching && !client.is_silent) send_reply(client.connection, request, {}, encode_notice());
  }
  serve_requests();
}

void ScriptedReplica::inject_bytes(Bytes bytes) {
  for (auto& [number, client] : clients_) {
    if (!client.is_watching) copy_bytes(client.connection.append_output(bytes.size()), bytes);
  }
  serve_requests();
}

void ScriptedReplica::accept_connections() {
  while (ConnectionPointer connection = listener_->accept_connection()) {
    ++accepted_count_;
    if (closes_new_connections_) continue;
    poller_->add_connection(*connection, accepted_count_);
    clients_[accepted_count_].connection.replace_connection(std::move(connection));
  }
}

bool ScriptedReplica::read_requests(std::uint64_t number, ClientConnection& client) {
  if (!client.connection.read_input()) return false;
  for (;;) {
    const auto [status, frame] = client.connection.take_frame(sizeof(RequestHeader), kMaxRequestBytes);
    CHECK(status != FrameStatus::kMalformed);
    if (status == FrameStatus::kIncomplete) return true;
    const auto request = load_struct<RequestHeader>(frame);
    const Bytes payload = frame.subspan(sizeof(request));
    requests_[static_cast<RequestType>(request.frame.type)].push_back({request, copy_text(payload), number});
    if (!client.is_silent) answer_request(client, request, payload);
  }
}

void ScriptedReplica::answer_request(ClientConnection& client, const RequestHeader& request, Bytes payload) {
  const auto type = static_cast<RequestType>(request.frame.type);
  if (std::deque<ScriptedReply>& script = scripts_[type]; !script.empty()) {
    const ScriptedReply reply = script.front();
    script.pop_front();
    if (reply.is_applied) apply_command(request, payload);
    if (reply.status) {
      send_reply(client.connection, request, {.index = reply.index, .status = *reply.status, .reason = reply.reason});
    }
  } else if (type == RequestType::kWatchLeader) {
    client.is_watching = true;
    send_reply(client.connection, request, {}, encode_notice());
  } else if (type == RequestType::kGetStatus) {
    const ReplicaStatus status{.id = id_, .leader_id = notice_.leader_id, .membership = log_.membership};
    send_reply(client.connection, request, {}, view_bytes(status));
  } else if (type == RequestType::kOpenDatagramChannel) {
    send_reply(client.connection, request, {.status = Status::kInvalidRequest, .reason = Reason::kMalformedFrame});
  } else if (type == RequestType::kSetFaults) {
    send_reply(client.connection, request, {});
  } else if (notice_.is_serving == 0) {
    send_reply(client.connection, request, {.leader_id = notice_.leader_id, .status = Status::kNotLeader});
  } else if (request.session_id != 0 && !log_.open_sessions.contains(request.session_id)) {
    send_reply(client.connection, request, {.status = Status::kSessionExpired});
  } else {
    answer_as_leader(client, request, payload);
  }
}

void ScriptedReplica::answer_as_leader(ClientConnection& client, const RequestHeader& request, Bytes payload) {
  const auto type = static_cast<RequestType>(request.frame.type);
  if (type == RequestType::kRegisterSession) {
    log_.open_sessions.insert(++log_.last_session_id);
    const RegisterResult result{log_.last_session_id, load_struct<RegisterRequest>(payload).window_size,
                                log_.session_timeout_ns};
    send_reply(client.connection, request, {}, view_bytes(result));
    return;
  }
  if (type == RequestType::kCloseSession) log_.open_sessions.erase(request.session_id);
  const Index index = type == RequestType::kCommand ? apply_command(request, payload) : log_.commands.size();
  const ReplyHeader reply{.index = index,
                          .read_time_ns = 1,
                          .append_delay_ns = 2,
                          .commit_delay_ns = 3,
                          .send_delay_ns = 4,
                          .request_interval = request_interval_};
  send_reply(client.connection, request, reply, payload.first(std::min(payload.size(), kMaxResultBytes)));
}

Index ScriptedReplica::apply_command(const RequestHeader& request, Bytes payload) {
  CHECK(request.mark >= 1 && request.mark <= request.sequence);
  const auto [item, is_new] =
      log_.command_indexes.try_emplace({request.session_id, request.sequence}, log_.commands.size() + 1);
  if (is_new) log_.commands.push_back(copy_text(payload));
  CHECK(log_.commands[item->second - 1] == copy_text(payload));
  return item->second;
}

std::vector<std::byte> ScriptedReplica::encode_notice() const {
  std::vector<std::byte> payload;
  for (const Bytes part : {view_bytes(notice_), std::as_bytes(std::span(revocations_))})
    std::ranges::copy(part, std::back_inserter(payload));
  return payload;
}

}  // namespace flatlog
