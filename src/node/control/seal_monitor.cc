#include "node/control/seal_monitor.h"

#include "base/logging.h"
#include "node/control/known_nodes.h"

namespace flatlog {
namespace {

// Of the recovery timeout. A new dial reaches a host that has just booted sooner than an earlier one's retransmissions.
constexpr int kRequestTimeoutDivisor = 2;

struct SealFrame {
  StreamHeader header;
  SealGeneration generation = 0;
};

bool may_be_voter(const ConnectionInfo& info) {
  return !info.has_observer_certificate && !info.has_learner_certificate;
}

bool is_observer(const Config& config, ReplicaId id) {
  const auto node = std::ranges::find(config.nodes, id, &NodeConfig::id);
  return node != config.nodes.end() && node->is_observer;
}

}  // namespace

void SealMonitor::poll_requests(const StreamRound& round) {
  const SealGeneration generation = replica_.tasks.seal.generation;
  if (std::exchange(generation_, generation) != generation) {
    exchanges_.clear();
    if (!is_sealed(generation)) return;
    for (const Member& node : list_known_nodes(replica_)) {
      if (!is_observer(replica_.config, node.id)) exchanges_.push_back({node});
    }
  }
  for (Exchange& exchange : exchanges_) {
    if (!exchange.connection && round.now_ns >= exchange.request_time_ns && !round.is_partitioned) {
      exchange.connection = std::make_unique<StreamConnection>(
          replica_.network, replica_.clock,
          StreamSource{.id = exchange.node.id, .address = exchange.node.address, .avoids_leader = false},
          StreamConnectionOptions{.type = StreamFrameType::kExchangeSeal,
                                  .first_index = generation,
                                  .idle_timeout_ns = replica_.config.recovery_timeout_ns / kRequestTimeoutDivisor});
    }
    if (exchange.connection) read_response(round, exchange);
  }
}

void SealMonitor::read_response(const StreamRound& round, Exchange& exchange) {
  Nanoseconds interval_ns = replica_.config.recovery_timeout_ns;
  try {
    const std::optional<StreamFrame> frame = exchange.connection->read_frame(0);
    if (!frame) return;
    if (frame->get_type() == StreamFrameType::kSeal && frame->payload.size() == sizeof(SealGeneration) &&
        may_be_voter(exchange.connection->get_connection_info())) {
      adopt_generation(round, exchange.node.id, load_struct<SealGeneration>(frame->payload));
    }
  } catch (const StreamFailure& failure) {
    // Another cluster has taken over the address, or the node runs version 0.3.
    const bool is_refused = failure.get_reason() == DisconnectReason::kRejected ||
                            failure.get_reason() == DisconnectReason::kInvalidRequest;
    if (!is_refused) interval_ns = StreamTiming(replica_.config).heartbeat_interval_ns;
  }
  exchange.request_time_ns = round.now_ns + interval_ns;
  exchange.connection.reset();
}

bool SealMonitor::try_answer_request(const StreamRound& round, Consumer& consumer) {
  const StreamRequest& request = consumer.get_request();
  if (static_cast<StreamFrameType>(request.frame.type) != StreamFrameType::kExchangeSeal) return false;
  if (!consumer.is_node() || is_observer(replica_.config, replica_.id)) {
    consumer.finish_with_error(round, DisconnectReason::kInvalidRequest);
    return true;
  }
  if (may_be_voter(consumer.get_connection_info()))
    adopt_generation(round, consumer.get_node_id(), request.first_index);
  const SealFrame frame{round.make_header(StreamFrameType::kSeal, sizeof(SealGeneration), /*has_checksum=*/true),
                        replica_.tasks.seal.generation};
  consumer.send_frame(round, view_bytes(frame));
  consumer.finish_stream();
  return true;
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
