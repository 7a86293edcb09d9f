#include "node/apply/executor.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/random.h"
#include "protocol/lag_record.h"
#include "session/before_image_log.h"
#include "support/counters_state_machine.h"

namespace flatlog {
namespace {

constexpr StateLimits kLimits{.max_sessions = 4, .max_window_slots = 512};

// `offloaded` follows a log through the Executor, and `expected` applies each entry when it is appended.
class ExecutorTest : public testing::Test {
 protected:
  ExecutorTest() {
    append_entry({.type = EntryType::kSettings}, view_bytes(expected.get_local_settings()));
    session_id = append_entry({.type = EntryType::kRegisterSession}, view_bytes(SessionRegistration{1, 64}));
    while (get_applied_index() < ring.get_last_index()) apply_next_entry();
  }

  SessionId append_entry(EntryHeader header, Bytes payload = {}) {
    header.index = ring.get_last_index() + 1;
    header.timestamp_ns = static_cast<Nanoseconds>(header.index);
    header.payload_size_bytes = payload.size();
    ring.append_entry(header, payload);
    commit_index = header.index;
    return expected.apply_entry({header, payload});
  }

  void append_commands(std::size_t count) {
    while (count-- > 0) {
      const std::uint64_t counter_index = random() % 10'000;
      append_entry({.session_id = session_id, .sequence = ++sequence, .type = EntryType::kCommand},
                   view_bytes(counter_index));
    }
  }

  [[nodiscard]] Index get_applied_index() const { return offloaded.get_applied_id().index; }
  void apply_next_entry() { offloaded.apply_entry(ring.get_entry(get_applied_index() + 1)); }

  void start_offload() {
    offloaded.set_offloaded(true);
    executor.start_execution(commit_index);
  }

  void record_results() {
    const Index last_index = executor.get_executed_index();
    while (get_applied_index() < last_index) {
      const Index index = get_applied_index() + 1;
      if (offloaded.record_commands(ring, executor.get_results(index, last_index + 1 - index)).empty())
        offloaded.record_entry(ring.get_entry(index));
    }
    executor.advance_limit(commit_index);
    ring.release_entries(last_index);
  }

  void stop_offload() {
    executor.stop_execution();
    record_results();
    offloaded.set_offloaded(false);
  }

  void poll_until_idle() {
    while (executor.poll(0) > 0) {
    }
  }

  Arena arena{kGibibyte};
  StateMachineType type = make_counters_type();
  ReplicatedState expected{type, {}, kLimits, arena};
  ReplicatedState offloaded{type, {}, kLimits, arena};
  EntryRing ring{arena, kMebibyte};
  Index commit_index = 0;
  Executor executor{offloaded, ring, arena};
  Random random{1};
  SessionId session_id = 0;
  Sequence sequence = 0;
};

TEST_F(ExecutorTest, ExecutesOnlyCommittedEntriesAndOnlyWhileStarted) {
  append_commands(10);
  EXPECT_EQ(executor.poll(0), 0);
  commit_index -= 3;
  start_offload();
  EXPECT_EQ(executor.poll(0), 7);
  stop_offload();
  commit_index += 3;
  executor.advance_limit(commit_index);
  EXPECT_EQ(executor.poll(0), 0);
  EXPECT_EQ(get_applied_index(), commit_index - 3);
}

TEST_F(ExecutorTest, UnreleasedResultsAreNotOverwritten) {
  append_commands(5000);
  start_offload();
  poll_until_idle();
  EXPECT_LT(executor.get_executed_index(), commit_index);
  while (get_applied_index() < commit_index) {
    record_results();
    poll_until_idle();
  }
  stop_offload();
  EXPECT_EQ(offloaded.compute_state_checksum(), expected.compute_state_checksum());
}

TEST_F(ExecutorTest, StopsBeforeEachEntryThatNeedsTheWholeState) {
  const CheckpointRequest checkpoint;
  for (const Entry& entry :
       {Entry({.type = EntryType::kSettings}, view_bytes(expected.get_local_settings())),
        Entry({.type = EntryType::kCheckpoint}, view_bytes(checkpoint)), Entry(encode_lag_record(kSecond), {})}) {
    append_commands(3);
    append_entry({.type = EntryType::kNoOp});
    append_entry(entry.header, entry.payload);
    start_offload();
    poll_until_idle();
    stop_offload();
    ASSERT_EQ(get_applied_index(), commit_index - 1);
    apply_next_entry();
  }
  EXPECT_EQ(offloaded.compute_state_checksum(), expected.compute_state_checksum());
}

// Both threads record before-images, and the state machine changes threads at arbitrary entries.
TEST_F(ExecutorTest, StateAndViewsAreExactWhileAnotherThreadExecutes) {
  BeforeImageLog images(offloaded.list_table_sets(), arena);
  const std::jthread thread([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      if (executor.poll(0) == 0) std::this_thread::yield();
    }
  });
  for (int round = 0; round < 20; ++round) {
    const std::uint64_t view_checksum = expected.compute_state_checksum();
    ASSERT_EQ(offloaded.compute_state_checksum(), view_checksum);
    images.open_view(ViewPurpose::kChecksum);
    const std::jthread reader(
        [&] { EXPECT_EQ(offloaded.compute_state_checksum(*images.take_view(ViewPurpose::kChecksum)), view_checksum); });
    append_commands(3000);
    while (get_applied_index() < commit_index) {
      start_offload();
      if (random() % 2 == 0) std::this_thread::yield();
      record_results();
      stop_offload();
      if (get_applied_index() < commit_index && random() % 4 == 0) apply_next_entry();
    }
  }
}

}  // namespace
}  // namespace flatlog
