#include "node/control/node_prober.h"

#include "node/control/known_nodes.h"

namespace flatlog {

static_assert(sizeof(ProbeResult) <= kMaxEntryBytes);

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

bool NodeProber::try_answer_request(const StreamRound& round, Consumer& consumer) {
  if (static_cast<StreamFrameType>(consumer.get_request().frame.type) != StreamFrameType::kProbeNodes) return false;
  std::uint64_t& probe_number = consumer.get_cursor().probe_number;
  if (probe_number == 0) probe_number = requested_probe_number_ = started_probe_number_ + 1;
  if (started_probe_number_ < probe_number || !dials_.empty()) {
    consumer.send_heartbeat_if_due(round);
    return true;
  }
  struct {
    StreamHeader header;
    ProbeResult result;
  } frame{round.make_header(StreamFrameType::kProbeResult, sizeof(ProbeResult), /*has_checksum=*/true),
          {.contact_ids = replica_.published.contacts.load()}};
  std::copy_n(reached_nodes_.begin(), std::min(reached_nodes_.size(), frame.result.reached_nodes.size()),
              frame.result.reached_nodes.begin());
  consumer.send_frame(round, view_bytes(frame));
  consumer.finish_stream();
  return true;
}

}  // namespace flatlog
