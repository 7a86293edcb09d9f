#pragma once

#include <filesystem>

#include "operations/cluster_operator.h"

namespace flatlog {

struct NewHost {
  Address address;
  std::filesystem::path output_directory;
  bool has_started_with_two_voters = false;  // See ExchangeRecord.
};

// Adds a learner at `host` under an unused id, or finds the one of an earlier call, and returns it.
//
// Only then it writes what that host needs: a copy of the file at `config_path` with the cluster's settings and a table
// like that of `old_id`, and with TLS a voter's certificate, which needs ca.key. It keeps the files of an earlier call.
// It also appends the table to `config_path`. `type` is null unless the state machine is built in.
//
// Throws Error before any change if the output directory has another replica's files, or if the file at `config_path`
// lacks the table of a member.
Member add_replacement(ClusterOperator& cluster, const std::filesystem::path& config_path, const StateMachineType* type,
                       ReplicaId old_id, const NewHost& host);

}  // namespace flatlog
