// ReplicatedState and its SessionTable, against a model.
#include "session/replicated_state.h"

#include <gmock/gmock.h>

#include <map>
#include <set>
#include <vector>

#include "protocol/mark_record.h"
#include "support/property.h"

namespace flatlog {
namespace {

constexpr StateLimits kLimits{.max_sessions = 4, .max_window_slots = 512};
constexpr StateLimits kLargerLimits{.max_sessions = 100, .max_window_slots = 4096};

struct MemorySnapshot final : SnapshotOutput, SnapshotInput {
  void write_bytes(Bytes input) override { bytes.insert(bytes.end(), input.begin(), input.end()); }
  void read_bytes(MutableBytes output) override {
    if (output.size() > bytes.size() - offset) throw_error("the snapshot ends at offset {}", bytes.size());
    copy_bytes(output, Bytes(bytes).subspan(offset, output.size()));
    offset += output.size();
  }

  std::vector<std::byte> bytes;
  std::size_t offset = 0;
};

// A command's result is the command. The state is the number of commands.
class EchoStateMachine final : public StateMachine {
 public:
  std::size_t apply_command(const CommandContext& /*context*/, Bytes command, ResultBuffer result) override {
    ++command_count_;
    copy_bytes(result, command);
    return command.size();
  }
  [[nodiscard]] std::size_t execute_query(Bytes /*query*/, ResultBuffer result) const override {
    store_struct(result, command_count_);
    return sizeof(command_count_);
  }
  void save_snapshot(SnapshotOutput& output) const override { output.write_bytes(view_bytes(command_count_)); }
  void load_snapshot(SnapshotInput& input) override { input.read_bytes(view_mutable_bytes(command_count_)); }

 private:
  std::uint64_t command_count_ = 0;
};

struct Instance {
  explicit Instance(const StateLimits& limits, std::string name = "echo")
      : type{.name = std::move(name),
             .create = [](const auto& /*options*/, auto& /*memory*/) { return std::make_unique<EchoStateMachine>(); }},
        state(type, {}, limits, arena) {}

  SessionId apply_entry(EntryHeader header, Bytes payload) {
    header.index = state.get_applied_id().index + 1;
    header.timestamp_ns = static_cast<Nanoseconds>(header.index);
    header.payload_checksum = compute_payload_checksum(payload);
    return state.apply_entry({header, payload});
  }

  [[nodiscard]] MemorySnapshot save_snapshot() const {
    MemorySnapshot snapshot;
    state.save_snapshot(snapshot);
    return snapshot;
  }

  void load_snapshot(MemorySnapshot snapshot) { state.load_snapshot(snapshot); }

  Arena arena{kGibibyte};
  StateMachineType type;
  ReplicatedState state;
};

struct ModelResult {
  Index index = 0;
  std::vector<std::byte> bytes;
};

struct ModelSession {
  SessionId id = 0;
  SessionRegistration registration;
  Sequence mark = 1;
  std::map<Sequence, ModelResult> results;
};

// Applies one log to two instances. The second has larger tables, and is repeatedly replaced by a snapshot.
class ModelRun {
 public:
  ModelRun() { apply_entry({.type = EntryType::kSettings}, view_bytes(original_.state.get_local_settings())); }

  void run_step() {
    const int choice = generate_uniform(0, 19);
    if (sessions_.empty() || choice < 2) return register_session();
    if (choice == 2) return restore_snapshot();
    const auto session = sessions_.begin() + generate_uniform<std::ptrdiff_t>(0, std::ssize(sessions_) - 1);
    if (choice > 3) return apply_command(*session);
    apply_entry({.session_id = session->id, .type = EntryType::kCloseSession}, {});
    closed_ids_.push_back(session->id);
    window_slot_count_ -= session->registration.window_size;
    sessions_.erase(session);
  }

  void check_instances() const {
    RC_ASSERT(original_.save_snapshot().bytes == restored_.save_snapshot().bytes);
    RC_ASSERT(original_.state.compute_state_checksum() == restored_.state.compute_state_checksum());
    for (const Instance* instance : {&original_, &restored_}) {
      const SessionTable& table = instance->state.get_sessions();
      RC_ASSERT(table.get_session_count() == sessions_.size());
      RC_ASSERT(table.get_window_slot_count() == window_slot_count_);
      RC_ASSERT(std::ranges::none_of(closed_ids_, [&](SessionId id) { return table.find_session(id) != nullptr; }));
      for (const ModelSession& session : sessions_) check_session(table, session);
      std::array<std::byte, kMaxResultBytes> result{};
      std::ignore = instance->state.get_state_machine().execute_query({}, result);
      RC_ASSERT(load_struct<std::uint64_t>(result) == command_count_);
    }
  }

