#include "client_fixture.h"

namespace flatlog {
namespace {

class LongQueryTest : public ClientFixture {
 protected:
  // The replica refuses the query's first attempt, and does not answer its second.
  void submit_long_query() {
    get_replica(1).script_reply(RequestType::kQuery, {Status::kInvalidRequest, Reason::kResultTooLarge});
    get_replica(1).script_reply(RequestType::kQuery, {});
    ASSERT_TRUE(loop_->submit_query(session_, view_text("long")).is_accepted());
  }

  const std::vector<ReceivedRequest>& get_queries() { return get_replica(1).get_requests(RequestType::kQuery); }
};

TEST_F(LongQueryTest, RetryAcceptsALongResultAfterManyShortOnes) {
  constexpr std::size_t kShortQueryCount = 24;
  create_loop({.min_batch_bytes = 64 * kKibibyte});
  open_ready_session();
  get_replica(1).script_reply(RequestType::kQuery, {Status::kInvalidRequest, Reason::kResultTooLarge});
  for (std::size_t count = 0; count <= kShortQueryCount; ++count) {
    ASSERT_TRUE(loop_->submit_query(session_, view_text("query"), {.defers_send = true}).is_accepted());
  }
  // The client then reads all replies at once.
  loop_->flush_requests();
  clock_.sleep_for(10 * kMillisecond);
  EXPECT_THAT(collect_completions(kSecond), testing::SizeIs(kShortQueryCount + 1));
  EXPECT_EQ(get_queries().back().header.sequence, 1);
  EXPECT_EQ(get_queries().back().header.frame.reserved, kAcceptsLongResultFlag);
}

TEST_F(LongQueryTest, ResultMayTakeLongerThanTheRetransmissionTimeout) {
  constexpr std::size_t kPartBytes = 1000;
  open_ready_session();
  submit_long_query();
  collect_completions(10 * kMillisecond);
  std::vector<std::byte> reply(8 * kPartBytes);
  store_struct(reply, ReplyHeader{.frame = make_frame_header(RequestType::kQuery, reply.size()), .sequence = 1});
  for (std::size_t offset = 0; offset < reply.size(); offset += kPartBytes) {
    ASSERT_THAT(collect_completions(400 * kMillisecond), testing::IsEmpty());
    get_replica(1).inject_bytes(Bytes(reply).subspan(offset, kPartBytes));
  }
  EXPECT_EQ(wait_for_completion().get_result().size(), reply.size() - sizeof(ReplyHeader));
  EXPECT_THAT(get_queries(), testing::SizeIs(2));
}

}  // namespace
}  // namespace flatlog
