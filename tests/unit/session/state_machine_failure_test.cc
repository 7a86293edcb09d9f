// A state machine that throws, or that exceeds its result buffer.
#include <gmock/gmock.h>

#include "session/replicated_state.h"
#include "support/payment_state_machine.h"

namespace flatlog {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

struct Failure {
  std::uint64_t amount;
  const char* cause;
};

class CommandFailureTest : public testing::Test {
 protected:
  CommandFailureTest() {
    state_.apply_entry({{.index = 1, .type = EntryType::kSettings}, view_bytes(state_.get_local_settings())});
    session_id_ =
        state_.apply_entry({{.index = 2, .type = EntryType::kRegisterSession}, view_bytes(SessionRegistration{0, 64})});
  }

  void apply_payment(std::uint64_t amount) {
    state_.apply_entry(
        {{.index = 3, .session_id = session_id_, .sequence = 1, .type = EntryType::kCommand}, view_bytes(amount)});
  }

  PaymentBuild build_;
  StateMachineType type_ = make_payment_type(build_);
  Arena arena_{kGibibyte};
  ReplicatedState state_{type_, {}, {.max_sessions = 1, .max_window_slots = 64}, arena_};
  SessionId session_id_ = 0;
};

class StateMachineFailureTest : public CommandFailureTest, public testing::WithParamInterface<Failure> {};

INSTANTIATE_TEST_SUITE_P(Causes, StateMachineFailureTest,
                         testing::Values(Failure{PaymentStateMachine::kThrowingAmount, "no such payment"},
                                         Failure{PaymentStateMachine::kOversizedResultAmount, "65 bytes"}),
                         [](const auto& test) { return test.index == 0 ? "Exception" : "OversizedResult"; });

TEST_F(CommandFailureTest, ExceptionNamesItsEntry) {
  EXPECT_THAT([&] { apply_payment(PaymentStateMachine::kThrowingAmount); },
              ThrowsMessage<Error>(AllOf(HasSubstr(fmt::format("index 3 (session_id={} sequence=1)", session_id_)),
                                         HasSubstr("no such payment"))));
}

TEST_F(CommandFailureTest, OversizedResultDiffersFromAnEmptyOne) {
  const std::uint64_t checksum_of_empty_result = compute_checksum({}, state_.get_result_checksum());
  apply_payment(PaymentStateMachine::kOversizedResultAmount);
  EXPECT_EQ(state_.get_last_result().outcome.failure, CommandFailure::kResultTooLarge);
  EXPECT_THAT(state_.get_last_result().get_result(), testing::IsEmpty());
  EXPECT_NE(state_.get_result_checksum(), checksum_of_empty_result);
}

TEST_P(StateMachineFailureTest, FailedQueryLeavesTheStateUsable) {
  std::array<std::byte, kMaxResultBytes> buffer{};
  const Bytes query = view_bytes(GetParam().amount);
  EXPECT_EQ(state_.get_query_deadline(query), kNoDeadline);
  EXPECT_THAT([&] { (void)state_.execute_query(query, buffer); }, ThrowsMessage<Error>(HasSubstr(GetParam().cause)));
  EXPECT_EQ(state_.execute_query({}, buffer).size(), sizeof(PaymentResult));
}

}  // namespace
}  // namespace flatlog
