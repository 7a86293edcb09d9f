#include "storage/snapshot/snapshot_replacer.h"

#include <algorithm>
#include <vector>

namespace flatlog {
namespace {

constexpr std::size_t kCopySizeBytes = 128 * kKibibyte;

}  // namespace

const SlotReplacer::Baseline& SlotReplacer::get_baseline() {
  if (baseline_) return *baseline_;
  Baseline baseline{.committed_id = slots_.get_newest_info().last_id,
                    .term_starts = slots_.open_newest()->read_term_starts()};
  baseline.term_starts.end_at_entry(baseline.committed_id);
  bool is_in_tail = false;
  const auto record_entry = [&](const Entry& entry) {
    if (is_in_tail) return;
    baseline.term_starts.add_start({entry.get_id(), baseline.committed_id.term});
    baseline.committed_id = entry.get_id();
  };
  baseline.scan = scan_log_(slots_.get_newest_info().last_id, record_entry,
                            [&](const LogScan& /*scan*/, Index /*commit_index*/) { is_in_tail = true; });
  baseline.is_intact = is_directory_intact_(baseline.scan);
  return baseline_.emplace(std::move(baseline));
}

// The marker and the records compare log positions, so their result is the same for the same last batch.
bool SlotReplacer::recovers_to(const EntryId& id, const EntryId& last_id) {
  if (!is_directory_intact()) return false;
  const LogScan scan = scan_log_(id, [](const Entry& /*entry*/) {}, {});
  return scan.damage.empty() && scan.last_id == last_id &&
         scan.last_batch.get_end_position() == get_baseline().scan.last_batch.get_end_position();
}

// The checksum of the last entry covers the whole history, so it also proves that the log contains `id`.
bool SlotReplacer::can_replay_from(const EntryId& id) { return recovers_to(id, get_baseline().scan.last_id); }

bool SlotReplacer::can_skip_to(const EntryId& id, const TermStarts& term_starts) {
  const Baseline& baseline = get_baseline();
  return id.index > baseline.scan.last_id.index &&
         !term_starts.has_conflict(baseline.committed_id,
                                   baseline.term_starts.find_start(baseline.committed_id.term)) &&
         recovers_to(id, id);
}

bool SlotReplacer::try_revert_to_previous() {
  const EntryId id = slots_.get_previous_info().last_id;
  const std::size_t slot = 1 - slots_.get_newest_slot();
  if (id.index == 0 || !can_replay_from(id) || !slots_.verify_slot(slot).empty()) return false;
  slots_.select_only_slot(slot);
  return true;
}

bool SlotReplacer::try_discard_snapshots() {
  if (!can_replay_from({})) return false;
  slots_.select_only_slot(std::nullopt);
  return true;
}

// A crash before discard_replaced_snapshots leaves both snapshots, and the log continues either.
bool SlotReplacer::try_store_snapshot(SnapshotReader& source, const PaceCallback& pace) {
  CHECK(is_directory_intact());
  const SnapshotInfo info = source.get_info();
  slots_.create_files();
  const std::unique_ptr<SnapshotWriter> writer = slots_.create_replacement_writer();
  writer->write_term_starts(source.read_term_starts());
  writer->write_code_history(source.read_code_history());
  std::vector<std::byte> buffer(kCopySizeBytes);
  for (std::uint64_t offset = 0; offset < info.size_bytes; offset += buffer.size()) {
    buffer.resize(std::min<std::uint64_t>(buffer.size(), info.size_bytes - offset));
    source.read_bytes(buffer);
    writer->write_bytes(buffer);
    pace(buffer.size());
  }
  if (writer->finish_content(info.last_id).checksum != info.checksum || !writer->find_external_damage().empty()) {
    return false;
  }
  writer->publish_snapshot();
  slots_.select_only_slot(slots_.get_newest_slot());
  return true;
}

}  // namespace flatlog
