#include "operations/cluster_seal.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <set>

#include "base/logging.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kPollIntervalNs = 10 * kMillisecond;

// The result is above `highest_generation`, and usually above those of earlier seals that no answering replica knows.
SealGeneration draw_seal_generation(SealGeneration highest_generation, Nanoseconds wall_time_ns) {
  constexpr SealGeneration kMaxIncrement = SealGeneration{1} << 40;
  constexpr SealGeneration kMaxBase = kQueryGeneration - (2 * kMaxIncrement);
  const SealGeneration base = std::min(std::max<SealGeneration>(highest_generation, wall_time_ns), kMaxBase);
  std::random_device random;
  return (base + std::uniform_int_distribution<SealGeneration>(1, kMaxIncrement)(random)) | 1U;
}

class SilentReplica : public Error {
 public:
  using Error::Error;
};

[[noreturn]] void throw_concurrent_change(ReplicaId id, SealGeneration generation) {
  if (!is_sealed(generation))
    throw_error("another command has just unsealed replica {}; retry when it has finished", id);
  throw_error(
      "another `recover` or `admin seal` has just sealed replica {}. If it succeeds, use its result, and leave the old "
      "cluster sealed; otherwise retry",
      id);
}

}  // namespace

ClusterSeal::ClusterSeal(Config config, const NodeStatuses& nodes, Network& network, Clock& clock,
                         Nanoseconds timeout_ns)
    : timeout_ns_(timeout_ns), clock_(clock) {
  config.nodes.clear();  // It may lack a member that only the answers name.
  for (const NodeStatus& node : nodes) {
    const bool is_observer = node.status.role == Role::kObserver;
    if (!has_answered(node) || (is_observer && !config.tls.is_enabled)) continue;
    config.nodes.push_back({.id = node.id, .address = node.address});
    (is_observer ? observer_ids_ : replica_ids_).push_back(node.id);
  }
  client_.emplace(std::move(config), network, clock_);
}

void ClusterSeal::seal_replicas() {
  SealGeneration highest_generation = 0;
  for (const ReplicaId id : replica_ids_)
    highest_generation = std::max(highest_generation, send_request(id, {}).generation);
  own_generation_ = draw_seal_generation(highest_generation, clock_.get_wall_ns());
  for (const ReplicaId id : replica_ids_) {
    SealGeneration generation = send_request(id, {}).generation;
    if (!is_sealed(generation)) generation = send_request(id, {own_generation_, generation}).generation;
    if (!is_sealed(generation)) throw_concurrent_change(id, generation);
    generations_[id] = generation;
  }
  for (const auto& [id, generation] : generations_) replace_generation(id, {generation, generation});
  // This request changes no generation. An observer that has not been current withholds its log until it gets one.
  const SealRequest notice{own_generation_, own_generation_};
  if (!observer_ids_.empty())
    client_->send_to_nodes(observer_ids_, RequestType::kSetSeal, view_bytes(notice), timeout_ns_);
}

// The new generation is one that no cancellation ends. All commands take the replicas in the same order.
void ClusterSeal::confirm_seal() {
  CHECK_EQ(generations_.size(), replica_ids_.size());
  SealGeneration highest_generation = own_generation_;
  for (const auto& [id, generation] : generations_) highest_generation = std::max(highest_generation, generation);
  confirmed_generation_ = draw_seal_generation(highest_generation, clock_.get_wall_ns());
  for (const auto& [id, generation] : generations_) {
    try {
      replace_generation(id, {confirmed_generation_, generation});
    } catch (const SilentReplica& error) {
      // The first replica decides between concurrent commands.
      if (id == generations_.begin()->first) throw;
      log_message(LogLevel::kWarning, "{}. It has saved a seal, and keeps it", error.what());
    }
  }
}

