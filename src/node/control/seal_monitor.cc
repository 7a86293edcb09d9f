#include "node/control/seal_monitor.h"

#include <functional>

#include "base/logging.h"
#include "node/control/known_nodes.h"

namespace flatlog {
namespace {

// Of the recovery timeout. A new dial reaches a host that has just booted sooner than an earlier one's retransmissions.
constexpr int kRequestTimeoutDivisor = 2;
// Election timeouts for which a query counts as a contact. Its sender repeats it after one.
constexpr int kContactTimeoutCount = 2;

struct SealFrame {
  StreamHeader header;
  SealGeneration generation = 0;
};

bool may_be_voter(const ConnectionInfo& info) {
  return !info.has_observer_certificate && !info.has_learner_certificate;
}

}  // namespace

void SealMonitor::poll_requests(const StreamRound& round) {
  const SealGeneration generation = replica_.tasks.seal.generation;
  if (std::exchange(generation_, generation) != generation) {
    exchanges_.clear();
    check_time_ns_ = 0;
  }
  for (Exchange& exchange : exchanges_) {
    if (exchange.connection) read_response(round, exchange);
  }
  if (round.now_ns < check_time_ns_ || round.is_partitioned) return;
  check_time_ns_ = round.now_ns + StreamTiming(replica_.config).heartbeat_interval_ns;
  for (const Member& node : list_recipients(round)) {
    auto exchange = std::ranges::find(exchanges_, node, &Exchange::node);
    if (exchange == exchanges_.end()) exchange = exchanges_.insert(exchange, {node});
    if (exchange->connection || round.now_ns < exchange->request_time_ns) continue;
    exchange->connection = std::make_unique<StreamConnection>(
        replica_.network, replica_.clock, StreamSource{.id = node.id, .address = node.address, .avoids_leader = false},
        StreamConnectionOptions{.type = StreamFrameType::kExchangeSeal,
                                .first_index = generation == 0 ? kQueryGeneration : generation,
                                .idle_timeout_ns = replica_.config.recovery_timeout_ns / kRequestTimeoutDivisor});
  }
}

// A sealed voter may not know this replica, and answers no peer frame. Only a leader or a candidate expects those.
std::vector<Member> SealMonitor::list_recipients(const StreamRound& round) const {
  const Membership& membership = round.notice.membership;
  const bool is_voter = membership.has_voter(replica_.id) && !replica_.tasks.latches.is_removed;
  // Until the first commit, each voter knows all others.
  const bool may_lead = is_voter && (round.is_leader || round.notice.leader_id == 0) && round.commit_index > 0;
  const PeerContacts contact_ids = replica_.published.contacts.load();
  const auto is_recipient = [&](const Member& node) {
    if (node.id == replica_.id) return false;
    if (is_sealed(generation_)) return !is_configured_observer(replica_.config, node.id);
    if (may_lead && membership.has_voter(node.id) && std::ranges::count(contact_ids, node.id) == 0) return true;
    // Each member is told once of the end of a seal.
    return generation_ != 0 && is_voter && membership.find_member(node.id) != nullptr &&
           std::ranges::none_of(exchanges_, [&](const Exchange& exchange) {
             return exchange.node.id == node.id && exchange.has_response;
           });
  };
  if (!is_sealed(generation_) && std::ranges::none_of(membership.get_members(), is_recipient)) return {};
  std::vector<Member> nodes = list_known_nodes(replica_);
  std::erase_if(nodes, std::not_fn(is_recipient));
  return nodes;
}

std::vector<ReplicaId> SealMonitor::list_contact_ids(Nanoseconds now_ns) const {
  std::vector<ReplicaId> ids;
  for (const auto& [id, time_ns] : query_times_ns_) {
    if (now_ns - time_ns < kContactTimeoutCount * replica_.config.election_timeout_ns) ids.push_back(id);
  }
  return ids;
}

void SealMonitor::read_response(const StreamRound& round, Exchange& exchange) {
  Nanoseconds interval_ns =
      is_sealed(generation_) ? replica_.config.recovery_timeout_ns : replica_.config.election_timeout_ns;
  try {
    const std::optional<StreamFrame> frame = exchange.connection->read_frame(0);
    if (!frame) return;
    exchange.has_response = true;
    if (frame->get_type() == StreamFrameType::kSeal && frame->payload.size() == sizeof(SealGeneration) &&
        may_be_voter(exchange.connection->get_connection_info())) {
      adopt_generation(round, exchange.node.id, load_struct<SealGeneration>(frame->payload));
    }
  } catch (const StreamFailure& failure) {
    // Another cluster has taken over the address, or the node runs version 0.3.
    const bool is_refused = failure.get_reason() == DisconnectReason::kRejected ||
                            failure.get_reason() == DisconnectReason::kInvalidRequest;
    if (is_refused) interval_ns = replica_.config.recovery_timeout_ns;
    if (!is_refused && is_sealed(generation_)) interval_ns = 0;
  }
  exchange.request_time_ns = round.now_ns + interval_ns;
  exchange.connection.reset();
}

bool SealMonitor::try_answer_request(const StreamRound& round, Consumer& consumer) {
  const StreamRequest& request = consumer.get_request();
  if (static_cast<StreamFrameType>(request.frame.type) != StreamFrameType::kExchangeSeal) return false;
  if (!consumer.is_node() || is_configured_observer(replica_.config, replica_.id)) {
    consumer.finish_with_error(round, DisconnectReason::kInvalidRequest);
    return true;
  }
  if (may_be_voter(consumer.get_connection_info())) {
    adopt_generation(round, consumer.get_node_id(), request.first_index);
    if (!is_sealed(request.first_index) && !round.is_partitioned) record_query(consumer.get_node_id(), round.now_ns);
  }
  const SealFrame frame{round.make_header(StreamFrameType::kSeal, sizeof(SealGeneration), /*has_checksum=*/true),
                        replica_.tasks.seal.generation};
  consumer.send_frame(round, view_bytes(frame));
  consumer.finish_stream();
  return true;
}

void SealMonitor::record_query(ReplicaId id, Nanoseconds now_ns) {
  query_times_ns_[id] = now_ns;
  if (query_times_ns_.size() <= std::tuple_size_v<PeerContacts>) return;
  query_times_ns_.erase(std::ranges::min_element(query_times_ns_, {}, [](const auto& pair) { return pair.second; }));
}

// The key of a learner, a spare or a removed replica must not stop a cluster.
void SealMonitor::adopt_generation(const StreamRound& round, ReplicaId source_id, SealGeneration generation) const {
  SealState& seal = replica_.tasks.seal;
  const SealGeneration local = seal.generation;
  if (round.is_partitioned || !round.notice.membership.has_voter(source_id) ||
      !supersedes_generation(generation, local) || seal.handle_request({generation, local}).generation != generation) {
    return;
  }
  log_message(LogLevel::kWarning, "replica {} learns from replica {} that the cluster was {}", replica_.id, source_id,
              is_sealed(generation) ? "sealed" : "unsealed");
}

}  // namespace flatlog
