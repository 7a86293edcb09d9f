#include "stream/sources.h"

#include <algorithm>
#include <cstdlib>
#include <limits>
#include <set>

#include "base/random.h"

namespace flatlog {
namespace {

// Returns whether `ancestor_id` is reachable from `node` through observers' parents.
bool has_ancestor(const Config& config, const NodeConfig& node, ReplicaId ancestor_id) {
  std::set<ReplicaId> visited_ids;
  std::vector<ReplicaId> pending_ids = node.parents;
  while (!pending_ids.empty()) {
    const ReplicaId id = pending_ids.back();
    pending_ids.pop_back();
    if (id == ancestor_id) return true;
    if (!visited_ids.insert(id).second) continue;
    const std::vector<ReplicaId>& parents = config.get_node(id).parents;
    pending_ids.insert(pending_ids.end(), parents.begin(), parents.end());
  }
  return false;
}

SourceList get_configured_sources(const Config& config, bool is_observer) {
  SourceList sources;
  for (const NodeConfig& node : config.nodes) {
    if (node.is_observer == is_observer) sources.push_back({node.id, node.address});
  }
  return sources;
}

SourceList select_site_sources(const Config& config, SourceList sources, std::string_view site) {
  std::erase_if(sources, [&](const StreamSource& source) {
    return site.empty() || config.get_placement(source.id).get_site() != site;
  });
  return sources;
}

// Shuffles `group`, so that consumers spread over it, and appends its new sources with one rank.
void append_group(SourceList& sources, SourceList group, std::uint64_t random_seed) {
  std::ranges::shuffle(group, Random(random_seed));
  const std::size_t rank = sources.size();
  for (StreamSource& source : group) {
    source.rank = rank;
    if (std::ranges::find(sources, source.id, &StreamSource::id) == sources.end()) sources.push_back(source);
  }
}

}  // namespace

SourceList get_subscriber_sources(const Config& config, ReplicaId node_id, std::uint64_t random_seed,
                                  std::string_view site) {
  if (node_id != 0)
    return {
        {.id = node_id, .address = config.get_node(node_id).address, .avoids_leader = false, .may_be_learner = true}};
  SourceList sources;
  const std::array groups = {get_configured_sources(config, /*is_observer=*/true),
                             get_configured_sources(config, /*is_observer=*/false)};
  for (const SourceList& group : groups) append_group(sources, select_site_sources(config, group, site), random_seed);
  for (const SourceList& group : groups) append_group(sources, group, random_seed);
  return sources;
}

std::string_view get_process_site() {
  const char* site = secure_getenv("FLATLOG_SITE");
  return site == nullptr ? "" : site;
}

SourceList get_fetcher_sources(const Config& config, ReplicaId id, const Membership& membership) {
  SourceList sources;
  for (const ReplicaId parent_id : config.get_node(id).parents) {
    const NodeConfig& parent = config.get_node(parent_id);
    // Every cycle has an edge from a lower to a higher id, and all observers drop the same edges.
    if (parent_id > id && has_ancestor(config, parent, id)) continue;
    sources.push_back({parent_id, parent.address, sources.size()});
  }
  SourceList members;
  for (const Member& member : membership.get_members()) members.push_back({member.id, config.get_address(member)});
  append_group(sources, select_site_sources(config, members, config.get_node(id).site), id);
  append_group(sources, std::move(members), id);
  append_group(sources, get_configured_sources(config, /*is_observer=*/false), id);
  std::erase_if(sources, [&](const StreamSource& source) { return source.id == id; });
  return sources;
}

void add_member_sources(SourceList& sources, const Membership& membership, ReplicaId excluded_id) {
  for (const Member& member : membership.get_members()) {
    if (member.id == excluded_id || std::ranges::count(sources, member.id, &StreamSource::id) > 0) continue;
    sources.push_back({member.id, member.address, sources.back().rank});
  }
}

SourcePass::SourcePass(const SourceList& sources, ReplicaId first_id, ReplicaId last_id)
    : remaining_(sources.begin(), sources.end()), last_id_(last_id) {
  std::ranges::stable_partition(remaining_, [&](const StreamSource& source) { return source.id == first_id; });
  std::ranges::stable_partition(remaining_, [&](const StreamSource& source) { return source.id != last_id; });
}

StreamSource SourcePass::take_source() {
  const StreamSource source = remaining_.front();
  remaining_.pop_front();
  return source;
}

void SourcePass::remove_source(ReplicaId id) {
  std::erase_if(remaining_, [&](const StreamSource& source) { return source.id == id; });
}

void SourcePass::defer_leader(StreamSource source) {
  if (!source.avoids_leader) return;
  source.avoids_leader = false;
  source.rank = std::numeric_limits<std::size_t>::max();
  remove_source(source.id);
  const auto is_later = [&](const StreamSource& other) { return other.id == last_id_ || other.is_fallback; };
  remaining_.insert(std::ranges::find_if(remaining_, is_later), source);
}

void SourcePass::defer_fallback(StreamSource source) {
  source.is_fallback = true;
  remove_source(source.id);
  remaining_.push_back(source);
}

void SourcePass::add_commit_index_source(StreamSource source) {
  source.avoids_leader = false;
  source.is_commit_index_source = true;
  remove_source(source.id);
  remaining_.push_back(source);
}

}  // namespace flatlog
