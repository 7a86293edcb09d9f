#include "flatlog/subscriber.h"

#include "stream/command_reader.h"
#include "stream/log_access.h"
#include "stream/owning_process.h"

namespace flatlog {

struct Subscriber::Implementation {
  Implementation(const std::filesystem::path& config_path, const SubscriberOptions& options)
      : start(select_start_point(options.start, {options.first_index, options.previous_checksum})),
        has_future_start(is_future_start(start)),
        access(config_path, options.archive_directories, options.certificate_name, options.node_id,
               options.unavailable_timeout_ns),
        reader(access.open_stream(
                   access.find_start_position(options.start, {options.first_index, options.previous_checksum}),
                   options.last_index, /*needs_only_commands=*/options.state_machine_type == nullptr,
                   options.on_disconnect),
               config_path.empty() ? Config() : access.get_remote_log()->get_config(), options.state_machine_type,
               start) {}

  OwningProcess owner;
  StartPoint start;
  bool has_future_start;
  LogAccess access;
  CommandReader reader;
};

// NOLINTNEXTLINE(performance-unnecessary-value-param): the signature is public.
Subscriber::Subscriber(const std::filesystem::path& config_path, SubscriberOptions options) {
  if (options.first_index > options.last_index) {
    throw_error("first_index={} is above last_index={}", options.first_index, options.last_index);
  }
  if (options.state_machine_type != nullptr && (config_path.empty() || options.start.mode != StartMode::kPosition)) {
    throw_error(
        "state_machine_type needs config_path, and cannot be used with start; start at 1, or call load_snapshot");
  }
  implementation_ = std::make_unique<Implementation>(config_path, options);
}

Subscriber::~Subscriber() {
  if (implementation_ && !implementation_->owner.is_current()) std::ignore = implementation_.release();
}

Subscriber::Subscriber(Subscriber&& other) noexcept = default;

Subscriber& Subscriber::operator=(Subscriber&& other) noexcept {
  Subscriber previous(std::move(other));
  implementation_.swap(previous.implementation_);
  return *this;
}

std::span<const CommittedCommand> Subscriber::read_commands(Nanoseconds timeout_ns) {
  implementation_->owner.check_is_current();
  return implementation_->reader.read_commands(timeout_ns);
}

bool Subscriber::is_finished() const { return implementation_->reader.is_finished(); }

ReadPosition Subscriber::get_position() const {
  const CommandReader& reader = implementation_->reader;
  return implementation_->has_future_start && !reader.has_reached_start() ? ReadPosition() : reader.get_position();
}

Index Subscriber::get_next_index() const { return get_position().next_index; }

Index Subscriber::get_commit_index() const { return implementation_->reader.get_commit_index(); }

void Subscriber::seek_to_index(Index index) {
  implementation_->owner.check_is_current();
  implementation_->reader.seek_to_index(index);
}

Index Subscriber::load_snapshot() {
  implementation_->owner.check_is_current();
  return implementation_->reader.load_snapshot();
}

const StateMachine& Subscriber::get_state_machine() const { return implementation_->reader.get_state_machine(); }

}  // namespace flatlog
