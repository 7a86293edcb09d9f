// flatlog admin seal and unseal.
#include "cli/seal_commands.h"

#include "cli/admin_session.h"
#include "operations/lost_majority.h"
#include "operations/stopped_cluster.h"

namespace flatlog {
namespace {

void seal_survivors(AdminSession& session) {
  RemoteLog log(session.get_config());
  StoppedCluster cluster(log, session.get_connection().get_network(), session.get_timeout_ns());
  const std::vector<ReplicaId> ids = cluster.seal_survivors();
  session.print_result({{"replicas", ids}, {"voter_sealed", cluster.has_voter()}},
                       fmt::format("Replicas {} are sealed, and only serve their logs.", fmt::join(ids, ", ")));
}

void unseal_replicas(AdminSession& session) {
  ClusterSeal seal(session.get_config(), session.get_client().get_statuses(kSurvivorStatusTimeoutNs),
                   session.get_connection().get_network(), session.get_connection().get_clock(),
                   session.get_timeout_ns());
  const std::size_t sealed_count = seal.unseal_replicas();
  session.print_result(
      {{"replicas", seal.get_replica_ids()}, {"sealed_count", sealed_count}},
      fmt::format("Replicas {} are not sealed; {} of them were. If another replica returns with a seal "
                  "that none of these had, it seals them, and this command must be repeated.",
                  fmt::join(seal.get_replica_ids(), ", "), sealed_count));
}

}  // namespace

void add_seal_subcommands(CLI::App& admin) {
  add_admin_subcommand(admin, "seal",
                       "Stop a cluster that lost its majority from ever committing again, as recover does",
                       seal_survivors);
  add_admin_subcommand(admin, "unseal",
                       "Let a sealed cluster continue; this asserts that no recovered copy of it is used",
                       unseal_replicas);
}

}  // namespace flatlog
