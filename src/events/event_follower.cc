#include "events/event_follower.h"

#include <thread>

#include "base/logging.h"
#include "config/config_file.h"
#include "events/saved_state.h"
#include "flatlog/ledger.h"

namespace flatlog::events {
namespace {

constexpr std::size_t kMaxBuilderBytes = 512 * kKibibyte;
// A log of version 0.1 has no result records, so the oldest events above this size stop waiting for one.
constexpr std::uint64_t kMaxHeldBytes = 64 * kMebibyte;
constexpr auto kRetryDelay = std::chrono::seconds(1);

class DiscardingOutput final : public EventOutput {
 public:
  void publish_event(Bytes /*key*/, Bytes /*value*/) override {}
};

}  // namespace

EventFollower::EventFollower(AuditSource source, Index first_index, EventPublisher& publisher, EventStore& store)
    : source_(std::move(source)),
      config_(load_config(source_.config_path)),
      publisher_(publisher),
      store_(store),
      may_skip_entries_(first_index == 0 && !store.get_status().has_started),
      start_index_(store.get_status().has_started ? store.get_status().last.index
                                                  : std::max<Index>(first_index, 1) - 1),
      needs_confirmation_(publisher.get_type().name != get_ledger_type().name &&
                          publisher.get_type().name != get_sequencer_type().name),
      probe_(config_, source_.certificate_name) {
  start_replay();
}

EventFollower::~EventFollower() {
  saver_.reset();
  // An exception may have interrupted an entry.
  const ReplicatedState* state = builder_ && std::uncaught_exceptions() == 0 ? find_state() : nullptr;
  if (state == nullptr || state->get_applied_id().index != store_.get_status().durable_index) return;
  save_state(store_.get_directory(), store_.get_identity().cluster_id, *state);
}

void EventFollower::start_replay() {
  replay_.emplace(source_, publisher_.get_type(), PageSize::kHuge).set_range(start_index_, kMaxIndex);
  replay_->set_fallback(find_saved_state(store_.get_directory(), start_index_),
                        get_entry_directory(store_.get_directory()));
  if (may_skip_entries_) replay_->require_current_start();
}

void EventFollower::follow_log(Nanoseconds timeout_ns) {
  store_.check_writer();
  const auto prepare_entry = [this](const Entry& entry) {
    if (!builder_) join_store();
    if (saver_) {
      saver_->prepare_entry(entry);
      if (entries_.bytes.empty()) entries_.previous_id = replay_->get_state().get_applied_id();
      entries_.append_entry(entry);
    }
    if (replay_->get_state().executes_command(entry.header)) {
      publisher_.prepare_command(replay_->get_state().get_state_machine(), entry.payload);
    }
  };
  try {
    replay_->apply_entries(timeout_ns, [this](const Entry& entry) { publish_entry(entry); }, prepare_entry);
  } catch (const ClusterUnavailable& error) {
    log_message(LogLevel::kWarning, "serving only the stored events: {}", error.what());
    std::this_thread::sleep_for(kRetryDelay);
  } catch (const IndexNotRetained& error) {
    if (!may_skip_entries_ || builder_) throw;
    start_index_ = error.get_first_available_index() - 1;
    start_replay();
  }
  if (replay_->has_pending_task()) return;
  const Nanoseconds up_to_date_time_ns =
      std::min(replay_->get_up_to_date_time_ns(),
               probe_.get_max_up_to_date_time_ns(replay_->get_source_id(), replay_->get_applied_index()));
  if (!builder_ && up_to_date_time_ns != 0) join_store();
  if (!builder_) return;
  append_blocks();
  if (saver_) saver_->finish_batch(replay_->get_mutable_state());
  if (held_blocks_.empty()) {
    store_.set_up_to_date_time_ns(up_to_date_time_ns);
  } else {
    held_blocks_.back().up_to_date_time_ns = up_to_date_time_ns;
  }
}

void EventFollower::join_store() {
  const ReplicatedState& state = replay_->get_state();
  const EntryPosition position{state.get_applied_id().index, state.get_applied_id().checksum, state.get_timestamp_ns()};
  if (position.index < start_index_) return;
  if (!store_.get_status().has_started) store_.start_stream(position);
  const BlockHeader header = store_.get_last_header();
  if (header.last != position) throw LogConflict(header.last.index);
  builder_.emplace(header);
  if (source_.archive_directories.empty()) {
    const std::optional<ArchiveFileName> saved = find_saved_state(store_.get_directory(), position.index);
    saver_.emplace(config_, store_, /*has_current_snapshot=*/saved && saved->base_index == position.index);
  }
  log_message(LogLevel::kInfo, "publishing the events from index {}", position.index + 1);
}

void EventFollower::publish_entry(const Entry& entry) {
  const ReplicatedState& state = replay_->get_state();
  const EntryHeader& header = entry.header;
  AppliedEntry applied{.context = {header.index, header.timestamp_ns}, .checksum = header.checksum};
  if (state.executes_command(header)) {
    applied.context = header.get_command_context();
    applied.is_command = true;
    applied.submitter = state.get_sessions().find_session(header.session_id)->replicated.identity;
    applied.command = entry.payload;
    applied.result = state.get_last_result().get_result();
  }
  if (!builder_) {
    DiscardingOutput output;
    return publisher_.publish_entry(state.get_state_machine(), applied, output);
  }
  builder_->start_entry({header.index, header.checksum, header.timestamp_ns});
  publisher_.publish_entry(state.get_state_machine(), applied, *builder_);
  if (header.type == EntryType::kCommand) last_command_index_ = header.index;
  // A result record confirms the entries up to the previous one.
  if (builder_->get_size_bytes() >= kMaxBuilderBytes || (needs_confirmation_ && header.type == EntryType::kNoOp))
    append_blocks();
}

void EventFollower::append_blocks() {
  if (builder_->has_entries()) {
    held_bytes_ += builder_->get_size_bytes() + entries_.bytes.size();
    held_blocks_.push_back({builder_->take_block(), std::exchange(entries_, {})});
  }
  const ReplicatedState& state = replay_->get_state();
  const ResultChecker& checker = state.get_result_checker();
  confirmed_index_ = std::max(confirmed_index_, checker.get_last_matching_index());
  if (!needs_confirmation_ || last_command_index_ <= confirmed_index_ ||
      state.get_result_checksum() == checker.get_recorded_checksum()) {
    confirmed_index_ = state.get_applied_id().index;
  }
  while (!held_blocks_.empty() &&
         (held_blocks_.front().block.header.last.index <= confirmed_index_ || held_bytes_ > kMaxHeldBytes)) {
    HeldBlock held = std::move(held_blocks_.front());
    held_blocks_.pop_front();
    held_bytes_ -= held.block.header.count_bytes() + held.entries.bytes.size();
    store_.append_block(std::move(held.block), std::move(held.entries));
    if (held.up_to_date_time_ns != 0) store_.set_up_to_date_time_ns(held.up_to_date_time_ns);
  }
}

}  // namespace flatlog::events
