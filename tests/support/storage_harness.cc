#include "support/storage_harness.h"

#include <algorithm>

namespace flatlog {
namespace {

constexpr std::size_t kRingBytes = 256 * kKibibyte;

}  // namespace

EntryHeader make_command_header(const EntryId& previous, Term term, Index commit_index, Bytes payload) {
  EntryHeader header{.index = previous.index + 1,
                     .term = term,
                     .session_id = 1,
                     .sequence = previous.index + 1,
                     .payload_checksum = compute_payload_checksum(payload),
                     .commit_distance = static_cast<std::uint32_t>(previous.index + 1 - commit_index),
                     .payload_size_bytes = static_cast<std::uint16_t>(payload.size()),
                     .type = EntryType::kCommand};
  header.checksum = compute_entry_checksum(header, previous.checksum);
  return header;
}

std::vector<std::byte> make_random_bytes(std::size_t size_bytes, std::uint64_t seed) {
  std::minstd_rand random(seed + 1);
  std::vector<std::byte> bytes(size_bytes);
  std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random()); });
  return bytes;
}

StorageHarness::StorageHarness(const StorageOptions& storage_options, const SimulatedDiskOptions& disk_options)
    : options(storage_options), disk(clock, disk_options) {}

void StorageHarness::format_directory() {
  Membership membership;
  membership.add_member({options.replica_id, 1, make_address("localhost", 7000)});
  format_storage(options, disk, disk, membership);
}

RecoveryState StorageHarness::start_process() {
  const RecoveryState state = start_without_leader();
  if (storage->is_read_only()) storage->begin_repair(/*is_new_member=*/false);
  return state;
}

RecoveryState StorageHarness::start_without_leader() {
  kill_process();
  ++options.random_seed;
  arena = std::make_unique<Arena>(kGibibyte);
  ring = std::make_unique<EntryRing>(*arena, kRingBytes);
  storage = create_storage(options, {disk, disk, marker, clock, {}, directory_record_store}, *ring, *arena);
  loaded_snapshot_id = {};
  replayed_ids.clear();
  recovered = storage->recover(*this);
  hard_state = recovered.hard_state;
  commit_index = std::min(std::max(commit_index, loaded_snapshot_id.index), get_last_index());
  return hard_state.recovery_state;
}

void StorageHarness::kill_process() {
  storage.reset();
  disk.crash_process();
}

void StorageHarness::reboot_host(double survival_probability) {
  kill_process();
  disk.lose_power(survival_probability);
  marker.clear_page();
}

void StorageHarness::start_verified() {
  format_directory();
  start_process();
  hard_state.recovery_state = RecoveryState::kVerified;
  save_hard_state();
}

void StorageHarness::append_entries(std::size_t count, std::size_t payload_size_bytes) {
  for (; count > 0; --count) append_entry(make_random_bytes(payload_size_bytes, get_last_index()));
}

void StorageHarness::append_entry(Bytes payload) {
  ring->release_entries(std::min(commit_index, get_writer().get_durable_index()));
  ring->append_entry(make_command_header(ring->get_last_id(), term, commit_index, payload), payload);
  ring->publish_entries();
  appended_ids[get_last_index()] = ring->get_last_id();
}

void StorageHarness::drain_writer() {
  while (poll_writer() > 0 || disk.get_queued_write_count() > 0) clock.sleep_for(10 * kMicrosecond);
}

void StorageHarness::commit_batches(std::size_t batch_count, std::size_t payload_size_bytes) {
  for (; batch_count > 0; --batch_count) {
    append_entries(1, payload_size_bytes);
    drain_writer();
    commit_index = get_writer().get_durable_index();
  }
}

void StorageHarness::save_hard_state() {
  hard_state.term = term;
  get_writer().save_hard_state(hard_state);
  drain_writer();
}

void StorageHarness::truncate_log(Index last_index) {
  ++term;
  ring->truncate_entries(last_index);
  get_writer().restart_after(last_index);
}

void StorageHarness::save_snapshot(const EntryId& last_id, std::size_t size_bytes) {
  const std::unique_ptr<SnapshotWriter> writer = storage->get_snapshot_store().create_writer({});
  writer->write_bytes(make_random_bytes(size_bytes, last_id.index));
  writer->finish_content(last_id);
  writer->publish_snapshot();
}

void StorageHarness::install_snapshot(const EntryId& last_id) {
  term = std::max(term, last_id.term);
  save_snapshot(last_id);
  hard_state.log_start_index = last_id.index + 1;
  save_hard_state();
  ring->reset_entries(last_id);
  get_writer().restart_after(last_id.index);
  commit_index = last_id.index;
}

std::vector<EntryId> StorageHarness::read_ids(Index first_index, Index last_index) const {
  const std::unique_ptr<LogReader> reader = storage->create_log_reader(ReadMode::kReadAhead);
  std::vector<EntryId> ids;
  while (first_index <= last_index) {
    LogReader::Result result = reader->read_entries(first_index, last_index);
    if (result.status != ReadStatus::kOk) break;
    while (const auto entry = take_entry(result.entries)) ids.push_back(entry->get_id());
    first_index = result.last_index + 1;
  }
  return ids;
}

std::vector<EntryId> StorageHarness::get_appended_ids(Index first_index, Index last_index) const {
  std::vector<EntryId> ids;
  for (Index index = first_index; index <= last_index; ++index) ids.push_back(appended_ids.at(index));
  return ids;
}

StorageHarness::BatchLocation StorageHarness::find_batch(Index index) const {
  BatchLocation location;
  for (const auto& [name, content] : disk.copy_image()) {
    for (std::size_t offset = 0; offset < content.size(); offset += disk.get_block_size_bytes()) {
      const auto header = load_struct<BatchHeader>(Bytes(content).subspan(offset));
      if (header.prefix.magic == kBatchMagic && header.first_index <= index && index <= header.last_index &&
          header.position >= location.header.position) {
        location = {name, offset, header};
      }
    }
  }
  CHECK(!location.file_name.empty());
  return location;
}

void StorageHarness::load_snapshot(SnapshotReader& reader) {
  loaded_snapshot_id = reader.get_info().last_id;
  loaded_snapshot.resize(reader.get_info().size_bytes);
  reader.read_bytes(loaded_snapshot);
  ring->reset_entries(loaded_snapshot_id);
}

void StorageHarness::replay_entry(const Entry& entry) {
  CHECK(verify_entry(entry, ring->get_last_id()));
  ring->release_entries(std::max(loaded_snapshot_id.index, entry.header.index - entry.header.commit_distance));
  ring->append_entry(entry.header, entry.payload);
  ring->publish_entries();
  replayed_ids.push_back(entry.get_id());
}

}  // namespace flatlog
