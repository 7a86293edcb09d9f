#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <future>

#include "base/check.h"
#include "base/random.h"
#include "flatlog/testing.h"
#include "session/state_machine_options.h"
#include "testing/checked_instance.h"

namespace flatlog::testing {
namespace {

constexpr Nanoseconds kStartTimeNs = 1'800'000'000 * kSecond;
constexpr std::size_t kMaxRoundCommandCount = 512;
constexpr std::uint64_t kMaxCapacityFactor = 3;

std::string format_bytes(Bytes bytes) {
  constexpr std::size_t kMaxShownBytes = 128;
  return fmt::format("{:02x}{} ({} bytes)", fmt::join(bytes.first(std::min(bytes.size(), kMaxShownBytes)), ""),
                     bytes.size() > kMaxShownBytes ? "..." : "", bytes.size());
}

void compare_bytes(std::string_view description, Bytes expected, Bytes actual) {
  const auto [expected_end, actual_end] = std::ranges::mismatch(expected, actual);
  if (expected_end == expected.end() && actual_end == actual.end()) return;
  throw_error("{} differ from byte {} on: {} and {}", description, expected_end - expected.begin(),
              format_bytes({expected_end, expected.end()}), format_bytes({actual_end, actual.end()}));
}

// The first instance only applies the commands. The second must behave alike, whatever else happens to it.
class StateMachineCheck {
 public:
  StateMachineCheck(const StateMachineType& type, const RequestGenerator& generator, const CheckOptions& options,
                    StateMachineVersion first_version)
      : type_(type), generator_(generator), options_(options), random_(options.seed), version_(first_version) {}

  void run_check() try {
    second_ = create_instance(1, std::byte{0xAA});
    base_settings_ = settings_ = second_->get_local_settings();
    first_ = create_instance(2, std::byte{0x55});
    for (const auto& instance : {first_.get(), second_.get()}) instance->apply_settings(version_, settings_);
    const std::size_t first_version = version_;
    while (context_.index < options_.command_count) {
      const std::size_t version_count = type_.max_version - first_version + 1;
      if (capacity_factor_ == 1 && context_.index >= options_.command_count / 2) double_capacities();
      version_ =
          static_cast<StateMachineVersion>(first_version + version_count * context_.index / options_.command_count);
      for (const auto& instance : {first_.get(), second_.get()}) instance->apply_settings(version_, settings_);
      std::async(std::launch::async, [this] { run_round(); }).get();
    }
    compare_bytes("the last snapshots", first_->save_snapshot(), second_->save_snapshot());
  } catch (const Error& error) {
    throw_error("state machine \"{}\" fails with seed={} and version={} at index {}{}: {}", type_.name, options_.seed,
                version_, context_.index, request_description_, error.what());
  }

 private:
  [[nodiscard]] std::unique_ptr<CheckedInstance> create_instance(std::uint64_t capacity_factor,
                                                                 std::byte fill_byte) const {
    StateMachineOptions options = merge_options(type_, options_.state_machine_options);
    for (std::size_t index = 0; index < type_.capacity_names.size(); ++index) {
      const std::uint64_t capacity = capacity_factor * base_settings_.capacities[index];
      if (!type_.capacity_names[index].empty() && capacity != 0) options[type_.capacity_names[index]] = capacity;
    }
    if (type_.has_extra_capacity) {
      options[type_.parameter_names.back()] = capacity_factor * base_settings_.get_extra_capacity();
    }
    return std::make_unique<CheckedInstance>(type_, options, fill_byte);
  }

  // As in a rolling restart with larger tables.
  void double_capacities() {
    capacity_factor_ = 2;
    spare_.reset();
    load_second_instance(second_->save_snapshot());
    spare_.reset();
    for (std::size_t index = 0; index < settings_.capacities.size(); ++index) {
      settings_.capacities[index] =
          std::min(first_->get_local_settings().capacities[index], second_->get_local_settings().capacities[index]);
    }
    if (type_.has_extra_capacity) {
      settings_.parameters.back() = std::min(first_->get_local_settings().get_extra_capacity(),
                                             second_->get_local_settings().get_extra_capacity());
    }
  }

  // Loads a new instance, as a restart does, or one with an earlier state, as a replica that has fallen behind does.
  void load_second_instance(const ByteVector& snapshot) {
    if (!spare_ || draw_chance(2)) {
      spare_ = create_instance(draw_chance(2) ? capacity_factor_ : kMaxCapacityFactor, std::byte{0xAA});
    }
    std::swap(second_, spare_);
    second_->load_snapshot(snapshot, version_, settings_);
    compare_bytes("the snapshots before and after load_snapshot", snapshot, second_->save_snapshot());
  }

  void run_round() {
    const ByteVector expected = first_->save_snapshot();
    compare_bytes("the snapshots of two instances", expected, second_->save_snapshot());
    if (draw_chance(2)) load_second_instance(expected);
    const Index last_index = std::min<Index>(
        context_.index + draw_uniform<std::size_t>(random_, 1, kMaxRoundCommandCount), options_.command_count);
    const ByteVector snapshot = second_->save_during_commands([&] {
      if (context_.index == last_index) return false;
      check_next_command();
      return true;
    });
    request_description_.clear();
    compare_bytes(
        "the snapshots of a stopped instance and of one that applies commands (read every value through "
        "the view, and write every row through edit_row)",
        expected, snapshot);
  }

