#include "flatlog/subscriber.h"

#include "config/config_file.h"
#include "stream/command_reader.h"
#include "stream/owning_process.h"
#include "stream/remote_log.h"

namespace flatlog {

struct Subscriber::Implementation {
  Implementation(const std::filesystem::path& config_path, SubscriberOptions options)
      : log(load_config(config_path)),
        reader(log.open_stream({.first_index = options.first_index,
                                .previous_checksum = options.previous_checksum,
                                .last_index = options.last_index,
                                .merges_frames = true,
                                .unavailable_timeout_ns = options.unavailable_timeout_ns,
                                .is_subscriber = true,
                                .on_disconnect = std::move(options.on_disconnect)},
                               options.node_id),
               log.get_config(), options.state_machine_type) {}

  OwningProcess owner;
  RemoteLog log;
  CommandReader reader;
};

Subscriber::Subscriber(const std::filesystem::path& config_path, SubscriberOptions options) {
  if (options.first_index > options.last_index) {
    throw_error("first_index={} is above last_index={}", options.first_index, options.last_index);
  }
  implementation_ = std::make_unique<Implementation>(config_path, std::move(options));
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

ReadPosition Subscriber::get_position() const { return implementation_->reader.get_position(); }

Index Subscriber::get_next_index() const { return implementation_->reader.get_next_index(); }

Index Subscriber::get_commit_index() const { return implementation_->reader.get_stream().get_commit_index(); }

void Subscriber::seek_to_index(Index index) { implementation_->reader.seek_to_index(index); }

Index Subscriber::load_snapshot() {
  implementation_->owner.check_is_current();
  return implementation_->reader.load_snapshot();
}

const StateMachine& Subscriber::get_state_machine() const { return implementation_->reader.get_state_machine(); }

}  // namespace flatlog
