#include "operations/cluster_seal.h"

#include <algorithm>
#include <chrono>

#include "base/logging.h"
#include "client/endpoint.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kPollIntervalNs = 10 * kMillisecond;

// The wall clock orders this command after one that only unreachable replicas know, and separates concurrent ones.
SealRequest make_timed_request(SealGeneration previous, bool seals) {
  const std::chrono::nanoseconds wall_time = std::chrono::system_clock::now().time_since_epoch();
  const SealGeneration generation = std::max<SealGeneration>(previous + 1, std::max<Nanoseconds>(wall_time.count(), 0));
  return {generation + (is_sealed(generation) == seals ? 0 : 1), previous};
}

}  // namespace

ClusterSeal::ClusterSeal(Config config, const NodeStatuses& nodes, std::string_view certificate_name,
                         Nanoseconds timeout_ns)
    : timeout_ns_(timeout_ns), network_(create_client_network(config, certificate_name)) {
  config.nodes.clear();  // It may lack a member that only the answers name.
  for (const NodeStatus& node : nodes) {
    if (!has_answered(node) || node.status.role == Role::kObserver) continue;
    config.nodes.push_back({.id = node.id, .address = node.address});
    replica_ids_.push_back(node.id);
    has_voter_ = has_voter_ || node.status.role != Role::kLearner;
  }
  client_.emplace(std::move(config), *network_, clock_);
}

// The lowest possible generation keeps the cancellation below a confirmed seal that only absent replicas know.
void ClusterSeal::seal_replicas() {
  const SealGeneration previous = read_highest_generation();
  is_cancellable_ = !is_sealed(previous);
  generation_ = is_cancellable_ ? previous + 1 : previous;
  raise_generation({generation_, previous});
}

void ClusterSeal::confirm_seal() {
  CHECK(is_sealed(generation_));
  raise_generation(make_timed_request(generation_, /*seals=*/true));
  is_cancellable_ = false;
  if (has_voter_) return;
  log_message(LogLevel::kWarning,
              "no voter is sealed, so the old cluster commits again if a majority of its voters returns; make sure "
              "that they cannot start");
}

void ClusterSeal::cancel_seal() {
  if (!std::exchange(is_cancellable_, false)) return;
  try {
    raise_generation({generation_ + 1, generation_});
  } catch (const Error& error) {
    log_message(LogLevel::kWarning, "to let the old cluster continue, run `flatlog admin unseal`; it may be sealed: {}",
                error.what());
  }
}

void ClusterSeal::unseal_replicas() {
  // A replica of version 0.3 is never sealed.
  const SealRequest query;
  for (const NodeReply& reply :
       client_->send_to_nodes(replica_ids_, RequestType::kSetSeal, view_bytes(query), timeout_ns_)) {
    if (reply.header.reason == Reason::kMalformedFrame) std::erase(replica_ids_, reply.id);
  }
  if (replica_ids_.empty()) throw_error("no replica of version 0.4.0 or later answers; see `flatlog status`");
  raise_generation(make_timed_request(read_highest_generation(), /*seals=*/false));
}

ClusterSeal::SealStatuses ClusterSeal::send_request(const SealRequest& request) {
  SealStatuses statuses;
  for (const NodeReply& reply :
       client_->send_to_nodes(replica_ids_, RequestType::kSetSeal, view_bytes(request), timeout_ns_)) {
    if (reply.reachability != Reachability::kAnswered) {
      throw_error("replica {} has stopped answering ({}); start it, and retry", reply.id, reply.error);
    }
    if (!reply.is_ok()) throw_error("replica {} refuses the seal request: {}", reply.id, get_name(reply.header.reason));
    statuses[reply.id] = load_extended_struct<SealStatus>(reply.payload);
  }
  return statuses;
}

SealGeneration ClusterSeal::read_highest_generation() {
  SealGeneration generation = 0;
  for (const auto& [id, status] : send_request({})) generation = std::max(generation, status.generation);
  return generation;
}

void ClusterSeal::raise_generation(const SealRequest& request) {
  const Nanoseconds deadline_ns = clock_.get_monotonic_ns() + timeout_ns_;
  for (;; clock_.sleep_for(kPollIntervalNs)) {
    const bool has_timed_out = clock_.get_monotonic_ns() >= deadline_ns;
    bool is_complete = true;
    for (const auto& [id, status] : send_request(request)) {
      if (status.generation != request.generation) {
        throw_error("another command has just sealed or unsealed replica {}; retry when it has finished", id);
      }
      if (status.applied_generation == request.generation && status.saved_generation == request.generation) continue;
      is_complete = false;
      if (!has_timed_out) continue;
      throw_error(
          "replica {} has not {} the change of its seal within {} ms; check its log, and that its state directory is "
          "writable. See \"Lost site\" in docs/runbook.md",
          id, status.saved_generation != request.generation ? "saved" : "applied", timeout_ns_ / kMillisecond);
    }
    if (is_complete) return;
  }
}

}  // namespace flatlog