 private:
  static void check_session(const SessionTable& table, const ModelSession& expected) {
    const Session* session = table.find_session(expected.id);
    RC_ASSERT(session != nullptr);
    RC_ASSERT(session->replicated.identity == expected.registration.identity);
    RC_ASSERT(session->replicated.mark == expected.mark);
    const auto matches_model = [&](Sequence sequence) {
      const WindowSlot* slot = table.find_result(*session, sequence);
      const auto result = expected.results.find(sequence);
      if (result == expected.results.end()) return slot == nullptr;
      return slot != nullptr && slot->outcome.index == result->second.index &&
             std::ranges::equal(slot->get_result(), result->second.bytes);
    };
    for (Sequence sequence = expected.mark; sequence < expected.mark + expected.registration.window_size; ++sequence) {
      if (!matches_model(sequence)) RC_FAIL(fmt::format("wrong result for sequence={}", sequence));
    }
  }

  SessionId apply_entry(const EntryHeader& header, Bytes payload) {
    const SessionId id = original_.apply_entry(header, payload);
    const SessionId restored_id = restored_.apply_entry(header, payload);
    RC_ASSERT(id == restored_id);
    return id;
  }

  void register_session() {
    const SessionRegistration registration{
        generate_uniform<std::uint64_t>(0, 9),
        static_cast<std::uint32_t>(SessionTable::round_window_size(generate_uniform<std::uint64_t>(1, 160)))};
    if (sessions_.size() == kLimits.max_sessions ||
        window_slot_count_ + registration.window_size > kLimits.max_window_slots) {
      return;
    }
    sessions_.push_back({apply_entry({.type = EntryType::kRegisterSession}, view_bytes(registration)), registration});
    window_slot_count_ += registration.window_size;
  }

  // Small distances make a session use the numbers that an earlier owner of its pages used.
  void apply_command(ModelSession& session) {
    const std::uint64_t max_distance = generate_uniform(0, 3) == 0 ? session.registration.window_size - 1 : 3;
    const Sequence mark = session.mark + generate_uniform<std::uint64_t>(0, max_distance / 2);
    const Sequence sequence = mark + generate_uniform<std::uint64_t>(0, max_distance);
    if (session.results.contains(sequence)) return;
    const std::vector<std::byte> command(generate_uniform<std::size_t>(0, kMaxResultBytes),
                                         static_cast<std::byte>(++command_count_));
    apply_entry({.session_id = session.id,
                 .sequence = sequence,
                 .mark_distance = static_cast<std::uint16_t>(sequence - mark),
                 .type = EntryType::kCommand},
                command);
    session.mark = mark;
    session.results[sequence] = {original_.state.get_applied_id().index, command};
  }

  // Loading the previous snapshot first gives the load a different state to replace.
  void restore_snapshot() {
    restored_.load_snapshot(previous_snapshot_);
    previous_snapshot_ = original_.save_snapshot();
    restored_.load_snapshot(previous_snapshot_);
  }

