#include "node/sequencer/session_evictor.h"

#include <gtest/gtest.h>

namespace flatlog {
namespace {

constexpr std::size_t kSessionCount = 5000;  // More than one word of each bitmap of the table covers.
constexpr Nanoseconds kSessionTimeoutNs = 60 * kSecond;

class SessionEvictorTest : public testing::Test {
 protected:
  Session& register_session() {
    ++last_index;
    Session& session = *sessions.find_session(sessions.register_session(last_index, last_index, {0, 64, 0}));
    session.connection_tokens[0] = connections.get_token(0);
    session.last_request_ns = kNowNs;
    return session;
  }
  void fill_table() {
    while (sessions.get_session_count() < kSessionCount) register_session();
  }
  Session& abandon_session(std::size_t slot_index) {
    Session& session = sessions.get_table_slots()[slot_index];
    session.last_request_ns = 0;
    return session;
  }

  void begin_cycle() {
    evictor.begin_cycle();
    visit_count = 0;
  }
  Session* evict_session() {
    Session* session = evictor.find_abandoned_session(kNowNs, [this](Session&) { ++visit_count; });
    if (session != nullptr) session->admitted_mark = Session::kClosingMark;
    return session;
  }
  void finish_scan(std::size_t abandoned_count) {
    for (std::size_t cycle = 0; evictor.is_scanning(); ++cycle) {
      ASSERT_LE(cycle, kSessionCount / SessionEvictor::kMaxVisitsPerCycle);
      begin_cycle();
      evictor.continue_scan(kNowNs, [this](Session&) { ++visit_count; });
      EXPECT_LE(visit_count, SessionEvictor::kMaxVisitsPerCycle + abandoned_count);
    }
    begin_cycle();
  }

  static constexpr Nanoseconds kNowNs = kSessionTimeoutNs;
  Arena arena{512 * kMebibyte};
  TableSet tables{arena};
  SessionTable sessions{tables, arena, kSessionCount, 64 * kSessionCount};
  ConnectionTable connections{arena, 1};
  SessionEvictor evictor{sessions, connections, kSecond, kSessionTimeoutNs, arena};
  Index last_index = 0;
  std::size_t visit_count = 0;
};

TEST_F(SessionEvictorTest, RefusedRegistrationsOfOneCycleShareItsVisits) {
  fill_table();
  for (int count = 0; count < 10; ++count) EXPECT_EQ(evict_session(), nullptr);
  EXPECT_EQ(visit_count, SessionEvictor::kMaxVisitsPerCycle);
  finish_scan(0);
  EXPECT_EQ(evict_session(), nullptr);
  EXPECT_FALSE(evictor.is_scanning());
}

TEST_F(SessionEvictorTest, RetryTakesWhatLaterCyclesFoundUnlessItsClientReturned) {
  fill_table();
  Session& first = abandon_session(1000);
  Session& returned = abandon_session(3000);
  Session& last = abandon_session(kSessionCount - 1);
  EXPECT_EQ(evict_session(), nullptr);
  finish_scan(3);
  returned.last_request_ns = kNowNs;
  EXPECT_EQ(evict_session(), &first);
  EXPECT_EQ(evict_session(), &last);
  EXPECT_EQ(visit_count, 3);
  EXPECT_EQ(evict_session(), nullptr);
}

TEST_F(SessionEvictorTest, AdjacentAbandonedSessionsAreAllFoundInOneCycle) {
  fill_table();
  for (std::size_t index = 0; index < kSessionCount; ++index) abandon_session(index);
  for (const Session& session : sessions.get_table_slots()) ASSERT_EQ(evict_session(), &session);
  EXPECT_EQ(visit_count, kSessionCount);
}

TEST_F(SessionEvictorTest, UnusedCapacityIsNotScanned) {
  for (int count = 0; count < 10; ++count) register_session();
  EXPECT_EQ(evict_session(), nullptr);
  EXPECT_FALSE(evictor.is_scanning());
}

TEST_F(SessionEvictorTest, EvictedSlotsAreReusedInAscendingOrder) {
  fill_table();
  const std::span<Session> slots = sessions.get_table_slots();
  for (const std::size_t index : {4999, 64, 4096, 0, 4095}) sessions.close_session(slots[index]);
  for (const std::size_t index : {0, 64, 4095, 4096, 4999}) EXPECT_EQ(&register_session(), &slots[index]);
}

}  // namespace
}  // namespace flatlog
