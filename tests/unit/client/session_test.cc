#include <sys/wait.h>
#include <unistd.h>

#include "client_fixture.h"

namespace flatlog {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::ThrowsMessage;
using ClientSessionTest = ClientFixture;

TEST_F(ClientSessionTest, CompletionCarriesTheTokenResultAndTiming) {
  open_ready_session();
  submit_command("hold", {.token = 77});
  const Completion completion = wait_for_completion();
  EXPECT_EQ(completion.token, 77);
  EXPECT_EQ(completion.status, Status::kOk);
  EXPECT_EQ(completion.session_id, log_.last_session_id);
  EXPECT_EQ(completion.sequence, 1);
  EXPECT_EQ(completion.index, 1);
  EXPECT_EQ(completion.attempt_count, 1);
  EXPECT_EQ(completion.timing.commit_delay_ns, 3);
  EXPECT_EQ(copy_text(completion.get_result()), "hold");
}

TEST_F(ClientSessionTest, RequestsBeforeRegistrationKeepTheirOrder) {
  create_loop();
  session_ = loop_->open_session();
  EXPECT_EQ(loop_->get_session_state(session_), SessionState::kConnecting);
  submit_command("a");
  ASSERT_TRUE(loop_->submit_query(session_, view_text("query")).is_accepted());
  submit_command("b");
  const auto completions = collect_completions(kSecond, 3);
  ASSERT_THAT(completions, SizeIs(3));
  EXPECT_TRUE(completions[1].is_query);
  EXPECT_EQ(completions[1].index, 1);
  EXPECT_THAT(log_.commands, ElementsAre("a", "b"));
}

TEST_F(ClientSessionTest, CommandsOfAllSizesSurviveShortTransfers) {
  network_.get_conditions().short_transfer_probability = 0.5;
  network_.get_conditions().buffer_size_bytes = 3000;
  open_ready_session();
  std::vector<std::string> expected;
  for (const std::size_t size_bytes : {0, 1, 127, 128, 129, 256, 4095, 4096, 4096, 4096, 64}) {
    std::string& command = expected.emplace_back(size_bytes, '\0');
    std::ranges::generate(command, [&] { return static_cast<char>(scheduler_.get_random()()); });
    submit_command(command);
  }
  EXPECT_THAT(collect_completions(100 * kMillisecond), SizeIs(expected.size()));
  EXPECT_EQ(log_.commands, expected);
}

TEST_F(ClientSessionTest, DeferredRequestsAreSentAtFlush) {
  open_ready_session();
  submit_command("a", {.defers_send = true});
  submit_command("b", {.defers_send = true});
  scheduler_.sleep_for(kMillisecond);
  EXPECT_THAT(log_.commands, IsEmpty());
  loop_->flush_requests();
  scheduler_.sleep_for(kMillisecond);
  EXPECT_THAT(log_.commands, ElementsAre("a", "b"));
}

TEST_F(ClientSessionTest, UndeferredSubmitSendsTheDeferredRequestsOfOtherSessions) {
  open_ready_session();
  const SessionHandle first_session = session_;
  open_ready_session();
  submit_command("a", {.defers_send = true});
  ASSERT_TRUE(loop_->submit_command(first_session, view_text("b")).is_accepted());
  scheduler_.sleep_for(kMillisecond);
  EXPECT_THAT(log_.commands, testing::UnorderedElementsAre("a", "b"));
}

TEST_F(ClientSessionTest, OldestUnfinishedCommandHoldsTheMarkAndTheWindow) {
  open_ready_session({.window_size = 3});
  script_command(1, {});
  submit_command("unanswered", {.timeout_ns = 10 * kMillisecond});
  submit_command("b");
  EXPECT_EQ(wait_for_completion().sequence, 2);
  submit_command("c");
  EXPECT_EQ(wait_for_completion().sequence, 3);
  EXPECT_EQ(get_commands(1).back().header.mark, 1);

  const SubmitResult refused = loop_->submit_command(session_, view_text("d"));
  EXPECT_EQ(refused.status, Status::kBusy);
  EXPECT_EQ(refused.reason, Reason::kWindowFull);

  EXPECT_EQ(wait_for_completion().status, Status::kOutcomeUnknown);
  submit_command("d");
  EXPECT_EQ(wait_for_completion().status, Status::kOk);
  EXPECT_EQ(get_commands(1).back().header.mark, 4);
}

TEST_F(ClientSessionTest, FullPoolIsBusyUntilCompletionsAreDelivered) {
  create_loop({.max_requests = 2, .payload_pool_bytes = kMaxCommandBytes});
  open_ready_session();
  submit_command(std::string(kMaxCommandBytes, 'x'));
  EXPECT_EQ(loop_->submit_command(session_, view_text("no block")).reason, Reason::kQueueFull);
  submit_command("");
  EXPECT_EQ(loop_->submit_command(session_, {}).reason, Reason::kQueueFull);
  EXPECT_THAT(collect_completions(kMillisecond), SizeIs(2));
  EXPECT_EQ(submit_command(std::string(kMaxCommandBytes, 'y')), 3);
}

TEST_F(ClientSessionTest, BadInputIsRefusedWithItsValue) {
  EXPECT_THAT([&] { create_loop({.payload_pool_bytes = 10}); },
              ThrowsMessage<Error>(HasSubstr("payload_pool_bytes=10")));
  open_ready_session();
  EXPECT_THAT([&] { loop_->open_session({.window_size = 0}); }, ThrowsMessage<Error>(HasSubstr("window_size=0")));
  EXPECT_THAT([&] { loop_->close_session({}); }, ThrowsMessage<Error>(HasSubstr("is not open")));
  const std::vector<std::byte> oversized(kMaxCommandBytes + 1);
  EXPECT_EQ(loop_->submit_command(session_, oversized).reason, Reason::kCommandTooLarge);
}

TEST_F(ClientSessionTest, BusyIsFinalAndItsNumberIsNotReused) {
  open_ready_session();
  script_command(1, {Status::kBusy, Reason::kRingFull});
  submit_command("refused");
  const Completion completion = wait_for_completion();
  EXPECT_EQ(completion.status, Status::kBusy);
  EXPECT_EQ(completion.reason, Reason::kRingFull);
  submit_command("accepted");
  EXPECT_EQ(wait_for_completion().sequence, 2);
  EXPECT_THAT(log_.commands, ElementsAre("accepted"));
}

TEST_F(ClientSessionTest, PollReadsAsManyRepliesAsRequestsWereSubmitted) {
  constexpr std::size_t kSessionCount = 100;
  std::vector<SessionHandle> sessions(kSessionCount);
  for (SessionHandle& session : sessions) session = open_ready_session();
  collect_completions(kSecond);
  for (const SessionHandle session : sessions) {
    session_ = session;
    submit_command("command");
  }
  clock_.sleep_for(100 * kMillisecond);
  EXPECT_EQ(loop_->poll(0).size(), kSessionCount);
}

TEST_F(ClientSessionTest, PollReturnsEveryCompletionThatItRead) {
  constexpr std::size_t kSessionCount = 100;
  constexpr std::size_t kWindowSize = 170;
  create_loop({.max_requests = 2 * kSessionCount * kWindowSize});
  std::vector<SessionHandle> sessions(kSessionCount);
  for (SessionHandle& session : sessions) session = open_ready_session({.window_size = kWindowSize});
  collect_completions(kSecond);
  for (const SessionHandle session : sessions) {
    session_ = session;
    for (std::size_t count = 0; count < kWindowSize; ++count) submit_command("command");
  }
  clock_.sleep_for(100 * kMillisecond);
  EXPECT_EQ(loop_->poll(0).size(), kSessionCount * kWindowSize);
}

TEST_F(ClientSessionTest, SubmitSendsAtOnceAfterAnOverloadRefusal) {
  open_ready_session();
  script_command(1, {Status::kBusy, Reason::kQueueFull});
  submit_command("refused");
  ASSERT_EQ(wait_for_completion().status, Status::kBusy);
  const std::size_t previous_count = get_commands(1).size();
  for (int count = 0; count < 3; ++count) submit_command("command");
  clock_.sleep_for(10 * kMillisecond);
  EXPECT_EQ(get_commands(1).size() - previous_count, 3);
}

TEST_F(ClientSessionTest, RequestsAboveTheLeadersIntervalAreRefusedWithoutASend) {
  open_ready_session();
  // The replies wait, because a session without unfinished requests is never refused.
  const auto count_accepted_in_100_ms = [this] {
    submit_command("gets the interval");
    collect_completions(kMillisecond);
    const std::size_t previous_count = get_commands(1).size();
    get_replica(1).set_paused(true);
    std::size_t accepted_count = 0;
    for (int count = 0; count < 100; ++count) {
      const SubmitResult result = loop_->submit_command(session_, view_text("command"));
      EXPECT_EQ(result.reason, result.is_accepted() ? Reason::kNone : Reason::kQueueFull);
      accepted_count += result.is_accepted() ? 1 : 0;
      collect_completions(kMillisecond);
    }
    get_replica(1).set_paused(false);
    get_replica(1).serve_requests();
    collect_completions(5 * kMillisecond);
    EXPECT_EQ(get_commands(1).size() - previous_count, accepted_count);
    return accepted_count;
  };
  get_replica(1).set_request_interval(10 * kMillisecond);
  EXPECT_THAT(count_accepted_in_100_ms(), testing::AllOf(testing::Ge(9), testing::Le(14)));
  get_replica(1).set_request_interval(0);
  EXPECT_EQ(count_accepted_in_100_ms(), 100);
}

TEST_F(ClientSessionTest, BusyAfterAnUnknownOutcomeIsRetried) {
  open_ready_session();
  script_command(1, {.status = Status::kOutcomeUnknown, .is_applied = true});
  script_command(1, {Status::kBusy, Reason::kRingFull});
  submit_command("a");
  const Completion completion = wait_for_completion();
  EXPECT_EQ(completion.status, Status::kOk);
  EXPECT_EQ(completion.attempt_count, 3);
  EXPECT_THAT(log_.commands, ElementsAre("a"));
}

TEST_F(ClientSessionTest, LaterRefusalNeverClearsAnUnknownOutcome) {
  open_ready_session();
  for (const Status refusal : {Status::kInvalidRequest, Status::kResultDiscarded, Status::kSessionExpired,
                               Status::kNotLeader, Status::kBusy}) {
    script_command(1, {Status::kOutcomeUnknown});
    const bool is_retried = refusal == Status::kNotLeader || refusal == Status::kBusy;
    for (int count = 0; count < (is_retried ? 1000 : 1); ++count) script_command(1, {refusal});
    submit_command("a", {.timeout_ns = 20 * kMillisecond});
    EXPECT_EQ(wait_for_completion().status, Status::kOutcomeUnknown) << get_name(refusal);
  }
}

TEST_F(ClientSessionTest, LateReplyDoesNotCompleteAnotherRequest) {
  open_ready_session({.window_size = 1});
  submit_command("late", {.timeout_ns = kMicrosecond});
  EXPECT_EQ(wait_for_completion().status, Status::kOutcomeUnknown);
  submit_command("next");
  EXPECT_EQ(copy_text(wait_for_completion().get_result()), "next");
  EXPECT_THAT(collect_completions(kSecond), IsEmpty());
}

TEST_F(ClientSessionTest, FreeWindowSlotsCountFromTheOldestUnfinishedRequest) {
  open_ready_session({.window_size = 4});
  submit_command("oldest");
  submit_command("finished", {.timeout_ns = kMicrosecond});
  wait_for_completion();
  EXPECT_EQ(loop_->count_free_window_slots(session_), 2);
  wait_for_completion();
  EXPECT_EQ(loop_->count_free_window_slots(session_), 4);
}

TEST_F(ClientSessionTest, ExpiredRequestIsUnknownOnlyIfItWasSent) {
  open_ready_session();
  submit_command("sent");
  loop_->expire_requests(session_);
  EXPECT_EQ(wait_for_completion().status, Status::kOutcomeUnknown);
  EXPECT_THAT(collect_completions(kSecond), IsEmpty());

  submit_command("unsent", {.defers_send = true});
  loop_->expire_requests(session_);
  EXPECT_EQ(wait_for_completion().status, Status::kNotLeader);
  EXPECT_THAT(collect_completions(kSecond), IsEmpty());
  EXPECT_EQ(get_commands(1).size(), 1);
}

TEST_F(ClientSessionTest, MalformedReplyReplacesTheConnection) {
  open_ready_session();
  script_command(1, {.is_applied = true});
  submit_command("a");
  scheduler_.sleep_for(kMillisecond);
  get_replica(1).inject_bytes(view_bytes(FrameHeader{.size_bytes = 1 << 30}));
  EXPECT_EQ(wait_for_completion(5 * kMillisecond).index, 1);
  EXPECT_NE(get_commands(1)[0].connection_number, get_commands(1)[1].connection_number);
}

TEST_F(ClientSessionTest, ExpiredSessionIsNeverResentUnderANewOne) {
  open_ready_session();
  const SessionId expired_id = log_.last_session_id;
  script_command(1, {.is_applied = true});
  submit_command("reply lost");
  scheduler_.sleep_for(kMillisecond);
  log_.open_sessions.clear();
  submit_command("refused");
  EXPECT_EQ(wait_for_completion().status, Status::kSessionExpired);

  submit_command("later");
  const Completion later = wait_for_completion();
  EXPECT_EQ(later.status, Status::kOk);
  EXPECT_NE(later.session_id, expired_id);

  const Completion lost = wait_for_completion();
  EXPECT_EQ(lost.status, Status::kOutcomeUnknown);
  EXPECT_EQ(lost.session_id, expired_id);
  EXPECT_THAT(log_.commands, ElementsAre("reply lost", "later"));
}

TEST_F(ClientSessionTest, RefusedRegistrationFailsTheCommandsAndIsRepeated) {
  get_replica(1).script_reply(RequestType::kRegisterSession, {Status::kBusy, Reason::kSessionsFull});
  create_loop();
  session_ = loop_->open_session();
  submit_command("a");
  const Completion completion = wait_for_completion();
  EXPECT_EQ(completion.status, Status::kBusy);
  EXPECT_EQ(completion.reason, Reason::kSessionsFull);
  EXPECT_EQ(completion.session_id, 0);
  EXPECT_TRUE(loop_->wait_until_ready(kSecond));
}

TEST_F(ClientSessionTest, OnlyAnIdleSessionSendsKeepAlives) {
  log_.session_timeout_ns = 400 * kMillisecond;
  open_ready_session();
  for (int count = 0; count < 20; ++count) {
    submit_command("a");
    collect_completions(50 * kMillisecond);
  }
  EXPECT_THAT(get_replica(1).get_requests(RequestType::kKeepAlive), IsEmpty());
  collect_completions(kSecond);
  EXPECT_THAT(get_replica(1).get_requests(RequestType::kKeepAlive), SizeIs(10));
}

TEST_F(ClientSessionTest, CloseFinishesTheRequestsAndFreesTheSession) {
  const SessionHandle closed = open_ready_session();
  submit_command("a", {.defers_send = true});
  loop_->close_session(closed);
  EXPECT_EQ(loop_->get_session_state(closed), SessionState::kClosing);
  EXPECT_THAT(get_statuses(collect_completions(5 * kMillisecond)), ElementsAre(Status::kOk));
  EXPECT_THAT(log_.open_sessions, IsEmpty());
  EXPECT_EQ(get_replica(2).get_connection_count(), 1);

  EXPECT_EQ(open_ready_session().index, closed.index);
  EXPECT_EQ(loop_->get_session_state(closed), SessionState::kClosed);
  EXPECT_THROW(std::ignore = loop_->submit_command(closed, {}), Error);
}

TEST_F(ClientSessionTest, CloseWithoutALeaderEnds) {
  open_ready_session();
  elect_leader(0);
  EXPECT_FALSE(loop_->close_all_sessions(kSecond));
  EXPECT_TRUE(loop_->close_all_sessions(10 * kSecond));
}

TEST_F(ClientSessionTest, DuplicateCompletesOnceAndReportsAConflict) {
  open_ready_session();
  EXPECT_TRUE(loop_->duplicate_command(session_, submit_command("a", {.defers_send = true})));
  const Completion matching = wait_for_completion();
  EXPECT_EQ(matching.attempt_count, 2);
  EXPECT_FALSE(matching.has_conflicting_reply);
  EXPECT_FALSE(loop_->duplicate_command(session_, matching.sequence));

  script_command(1, {.status = Status::kOk, .index = 99});
  EXPECT_TRUE(loop_->duplicate_command(session_, submit_command("b")));
  EXPECT_TRUE(wait_for_completion().has_conflicting_reply);
  EXPECT_THAT(collect_completions(kSecond), IsEmpty());
}

TEST_F(ClientSessionTest, RefusalWaitsForTheReplyToADuplicate) {
  open_ready_session();
  script_command(1, {Status::kBusy, Reason::kRingFull});
  loop_->duplicate_command(session_, submit_command("a"));
  EXPECT_EQ(wait_for_completion().status, Status::kOk);
}

TEST_F(ClientSessionTest, ReconnectKeepsTheSessionAndReturnsTheOriginalResults) {
  open_ready_session();
  for (const char* command : {"a", "b", "c"}) submit_command(command);
  scheduler_.sleep_for(kMillisecond);
  loop_->reconnect_session(session_);
  const auto completions = collect_completions(2 * kMillisecond);
  ASSERT_THAT(completions, SizeIs(3));
  for (const Completion& completion : completions) EXPECT_EQ(completion.index, completion.sequence);
  EXPECT_THAT(get_commands(1), SizeIs(6));
  EXPECT_THAT(log_.commands, SizeIs(3));
  EXPECT_THAT(log_.open_sessions, SizeIs(1));
}

TEST_F(ClientSessionTest, SlowRegistrationIsRepeatedOnlyAfterManyTimeouts) {
  get_replica(1).script_reply(RequestType::kRegisterSession, {});
  create_loop();
  loop_->open_session();
  EXPECT_FALSE(loop_->wait_until_ready(20 * kSecond));
  EXPECT_THAT(get_replica(1).get_requests(RequestType::kRegisterSession), SizeIs(1));
  EXPECT_TRUE(loop_->wait_until_ready(20 * kSecond));
}

TEST_F(ClientSessionTest, RegistrationOnADeadConnectionIsRepeatedAfterOneTimeout) {
  get_replica(1).script_reply(RequestType::kRegisterSession, {});
  get_replica(1).script_reply(RequestType::kKeepAlive, {});
  create_loop();
  loop_->open_session();
  EXPECT_TRUE(loop_->wait_until_ready(kSecond + 10 * kMillisecond));
}

TEST_F(ClientSessionTest, ConstantBacklogOfQueriesDoesNotDelayKeepAlives) {
  log_.session_timeout_ns = 400 * kMillisecond;
  network_.get_conditions().buffer_size_bytes = 16 * kKibibyte;
  open_ready_session();
  const std::string query(kMaxCommandBytes, 'q');
  for (const Nanoseconds end_ns = clock_.get_monotonic_ns() + log_.session_timeout_ns / 2;
       clock_.get_monotonic_ns() < end_ns;) {
    while (loop_->submit_query(session_, view_text(query)).is_accepted()) continue;
    collect_completions(kMillisecond, 1);
  }
  EXPECT_THAT(get_replica(1).get_requests(RequestType::kKeepAlive), testing::Not(IsEmpty()));
}

TEST_F(ClientSessionTest, ForkedChildCannotUseTheSequenceNumbersOfItsParent) {
  open_ready_session();
  const pid_t child = fork();
  if (child == 0) {
    try {
      submit_command("a");
    } catch (const Error&) {
      _exit(0);
    }
    _exit(1);
  }
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
}

TEST_F(ClientSessionTest, ForkedChildCannotReadTheRepliesOfItsParent) {
  open_ready_session();
  submit_command("a");
  EXPECT_EXIT(
      {
        try {
          wait_for_completion();
        } catch (const Error&) {
          _exit(0);
        }
        _exit(1);
      },
      testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace flatlog