void ClusterSeal::cancel_seal() {
  if (own_generation_ == 0) return;
  // The confirmed generation may have replaced the seal of an earlier command, whose cluster may run.
  const bool is_first_seal =
      std::ranges::all_of(generations_, [this](const auto& pair) { return pair.second == own_generation_; });
  if (!is_first_seal) {
    log_message(LogLevel::kWarning, "the old cluster stays sealed, because an earlier command had sealed it");
  }
  for (const ReplicaId id : replica_ids_) {
    try {
      for (const SealGeneration generation : {own_generation_, is_first_seal ? confirmed_generation_ : 0}) {
        const SealRequest request{generation + 1, generation};
        if (generation == 0 || send_request(id, request).generation != request.generation) continue;
        replace_generation(id, request);
      }
    } catch (const Error& error) {
      log_message(LogLevel::kWarning,
                  "replica {} may still be sealed: {}. Run `flatlog admin unseal` only if no other `recover` has "
                  "succeeded or is running, because both clusters would then commit",
                  id, error.what());
    }
  }
}

std::size_t ClusterSeal::unseal_replicas() {
  // A replica of version 0.3 is never sealed.
  const SealRequest query;
  std::set<ReplicaId> sealed_ids;
  for (const NodeReply& reply :
       client_->send_to_nodes(replica_ids_, RequestType::kSetSeal, view_bytes(query), timeout_ns_)) {
    if (reply.header.reason == Reason::kMalformedFrame) std::erase(replica_ids_, reply.id);
    if (reply.is_ok() && is_sealed(load_extended_struct<SealStatus>(reply.payload).generation)) {
      sealed_ids.insert(reply.id);
    }
  }
  if (replica_ids_.empty()) throw_error("no replica of version 0.4.0 or later answers; see `flatlog status`");
  // Replicas with different seals pass them to those that were unsealed first, so this repeats until none has one.
  const Nanoseconds deadline_ns = clock_.get_monotonic_ns() + timeout_ns_;
  for (;; clock_.sleep_for(kPollIntervalNs)) {
    std::vector<ReplicaId> pending_ids;
    for (const ReplicaId id : replica_ids_) {
      const SealStatus status = send_request(id, query);
      if (is_sealed(status.generation)) {
        sealed_ids.insert(id);
        send_request(id, {status.generation + 1, status.generation});
      }
      if (is_sealed(status.generation | status.applied_generation | status.saved_generation)) pending_ids.push_back(id);
    }
    if (pending_ids.empty()) return sealed_ids.size();
    if (clock_.get_monotonic_ns() < deadline_ns) continue;
    throw_error(
        "replicas {} are still sealed after {} ms; check that their state directories are writable, and that every "
        "running replica answers `flatlog status`",
        fmt::join(pending_ids, ", "), timeout_ns_ / kMillisecond);
  }
}

SealStatus ClusterSeal::send_request(ReplicaId id, const SealRequest& request) {
  const NodeReply reply = client_->send_to_node(id, RequestType::kSetSeal, view_bytes(request), timeout_ns_);
  if (reply.reachability != Reachability::kAnswered) {
    throw SilentReplica(fmt::format("replica {} has stopped answering ({})", id, reply.error));
  }
  if (!reply.is_ok()) throw_error("replica {} refuses the seal request: {}", id, get_name(reply.header.reason));
  return load_extended_struct<SealStatus>(reply.payload);
}

void ClusterSeal::replace_generation(ReplicaId id, const SealRequest& request) {
  const Nanoseconds deadline_ns = clock_.get_monotonic_ns() + timeout_ns_;
  for (;; clock_.sleep_for(kPollIntervalNs)) {
    const bool has_timed_out = clock_.get_monotonic_ns() >= deadline_ns;
    const SealStatus status = send_request(id, request);
    if (status.generation != request.generation) throw_concurrent_change(id, status.generation);
    if (status.applied_generation == request.generation && status.saved_generation == request.generation) return;
    if (!has_timed_out) continue;
    throw_error(
        "replica {} has not {} the change of its seal within {} ms; check its log, and that its state directory is "
        "writable. See \"Lost site\" in docs/operations/runbook.md",
        id, status.saved_generation != request.generation ? "saved" : "applied", timeout_ns_ / kMillisecond);
  }
}

}  // namespace flatlog
