#include "node/stream_server/consumer_access.h"

namespace flatlog {
namespace {

// No election or recovery may wait for the revocations. A node that is read-only has fetched nothing yet.
bool must_withhold_log(const ReplicaView& replica, const Consumer& consumer) {
  if (!replica.tasks.revocations.is_outdated) return false;
  const bool is_voter = consumer.is_node() && !consumer.get_connection_info().has_non_voter_certificate();
  return !is_voter && !is_sealed(replica.tasks.seal.generation) && !replica.storage.is_read_only();
}

}  // namespace

bool check_access(const ReplicaView& replica, const StreamRound& round, Consumer& consumer) {
  if (consumer.reports_archive() && consumer.get_connection_info().lacks_archiver_role) {
    consumer.finish_with_error(round, DisconnectReason::kInvalidRequest);
    return false;
  }
  const bool reads_log = consumer.is_subscription() || consumer.is_snapshot_download() || consumer.is_salvage();
  if (!reads_log || !must_withhold_log(replica, consumer)) return true;
  // A node that is current has the list soon. The heartbeats of any other make a subscriber prefer another source.
  if (consumer.is_subscription() || StreamTiming(replica.config).is_current(round.staleness_ns)) {
    consumer.send_heartbeat_if_due(round);
  } else {
    consumer.finish_with_error(round, DisconnectReason::kUnreadable);
  }
  return false;
}

}  // namespace flatlog
