#include "net/handshake.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include "os/socket.h"
#include "os/socket_owner.h"

namespace flatlog {
namespace {

HandshakeResult reject_handshake(std::string cause) { return {DialStatus::kRejected, std::move(cause)}; }

HandshakeResult describe_closure(const LinuxConnection& connection) {
  const TlsStream* tls = connection.get_tls();
  if (tls != nullptr && tls->get_fatal_alert()) return reject_handshake(describe_alert(*tls->get_fatal_alert()));
  return {DialStatus::kFailed, "the remote side closed the connection during the handshake"};
}

// On success, `connection` has its TlsStream.
HandshakeResult advance_tls(TlsHandshake& tls, LinuxConnection& connection) {
  connection.set_tls(tls.advance_handshake(connection.get_memory()));
  if (connection.get_tls() != nullptr) return {DialStatus::kConnected};
  const std::optional<std::string>& failure = tls.get_failure();
  if (!failure) return {};
  return failure->empty() ? describe_closure(connection) : reject_handshake(*failure);
}

std::optional<CertificateSubject> get_remote_subject(const std::optional<TlsHandshake>& tls) {
  if (!tls) return std::nullopt;
  return tls->get_remote_subject();
}

// The send buffer of a new socket has room for the whole message, so the write fails only if the connection has.
bool send_hello(LinuxConnection& connection, Hello hello, std::string_view error_text) {
  error_text = error_text.substr(0, UINT8_MAX);
  hello.error_size_bytes = static_cast<std::uint8_t>(error_text.size());
  std::vector<std::byte> message(sizeof(Hello) + error_text.size());
  store_struct(message, hello);
  copy_bytes(std::span(message).subspan(sizeof(Hello)), std::as_bytes(std::span(error_text)));
  const bool is_bulk_channel = hello.channel == Channel::kPeer || hello.channel == Channel::kStream;
  if (connection.get_tls() != nullptr && is_bulk_channel) connection.get_tls()->enlarge_buffers();
  return connection.write_bytes(message).size_bytes == message.size();
}

std::string check_compatibility(const Hello& remote, ClusterId cluster_id, ReplicaId node_id) {
  if (remote.magic != kWireMagic) {
    return fmt::format(
        "the first bytes are {:#010x}, not a flatlog Hello; check the port, and that both sides or neither use TLS",
        remote.magic);
  }
  if (remote.version != kWireVersion) {
    return fmt::format("wire version {} is not supported, only version {}", remote.version, kWireVersion);
  }
  if (remote.cluster_id != cluster_id) {
    return fmt::format("cluster_id {} was sent to a member of cluster {}; check cluster.toml and the address",
                       remote.cluster_id, cluster_id);
  }
  if (remote.recipient_id != 0 && remote.recipient_id != node_id) {
    return fmt::format("recipient_id {} was sent to node {}; check the addresses in cluster.toml", remote.recipient_id,
                       node_id);
  }
  return {};
}

void complete_connection(LinuxConnection& connection, const NetworkState& state, const std::optional<TlsHandshake>& tls,
                         Channel channel, ReplicaId remote_id, const std::optional<CertificateSubject>& subject) {
  const auto lacks_role = [&](CertificateRole role) {
    return subject && !subject->check_role(state.options.cluster_id, role).empty();
  };
  connection.set_info(
      {.channel = channel,
       .remote_id = remote_id,
       .identity = subject ? subject->compute_identity() : 0,
       .has_observer_certificate = subject && subject->is_observer(),
       .has_learner_certificate = subject && subject->is_learner(),
       .lacks_client_role = lacks_role(CertificateRole::kClient),
       .lacks_archiver_role = lacks_role(CertificateRole::kSubscriber) || (subject && subject->is_consumer()),
       .withheld_roles = subject ? subject->get_withheld_roles() : std::uint8_t{0},
       .certificate = subject ? subject->get_stamp() : CertificateStamp()});
  if (tls) connection.set_authority_id(get_remote_authority_id(tls->get_ssl()));
  if (tls && state.options.node_id == 0) connection.set_local_certificate(get_local_certificate(tls->get_ssl()));
  // The other replicas see a learner's new certificate only in a new handshake.
  if (tls && channel == Channel::kPeer) connection.set_closing_flag(state.tls->find_promotion_flag(tls->get_ssl()));
}

// Both sides of a peer connection send consensus frames.
std::string check_peer_channel(Channel channel, const CertificateSubject& subject) {
  return channel == Channel::kPeer && subject.is_observer() ? "an observer cannot use the peer channel" : "";
}

std::string check_revocation(const NetworkState& state, const CertificateSubject& subject) {
  if (!state.revocations.is_revoked(subject.get_stamp())) return {};
  return fmt::format("the certificate \"{}\" is revoked; issue a new one", subject.get_text());
}

// A node uses only the peer and stream channels, and only under the id in its certificate.
std::string check_permission(const Hello& request, const CertificateSubject& subject) {
  const ClusterId cluster_id = request.cluster_id;
  if (request.sender_id != 0) {
    if (std::string cause = subject.check_node(cluster_id, request.sender_id); !cause.empty()) return cause;
  }
  if (request.channel == Channel::kClient) return subject.check_role(cluster_id, CertificateRole::kClient);
  if (request.channel == Channel::kAdmin) return subject.check_role(cluster_id, CertificateRole::kAdmin);
  if (std::string cause = check_peer_channel(request.channel, subject); !cause.empty()) return cause;
  if (subject.check_role(cluster_id, CertificateRole::kPeer).empty()) return {};
  return subject.check_role(
      cluster_id, request.channel == Channel::kStream ? CertificateRole::kSubscriber : CertificateRole::kPeer);
}

// If `path` is missing, the owner of the nearest existing parent could create it.
bool is_owned_by(std::filesystem::path path, uid_t user_id) {
  struct stat status{};
  for (; stat(path.c_str(), &status) != 0; path = path.parent_path()) {
    if (path == path.parent_path()) return false;
  }
  return status.st_uid == user_id;
}

// In plaintext, a process trusts only the users who can change the nodes' files anyway. The remote side must have
// accepted or opened `connection`.
std::string check_remote_user(const NetworkState& state, const LinuxConnection& connection) {
  if (state.tls != nullptr || state.options.insecure) return {};
  const std::optional<uid_t> user_id = find_remote_user_id(connection.get_socket());
  if (user_id && (*user_id == 0 || *user_id == geteuid())) return {};
  if (user_id && std::ranges::any_of(state.options.node_directories,
                                     [&](const std::filesystem::path& path) { return is_owned_by(path, *user_id); })) {
    return {};
  }
  if (!user_id && has_input_ended(connection.get_socket())) throw Error(describe_closure(connection).error);
  const std::string user = user_id ? std::to_string(*user_id) : "unknown";
  if (state.options.node_id == 0) {
    return fmt::format(
        "user {} listens on that port, and without TLS only user {}, root and the owner of a data_directory may; "
        "configure TLS, or set insecure = true",
        user, geteuid());
  }
  return fmt::format(
      "without TLS, node {} talks only to user {} and root, not to user {}; configure TLS, or set insecure = true",
      state.options.node_id, geteuid(), user);
}

}  // namespace

HandshakeResult HelloReader::read_hello(LinuxConnection& connection) {
  while (size_bytes_ < get_expected_size_bytes()) {
    const TransferResult result =
        connection.read_bytes(std::span(buffer_).first(get_expected_size_bytes()).subspan(size_bytes_));
    if (result.is_closed) return describe_closure(connection);
    if (result.size_bytes == 0) return {};
    size_bytes_ += result.size_bytes;
  }
  return {DialStatus::kConnected};
}

std::size_t HelloReader::get_expected_size_bytes() const {
  const Hello hello = get_hello();
  if (size_bytes_ >= sizeof(hello.magic) && hello.magic != kWireMagic) return size_bytes_;
  return sizeof(Hello) + hello.error_size_bytes;
}

std::string HelloReader::get_error_text() const {
  if (get_hello().magic != kWireMagic) return {};
  std::string text;
  for (const std::byte byte : std::span(buffer_).subspan(sizeof(Hello), get_hello().error_size_bytes)) {
    const auto character = static_cast<char>(byte);
    text += character >= ' ' && character <= '~' ? character : '?';
  }
  return text;
}

DialingHandshake::DialingHandshake(NetworkState& state, Channel channel, ReplicaId recipient_id)
    : state_(state),
      request_{.channel = channel,
               .cluster_id = state.options.cluster_id,
               .sender_id = state.options.node_id,
               .recipient_id = recipient_id} {}

HandshakeResult DialingHandshake::advance_handshake(LinuxConnection& connection) {
  if (!is_request_sent_) {
    if (HandshakeResult result = send_request(connection); result.status != DialStatus::kConnected) return result;
    is_request_sent_ = true;
  }
  return read_answer(connection);
}

HandshakeResult DialingHandshake::send_request(LinuxConnection& connection) {
  std::string cause;
  if (state_.tls != nullptr) {
    if (!tls_) {
      tls_.emplace(state_.tls->create_dialing_ssl(request_.recipient_id), connection.get_descriptor(),
                   TlsSide::kDialing, state_.options.key_update_interval_bytes);
    }
    HandshakeResult result = advance_tls(*tls_, connection);
    if (result.status != DialStatus::kConnected) return result;
    state_.tls->store_session(tls_->get_ssl(), request_.recipient_id);
    const CertificateSubject subject = tls_->get_remote_subject();
    cause = request_.recipient_id == 0 ? subject.check_role(request_.cluster_id, CertificateRole::kPeer)
                                       : subject.check_node(request_.cluster_id, request_.recipient_id);
  }
  send_hello(connection, request_, cause);  // If it fails, read_answer finds the cause.
  return cause.empty() ? HandshakeResult{DialStatus::kConnected} : reject_handshake(std::move(cause));
}

HandshakeResult DialingHandshake::read_answer(LinuxConnection& connection) {
  if (HandshakeResult result = reader_.read_hello(connection); result.status != DialStatus::kConnected) return result;
  const Hello answer = reader_.get_hello();
  const std::optional<CertificateSubject> subject = get_remote_subject(tls_);
  std::string cause = reader_.get_error_text();
  if (cause.empty()) cause = check_compatibility(answer, request_.cluster_id, request_.sender_id);
  if (cause.empty() && request_.recipient_id != 0 && answer.sender_id != request_.recipient_id) {
    cause = fmt::format("node {} answered instead of node {}", answer.sender_id, request_.recipient_id);
  }
  if (cause.empty() && subject) cause = subject->check_node(request_.cluster_id, answer.sender_id);
  if (cause.empty() && subject) cause = check_revocation(state_, *subject);
  if (cause.empty() && subject) cause = check_peer_channel(request_.channel, *subject);
  if (cause.empty()) cause = check_remote_user(state_, connection);
  if (!cause.empty()) return reject_handshake(std::move(cause));
  complete_connection(connection, state_, tls_, request_.channel, answer.sender_id, subject);
  return {DialStatus::kConnected};
}

HandshakeResult AcceptingHandshake::advance_handshake(LinuxConnection& connection) {
  if (state_.tls != nullptr && !is_transport_ready_) {
    if (HandshakeResult result = secure_connection(connection); result.status != DialStatus::kConnected) return result;
    is_transport_ready_ = true;
  }
  if (HandshakeResult result = reader_.read_hello(connection); result.status != DialStatus::kConnected) return result;
  if (const std::string text = reader_.get_error_text(); !text.empty()) {
    return reject_handshake("the remote side refused this node: " + text);
  }
  return answer_request(connection);
}

// A remote side that starts in plaintext stays in plaintext, so that it can read the refusal.
HandshakeResult AcceptingHandshake::secure_connection(LinuxConnection& connection) {
  if (!tls_) {
    std::byte first_byte{};
    const TransferResult result = receive_from_socket(connection.get_socket(), {&first_byte, 1}, MSG_PEEK);
    if (result.is_closed) return describe_closure(connection);
    if (result.size_bytes == 0) return {};
    if (static_cast<TlsContentType>(first_byte) != TlsContentType::kHandshake) return {DialStatus::kConnected};
    tls_.emplace(state_.tls->create_ssl(), connection.get_descriptor(), TlsSide::kAccepting,
                 state_.options.key_update_interval_bytes);
  }
  return advance_tls(*tls_, connection);
}

HandshakeResult AcceptingHandshake::answer_request(LinuxConnection& connection) {
  const Hello request = reader_.get_hello();
  const std::optional<CertificateSubject> subject = get_remote_subject(tls_);
  if (state_.tls != nullptr && !subject) {
    const std::string cause = "this node requires TLS, and the connection is plaintext; configure TLS on both sides";
    send_hello(connection, {.channel = request.channel}, cause);
    return reject_handshake(cause);
  }
  std::string cause = check_request(request, subject);
  if (cause.empty() && subject) cause = check_revocation(state_, *subject);
  if (cause.empty()) cause = check_remote_user(state_, connection);
  // A refusal would tell the other side not to retry.
  if (state_.listeners.is_closing()) return {DialStatus::kFailed, "the node is shutting down"};
  const Hello answer{.channel = request.channel,
                     .cluster_id = state_.options.cluster_id,
                     .sender_id = state_.options.node_id,
                     .recipient_id = request.sender_id};
  const bool is_sent = send_hello(connection, answer, cause);
  if (!cause.empty()) return reject_handshake(std::move(cause));
  if (!is_sent) return describe_closure(connection);
  // Other nodes report their own expiries.
  if (tls_ && request.sender_id == 0) {
    connection.get_tls()->set_certificate_use(state_.tls->record_client_certificate(tls_->get_ssl()));
  }
  // The stream server has its own timeout, and must be able to tell a stalled consumer the reason.
  if (request.channel == Channel::kStream) allow_stalled_reader(connection.get_socket());
  complete_connection(connection, state_, tls_, request.channel, request.sender_id, subject);
  return {DialStatus::kConnected};
}

std::string AcceptingHandshake::check_request(const Hello& request,
                                              const std::optional<CertificateSubject>& subject) const {
  std::string cause = check_compatibility(request, state_.options.cluster_id, state_.options.node_id);
  if (!cause.empty()) return cause;
  if (!state_.listeners.has_listener(request.channel)) {
    return fmt::format("node {} does not serve channel {}", state_.options.node_id, static_cast<int>(request.channel));
  }
  if (request.channel == Channel::kPeer && request.sender_id == 0) return "the peer channel needs a sender_id";
  return subject ? check_permission(request, *subject) : "";
}

}  // namespace flatlog
