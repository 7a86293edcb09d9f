#include "storage/identity/hard_state_writer.h"

namespace flatlog {

HardStateWriter::HardStateWriter(const StorageOptions& options, const Disk& disk, Arena& arena)
    : options_(options), buffer_(arena.allocate_array<std::byte>(get_slot_size_bytes(disk), kDiskBufferAlignment)) {}

void HardStateWriter::open_file(const MetadataFile& metadata) {
  CHECK(metadata.has_file());
  metadata_ = &metadata;
  record_ = metadata.get_record();
  clock_lag_ns_ = metadata.get_clock_lag_ns();
}

void HardStateWriter::request_write(const HardState& state) {
  CHECK(!is_pending());
  requested_state_ = state;
  is_pending_.store(true, std::memory_order_release);
}

void HardStateWriter::submit_write(WriteQueue& queue, std::uint64_t token, Index log_start_index, Nanoseconds now_ns) {
  CHECK(is_write_due());
  is_request_in_flight_ = is_pending();
  if (is_request_in_flight_) {
    CHECK_GE(requested_state_.term, record_.term);
    CHECK_GE(log_start_index, record_.log_start_index);
    // A vote is final within its term.
    CHECK(requested_state_.term > record_.term || record_.voted_for == 0 ||
          requested_state_.voted_for == record_.voted_for);
    record_.term = requested_state_.term;
    record_.voted_for = requested_state_.voted_for;
    if (requested_state_.new_incarnation_id != 0) record_.incarnation_id = requested_state_.new_incarnation_id;
    record_.log_start_index = log_start_index;
    record_.is_damaged = get_damaged_flag(options_, requested_state_.recovery_state);
    clock_lag_ns_ = requested_state_.clock_lag_ns;
  }
  if (rewrite_count_ > 0) --rewrite_count_;
  ++record_.sequence;
  const DirectoryIdentity& identity = metadata_->get_identity();
  encode_metadata_block(record_, clock_lag_ns_, identity.salt, buffer_);
  is_in_flight_ = true;
  submit_time_ns_ = now_ns;
  queue.submit_write(metadata_->get_file(), metadata_->get_record_offset(record_.sequence),
                     buffer_.first(identity.block_size_bytes), token);
}

void HardStateWriter::complete_write(Marker& marker, MarkerState& marker_state) {
  CHECK(is_in_flight_);
  CHECK_EQ(record_.sequence, marker_state.metadata_sequence + 1);
  is_in_flight_ = false;
  marker_state.incarnation_id = record_.incarnation_id;
  marker_state.metadata_sequence = record_.sequence;
  if (is_request_in_flight_) marker_state.recovery_state = requested_state_.recovery_state;
  marker.store_state(marker_state);
  if (is_request_in_flight_) is_pending_.store(false, std::memory_order_release);
}

}  // namespace flatlog