  void check_next_command() {
    context_.sequence = ++context_.index;
    context_.session_id = draw_uniform<SessionId>(random_, 1, 4);
    context_.timestamp_ns = draw_next_time();
    const ByteVector command = draw_request("command", generator_.generate_command);
    // A prefetched command need not be applied.
    const ByteVector other_command = draw_random_bytes();
    if (draw_chance(2)) second_->prefetch_commands(std::array<Bytes, 2>{command, other_command});
    const ByteVector result = first_->apply_command(context_, command);
    compare_bytes("the results of two instances", result, second_->apply_command(context_, command));

    const ByteVector query = draw_request("query", generator_.generate_query);
    const ByteVector answer = second_->execute_query(query);
    if (draw_chance(2)) compare_bytes("the answers of two instances", first_->execute_query(query), answer);
  }

  // Short steps are as frequent as long ones, on a logarithmic scale.
  Nanoseconds draw_next_time() {
    constexpr Nanoseconds kMaxJumpNs = 400 * 86'400 * kSecond;
    const Nanoseconds now_ns = context_.timestamp_ns;
    std::ignore = second_->get_next_deadline();
    if (const Nanoseconds deadline_ns = first_->get_next_deadline();
        deadline_ns < kStartTimeNs + kMaxJumpNs && draw_chance(1000)) {
      return std::max(now_ns, deadline_ns);
    }
    const auto max_step_ns = static_cast<std::uint64_t>(options_.max_time_step_ns);
    return now_ns +
           static_cast<Nanoseconds>(draw_uniform<std::uint64_t>(random_, 0, max_step_ns) >>
                                    draw_uniform<int>(random_, 0, static_cast<int>(std::bit_width(max_step_ns))));
  }

  ByteVector draw_request(std::string_view kind, const RequestFunction& generate_request) {
    ByteVector request =
        generate_request && !draw_chance(32) ? generate_request(random_, context_.timestamp_ns) : draw_random_bytes();
    if (request.size() > kMaxCommandBytes) {
      throw_error("generate_{} returns {} bytes, above kMaxCommandBytes={}", kind, request.size(), kMaxCommandBytes);
    }
    if (draw_chance(32))
      request.resize(draw_uniform<std::size_t>(random_, 0, std::min(request.size() + 8, kMaxCommandBytes)));
    if (draw_chance(16) && !request.empty()) {
      // A whole field of ones finds overflows and unchecked indexes.
      const auto offset = draw_uniform<std::size_t>(random_, 0, request.size() - 1);
      const std::size_t size_bytes = std::min(std::size_t{1} << draw_uniform(random_, 0, 3), request.size() - offset);
      std::ranges::fill(std::span(request).subspan(offset, size_bytes),
                        static_cast<std::byte>(draw_chance(2) ? 0xFF : random_()));
    }
    request.shrink_to_fit();  // So that AddressSanitizer reports a read beyond its end.
    request_description_ = fmt::format(", after the {} {}", kind, format_bytes(request));
    return request;
  }

  ByteVector draw_random_bytes() {
    ByteVector bytes(draw_uniform<std::size_t>(random_, 0, draw_chance(64) ? kMaxCommandBytes : 72));
    std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random_()); });
    return bytes;
  }

  // Returns true once in `denominator` calls, on average.
  bool draw_chance(int denominator) { return draw_uniform(random_, 1, denominator) == 1; }

  const StateMachineType& type_;
  const RequestGenerator& generator_;
  const CheckOptions& options_;
  Random random_;
  StateMachineVersion version_;
  StateMachineSettings base_settings_;
  StateMachineSettings settings_;
  std::uint64_t capacity_factor_ = 1;
  CommandContext context_{.timestamp_ns = kStartTimeNs};
  std::string request_description_;
  std::unique_ptr<CheckedInstance> first_;
  std::unique_ptr<CheckedInstance> second_;
  std::unique_ptr<CheckedInstance> spare_;  // A previous second_.
};

}  // namespace

void check_state_machine(const StateMachineType& type, const RequestGenerator& generator, const CheckOptions& options) {
  if (!generator.generate_command) throw_error("generator.generate_command is empty");
  if (options.command_count == 0 || options.max_time_step_ns < 0 ||
      std::cmp_greater(options.max_time_step_ns, (kNoDeadline / 2 - kStartTimeNs) / options.command_count)) {
    throw_error("command_count={} must be positive, and with max_time_step_ns={} span between 0 and 89 years",
                options.command_count, options.max_time_step_ns);
  }
  StateMachineCheck(type, generator, options, type.max_version).run_check();
  if (type.min_version < type.max_version) StateMachineCheck(type, generator, options, type.min_version).run_check();
}

}  // namespace flatlog::testing
