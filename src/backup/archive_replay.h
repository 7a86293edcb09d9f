#pragma once

#include <map>
#include <string>
#include <vector>

#include "archive/archive_reader.h"
#include "session/replicated_state.h"

namespace flatlog {

// Brings the new `state` to `last_index`, or to the end of `reader` if that is kMaxIndex. The entries after an older
// snapshot replace a corrupt one. Returns the ids of the last command, or else of the snapshot's last entry, and of
// the first few entries after it. Throws Error if a state record contradicts `state`, unless `allows_refuted_state`.
std::vector<EntryId> replay_archive(const ArchiveReader& reader, Index last_index, ReplicatedState& state,
                                    bool allows_refuted_state);

struct LoggedConfiguration {
  ClusterSettings settings;
  Membership membership;
};

// Returns what is in force at the end of `reader`, without a replay. `state` is new, and is left unusable.
LoggedConfiguration read_last_configuration(const ArchiveReader& reader, ReplicatedState& state);

// Returns, by key, each parameter of `logged` that a cluster with the local settings of `state` would change.
std::map<std::string, std::uint64_t> list_changed_parameters(const ClusterSettings& logged,
                                                             const ReplicatedState& state);

}  // namespace flatlog
