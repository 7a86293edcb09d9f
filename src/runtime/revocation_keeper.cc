#include "runtime/revocation_keeper.h"

#include "base/logging.h"
#include "tls/certificates.h"

namespace flatlog {

RevocationKeeper::RevocationKeeper(const std::filesystem::path& path, const Config& config,
                                   const PublishedState& published, TaskState& tasks, Network& network)
    : config_(config), published_(published), tasks_(tasks), file_(path) {
  network.set_revocations(file_.get_revocations());
}

void RevocationKeeper::check_last_index(Index last_index) {
  set_outdated(file_.is_outdated() || last_index == 0);
  merge_applied_revocations();
}

void RevocationKeeper::update_revocations(Replica& replica) {
  // The sequencer publishes its revocations before its status.
  const bool is_current = file_.is_outdated() && has_caught_up(replica.get_status().applied_index);
  replica.enforce_revocations();
  merge_applied_revocations();
  if (is_current) set_outdated(false);
}

bool RevocationKeeper::has_caught_up(Index applied_index) {
  const LogFreshness freshness = published_.freshness.load();
  if (!current_index_ && std::max({freshness.confirmed_time_ns, freshness.follower_time_ns,
                                   tasks_.fetcher.up_to_date_time_ns.load()}) != 0)
    current_index_ = published_.commit_index.load();
  return current_index_ && applied_index >= *current_index_;
}

void RevocationKeeper::merge_applied_revocations() {
  if (const Index index = tasks_.revocations.get_enforced_index(); index != saved_index_) {
    try {
      file_.add_revocations(tasks_.revocations.copy_revocations(), index);
      saved_index_ = index;
    } catch (const Error& error) {
      report_error(error);
    }
  }
  publish_node_revocations();
}

void RevocationKeeper::publish_node_revocations() {
  const std::vector<CertificateStamp>& revocations = file_.get_revocations();
  if (revocations.empty()) return;
  NodeRevocations result;
  const auto add_node = [&](ReplicaId id) {
    const std::uint64_t name_hash = hash_certificate_name(get_node_certificate_name(id));
    for (const CertificateStamp& stamp :
         std::ranges::equal_range(revocations, name_hash, {}, &CertificateStamp::name_hash)) {
      if (result.count < result.stamps.size() && !is_revoked(result.get_stamps(), stamp))
        result.stamps[result.count++] = stamp;
    }
  };
  const KnownMemberships memberships = published_.memberships.load();
  for (const Membership* membership : {&memberships.committed, &memberships.former}) {
    for (const Member& member : membership->get_members()) add_node(member.id);
  }
  for (const NodeConfig& node : config_.nodes) add_node(node.id);
  Seqlock<NodeRevocations>& published = tasks_.revocations.node_revocations;
  if (result != published.load()) published.store(result);
}

void RevocationKeeper::set_outdated(bool is_outdated) {
  tasks_.revocations.is_outdated = is_outdated;
  try {
    file_.set_outdated(is_outdated);
  } catch (const Error& error) {
    report_error(error);
  }
}

void RevocationKeeper::report_error(const Error& error) {
  if (!std::exchange(has_reported_error_, true))
    log_message(LogLevel::kWarning, "the state directory may lack revocations: {}", error.what());
}

}  // namespace flatlog
