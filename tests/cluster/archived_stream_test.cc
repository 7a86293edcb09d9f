// One stream over a running archiver's files and the nodes' logs.
#include <fmt/chrono.h>

#include <csignal>

#include "cluster/deposit_load.h"
#include "flatlog/audit.h"

namespace flatlog::cluster_test {
namespace {

std::string format_time(Nanoseconds time_ns) {
  return fmt::format("{:%FT%T}.{:09}+01:00", fmt::gmtime((time_ns / kSecond) + 3600), time_ns % kSecond);
}

// Returns the commands' contexts up to the subscriber's last_index.
std::vector<CommandContext> read_contexts(Subscriber subscriber) {
  std::vector<CommandContext> contexts;
  wait_until("the last index", [&] {
    for (const CommittedCommand& command : subscriber.read_commands(kSecond)) contexts.push_back(command.context);
    return subscriber.is_finished();
  });
  return contexts;
}

struct ArchivedStreamTest : testing::Test {
  ArchivedStreamTest() {
    cluster.start_cluster();
    archiver.emplace(Arguments{"archive", "--config", config_path, "--directory", archive, "--file-size-mib", "1"});
  }

  // Commits more than the log holds, in parts that the archiver stores in time. Returns the last index.
  Index wrap_log() {
    Index last_index = 0;
    for (int part = 0; part < 12; ++part) {
      deposit_count += run_deposits(cluster, kLogWrapDepositCount / 8) + 1;
      last_index = cluster.deposit_amount(DepositLoad::kAccountId, 1).at("index");
      wait_until("the archiver", [&] {
        const std::string index = std::to_string(last_index);
        return run_flatlog({"read-archive", "--directory", archive, "--from", index, "--to", index}).exit_status == 0;
      });
    }
    return last_index;
  }