  Instance original_{kLimits};
  Instance restored_{kLargerLimits};
  MemorySnapshot previous_snapshot_ = original_.save_snapshot();
  std::vector<ModelSession> sessions_;
  std::vector<SessionId> closed_ids_;
  std::size_t window_slot_count_ = 0;
  std::uint64_t command_count_ = 0;
};

TEST(ReplicatedStateTest, SessionsAndResultsMatchAModelAcrossSnapshots) {
  expect_property([] {
    ModelRun run;
    for (int step = 0; step < 100; ++step) {
      run.run_step();
      run.check_instances();
    }
  });
}

TEST(ReplicatedStateTest, SessionRegistersAtIndexWhoseLowBitsAreZero) {
  Instance instance(kLimits);
  instance.state.skip_to_index(Index{1} << 44);
  const SessionRegistration registration{.identity = 1, .window_size = 64};
  const SessionId id = instance.apply_entry({.type = EntryType::kRegisterSession}, view_bytes(registration));
  EXPECT_EQ(instance.apply_entry({.type = EntryType::kRegisterSession}, view_bytes(registration)), 1U << 20 | 1U);
  Instance copy(kLimits);
  copy.load_snapshot(instance.save_snapshot());
  EXPECT_NE(copy.state.get_sessions().find_session(id), nullptr);
}

SessionId register_and_close_session(Instance& instance) {
  const SessionRegistration registration{1, 64, instance.state.get_session_counter().has_started() ? 1U : 0U};
  const SessionId id = instance.apply_entry({.type = EntryType::kRegisterSession}, view_bytes(registration));
  instance.load_snapshot(instance.save_snapshot());
  instance.apply_entry({.session_id = id, .type = EntryType::kCloseSession}, {});
  return id;
}

TEST(ReplicatedStateTest, SessionIdsDoNotRepeatWhenIndexesExceed44Bits) {
  Instance instance(kLimits);
  const Index first_index = instance.state.get_applied_id().index + 1;
  std::set<SessionId> ids;
  for (Index wrap_count = 1; wrap_count <= 3; ++wrap_count) {
    for (int count = 0; count < 10; ++count) EXPECT_TRUE(ids.insert(register_and_close_session(instance)).second);
    instance.state.skip_to_index(first_index + (wrap_count << 44));
  }
}

TEST(ReplicatedStateTest, RegistrationOfAnEarlierVersionKeepsItsIdAfterTheCounterStarts) {
  Instance instance(kLimits);
  instance.state.skip_to_index((Index{1} << 44) + 5);
  register_and_close_session(instance);
  EXPECT_EQ(instance.apply_entry({.type = EntryType::kRegisterSession}, view_bytes(SessionRegistration{1, 64})),
            7U << 20);
}

TEST(ReplicatedStateTest, MarkRecordIsInTheSnapshotButNotInTheChecksum) {
  std::set<std::uint64_t> checksums;
  for (const Sequence mark : {1, 3}) {
    Instance instance(kLimits);
    instance.apply_entry({.type = EntryType::kSettings}, view_bytes(instance.state.get_local_settings()));
    const SessionId id =
        instance.apply_entry({.type = EntryType::kRegisterSession}, view_bytes(SessionRegistration{1, 64}));
    for (const std::uint16_t sequence : {2, 3}) {
      const auto mark_distance = static_cast<std::uint16_t>(sequence - 1);
      instance.apply_entry(
          {.session_id = id, .sequence = sequence, .mark_distance = mark_distance, .type = EntryType::kCommand},
          view_bytes(sequence));
    }
    instance.apply_entry(encode_mark_record(id, mark), {});
    Instance copy(kLimits);
    copy.load_snapshot(instance.save_snapshot());
    EXPECT_EQ(copy.state.get_sessions().find_session(id)->replicated.mark, mark);
    checksums.insert({instance.state.compute_state_checksum(), copy.state.compute_state_checksum()});
  }
  EXPECT_EQ(checksums.size(), 1);
}

TEST(ReplicatedStateTest, RestoreSkipIsPendingUntilARegistrationLogsIt) {
  Instance source(kLimits);
  source.state.skip_to_index(Index{1} << 40);
  Instance instance(kLimits);
  instance.load_snapshot(source.save_snapshot());
  EXPECT_FALSE(instance.state.get_session_counter().has_started());
  register_and_close_session(instance);
  EXPECT_TRUE(instance.state.needs_restore_skip());
  instance.apply_entry({.sequence = compute_restore_skip_count(0), .type = EntryType::kRegisterSession},
                       view_bytes(SessionRegistration{1, 64 | kSessionSkipFlag, 1}));
  EXPECT_FALSE(instance.state.needs_restore_skip());
  EXPECT_GT(instance.state.get_session_counter().last_number & ~SessionCounter::kSkipsBit,
            compute_restore_skip_count(0));
}

TEST(SessionCounterTest, RestoresRepeatNoLostNumbersAlthoughLogTimeResumesEarlier) {
  constexpr Nanoseconds kBackupTimeNs = 1'800'000'000 * kSecond;
  const SessionCounter backup{1};
  std::set<std::uint64_t> numbers;
  for (const Index restored_index : {Index{0}, (Index{1} << 44) + 12'345, (Index{1} << 44) + 67'890}) {
    SessionCounter counter = backup;
    if (restored_index != 0) counter.skip_lost_numbers(restored_index, kBackupTimeNs);
    for (int hour = 0; hour < 1000; ++hour) {
      EXPECT_TRUE(numbers.insert(counter.take_number(1, kBackupTimeNs + (3600 * kSecond * hour))).second);
    }
  }
}

TEST(SessionCounterTest, SlotIsUnambiguousWhenTheCounterReachesTheIndex) {
  constexpr Index kIndex = (Index{1} << 44) + 7;
  const std::uint64_t number = SessionCounter{6}.take_number(kIndex, 0);
  for (const std::size_t slot_index : {0, 1 << 19, (1 << 20) - 1}) {
    EXPECT_EQ(get_session_slot_index(make_session_id(number, slot_index ^ kSessionCounterBit), kIndex), slot_index);
    EXPECT_EQ(get_session_slot_index(make_session_id(kIndex, slot_index), kIndex), slot_index);
  }
}

TEST(ReplicatedStateTest, IncompatibleSnapshotIsRefusedWithTheCause) {
  Instance source(kLargerLimits);
  source.apply_entry({.type = EntryType::kSettings}, view_bytes(source.state.get_local_settings()));
  MemorySnapshot snapshot = source.save_snapshot();
  const auto match_error = [](const char* text) { return testing::ThrowsMessage<Error>(testing::HasSubstr(text)); };
  EXPECT_THAT([&] { Instance(kLimits).load_snapshot(snapshot); }, match_error("max_sessions=100"));
  EXPECT_THAT([&] { Instance(kLargerLimits, "other").load_snapshot(snapshot); }, match_error("other than \"other\""));
  snapshot.bytes[0] = std::byte{99};
  EXPECT_THAT([&] { source.load_snapshot(snapshot); }, match_error("version 99"));
}

}  // namespace
}  // namespace flatlog
