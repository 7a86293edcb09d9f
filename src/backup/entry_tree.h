#pragma once

#include <map>
#include <vector>

#include "protocol/tail_rank.h"

namespace flatlog {

// Joins parts of several logs into all the histories that continue one committed entry, the root. The chained
// checksums prove which entry follows which, wherever each came from.
class EntryTree {
 public:
  explicit EntryTree(const EntryId& root) : root_(root) {}

  // Adds each of `entries` that is new, and follows the root or an added entry. Returns whether there was one.
  bool add_entries(Bytes entries, bool are_committed = false);
  // Returns the entries that an added one proves to be committed, and makes the last of them the root.
  std::vector<std::byte> take_committed_entries();
  // Returns the entries of the history with the highest TailRank.
  [[nodiscard]] std::vector<std::byte> select_tail() const;
  [[nodiscard]] bool contains_entry(const EntryId& id) const { return nodes_.contains({id.index, id.checksum}); }

 private:
  using Key = std::pair<Index, std::uint64_t>;  // An entry's index and checksum.

  struct Node {
    EntryId id;
    Key parent;
    std::vector<std::byte> bytes;
  };

  [[nodiscard]] std::optional<Key> find_parent(const Entry& entry) const;
  // Returns the nodes from after the root to `last`.
  [[nodiscard]] std::vector<const Node*> list_path(Key last) const;

  EntryId root_;
  std::map<Key, Node> nodes_;  // All are descendants of the root.
  Index commit_index_ = 0;     // The highest that an entry has recorded.
  Key commit_index_key_;       // That entry.
};

}  // namespace flatlog
