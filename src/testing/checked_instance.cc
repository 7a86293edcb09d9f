#include "testing/checked_instance.h"

#include "base/allocation_counter.h"
#include "session/parallel_input.h"
#include "session/snapshot_buffer.h"

namespace flatlog::testing {
namespace {

// A violation that is already described, and passes through the state machine's frames.
class RuleViolation : public Error {
 public:
  using Error::Error;
};

template <typename Function>
auto call_method(std::string_view name, const Function& function) {
  try {
    return function();
  } catch (const RuleViolation&) {
    throw;
  } catch (const std::exception& error) {
    throw RuleViolation(fmt::format("{} threw an exception: {}", name, error.what()));
  }
}

class AllocationScope {
 public:
  explicit AllocationScope(std::atomic<std::uint64_t>& counter) { count_thread_allocations(&counter); }
  ~AllocationScope() { count_thread_allocations(nullptr); }
  AllocationScope(const AllocationScope&) = delete;
  AllocationScope& operator=(const AllocationScope&) = delete;
};

template <typename Function>
void call_hot_method(std::string_view name, const Function& function) {
  std::atomic<std::uint64_t> allocation_count = 0;
  call_method(name, [&] {
    const AllocationScope scope(allocation_count);
    function();
  });
  if (allocation_count != 0) {
    throw RuleViolation(fmt::format("{} allocates memory: allocation_count={}", name, allocation_count.load()));
  }
}

// Returns the bytes that `function` writes to its buffer.
template <typename Function>
ByteVector call_for_result(std::string_view name, ByteVector buffer, const Function& function) {
  std::size_t size_bytes = 0;
  call_hot_method(name, [&] { size_bytes = function(MutableBytes(buffer)); });
  if (size_bytes > buffer.size()) {
    throw RuleViolation(fmt::format("{} returns {} bytes, above the limit of {}", name, size_bytes, buffer.size()));
  }
  buffer.resize(size_bytes);
  return buffer;
}

class VectorOutput final : public SnapshotOutput {
 public:
  void write_bytes(Bytes bytes) override { content.insert(content.end(), bytes.begin(), bytes.end()); }

  ByteVector content;
};

}  // namespace

CheckedInstance::CheckedInstance(const StateMachineType& type, const StateMachineOptions& options, std::byte fill_byte)
    : type_(type),
      fill_byte_(fill_byte),
      machine_(call_method("create", [&] { return type.create(options, arena_); })) {
  if (auto* table_machine = dynamic_cast<TableStateMachine*>(machine_.get())) {
    image_log_.emplace(std::array{&table_machine->get_tables()}, arena_);
  }
  arena_.shrink_address_space();
}

void CheckedInstance::apply_settings(StateMachineVersion version, const StateMachineSettings& settings) {
  if (std::exchange(version_, version) != version) {
    call_hot_method("apply_version", [&] { machine_->apply_version(version); });
  }
  call_hot_method("apply_settings", [&] { machine_->apply_settings(settings); });
}

ByteVector CheckedInstance::apply_command(const CommandContext& context, Bytes command) {
  if (type_.get_required_role != nullptr)
    call_hot_method("get_required_role", [&] { type_.get_required_role(command); });
  call_hot_method("advance_time", [&] { machine_->advance_time(context.timestamp_ns); });
  ByteVector result = call_for_result(
      "apply_command", ByteVector(kMaxResultBytes, fill_byte_),
      [&](MutableBytes buffer) { return machine_->apply_command(context, command, buffer.first<kMaxResultBytes>()); });
  call_hot_method("get_occupancy", [&] { std::ignore = machine_->get_occupancy(); });
  call_hot_method("get_extra_occupancy", [&] { std::ignore = machine_->get_extra_occupancy(); });
  return result;
}

ByteVector CheckedInstance::execute_query(Bytes query) const {
  call_hot_method("get_query_deadline", [&] { std::ignore = machine_->get_query_deadline(query); });
  if (type_.max_query_result_bytes > kMaxResultBytes) {
    return call_for_result("execute_long_query", ByteVector(type_.max_query_result_bytes, fill_byte_),
                           [&](MutableBytes buffer) { return machine_->execute_long_query(query, buffer); });
  }
  return call_for_result("execute_query", ByteVector(kMaxResultBytes, fill_byte_), [&](MutableBytes buffer) {
    return machine_->execute_query(query, buffer.first<kMaxResultBytes>());
  });
}

void CheckedInstance::prefetch_commands(std::span<const Bytes> commands) const {
  call_hot_method("prefetch_commands", [&] { machine_->prefetch_commands(commands); });
}

Nanoseconds CheckedInstance::get_next_deadline() const {
  Nanoseconds deadline_ns = 0;
  call_hot_method("get_next_deadline", [&] { deadline_ns = machine_->get_next_deadline(); });
  return deadline_ns;
}

ByteVector CheckedInstance::save_snapshot() const {
  VectorOutput output;
  call_method("save_snapshot", [&] { machine_->save_snapshot(output); });
  return std::move(output.content);
}

ByteVector CheckedInstance::save_during_commands(const std::function<bool()>& apply_next_command) {
  const auto apply_commands = [&](std::size_t max_count) {
    for (std::size_t count = 0; count < max_count && apply_next_command(); ++count) {
      if (image_log_) image_log_->collect_images();
    }
  };
  VectorOutput output;
  if (image_log_) {
    constexpr std::size_t kCommandsPerRead = 8;
    image_log_->open_view(ViewPurpose::kSnapshot);
    const auto view = image_log_->take_view(ViewPurpose::kSnapshot, [&] { apply_commands(kCommandsPerRead); });
    apply_commands(kCommandsPerRead);
    try {
      call_method("save_view", [&] { dynamic_cast<TableStateMachine&>(*machine_).save_view(*view, output); });
    } catch (const ViewAborted&) {
      throw_error("the commands during one save edit more rows than fit in {} bytes of before-images",
                  image_log_->get_limits().queue_bytes);
    }
  } else {
    output.content = save_snapshot();
  }
  apply_commands(SIZE_MAX);
  return std::move(output.content);
}

void CheckedInstance::load_snapshot(Bytes snapshot, StateMachineVersion version, const StateMachineSettings& settings) {
  if (image_log_) image_log_->abort_views();
  apply_settings(version, settings);
  SnapshotBuffer buffer;
  buffer.write_bytes(snapshot);
  ProgressLog progress("loading a snapshot");
  ParallelInput input(buffer, progress);
  call_method("load_snapshot", [&] { machine_->load_snapshot(input); });
  if (buffer.get_unread_bytes() != 0) {
    throw_error("load_snapshot leaves {} of the snapshot's {} bytes unread", buffer.get_unread_bytes(),
                snapshot.size());
  }
}

}  // namespace flatlog::testing
