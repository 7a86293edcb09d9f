#include "node/control/node_prober.h"

#include "node/control/known_nodes.h"

namespace flatlog {

static_assert(sizeof(ProbeResult) + sizeof(std::uint32_t) <= kMaxEntryBytes);

void NodeProber::poll_dials(const StreamRound& round) {
  if (dials_.empty() && started_probe_number_ < requested_probe_number_ && round.now_ns >= start_time_ns_) {
    return start_probe(round);
  }
  std::erase_if(dials_, [this](const Dial& dial) {
    const DialStatus status = dial.dialer->poll_dial().status;
    if (status == DialStatus::kConnected) reached_nodes_.push_back(dial.node);
    return status != DialStatus::kPending;
  });
}

void NodeProber::start_probe(const StreamRound& round) {
  ++started_probe_number_;
  // Any subscriber can request handshakes, so their rate is limited.
  start_time_ns_ = round.now_ns + StreamTiming(replica_.config).heartbeat_interval_ns;
  reached_nodes_.clear();
  if (round.is_partitioned) return;
  for (const Member& node : list_known_nodes(replica_)) {
    dials_.push_back({node, replica_.network.create_dialer()});
    dials_.back().dialer->start_dial(node.address, Channel::kStream, node.id);
  }
}

std::vector<std::byte> NodeProber::encode_result(const StreamRound& round, std::size_t max_payload_bytes) {
  ProbeResult result{.contact_ids = replica_.published.contacts.load()};
  for (const ReplicaId id : seal_monitor_.list_contact_ids(round.now_ns)) {
    auto* const unused_id = std::ranges::find(result.contact_ids, 0);
    if (unused_id != result.contact_ids.end() && std::ranges::count(result.contact_ids, id) == 0) *unused_id = id;
  }
  // A command of version 0.4 reads only the array.
  std::ranges::stable_partition(reached_nodes_,
                                [&](const Member& node) { return !is_configured_observer(replica_.config, node.id); });
  std::copy_n(reached_nodes_.begin(), std::min(reached_nodes_.size(), result.reached_nodes.size()),
              result.reached_nodes.begin());
  std::vector<std::uint32_t> words{static_cast<std::uint32_t>(reached_nodes_.size())};
  std::ranges::transform(reached_nodes_, std::back_inserter(words), &Member::id);
  words.resize(std::min(words.size(), (max_payload_bytes - sizeof(result)) / sizeof(ReplicaId)));
  const Bytes list = std::as_bytes(std::span(words));
  const StreamHeader header =
      round.make_header(StreamFrameType::kProbeResult, sizeof(result) + list.size(), /*has_checksum=*/true);
  std::vector<std::byte> frame;
  for (const Bytes part : {view_bytes(header), view_bytes(result), list}) {
    std::ranges::copy(part, std::back_inserter(frame));
  }
  return frame;
}

bool NodeProber::try_answer_request(const StreamRound& round, Consumer& consumer) {
  if (static_cast<StreamFrameType>(consumer.get_request().frame.type) != StreamFrameType::kProbeNodes) return false;
  std::uint64_t& probe_number = consumer.get_cursor().probe_number;
  if (probe_number == 0) probe_number = requested_probe_number_ = started_probe_number_ + 1;
  if (started_probe_number_ < probe_number || !dials_.empty()) {
    consumer.send_heartbeat_if_due(round);
    return true;
  }
  consumer.send_frame(round, encode_result(round, consumer.get_request().max_payload_bytes));
  consumer.finish_stream();
  return true;
}

}  // namespace flatlog
