#include "raft_fixture.h"

namespace flatlog {
namespace {

// Replica 2 leads term 2. The local log has three entries of term 1.
class FollowerTest : public RaftTest {
 protected:
  void SetUp() override { start_replica({.entry_count = 3}); }
  EntryId get_entry_id(Index index) { return get_log().get_ring().get_entry_id(index); }
  void append_after(Index index, Term entry_term = 2) {
    send_entries(2, 2, {.previous_id = get_entry_id(index)}, {create_entry(get_entry_id(index), entry_term)});
  }
  InputStatus begin_install(const EntryId& last_id) {
    send_entries(2, 2, {});
    return get_raft().begin_install(2, last_id);
  }
};

class RelayTest : public FollowerTest {
 protected:
  bool request_relay(ReplicaId sender_id, Term term, const EntryId& last_id) {
    forget_sent_frames();
    const RelayRequest request{make_header(sender_id, PeerMessageType::kRelayRequest, term), 3, 1, last_id};
    deliver_frame(sender_id, view_bytes(request));
    return has_sent(3, PeerMessageType::kRelayedEntries);
  }
  void relay_entry(Term term) {
    const EntryId last_id = get_log().get_last_id();
    const std::pair frame{AppendRequest{make_header(3, PeerMessageType::kRelayedEntries, term), last_id, 0, 1},
                          create_entry(last_id, term)};
    deliver_frame(3, std::as_bytes(std::span(&frame, 1)));
  }
};

TEST_F(RelayTest, RelaysOnlyItsLeadersEntries) {
  send_entries(2, 2, {});
  EXPECT_TRUE(request_relay(2, 2, get_entry_id(3)));
  EXPECT_FALSE(request_relay(2, 2, get_id(create_entry(get_entry_id(2), 2))));
  EXPECT_FALSE(request_relay(2, 2, get_id(create_entry(get_entry_id(3), 2))));
  EXPECT_FALSE(request_relay(2, 1, get_entry_id(3)));
  EXPECT_FALSE(request_relay(3, 2, get_entry_id(3)));
}

TEST_F(RelayTest, AcceptsRelayedEntriesOnlyOfItsLeadersTerm) {
  send_entries(2, 2, {});
  relay_entry(1);
  EXPECT_EQ(get_log().get_last_index(), 3);
  relay_entry(2);
  sync_log();
  EXPECT_EQ(get_append_response(2).match_index, 4);
  EXPECT_FALSE(has_sent(3, PeerMessageType::kAppendResponse));
  relay_entry(3);
  relay_entry(3);
  EXPECT_EQ(get_log().get_last_index(), 4);
  EXPECT_EQ(get_raft().get_leader_id(), 0);
}

TEST_F(RelayTest, RelayedEntriesAreNoContactWithTheLeader) {
  send_entries(2, 2, {});
  advance_time(2 * kElectionTimeoutNs, [&] { relay_entry(2); });
  EXPECT_TRUE(has_sent(3, PeerMessageType::kPreVoteRequest));
}

TEST_F(FollowerTest, AcknowledgesOnlyDurableEntries) {
  append_after(3);
  EXPECT_EQ(get_append_response(2).received_index, 4);
  EXPECT_EQ(get_append_response(2).match_index, 3);
  sync_log();
  EXPECT_EQ(get_append_response(2).match_index, 4);
}

TEST_F(FollowerTest, AcknowledgesOnlyEntriesThatMatchThisLeader) {
  send_entries(2, 1, {.previous_id = get_entry_id(3)});
  send_entries(3, 2, {.previous_id = get_entry_id(1)});
  EXPECT_EQ(get_append_response(3).match_index, 1);
}

TEST_F(FollowerTest, AcceptsNoEntryBeforeItsTermIsDurable) {
  suspend_saves(true);
  append_after(3);
  EXPECT_EQ(get_log().get_last_index(), 3);
  EXPECT_FALSE(has_sent(2, PeerMessageType::kAppendResponse));
}

TEST_F(FollowerTest, RefusesADeposedLeaderWithTheCurrentTerm) {
  append_after(3);
  send_entries(3, 1, {.previous_id = get_entry_id(3)}, {create_entry(get_entry_id(3), 1)});
  EXPECT_EQ(get_entry_id(4).term, 2);
  EXPECT_EQ(get_append_response(3).header.term, 2);
  EXPECT_EQ(get_append_response(3).match_index, 0);
}

TEST_F(FollowerTest, RefusesEntriesAfterAGap) {
  const EntryId absent_id{.index = 4, .term = 2};
  send_entries(2, 2, {.previous_id = absent_id}, {create_entry(absent_id, 2)});
  EXPECT_EQ(get_append_response(2).status, AppendStatus::kMismatch);
  EXPECT_EQ(get_log().get_last_index(), 3);
}

TEST_F(FollowerTest, RefusesACorruptEntry) {
  EntryHeader entry = create_entry(get_entry_id(3), 2);
  ++entry.timestamp_ns;
  send_entries(2, 2, {.previous_id = get_entry_id(3)}, {entry});
  EXPECT_EQ(get_log().get_last_index(), 3);
}

TEST_F(FollowerTest, RepeatedEntryTruncatesNothing) {
  append_after(1, 1);
  EXPECT_EQ(get_log().get_last_index(), 3);
}

TEST_F(FollowerTest, ConflictReplacesTheSuffix) {
  append_after(1);
  EXPECT_EQ(get_log().get_last_id().index, 2);
  EXPECT_EQ(get_log().get_last_id().term, 2);
  EXPECT_EQ(get_append_response(2).match_index, 1);
}

TEST_F(FollowerTest, TruncationWaitsForTheWriteInFlight) {
  get_disk().durable_index = 2;
  append_after(1);
  EXPECT_EQ(get_append_response(2).status, AppendStatus::kBusy);
  EXPECT_EQ(get_log().get_last_index(), 3);
}

TEST_F(FollowerTest, ConflictWithACommittedEntryStopsTheReplica) {
  send_entries(2, 2, {.previous_id = get_entry_id(3), .commit_index = 2});
  EXPECT_THROW(append_after(1), Error);
  EXPECT_EQ(get_log().get_last_index(), 3);
}

TEST_F(FollowerTest, CommitsOnlyMatchedEntries) {
  send_entries(2, 2, {.previous_id = get_entry_id(1), .commit_index = 3});
  EXPECT_EQ(get_log().get_commit_index(), 1);
}

TEST_F(FollowerTest, CommitIndexNeverDecreases) {
  send_entries(2, 2, {.previous_id = get_entry_id(3), .commit_index = 3});
  send_entries(3, 3, {.previous_id = get_entry_id(3), .commit_index = 1});
  EXPECT_EQ(get_log().get_commit_index(), 3);
}

TEST_F(FollowerTest, ReadRoundIsAnsweredWithoutWaitingForTheDisk) {
  append_after(3);
  send_entries(2, 2, {.previous_id = get_entry_id(4), .read_round = 7}, {create_entry(get_entry_id(4), 2)});
  EXPECT_EQ(get_append_response(2).read_round, 7);
}

TEST_F(FollowerTest, ReadRoundOfAnEarlierLeaderIsForgotten) {
  send_entries(2, 2, {.read_round = 7});
  send_entries(2, 3, {});
  EXPECT_EQ(get_append_response(2).read_round, 0);
}

TEST_F(FollowerTest, CommittedEntriesWaitUntilTheTermOfTheirSourceIsDurable) {
  const EntryHeader entry = create_entry(get_entry_id(3), 2);
  EXPECT_EQ(get_raft().handle_committed_entries(5, view_bytes(entry)), InputStatus::kRetry);
  run_cycle();
  EXPECT_EQ(get_raft().handle_committed_entries(5, view_bytes(entry)), InputStatus::kDone);
  EXPECT_EQ(get_status().term, 5);
  EXPECT_EQ(get_log().get_commit_index(), 4);
}

TEST_F(FollowerTest, SnapshotDoesNotReplaceALogThatContinuesIt) {
  EXPECT_EQ(begin_install(get_entry_id(2)), InputStatus::kRejected);
  EXPECT_EQ(get_log().get_commit_index(), 2);
  EXPECT_EQ(get_log().get_last_index(), 3);
}

TEST_F(FollowerTest, InstallWaitsForTheWriteInFlight) {
  get_disk().durable_index = 2;
  EXPECT_EQ(begin_install({.index = 9, .term = 2}), InputStatus::kRetry);
}

TEST_F(FollowerTest, LogIsFrozenDuringAnInstall) {
  const EntryId last_id{.index = 9, .term = 2};
  ASSERT_EQ(begin_install(last_id), InputStatus::kDone);
  append_after(3);
  EXPECT_EQ(get_append_response(2).status, AppendStatus::kBusy);
  get_raft().finish_install({.last_id = last_id, .membership = get_log().get_membership()});
  run_cycle();
  EXPECT_EQ(get_append_response(2).match_index, 9);
}

TEST_F(FollowerTest, OnlyTheCurrentLeaderStartsATransfer) {
  append_after(3);
  deliver_frame(2, view_bytes(make_header(2, PeerMessageType::kTimeoutNow, 1)));
  deliver_frame(3, view_bytes(make_header(3, PeerMessageType::kTimeoutNow, 2)));
  EXPECT_EQ(get_role(), Role::kFollower);
  deliver_frame(2, view_bytes(make_header(2, PeerMessageType::kTimeoutNow, 2)));
  EXPECT_EQ(get_role(), Role::kCandidate);
}

}  // namespace
}  // namespace flatlog
