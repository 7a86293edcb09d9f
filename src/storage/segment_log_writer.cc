#include "storage/segment_log_writer.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "base/mutation.h"

namespace flatlog {
namespace {

constexpr std::uint64_t kMetadataToken = std::numeric_limits<std::uint64_t>::max();
// With write_depth = 0, a second write starts while writes take less than this. A device that is slower
// flushes a cache for each write, and two flushes delay each other. See journal/write-depth.md.
constexpr std::size_t kAutomaticDepth = 2;
constexpr Nanoseconds kFastWriteNs = 50 * kMicrosecond;
constexpr Nanoseconds kLatencyWeightDivisor = 16;  // Of one write in the moving average.

}  // namespace

SegmentLogWriter::SegmentLogWriter(const StorageOptions& options, const StorageDevices& devices, const EntryRing& ring,
                                   const SnapshotStore& snapshots, LogState& log_state, Arena& arena)
    : options_(options),
      disk_(devices.log_disk),
      ring_(ring),
      snapshots_(snapshots),
      log_state_(log_state),
      marker_(devices.marker),
      max_batch_bytes_(round_up(std::max(std::min(options.max_write_bytes, options.segment_size_bytes),
                                         get_min_batch_capacity(disk_.get_block_size_bytes())),
                                disk_.get_block_size_bytes())),
      slots_(arena.allocate_array<WriteSlot>(options.write_depth == 0 ? kAutomaticDepth : options.write_depth)),
      metadata_buffer_(arena.allocate_array<std::byte>(get_slot_size(disk_), kDiskBufferAlignment)) {
  // The last batch of a segment is padded to the end of the segment.
  const std::size_t slot_size_bytes = get_slot_size(disk_);
  const std::size_t buffer_bytes =
      round_up(max_batch_bytes_, slot_size_bytes) + get_min_batch_capacity(slot_size_bytes);
  for (WriteSlot& slot : slots_) slot.buffer = arena.allocate_array<std::byte>(buffer_bytes, kDiskBufferAlignment);
}

void SegmentLogWriter::open_log(SegmentSet& segments, const BatchHeader& last_batch, Index last_index,
                                Index log_start_index) {
  segments_ = &segments;
  queue_ = disk_.create_write_queue(slots_.size() + 1);
  last_batch_ = last_batch;
  if (const Segment* segment = segments.find_segment(last_batch.position)) segment_file_ = segment->file.get();
  marker_state_.log_position = last_batch.get_end_position();
  log_state_.publish_tail(last_batch);
  log_state_.statistics.block_size_bytes = segments.get_block_size();
  log_state_.statistics.capacity_bytes = segments.get_segments().size() * segments.get_segment_size();
  raise_log_start_index(log_start_index);
  raise_atomic(log_state_.statistics.first_retained_index,
               std::min(segments.find_first_index_above(0), last_index + 1));

  durable_index_ = last_index;
  restart_request_.store({last_index, ring_.get_generation()});
  accept_restart();
  snapshot_index_ = snapshots_.get_newest_info().last_id.index;
  count_free_segments();
}

void SegmentLogWriter::start_writing(const MetadataFile& metadata, RecoveryState recovery_state) {
  metadata_ = &metadata;
  record_ = metadata.get_record();
  marker_state_ = {record_.incarnation_id, record_.sequence, last_batch_.get_end_position(), recovery_state};
  marker_.store_state(marker_state_);
  is_writing_.store(true, std::memory_order_release);
}

void SegmentLogWriter::restart_after(Index index) {
  // After a snapshot install the older entries on disk may have diverged, so readers must stop before
  // the durable index covers them.
  if (ring_.get_first_index() > index && index <= snapshots_.get_newest_info().last_id.index) {
    raise_log_start_index(index + 1);
  }
  durable_index_.store(index, std::memory_order_release);
  restart_request_.store({index, ring_.get_generation()});
}

void SegmentLogWriter::save_hard_state(const HardState& state) {
  CHECK(is_writing() && !is_hard_state_pending());
  raise_log_start_index(state.log_start_index);
  requested_state_ = state;
  is_hard_state_pending_.store(true, std::memory_order_release);
}

void SegmentLogWriter::raise_log_start_index(Index index) {
  raise_atomic(log_start_index_, index);
  raise_atomic(log_state_.statistics.first_retained_index, index);
}

std::size_t SegmentLogWriter::poll(Nanoseconds now_ns) {
  if (!is_writing()) return 0;
  std::size_t work_count = reap_completions(now_ns);
  if (restart_request_.get_version() != restart_version_) accept_restart();
  if (const Index index = snapshots_.get_newest_info().last_id.index; index != snapshot_index_) {
    snapshot_index_ = index;
    count_free_segments();
    ++work_count;
  }
  work_count += submit_hard_state(now_ns);
  work_count += submit_batch(now_ns);
  publish_oldest_write_time();
  return work_count;
}

void SegmentLogWriter::accept_restart() {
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
  while (durable_count_ < submitted_count_ || is_metadata_in_flight_) {
    const std::optional<std::uint64_t> token = queue_->poll_completion();
    if (!token) break;
    ++completion_count;
    if (*token == kMetadataToken) {
      complete_hard_state();
      continue;
    }
    WriteSlot& slot = get_slot(*token);
    slot.is_complete = true;
    advance_durable_prefix();
    const Nanoseconds latency_ns = now_ns - slot.submit_time_ns;
    log_state_.statistics.write_latency.record_latency(latency_ns);
    // The bound keeps one stalled write from deciding the average.
    mean_latency_ns_ += (std::min(latency_ns, 2 * kFastWriteNs) - mean_latency_ns_) / kLatencyWeightDivisor;
  }
  return completion_count;
}

void SegmentLogWriter::complete_hard_state() {
  is_metadata_in_flight_ = false;
  marker_state_.incarnation_id = record_.incarnation_id;
  marker_state_.metadata_sequence = record_.sequence;
  marker_state_.recovery_state = requested_state_.recovery_state;
  marker_.store_state(marker_state_);
  is_hard_state_pending_.store(false, std::memory_order_release);
}

void SegmentLogWriter::advance_durable_prefix() {
  for (; durable_count_ < submitted_count_ && get_slot(durable_count_).is_complete; ++durable_count_) {
    const auto header = load_struct<BatchHeader>(get_slot(durable_count_).buffer);
    marker_state_.log_position = header.get_end_position();
    marker_.store_state(marker_state_);
    log_state_.publish_tail(header);
    if (!is_mutation_active("durable_before_sync")) durable_index_.store(header.last_index, std::memory_order_release);
    if (header.position % segments_->get_segment_size() == 0) count_free_segments();
  }
}

std::size_t SegmentLogWriter::submit_hard_state(Nanoseconds now_ns) {
  if (is_metadata_in_flight_ || !is_hard_state_pending()) return 0;
  ++record_.sequence;
  record_.term = requested_state_.term;
  record_.voted_for = requested_state_.voted_for;
  if (requested_state_.new_incarnation_id != 0) record_.incarnation_id = requested_state_.new_incarnation_id;
  record_.log_start_index = log_start_index_;
  record_.is_damaged = get_damaged_flag(options_, requested_state_.recovery_state);
  encode_record(record_, segments_->get_salt(), metadata_buffer_);
  is_metadata_in_flight_ = true;
  metadata_submit_time_ns_ = now_ns;
  queue_->submit_write(metadata_->get_file(), metadata_->get_record_offset(record_.sequence),
                       metadata_buffer_.first(segments_->get_block_size()), kMetadataToken);
  return 1;
}

bool SegmentLogWriter::can_submit_batch(Nanoseconds now_ns) const {
  const std::uint64_t in_flight_count = submitted_count_ - durable_count_;
  if (in_flight_count == 0) return true;
  if (options_.write_depth == 0 && mean_latency_ns_ >= kFastWriteNs) return false;
  return in_flight_count < slots_.size() && now_ns - last_submit_time_ns_ >= options_.min_write_interval_ns;
}

std::size_t SegmentLogWriter::submit_batch(Nanoseconds now_ns) {
  if (!can_submit_batch(now_ns)) return 0;
  const Index published_index = ring_.get_published_index();
  if (published_index < next_index_) {
    segment_wait_time_ns_ = 0;
    return 0;
  }
  // A term becomes durable before the entries that were published after it was saved.
  if (is_hard_state_pending()) return 0;
  const std::uint64_t offset = last_batch_.get_end_position() % segments_->get_segment_size();
  Segment* const next_segment = offset == 0 ? find_free_segment() : nullptr;
  if (offset == 0 && next_segment == nullptr) {
    if (segment_wait_time_ns_ == 0) segment_wait_time_ns_ = now_ns;
    return 0;
  }
  segment_wait_time_ns_ = 0;

  WriteSlot& slot = get_slot(submitted_count_);
  const MutableBytes capacity = slot.buffer.first(std::min(max_batch_bytes_, segments_->get_segment_size() - offset));
  const EntryRing::Copy copy = ring_.copy_entries(next_index_, published_index, capacity.subspan(sizeof(BatchHeader)));
  // After a truncation or reset, next_index_ is stale until the matching restart_after is accepted.
  if (copy.size_bytes == 0 || ring_.get_generation() != ring_generation_) return 0;

  const Bytes batch = encode_batch(slot.buffer, copy);
  if (next_segment != nullptr) start_segment(*next_segment, now_ns);
  slot.is_complete = false;
  slot.submit_time_ns = now_ns;
  last_submit_time_ns_ = now_ns;
  next_index_ = copy.last_index + 1;
  const std::uint64_t token = submitted_count_++;
  // Published first, because a blocking submission can stall.
  publish_oldest_write_time();
  Nanoseconds yield_timeout_ns = 0;
  if (batch.size() > options_.transfer_size_bytes && options_.get_yield_timeout_ns) {
    yield_timeout_ns = options_.get_yield_timeout_ns(std::midpoint(last_batch_.first_index, last_batch_.last_index));
  }
  queue_->submit_write(*segment_file_, offset, batch, token, yield_timeout_ns);
  if (is_mutation_active("durable_before_sync")) durable_index_.store(copy.last_index, std::memory_order_release);
  log_state_.statistics.written_bytes.add(batch.size());
  publish_free_bytes();
  return 1;
}

// Adds the header and padding to the entries in `buffer`, and makes the result the last batch.
Bytes SegmentLogWriter::encode_batch(MutableBytes buffer, const EntryRing::Copy& copy) {
  const LogPosition position = last_batch_.get_end_position();
  const std::size_t block_size_bytes = segments_->get_block_size();
  const std::size_t remaining_bytes = segments_->get_segment_size() - (position % segments_->get_segment_size());
  std::size_t size_bytes = round_up(sizeof(BatchHeader) + copy.size_bytes, block_size_bytes);
  if (remaining_bytes - size_bytes < get_min_batch_capacity(block_size_bytes)) size_bytes = remaining_bytes;
  const MutableBytes body = buffer.first(size_bytes).subspan(sizeof(BatchHeader));
  std::ranges::fill(body.subspan(copy.size_bytes), std::byte{0});

  const bool starts_run = next_index_ != last_batch_.last_index + 1;
  BatchHeader header{
      .position = position,
      .size_bytes = static_cast<std::uint32_t>(size_bytes),
      .entry_bytes = static_cast<std::uint32_t>(copy.size_bytes),
      .body_checksum = compute_checksum(body),
      .previous_checksum = last_batch_.prefix.checksum,
      .write_generation = record_.write_generation,
      .durable_position = marker_state_.log_position,
      .first_index = next_index_,
      .last_index = copy.last_index,
      .log_start_index = log_start_index_.load(std::memory_order_relaxed),
      .run_position = starts_run ? position : last_batch_.run_position,
      .previous_run_position = starts_run ? last_batch_.run_position : last_batch_.previous_run_position,
  };
  encode_record(header, segments_->get_salt(), buffer);
  last_batch_ = header;
  return buffer.first(size_bytes);
}

// Prefers an unused segment to the oldest one, which retains as much history as possible.
Segment* SegmentLogWriter::find_free_segment() const {
  if (free_segment_count_ == 0) return nullptr;
  Segment* oldest = nullptr;
  for (Segment& segment : segments_->get_segments()) {
    if (segment.sequence == kNoSequence) return &segment;
    if (oldest == nullptr || segment.sequence < oldest->sequence) oldest = &segment;
  }
  return oldest;
}

void SegmentLogWriter::start_segment(Segment& segment, Nanoseconds now_ns) {
  StorageStatistics& statistics = log_state_.statistics;
  // The order keeps a reader from taking the recycled segment for a corrupt one.
  segment.first_index = last_batch_.first_index;
  raise_atomic(statistics.first_retained_index, segments_->find_first_index_above(0));
  segment.sequence = last_batch_.position / segments_->get_segment_size();
  segment_file_ = segment.file.get();
  --free_segment_count_;
  if (last_batch_.position == 0) return;
  statistics.rollover_count.add();
  statistics.last_rollover_time_ns.store(now_ns, std::memory_order_relaxed);
}

// A durable batch that starts at or below snapshot_index_ + 1 makes all older segments unnecessary.
void SegmentLogWriter::count_free_segments() {
  const std::size_t segment_size_bytes = segments_->get_segment_size();
  const std::uint64_t durable_end_sequence =
      round_up(marker_state_.log_position, segment_size_bytes) / segment_size_bytes;
  std::uint64_t first_needed_sequence = 0;
  for (const Segment& segment : segments_->get_segments()) {
    const bool covers_older =
        segment.first_index <= snapshot_index_ + 1 || is_mutation_active("recycle_uncovered_segment");
    if (covers_older && segment.sequence < durable_end_sequence) {
      first_needed_sequence = std::max(first_needed_sequence, segment.sequence.load());
    }
  }
  free_segment_count_ = std::ranges::count_if(segments_->get_segments(), [&](const Segment& segment) {
    return segment.sequence == kNoSequence || segment.sequence < first_needed_sequence;
  });
  publish_free_bytes();
  log_state_.statistics.covered_index.store(snapshot_index_, std::memory_order_release);
}

void SegmentLogWriter::publish_free_bytes() {
  const std::size_t segment_size_bytes = segments_->get_segment_size();
  const LogPosition position = last_batch_.get_end_position();
  const std::uint64_t free_bytes =
      round_up(position, segment_size_bytes) - position + (free_segment_count_ * segment_size_bytes);
  log_state_.statistics.free_bytes.store(free_bytes, std::memory_order_relaxed);
}

void SegmentLogWriter::publish_oldest_write_time() {
  Nanoseconds time_ns =
      durable_count_ < submitted_count_ ? get_slot(durable_count_).submit_time_ns : segment_wait_time_ns_;
  if (is_metadata_in_flight_ && (time_ns == 0 || metadata_submit_time_ns_ < time_ns))
    time_ns = metadata_submit_time_ns_;
  if (time_ns != get_oldest_write_time_ns()) oldest_write_time_ns_.store(time_ns, std::memory_order_relaxed);
}

}  // namespace flatlog
