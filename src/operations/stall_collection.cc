#include "operations/stall_collection.h"

#include <algorithm>

#include "operations/node_statuses.h"

namespace flatlog {
namespace {

// Returns the error, or an empty string.
std::string fetch_stalls(AdminClient& client, const NodeStatus& node, Nanoseconds timeout_ns, ClusterStalls& result) {
  for (StallsRequest request; request.max_number > 0;) {
    const NodeReply reply = client.send_to_node(node, RequestType::kGetStalls, view_bytes(request), timeout_ns);
    if (reply.reachability != Reachability::kAnswered) return reply.error;
    if (reply.header.status == Status::kInvalidRequest) return "versions before 0.4.0 record no stalls";
    if (!reply.is_ok() || reply.payload.size() % sizeof(Stall) != 0) return "the reply is malformed";
    for (Bytes unread = reply.payload; !unread.empty(); unread = unread.subspan(sizeof(Stall))) {
      const auto stall = load_struct<Stall>(unread);
      if (stall.number == 0 || stall.number > request.max_number) return "the reply is malformed";
      request.max_number = stall.number - 1;
      result.stalls.push_back({node.id, stall});
    }
    if (reply.payload.size() < kMaxStallsPerReply * sizeof(Stall)) break;
  }
  return {};
}

}  // namespace

ClusterStalls collect_stalls(AdminClient& client, Nanoseconds timeout_ns) {
  ClusterStalls result;
  for (const NodeStatus& node : client.get_statuses(timeout_ns)) {
    if (has_answered(node) && node.status.role == Role::kObserver) continue;
    result.nodes.push_back({node.id, has_answered(node) ? fetch_stalls(client, node, timeout_ns, result) : node.error});
  }
  std::ranges::sort(result.stalls, {}, [](const auto& recorded) { return recorded.stall.wall_time_ns; });
  return result;
}

}  // namespace flatlog
