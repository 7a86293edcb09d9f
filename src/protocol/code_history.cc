#include "protocol/code_history.h"

#include <algorithm>

namespace flatlog {

std::span<const CodeId> CodeHistory::get_ids() const {
  return {ids_.begin(), std::ranges::find_if_not(ids_, &CodeId::is_set)};
}

bool CodeHistory::contains_id(const CodeId& id) const { return std::ranges::count(get_ids(), id) > 0; }

void CodeHistory::assign_ids(std::span<const CodeId> ids) {
  ids_ = {};
  std::ranges::copy(ids.last(std::min(ids.size(), kCapacity)), ids_.begin());
}

void CodeHistory::append_id(const CodeId& id) {
  if (contains_id(id)) return;
  std::vector<CodeId> ids(get_ids().begin(), get_ids().end());
  ids.push_back(id);
  assign_ids(ids);
}

void CodeHistory::insert_predecessors(const CodeHistory& order) {
  std::vector<CodeId> ids(get_ids().begin(), get_ids().end());
  const std::span<const CodeId> ordered_ids = order.get_ids();
  for (std::size_t index = ordered_ids.size(); index-- > 1;) {
    const auto successor = std::ranges::find(ids, ordered_ids[index]);
    if (successor != ids.end() && !contains_id(ordered_ids[index - 1])) ids.insert(successor, ordered_ids[index - 1]);
  }
  assign_ids(ids);
}

void CodeHistory::insert_id(const CodeId& id) {
  if (contains_id(id)) return;
  std::vector<CodeId> ids(get_ids().begin(), get_ids().end());
  ids.insert(std::ranges::find_first_of(ids, list_later_ids(id)), id);
  assign_ids(ids);
}

std::vector<CodeId> CodeHistory::list_later_ids(const CodeId& id) const {
  std::vector<CodeId> later_ids;
  bool follows_id = false;
  bool follows_executable = false;
  for (const CodeId& listed_id : get_ids()) {
    const bool is_same_executable = listed_id.executable_checksum == id.executable_checksum;
    if (follows_id || (follows_executable && !is_same_executable)) later_ids.push_back(listed_id);
    follows_id |= listed_id == id;
    follows_executable |= is_same_executable;
  }
  return later_ids;
}

}  // namespace flatlog
