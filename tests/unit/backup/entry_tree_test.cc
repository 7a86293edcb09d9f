#include "backup/entry_tree.h"

#include <gtest/gtest.h>

#include "../stream/entry_encoding.h"

namespace flatlog {
namespace {

// Returns the successor of the entry `previous`, or entry 1 if that is empty.
ByteVector encode_successor(Bytes previous, Term term, EntryType type, Index commit_index) {
  const std::optional<Entry> parent = take_entry(previous);
  const EntryId parent_id = parent ? parent->get_id() : EntryId{};
  ByteVector entry = encode_entry({.sequence = 1, .type = type}, {}, parent_id);
  auto header = load_struct<EntryHeader>(entry);
  header.term = term;
  header.commit_distance = static_cast<std::uint32_t>(header.index - commit_index);
  header.checksum = compute_entry_checksum(header, parent_id.checksum);
  store_struct(entry, header);
  return entry;
}

TEST(EntryTreeTest, EntryAfterHoleIsAddedOnlyOnceTheHoleIsFilled) {
  const ByteVector first = encode_successor({}, 1, EntryType::kCommand, 0);
  const ByteVector second = encode_successor(first, 1, EntryType::kCommand, 1);
  EntryTree tree({});
  EXPECT_FALSE(tree.add_entries(second));
  EXPECT_TRUE(tree.add_entries(first));
  EXPECT_FALSE(tree.add_entries(first));
  EXPECT_TRUE(tree.add_entries(second));
  EXPECT_EQ(tree.take_committed_entries(), first);
  EXPECT_EQ(tree.select_tail(), second);
}

TEST(EntryTreeTest, CommandIsKeptUntilTheOtherHistoryIsCommitted) {
  const ByteVector command = encode_successor({}, 1, EntryType::kCommand, 0);
  const ByteVector no_op = encode_successor({}, 2, EntryType::kNoOp, 0);
  const ByteVector successor = encode_successor(no_op, 2, EntryType::kNoOp, 1);
  EntryTree tree({});
  tree.add_entries(command);
  tree.add_entries(no_op);
  EXPECT_EQ(tree.select_tail(), command);
  tree.add_entries(encode_successor(command, 1, EntryType::kCommand, 0));
  tree.add_entries(successor);
  EXPECT_EQ(tree.take_committed_entries(), no_op);
  EXPECT_EQ(tree.select_tail(), successor);
}

}  // namespace
}  // namespace flatlog
