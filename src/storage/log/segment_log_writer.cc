#include "storage/log/segment_log_writer.h"

#include <algorithm>
#include <limits>
#include <mutex>
#include <numeric>

#include "storage/log/batch_encoder.h"

namespace flatlog {
namespace {

constexpr std::uint64_t kMetadataToken = std::numeric_limits<std::uint64_t>::max();
constexpr Nanoseconds kEventPollIntervalNs = 100 * kMillisecond;

std::size_t get_max_batch_bytes(const StorageOptions& options, std::size_t block_size_bytes) {
  const std::size_t size_bytes = std::min(options.max_write_bytes, options.segment_size_bytes);
  return round_up(std::max(size_bytes, get_min_batch_capacity(block_size_bytes)), block_size_bytes);
}

// The last batch of a segment is padded to the end of the segment.
std::size_t get_buffer_size_bytes(std::size_t max_batch_bytes, std::size_t slot_size_bytes) {
  return round_up(max_batch_bytes, slot_size_bytes) + get_min_batch_capacity(slot_size_bytes);
}

}  // namespace

SegmentLogWriter::SegmentLogWriter(const StorageOptions& options, const StorageDevices& devices, const EntryRing& ring,
                                   const SnapshotSlots& snapshots, LogState& log_state, Arena& arena)
    : options_(options),
      disk_(devices.log_disk),
      ring_(ring),
      snapshots_(snapshots),
      log_state_(log_state),
      max_batch_bytes_(get_max_batch_bytes(options, disk_.get_block_size_bytes())),
      file_monitor_(options, devices, snapshots),
      window_(options, get_buffer_size_bytes(max_batch_bytes_, get_slot_size_bytes(disk_)), arena),
      marker_(devices.marker),
      hard_state_(options_, disk_, arena) {}

void SegmentLogWriter::open_log(SegmentSet& segments, const BatchHeader& last_batch, Index last_index,
                                Index log_start_index) {
  CHECK_LE(log_start_index, last_index + 1);
  segments_ = &segments;
  queue_ = disk_.create_write_queue(window_.get_depth() + 1);
  last_batch_ = last_batch;
  if (const Segment* segment = segments.find_segment(last_batch.position)) segment_file_ = segment->file.get();
  CHECK(segment_file_ != nullptr || last_batch.size_bytes == 0);
  marker_state_.log_position = last_batch.get_end_position();
  log_state_.publish_tail(last_batch);
  raise_log_start_index(log_start_index);
  raise_atomic(log_state_.statistics.first_retained_index,
               std::min(segments.find_first_index_above(0), last_index + 1));

  durable_index_ = last_index;
  restart_request_.store({last_index, ring_.get_generation()});
  accept_restart();
  snapshot_index_ = snapshots_.get_newest_info().last_id.index;
  CHECK_LE(snapshot_index_, last_index);
  allocator_ = std::make_unique<SegmentAllocator>(segments, log_state_.statistics);
  allocator_->set_end_position(marker_state_.log_position);
  allocator_->count_free_segments(snapshot_index_, marker_state_.log_position);
}

void SegmentLogWriter::start_writing(const MetadataFile& metadata, RecoveryState recovery_state) {
  const MetadataRecord& record = metadata.get_record();
  CHECK(!is_writing());
  CHECK_EQ(record.generation_position, marker_state_.log_position);
  CHECK_EQ(record.is_damaged, get_damaged_flag(options_, recovery_state));
  hard_state_.open_file(metadata);
  file_monitor_.start_monitoring(metadata, *segments_, last_batch_);
  marker_state_ = {record.incarnation_id, record.sequence, record.generation_position, recovery_state};
  marker_state_.set_last_index(last_batch_.last_index);
  marker_.store_state(marker_state_);
  is_writing_.store(true, std::memory_order_release);
}

bool SegmentLogWriter::try_pause(Index durable_index) {
  if (!try_change_state(SubmitState::kAwaitingSegment, SubmitState::kPaused)) return false;
  if (durable_index == get_durable_index()) return true;
  submit_state_ = SubmitState::kAwaitingSegment;
  return false;
}

void SegmentLogWriter::restart_after(Index index) {
  CHECK(is_writing());
  CHECK_LE(index, ring_.get_last_index());
  const Index snapshot_index = snapshots_.get_newest_info().last_id.index;
  CHECK_GE(ring_.get_last_index(), snapshot_index);
  // After a snapshot install the older entries on disk may have diverged, so readers must stop before
  // the durable index covers them.
  if (ring_.get_first_index() > index && index == snapshot_index) raise_log_start_index(index + 1);
  durable_index_.store(index, std::memory_order_release);
  restart_request_.store({index, ring_.get_generation()});
  try_change_state(SubmitState::kPaused, SubmitState::kAwaitingSegment);
}

void SegmentLogWriter::save_hard_state(const HardState& state) {
  CHECK(is_writing());
  raise_log_start_index(state.log_start_index);
  hard_state_.request_write(state);
}

void SegmentLogWriter::raise_log_start_index(Index index) {
  raise_atomic(log_start_index_, index);
  raise_atomic(log_state_.statistics.first_retained_index, index);
}

std::size_t SegmentLogWriter::poll(Nanoseconds now_ns) {
  if (!is_writing()) return 0;
  std::size_t work_count = reap_completions(now_ns);
  if (now_ns >= event_poll_time_ns_) {
    event_poll_time_ns_ = now_ns + kEventPollIntervalNs;
    file_monitor_.poll_external_writes(marker_state_.log_position, last_batch_.get_end_position());
    if (file_monitor_.take_corrupt_record_event()) hard_state_.request_rewrite();
  }
  // A follower's sequencer shares this thread, and acknowledges a fast write before the next one is submitted.
  const bool postpones_submission = work_count > 0 && window_.are_writes_fast();
  if (unpublished_index_ != 0) {
    publish_durable_index(now_ns);
    ++work_count;
  }
  if (restart_request_.get_version() != restart_version_) accept_restart();
  if (const Index index = snapshots_.get_newest_info().last_id.index; index != snapshot_index_) {
    CHECK_GT(index, snapshot_index_);
    snapshot_index_ = index;
    event_poll_time_ns_ = 0;  // An external write during the save is verified now.
    allocator_->count_free_segments(index, marker_state_.log_position);
    ++work_count;
  }
  if (hard_state_.is_write_due()) {
    hard_state_.submit_write(*queue_, kMetadataToken, log_start_index_, now_ns);
    ++work_count;
  }
  if (!postpones_submission) work_count += submit_next_batch(now_ns);
  publish_oldest_write_time();
  awaited_index_.store(window_.can_submit(now_ns) ? next_index_ : std::numeric_limits<Index>::max(),
                       std::memory_order_relaxed);
  return work_count;
}

bool SegmentLogWriter::has_queued_input() const {
  return ring_.get_published_index() >= awaited_index_.load(std::memory_order_relaxed) || hard_state_.is_pending() ||
         restart_request_.get_version() != restart_version_;
}

void SegmentLogWriter::accept_restart() {
  // Its completion would report the entries that replace the truncated ones as durable.
  CHECK_EQ(window_.get_in_flight_count(), 0);
  RestartRequest request;
  do {
    restart_version_ = restart_request_.get_version();
    request = restart_request_.load();
  } while (restart_version_ != restart_request_.get_version());
  next_index_ = request.last_index + 1;
  ring_generation_ = request.ring_generation;
}

std::size_t SegmentLogWriter::reap_completions(Nanoseconds now_ns) {
  std::size_t completion_count = 0;
  while (window_.get_in_flight_count() > 0 || hard_state_.is_in_flight()) {
    const std::optional<std::uint64_t> token = queue_->poll_completion();
    if (!token) break;
    ++completion_count;
    if (*token == kMetadataToken) {
      file_monitor_.check_after_metadata_write();
      hard_state_.complete_write(marker_, marker_state_);
      continue;
    }
    const Nanoseconds latency_ns = window_.complete_write(*token, now_ns);
    while (const std::optional<BatchHeader> header = window_.take_durable_batch())
      publish_durable_batch(*header, now_ns);
    log_state_.statistics.write_latency.record_latency(latency_ns);
  }
  return completion_count;
}

void SegmentLogWriter::publish_durable_batch(const BatchHeader& header, Nanoseconds now_ns) {
  CHECK_EQ(header.position, marker_state_.log_position);
  // The marker comes first, so that a disk without an acknowledged entry is known to be old.
  marker_state_.log_position = header.get_end_position();
  marker_state_.set_last_index(header.last_index);
  marker_.store_state(marker_state_);
  log_state_.publish_tail(header);
  if (now_ns >= name_check_expiry_ns_ || header.position > name_check_position_) file_monitor_.check_names(header);
  file_monitor_.check_after_batch(header, last_batch_.get_end_position());
  unpublished_index_ = header.last_index;
  if (header.position % segments_->get_segment_size_bytes() == 0) {
    allocator_->count_free_segments(snapshot_index_, marker_state_.log_position);
  }
}

// Another process may have changed nothing that the next start needs. So the acknowledgement waits for the check, and
// only a late check makes the files count as deleted meanwhile. It waits for no external write that follows it.
void SegmentLogWriter::publish_durable_index(Nanoseconds now_ns) {
  constexpr Nanoseconds kFileCheckTimeoutNs = 2 * kSecond;
  if (file_check_deadline_ns_ != 0 && file_monitor_.get_checked_write_count() >= held_write_count_) {
    file_check_deadline_ns_ = 0;
    if (held_index_ == unpublished_index_) unpublished_index_ = 0;
    if (held_index_ != 0) durable_index_.store(held_index_, std::memory_order_release);
    if (unpublished_index_ == 0) return;
  }
  if (file_check_deadline_ns_ == 0 && file_monitor_.has_unchecked_write()) {
    file_check_deadline_ns_ = now_ns + kFileCheckTimeoutNs;
    held_index_ = unpublished_index_;
    held_write_count_ = file_monitor_.get_external_write_count();
  }
  if (file_check_deadline_ns_ != 0) {
    if (now_ns < file_check_deadline_ns_) return;
    held_index_ = 0;
    file_monitor_.assume_deleted_file();
  }
  durable_index_.store(std::exchange(unpublished_index_, 0), std::memory_order_release);
}

std::size_t SegmentLogWriter::submit_next_batch(Nanoseconds now_ns) {
  if (!window_.can_submit(now_ns)) return 0;
  const Index published_index = ring_.get_published_index();
  if (published_index < next_index_) {
    segment_wait_time_ns_ = 0;
    return 0;
  }
  // A term becomes durable before the entries that were published after it was saved.
  if (hard_state_.is_pending()) return 0;
  const std::uint64_t offset = last_batch_.get_end_position() % segments_->get_segment_size_bytes();
  std::unique_lock header_lock(segments_->get_first_header_lock(), std::defer_lock);
  if (offset == 0 && (!allocator_->has_free_segment() || !header_lock.try_lock())) {
    if (segment_wait_time_ns_ == 0) segment_wait_time_ns_ = now_ns;
    if (window_.get_in_flight_count() == 0 && unpublished_index_ == 0 && submit_state_ == SubmitState::kRunning)
      submit_state_ = SubmitState::kAwaitingSegment;
    return 0;
  }
  if (submit_state_ != SubmitState::kRunning && !try_change_state(SubmitState::kAwaitingSegment, SubmitState::kRunning))
    return 0;
  segment_wait_time_ns_ = 0;

  const MutableBytes buffer = window_.get_next_buffer();
  const MutableBytes capacity = buffer.first(std::min(max_batch_bytes_, segments_->get_segment_size_bytes() - offset));
  const EntryRing::Copy copy = ring_.copy_entries(next_index_, published_index, capacity.subspan(sizeof(BatchHeader)));
  // After a truncation or reset, next_index_ is stale until the matching restart_after is accepted.
  if (copy.size_bytes == 0 || ring_.get_generation() != ring_generation_) return 0;

  last_batch_ = encode_batch(*segments_, last_batch_,
                             {.first_index = next_index_,
                              .last_index = copy.last_index,
                              .entry_bytes = copy.size_bytes,
                              .write_generation = hard_state_.get_write_generation(),
                              .durable_position = marker_state_.log_position,
                              .log_start_index = log_start_index_.load(std::memory_order_relaxed)},
                             buffer);
  next_index_ = copy.last_index + 1;
  submit_last_batch(buffer.first(last_batch_.size_bytes), now_ns);
  return 1;
}

void SegmentLogWriter::submit_last_batch(Bytes batch, Nanoseconds now_ns) {
  const std::uint64_t offset = last_batch_.position % segments_->get_segment_size_bytes();
  if (offset == 0) segment_file_ = &allocator_->allocate_segment(last_batch_, now_ns);
  const std::uint64_t token = window_.add_write(now_ns);
  // Published first, because a blocking submission can stall.
  publish_oldest_write_time();
  Nanoseconds yield_timeout_ns = 0;
  if (batch.size() > options_.transfer_size_bytes && options_.get_yield_timeout_ns) {
    yield_timeout_ns = options_.get_yield_timeout_ns(std::midpoint(last_batch_.first_index, last_batch_.last_index));
  }
  queue_->submit_write(*segment_file_, offset, batch, token, yield_timeout_ns);
  log_state_.statistics.written_bytes.add(batch.size());
  allocator_->set_end_position(last_batch_.get_end_position());
  if (!window_.are_writes_fast()) return;
  // The lookups take a fifth of such a write, so they overlap with it. A deletion between them and the acknowledgement
  // is concurrent with the commands of the batch, and has the same effect as one just after it.
  file_monitor_.check_names(last_batch_);
  name_check_position_ = last_batch_.position;
  name_check_expiry_ns_ = now_ns + WriteWindow::kFastWriteNs;
}

void SegmentLogWriter::publish_oldest_write_time() {
  Nanoseconds time_ns = window_.get_in_flight_count() > 0 ? window_.get_oldest_submit_time_ns() : segment_wait_time_ns_;
  if (hard_state_.is_in_flight() && (time_ns == 0 || hard_state_.get_submit_time_ns() < time_ns)) {
    time_ns = hard_state_.get_submit_time_ns();
  }
  if (time_ns != get_oldest_write_time_ns()) oldest_write_time_ns_.store(time_ns, std::memory_order_relaxed);
}

}  // namespace flatlog