  TestCluster cluster;
  std::string config_path = cluster.get_config_path();
  std::string archive = cluster.get_directory() / "archive";
  std::optional<FlatlogProcess> archiver;
  std::uint64_t deposit_count = 0;
};

TEST_F(ArchivedStreamTest, SubscriberCrossesTheBoundaryUnderLoadAndReadsEachCommandOnce) {
  wrap_log();
  ASSERT_EQ(cluster.run_command({"tail", "--from", "1"}).exit_status, 3);
  ReadPosition position;
  std::uint64_t command_count = 0;
  const auto read_until = [&](Subscriber& subscriber, std::uint64_t target_count) {
    wait_until("the commands", [&] {
      for (const CommittedCommand& command : subscriber.read_commands(10 * kMillisecond)) {
        EXPECT_GE(command.context.index, position.next_index);
        position = {command.context.index + 1, command.checksum};
        ++command_count;
      }
      return command_count >= target_count;
    });
  };
  for (int round = 0; round < 2; ++round) {
    Subscriber subscriber(config_path, {.first_index = position.next_index,
                                        .previous_checksum = position.previous_checksum,
                                        .archive_directories = {archive}});
    read_until(subscriber, command_count + 1);
    wrap_log();
    // At most a fraction of the log, so that the archiver keeps up on a busy host.
    std::jthread load([&, &count = deposit_count] { count += run_deposits(cluster, kLogWrapDepositCount / 8); });
    read_until(subscriber, command_count + kLogWrapDepositCount);
    load.join();
    read_until(subscriber, deposit_count);
    EXPECT_EQ(command_count, deposit_count);
    wrap_log();
  }
}

TEST_F(ArchivedStreamTest, EveryReaderStartsAtATimeInTheArchiveOrInTheLog) {
  wrap_log();
  archiver->send_signal(SIGTERM);
  archiver->wait_for_result();
  run_deposits(cluster, 200);
  const Index last_index = cluster.deposit_amount(DepositLoad::kAccountId, 1).at("index");
  const std::vector<CommandContext> all =
      read_contexts(Subscriber(config_path, {.last_index = last_index, .archive_directories = {archive}}));

  for (const std::size_t number : {std::size_t{100}, all.size() / 2, all.size() - 50}) {
    const Nanoseconds time_ns = all[number].timestamp_ns;
    const auto first = std::ranges::lower_bound(all, time_ns, {}, &CommandContext::timestamp_ns);
    const StartPoint start{StartMode::kTime, time_ns};
    const std::vector<CommandContext> contexts = read_contexts(
        Subscriber(config_path, {.last_index = last_index, .start = start, .archive_directories = {archive}}));
    ASSERT_EQ(contexts.size(), all.end() - first);
    EXPECT_EQ(contexts.front().index, first->index);

    const CommandResult results = cluster.run_command({"tail", "--results", "--archive", archive, "--from",
                                                       format_time(time_ns), "--to", std::to_string(first->index)});
    ASSERT_THAT(results, Succeeds());
    EXPECT_EQ(results.parse_json().at("available"), first - all.begin() + 1);
  }
  EXPECT_EQ(cluster.run_command({"tail", "--from", format_time(all[100].timestamp_ns)}).exit_status, 3);
  EXPECT_THAT(cluster.run_command({"tail", "--from", "2027-01-10T02:00:00"}), FailsWith("or a time such as"));
}

TEST_F(ArchivedStreamTest, SavedPositionSkipsNoCommandBeforeTheStartTime) {
  const Index index = cluster.deposit_amount(1, 1).at("index");
  const StartPoint start{StartMode::kTime, kNoDeadline};
  EXPECT_EQ(read_contexts(Subscriber(config_path, {.first_index = index, .last_index = index, .start = start})).size(),
            1);
  AuditReader reader({config_path}, ReadPosition{index}, index, start);
  std::size_t event_count = 0;
  wait_until("the last index", [&] {
    event_count += reader.read_events(kSecond).size();
    return reader.is_finished();
  });
  EXPECT_EQ(event_count, 1);
}

TEST_F(ArchivedStreamTest, PositionBeforeAFutureStartTimeKeepsThatTime) {
  cluster.deposit_amount(1, 1);
  const StartPoint start{StartMode::kTime, kNoDeadline};
  Subscriber subscriber(config_path, {.start = start});
  AuditReader reader({config_path}, ReadPosition(), kMaxIndex, start);
  EXPECT_TRUE(subscriber.read_commands(10 * kMillisecond).empty());
  EXPECT_TRUE(reader.read_events(10 * kMillisecond).empty());
  const Index index = cluster.deposit_amount(1, 1).at("index");
  for (const ReadPosition& position : {subscriber.get_position(), reader.get_position()}) {
    Subscriber resumed(config_path, {.first_index = position.next_index,
                                     .last_index = index,
                                     .previous_checksum = position.previous_checksum,
                                     .start = start});
    EXPECT_TRUE(read_contexts(std::move(resumed)).empty());
  }
}

TEST_F(ArchivedStreamTest, PositionAdvancesOnceAFutureStartTimeIsReached) {
  const Nanoseconds now_ns = std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
  const StartPoint start{StartMode::kTime, now_ns + kSecond};
  Subscriber subscriber(config_path, {.start = start});
  AuditReader reader({config_path}, ReadPosition(), kMaxIndex, start);
  Index command_index = 0;
  wait_until("the start time", [&] {
    cluster.deposit_amount(1, 1);
    for (const CommittedCommand& command : subscriber.read_commands(kMillisecond))
      command_index = command.context.index;
    return command_index != 0;
  });
  wait_until("an event", [&] { return !reader.read_events(kSecond).empty(); });
  EXPECT_GT(subscriber.get_next_index(), command_index);
  EXPECT_NE(reader.get_position(), ReadPosition());
}

TEST_F(ArchivedStreamTest, EarliestAndLatestNeedNoIndex) {
  const std::string last_index = std::to_string(wrap_log());
  const auto count_lines = [&](Arguments arguments) {
    arguments.insert(arguments.begin(), {"tail", "--from", "earliest", "--to", last_index});
    const CommandResult result = cluster.run_command(arguments);
    EXPECT_THAT(result, Succeeds());
    return std::ranges::count(result.output, '\n');
  };
  EXPECT_EQ(count_lines({"--archive", archive}), deposit_count);
  EXPECT_EQ(count_lines({"--archive", archive, "--results"}), deposit_count);
  EXPECT_THAT(count_lines({}), testing::AllOf(testing::Gt(0), testing::Lt(deposit_count)));
  EXPECT_LT(count_lines({"--results"}), deposit_count);

  Subscriber subscriber(config_path, {.start = {StartMode::kLatest}});
  AuditReader reader({config_path}, ReadPosition(), kMaxIndex, {StartMode::kLatest});
  EXPECT_NE(subscriber.get_position().previous_checksum, 0);
  const Index index = cluster.deposit_amount(1, 5).at("index");
  const std::span<const CommittedCommand> commands = subscriber.read_commands(kTimeoutNs);
  ASSERT_EQ(commands.size(), 1);
  EXPECT_EQ(commands.front().context.index, index);
  const std::span<const AuditEvent> events = reader.read_events(kTimeoutNs);
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events.front().context.index, index);
}

TEST(RestoredStreamTest, ArchiveContinuesTheRestoredPositionAfterTheNewLogHasWrapped) {
  const TemporaryDirectory directory;
  const std::string backup = directory.get_path() / "backup";
  const std::string archive = directory.get_path() / "archive";
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  const Index restored_index = cluster.deposit_amount(1, 5).at("index");
  Subscriber subscriber(cluster.get_config_path(), {.last_index = restored_index});
  ASSERT_EQ(subscriber.read_commands(kTimeoutNs).size(), 1);
  const ReadPosition position = subscriber.get_position();
  ASSERT_THAT(cluster.run_command({"archive", "--directory", backup, "--to", fmt::to_string(restored_index)}),
              Succeeds());

  TestCluster restored({.replica_count = 1});
  ASSERT_THAT(restored.run_command({"restore", "--from", backup, "--to", "latest"}), Succeeds());
  restored.get_nodes().start_nodes();
  const Index index = restored.deposit_amount(1, 2).at("index");
  restored.run_request({"admin", "snapshot"});
  ASSERT_THAT(restored.run_command({"archive", "--directory", archive, "--to", fmt::to_string(index)}), Succeeds());
  run_deposits(restored, 2 * kLogWrapDepositCount);

  SubscriberOptions options{
      .first_index = position.next_index, .last_index = index, .previous_checksum = position.previous_checksum};
  EXPECT_THROW(read_contexts(Subscriber(restored.get_config_path(), options)), IndexNotRetained);
  options.archive_directories = {archive};
  EXPECT_EQ(read_contexts(Subscriber(restored.get_config_path(), options)).at(0).index, index);
  EXPECT_EQ(read_contexts(Subscriber("", options)).at(0).index, index);
}

}  // namespace
}  // namespace flatlog::cluster_test
