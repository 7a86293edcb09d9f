#include "stream/log_end.h"

#include <gtest/gtest.h>

#include "stream_cluster.h"

namespace flatlog {
namespace {

class LogEndTest : public ::testing::Test, public StreamCluster {
 protected:
  // Returns the entries' bytes.
  ByteVector append_uncommitted_entries(ReplicaId id, std::size_t entry_count, Term term,
                                        EntryType type = EntryType::kCommand) {
    ByteVector entries;
    for (std::size_t number = 0; number < entry_count; ++number) {
      const EntryId previous = nodes[id]->ring.get_last_id();
      ByteVector entry =
          encode_entry({.sequence = 1, .type = type}, ByteVector(type == EntryType::kCommand ? 300 : 0), previous);
      auto header = load_struct<EntryHeader>(entry);
      header.term = term;
      header.checksum = compute_entry_checksum(header, previous.checksum);
      store_struct(entry, header);
      nodes[id]->append_entry(entry);
      append_bytes(entries, entry);
    }
    return entries;
  }

  ByteVector select_entries() {
    std::vector<LogEnd> log_ends;
    for (const auto& [id, node] : nodes) {
      StreamConnection connection(client, clock, get_sources({id}).front(),
                                  {.type = StreamFrameType::kReadUncommitted, .idle_timeout_ns = kSecond});
      log_ends.push_back(read_log_end(connection));
    }
    const Bytes entries = select_uncommitted_entries(log_ends, ids.back());
    return {entries.begin(), entries.end()};
  }
};

TEST_F(LogEndTest, HigherTermWinsOverLongerLog) {
  commit_entries(10);
  EXPECT_TRUE(select_entries().empty());
  append_uncommitted_entries(1, 20, 1);
  const ByteVector longest_entries = append_uncommitted_entries(2, 100, 1);
  EXPECT_EQ(select_entries(), longest_entries);
  const ByteVector newest_entries = append_uncommitted_entries(3, 2, 2);
  EXPECT_EQ(select_entries(), newest_entries);
}

TEST_F(LogEndTest, LogThatConflictsWithCommittedEntryIsIgnored) {
  commit_entries(10);
  nodes[3]->follows_leader = false;
  append_uncommitted_entries(3, 50, 2);
  commit_entries(5);
  const ByteVector entries = append_uncommitted_entries(2, 1, 1);
  EXPECT_EQ(select_entries(), entries);
}

TEST_F(LogEndTest, CommandsWinOverNoOpOfHigherTerm) {
  commit_entries(10);
  const ByteVector commands = append_uncommitted_entries(1, 20, 1);
  append_uncommitted_entries(2, 1, 2, EntryType::kNoOp);
  EXPECT_EQ(select_entries(), commands);
}

}  // namespace
}  // namespace flatlog
