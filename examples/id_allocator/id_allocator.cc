// A replicated allocator of unique id ranges. A command is a 32-bit count, and its result is the first
// id of the range, or empty if the command is declined. A query returns the next free id.
#include <flatlog/client.h>
#include <flatlog/server.h>
#include <flatlog/testing.h>

#include <charconv>
#include <cstring>
#include <iostream>
#include <limits>
#include <string>
#include <string_view>

namespace {

class IdAllocator final : public flatlog::StateMachine {
 public:
  std::size_t apply_command(const flatlog::CommandContext& /*context*/, flatlog::Bytes command,
                            flatlog::ResultBuffer result) override {
    std::uint32_t count = 0;
    if (command.size() != sizeof(count)) return 0;
    std::memcpy(&count, command.data(), sizeof(count));
    if (count > std::numeric_limits<std::uint64_t>::max() - next_id_) return 0;
    const std::size_t size_bytes = execute_query({}, result);
    next_id_ += count;
    return size_bytes;
  }

  [[nodiscard]] std::size_t execute_query(flatlog::Bytes /*query*/, flatlog::ResultBuffer result) const override {
    std::memcpy(result.data(), &next_id_, sizeof(next_id_));
    return sizeof(next_id_);
  }

  void save_snapshot(flatlog::SnapshotOutput& output) const override {
    output.write_bytes(std::as_bytes(std::span(&next_id_, 1)));
  }

  void load_snapshot(flatlog::SnapshotInput& input) override {
    input.read_bytes(std::as_writable_bytes(std::span(&next_id_, 1)));
  }

 private:
  std::uint64_t next_id_ = 1;
};

flatlog::StateMachineType make_type() {
  flatlog::StateMachineType type;
  type.name = "id_allocator";
  type.create = [](const auto& /*options*/, auto& /*memory*/) { return std::make_unique<IdAllocator>(); };
  return type;
}

std::vector<std::byte> generate_command(std::mt19937_64& random, flatlog::Nanoseconds /*timestamp_ns*/) {
  const auto count = static_cast<std::uint32_t>(random());
  const flatlog::Bytes bytes = std::as_bytes(std::span(&count, 1));
  return {bytes.begin(), bytes.end()};
}

std::uint64_t allocate_ids(const std::filesystem::path& config_path, std::uint32_t count) {
  flatlog::BlockingClient client(config_path);
  const flatlog::Completion completion = client.execute_command(std::as_bytes(std::span(&count, 1)));
  if (completion.status != flatlog::Status::kOk) {
    throw flatlog::Error(std::string(flatlog::get_name(completion.status)) + ": " + client.describe_replicas());
  }
  std::uint64_t first_id = 0;
  if (completion.get_result().size() != sizeof(first_id)) throw flatlog::Error("the command was declined");
  std::memcpy(&first_id, completion.result.data(), sizeof(first_id));
  return first_id;
}

std::uint32_t parse_number(std::string_view text) {
  std::uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end())
    throw flatlog::Error(std::string(text) + " is not a 32-bit unsigned integer");
  return number;
}

}  // namespace

int main(int argc, char** argv) try {
  const std::string_view action = argc > 1 ? argv[1] : "";
  if (action == "serve" && argc == 4) {
    flatlog::run_server(argv[2], parse_number(argv[3]), make_type());
  } else if (action == "check" && argc == 2) {
    flatlog::testing::check_state_machine(make_type(), {generate_command});
    std::cout << "passed\n";
  } else if (action == "allocate" && argc == 4) {
    std::cout << allocate_ids(argv[2], parse_number(argv[3])) << '\n';
  } else {
    throw flatlog::Error("use `serve CONFIG REPLICA_ID`, `allocate CONFIG COUNT` or `check`");
  }
  return 0;
} catch (const std::exception& error) {
  std::cerr << "id_allocator: " << error.what() << '\n';
  return 1;
}
