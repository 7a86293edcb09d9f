// The nodes that a consumer reads from, and the order in which it tries them.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "config/config.h"
#include "protocol/membership.h"

namespace flatlog {

struct StreamSource {
  ReplicaId id = 0;
  Address address;
  std::size_t rank = 0;  // A consumer returns to a source of a lower rank when it is available again.
  bool avoids_leader = true;
  bool is_fallback = false;             // It was not current, and no current source has served since.
  bool is_commit_index_source = false;  // It is asked only for its commit index.
  bool may_be_learner = false;          // The caller has named this node, or has no majority to read from.
};

// In order of preference.
using SourceList = std::vector<StreamSource>;

// Returns `node_id` alone, or if it is 0 the observers and then the replicas, each shuffled by
// `random_seed`. Those of `site` come first. Throws Error if `node_id` is not configured.
SourceList get_subscriber_sources(const Config& config, ReplicaId node_id, std::uint64_t random_seed,
                                  std::string_view site = {});
// Returns the site of this process if it is not a node: the value of FLATLOG_SITE, or an empty string.
std::string_view get_process_site();

// Returns the parents of node `id`, if it is an observer, the other replicas of `membership`, and
// those of `config`, since a node that is behind has an old membership. The members in its own site come first. Parents
// that would close a cycle are left out.
SourceList get_fetcher_sources(const Config& config, ReplicaId id, const Membership& membership);

// Appends the members other than `excluded_id` that `sources` lacks, with the rank of its last source.
void add_member_sources(SourceList& sources, const Membership& membership, ReplicaId excluded_id);

// One attempt at each source, a later one at a source that refused because it is the leader, and a last one at those
// that were not current.
class SourcePass {
 public:
  SourcePass() = default;
  // `first_id` and `last_id`, unless 0, are moved to the ends.
  explicit SourcePass(const SourceList& sources, ReplicaId first_id = 0, ReplicaId last_id = 0);

  [[nodiscard]] bool is_finished() const { return remaining_.empty(); }
  // Precondition: !is_finished().
  StreamSource take_source();
  // Makes the next source serve even if it leads. Precondition: !is_finished().
  void accept_leader() { remaining_.front().avoids_leader = false; }
  void add_source(const StreamSource& source) { remaining_.push_front(source); }
  void append_source(const StreamSource& source) { remaining_.push_back(source); }
  void defer_leader(StreamSource source);
  void defer_fallback(StreamSource source);
  void add_commit_index_source(StreamSource source);
  void remove_source(ReplicaId id);

 private:
  std::deque<StreamSource> remaining_;
  ReplicaId last_id_ = 0;
};

}  // namespace flatlog
