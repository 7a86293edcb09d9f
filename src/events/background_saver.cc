#include "events/background_saver.h"

#include <thread>

#include "base/logging.h"
#include "events/saved_state.h"
#include "session/before_image_log.h"
#include "session/snapshot_buffer.h"

namespace flatlog::events {
namespace {

constexpr std::uint64_t kSavesPerLog = 8;
constexpr std::uint64_t kSavesPerVolume = 64;            // The entries between two saves are on that volume.
constexpr std::uint64_t kLogBlockBytes = 4 * kKibibyte;  // A node pads each write of its log to whole blocks.
constexpr Index kEntriesPerCollection = 64;
constexpr std::uint64_t kSpaceCheckIntervalBytes = kMebibyte;
constexpr auto kPollInterval = std::chrono::milliseconds(10);

void check_stop(const std::stop_token& stop_token) {
  if (stop_token.stop_requested()) throw_error("it was cancelled");
}

// Ends a save after a stop request, and before it takes the space that the events need.
class GuardedOutput final : public SnapshotOutput {
 public:
  GuardedOutput(SnapshotOutput& output, std::filesystem::path directory, std::stop_token stop_token)
      : output_(output), directory_(std::move(directory)), stop_token_(std::move(stop_token)) {}

  void write_bytes(Bytes bytes) override {
    check_stop(stop_token_);
    size_bytes_ += bytes.size();
    if (size_bytes_ >= next_check_bytes_) {
      next_check_bytes_ = size_bytes_ + kSpaceCheckIntervalBytes;
      check_free_space(directory_, size_bytes_);
    }
    output_.write_bytes(bytes);
  }

  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  SnapshotOutput& output_;
  std::filesystem::path directory_;
  std::stop_token stop_token_;
  std::uint64_t size_bytes_ = 0;
  std::uint64_t next_check_bytes_ = 0;
};

}  // namespace

// Its thread reads a TableStateMachine through before-images. The constructor copies any other state.
class BackgroundSaver::Save {
 public:
  Save(ReplicatedState& state, const EventStore& store) : state_(state), store_(store), id_(state.get_applied_id()) {
    if (state.has_tables()) {
      images_.emplace(state.list_table_sets(), arena_).open_view(ViewPurpose::kSnapshot);
    } else {
      state.save_snapshot(copy_);
    }
    arena_.shrink_address_space();
    thread_ = std::jthread([this](const std::stop_token& stop_token) {
      write_file(stop_token);
      is_finished_ = true;
    });
  }

  void collect_images() {
    if (images_) images_->collect_images();
  }
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  // Precondition: is_finished.
  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  void write_file(const std::stop_token& stop_token) {
    const auto write_content = [&](SnapshotOutput& file) {
      GuardedOutput output(file, store_.get_directory(), stop_token);
      write_state(output);
      size_bytes_ = output.get_size_bytes();
      // A start cannot use a snapshot above the stored events, so the previous one stays until then.
      for (; store_.get_status().durable_index < id_.index; std::this_thread::sleep_for(kPollInterval)) {
        check_stop(stop_token);
      }
    };
    try {
      replace_saved_state(store_.get_directory(), store_.get_identity().cluster_id, state_.get_type().name, id_,
                          write_content);
    } catch (const std::exception& error) {
      if (!stop_token.stop_requested()) log_failed_save(error.what());
    }
  }

  void write_state(SnapshotOutput& output) {
    if (!images_) {
      for (std::vector<std::byte> chunk(kMebibyte); copy_.get_unread_bytes() > 0; output.write_bytes(chunk)) {
        chunk.resize(std::min<std::uint64_t>(chunk.size(), copy_.get_unread_bytes()));
        copy_.read_bytes(chunk);
      }
      return;
    }
    try {
      state_.save_view(*images_->take_view(ViewPurpose::kSnapshot), output);
    } catch (const ViewAborted&) {
      throw_error("its before-images exceed heap_bytes={} or their queue", images_->get_limits().heap_bytes);
    }
  }

  const ReplicatedState& state_;
  const EventStore& store_;
  EntryId id_;
  Arena arena_;
  std::optional<BeforeImageLog> images_;
  SnapshotBuffer copy_;
  std::uint64_t size_bytes_ = 0;
  std::atomic<bool> is_finished_ = false;
  std::jthread thread_;  // Last, because it uses the other members.
};

BackgroundSaver::BackgroundSaver(const Config& config, const EventStore& store, bool has_current_snapshot)
    : store_(store),
      min_interval_bytes_(std::min(std::uint64_t{config.segment_count} * config.segment_size_bytes / kSavesPerLog,
                                   std::filesystem::space(store.get_directory()).capacity / kSavesPerVolume)),
      interval_bytes_(min_interval_bytes_),
      log_bytes_(has_current_snapshot ? 0 : interval_bytes_) {}

BackgroundSaver::~BackgroundSaver() = default;

void BackgroundSaver::prepare_entry(const Entry& entry) {
  batch_bytes_ += get_entry_size(entry.payload.size());
  if (!save_) return;
  if (entry.header.type == EntryType::kSettings) {
    // A higher capacity replaces the state.
    save_.reset();
    log_bytes_ = interval_bytes_;
  } else if (entry.header.index % kEntriesPerCollection == 0) {
    save_->collect_images();
  }
}

void BackgroundSaver::finish_batch(ReplicatedState& state) {
  log_bytes_ += round_up(std::exchange(batch_bytes_, 0), kLogBlockBytes);
  if (save_ && save_->is_finished()) {
    // The snapshots write no more than the log does.
    interval_bytes_ = std::max(min_interval_bytes_, save_->get_size_bytes());
    save_.reset();
  }
  if (save_ || log_bytes_ < interval_bytes_ || state.get_version() == 0) return;
  log_bytes_ = 0;
  try {
    save_ = std::make_unique<Save>(state, store_);
  } catch (const std::exception& error) {
    log_failed_save(error.what());
  }
}

}  // namespace flatlog::events
