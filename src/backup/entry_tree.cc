#include "backup/entry_tree.h"

#include <algorithm>

namespace flatlog {

std::optional<EntryTree::Key> EntryTree::find_parent(const Entry& entry) const {
  if (verify_entry(entry, root_)) return Key(root_.index, root_.checksum);
  const Index index = entry.header.index - 1;
  for (auto node = nodes_.lower_bound({index, 0}); node != nodes_.end() && node->first.first == index; ++node) {
    if (verify_entry(entry, node->second.id)) return node->first;
  }
  return std::nullopt;
}

bool EntryTree::add_entries(Bytes entries, bool are_committed) {
  const std::size_t initial_count = nodes_.size();
  for (Bytes remaining = entries; const std::optional<Entry> entry = take_entry(remaining); entries = remaining) {
    const std::optional<Key> parent = find_parent(*entry);
    if (!parent) continue;
    const EntryHeader& header = entry->header;
    const Key key(header.index, header.checksum);
    nodes_.try_emplace(key, Node{entry->get_id(), *parent, {entries.data(), remaining.data()}});
    const Index commit_index = are_committed ? header.index : header.index - header.commit_distance;
    if (commit_index <= commit_index_) continue;
    commit_index_ = commit_index;
    commit_index_key_ = key;
  }
  return nodes_.size() > initial_count;
}

std::vector<const EntryTree::Node*> EntryTree::list_path(Key last) const {
  std::vector<const Node*> path;
  for (; last.first > root_.index; last = path.back()->parent) path.push_back(&nodes_.at(last));
  std::ranges::reverse(path);
  return path;
}

std::vector<std::byte> EntryTree::take_committed_entries() {
  std::vector<std::byte> entries;
  if (commit_index_ <= root_.index) return entries;
  for (const Node* node : list_path(commit_index_key_)) {
    if (node->id.index > commit_index_) break;
    entries.insert(entries.end(), node->bytes.begin(), node->bytes.end());
    root_ = node->id;
  }
  // In the order of the indexes, each parent is removed before its children are examined.
  for (auto node = nodes_.begin(); node != nodes_.end();) {
    const Key& parent = node->second.parent;
    node = parent == Key(root_.index, root_.checksum) || nodes_.contains(parent) ? std::next(node) : nodes_.erase(node);
  }
  return entries;
}

std::vector<std::byte> EntryTree::select_tail() const {
  std::map<Key, TailRank> ranks;
  std::pair<TailRank, Key> best;
  for (const auto& [key, node] : nodes_) {
    TailRank& rank = ranks[key] = ranks[node.parent];
    rank.add_entry(load_struct<EntryHeader>(node.bytes));
    best = std::max(best, {rank, key});
  }
  std::vector<std::byte> entries;
  for (const Node* node : list_path(best.second)) entries.insert(entries.end(), node->bytes.begin(), node->bytes.end());
  return entries;
}

}  // namespace flatlog
