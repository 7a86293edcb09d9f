#include "session/before_image_log.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "base/check.h"
#include "base/optimistic_read.h"

namespace flatlog {
namespace {

// The cache misses of this many images overlap.
constexpr std::size_t kCollectedGroupSize = 32;
constexpr std::size_t kMinQueueBytes = 8 * kMebibyte;
constexpr std::uint64_t kOpeningTagStep = std::uint64_t{1} << 40;  // An ImageHeader has 40 bits for an index.

std::size_t compute_table_bytes(const TableSet& set) {
  std::size_t table_bytes = 0;
  for (const TableStorage* table : set.get_tables()) table_bytes += table->capacity * table->row_size_bytes;
  return table_bytes;
}

BeforeImageLimits select_limits(std::span<TableSet* const> table_sets, const BeforeImageLimits& limits) {
  if (limits.queue_bytes != 0) return limits;
  std::size_t table_bytes = 0;
  for (const TableSet* set : table_sets) table_bytes += compute_table_bytes(*set);
  BeforeImageLimits computed = BeforeImageLimits::compute_limits(table_bytes);
  computed.reserves_heap = limits.reserves_heap;
  return computed;
}

// ThreadSanitizer does not support fences, and ignores the reads that they order.
void order_row_accesses([[maybe_unused]] std::memory_order order) {
#ifndef __SANITIZE_THREAD__
  std::atomic_thread_fence(order);
#endif
}

}  // namespace

// The queue covers a stall of the collecting thread. The heap limit covers 10 million expiries in any table.
BeforeImageLimits BeforeImageLimits::compute_limits(std::size_t table_bytes) {
  return {.queue_bytes = std::bit_floor(std::clamp(table_bytes / 8, kMinQueueBytes, 128 * kMebibyte)),
          .heap_bytes = std::max(table_bytes / 16, std::clamp(table_bytes, 16 * kMebibyte, 1536 * kMebibyte))};
}

BeforeImageLog::BeforeImageLog(std::span<TableSet* const> table_sets, Arena& arena, const BeforeImageLimits& limits)
    : limits_(select_limits(table_sets, limits)), pool_(limits_.heap_bytes, limits_.get_reserved_bytes(), arena) {
  std::size_t value_bytes = 0;
  for (const TableSet* set : table_sets) {
    for (const Bytes value : set->get_values()) value_bytes += values_.emplace_back(value).size();
    if (set->get_tables().empty()) continue;
    const std::size_t queue_bytes = std::min(limits_.queue_bytes, std::max(compute_table_bytes(*set), kMinQueueBytes));
    ImageQueue& queue =
        queues_.emplace_back(arena, queue_bytes, recorders_.size(), recorders_.size() + set->get_tables().size());
    for (TableStorage* table : set->get_tables())
      recorders_.emplace_back(*this, *table, queue, recorders_.size(), arena);
  }
  CHECK_LE(recorders_.size(), std::numeric_limits<std::uint16_t>::max());
  for (Slot& slot : slots_) slot.values = arena.allocate_array<std::byte>(value_bytes);
}

BeforeImageLog::~BeforeImageLog() { abort_views(); }

std::size_t BeforeImageLog::compute_max_heap_bytes() const {
  std::size_t index_bytes = 0;
  for (const Recorder& recorder : recorders_) index_bytes += ImageStore::compute_index_bytes(recorder.table);
  return limits_.heap_bytes - limits_.get_reserved_bytes() + (kSlotCount * index_bytes);
}

BeforeImageLog::Recorder::Recorder(BeforeImageLog& log, TableStorage& storage, ImageQueue& image_queue,
                                   std::size_t number, Arena& arena)
    : table(storage),
      queue(image_queue),
      released_masks(arena.allocate_array<std::atomic<SlotMask>>(SnapshotView::count_blocks(storage.capacity))),
      log_(log),
      number_(number) {}

void BeforeImageLog::Recorder::start_recording() {
  table.recorder = this;
  opening_tag_ += kOpeningTagStep;
  if (opening_tag_ != 0) return;
  opening_tag_ = kOpeningTagStep;
  recent_rows_ = {};
}

[[gnu::flatten]] void BeforeImageLog::Recorder::record_rows(std::size_t first_index, std::size_t row_count) {
  const SlotMask recording_mask = log_.recording_mask_.load(std::memory_order_acquire);
  if ((recording_mask & ~finished_mask.load(std::memory_order_acquire)) == 0) {
    table.recorder = nullptr;
    return;
  }
  for (std::size_t index = first_index; index < first_index + row_count; ++index) {
    const auto mask = static_cast<SlotMask>(
        recording_mask & ~released_masks[index / kTableBlockRowCount].load(std::memory_order_acquire));
    const std::uint64_t key = opening_tag_ | index;
    if (mask == 0 || std::exchange(recent_rows_[index % recent_rows_.size()], key) == key) continue;
    log_.push_record(queue, ImageHeader::create_header(number_, index, mask),
                     {table.rows + index * table.row_size_bytes, table.row_size_bytes});
  }
}

// A reader that sees the changed row must also see its image, or the abort.
void BeforeImageLog::push_record(ImageQueue& queue, ImageHeader header, Bytes image) {
  if (queue.records.push_record(header, image)) [[likely]] {
    queue.records.publish_records();
  } else {
    recording_mask_ &= static_cast<SlotMask>(~header.get_mask());
  }
  order_row_accesses(std::memory_order_release);
}

std::size_t BeforeImageLog::exchange_state(ViewPurpose purpose, SlotState old_state, SlotState new_state) {
  for (std::size_t slot = get_first_slot(purpose); slot < get_first_slot(purpose) + kSlotsPerPurpose; ++slot) {
    SlotState state = slots_[slot].state;
    if (state == old_state && slots_[slot].state.compare_exchange_strong(state, new_state)) return slot;
  }
  return kSlotCount;
}

void BeforeImageLog::open_view(ViewPurpose purpose) {
  std::size_t slot = exchange_state(purpose, SlotState::kPending, SlotState::kOpening);
  if (slot == kSlotCount) slot = exchange_state(purpose, SlotState::kFree, SlotState::kOpening);
  CHECK_LT(slot, kSlotCount);
  MutableBytes copies = slots_[slot].values;
  for (const Bytes value : values_) {
    copy_bytes(copies, value);
    copies = copies.subspan(value.size());
  }
  for (Recorder& recorder : recorders_) recorder.start_recording();
  recording_mask_ |= get_slot_mask(slot);
  for (ImageQueue& queue : queues_) push_record(queue, ImageHeader::create_header(0, 0, get_slot_mask(slot)), {});
  slots_[slot].state = SlotState::kPending;
}

void BeforeImageLog::abort_views() {
  recording_mask_ = 0;
  for (Recorder& recorder : recorders_) recorder.table.recorder = nullptr;
}

std::unique_ptr<BeforeImageLog::View> BeforeImageLog::take_view(ViewPurpose purpose,
                                                                std::function<void()> before_read) {
  const std::size_t slot = exchange_state(purpose, SlotState::kPending, SlotState::kBeingRead);
  return slot == kSlotCount ? nullptr : std::make_unique<View>(*this, slot, std::move(before_read));
}

bool BeforeImageLog::is_being_read(ViewPurpose purpose) const {
  return std::ranges::any_of(std::span(slots_).subspan(get_first_slot(purpose), kSlotsPerPurpose),
                             [](const Slot& slot) { return slot.state == SlotState::kBeingRead; });
}

void BeforeImageLog::collect_images() {
  const std::scoped_lock lock(mutex_);
  drain_queues();
}

void BeforeImageLog::drain_queues() {
  for (ImageQueue& queue : queues_) drain_queue(queue);
  stored_bytes_.store(pool_.get_used_bytes(), std::memory_order_relaxed);
}

// The records that were queued before the call take at most queue_bytes, so a busy producer cannot prolong it further.
void BeforeImageLog::drain_queue(ImageQueue& queue) {
  std::array<Bytes, kCollectedGroupSize> records;
  for (std::size_t drained_bytes = 0; drained_bytes < 2 * limits_.queue_bytes;) {
    std::size_t count = 0;
    for (; count < records.size() && !(records[count] = queue.records.peek_record()).empty(); ++count) {
      queue.records.pop_record();
      drained_bytes += records[count].size();
      const auto header = load_struct<ImageHeader>(records[count]);
      const std::vector<ImageStore>& stores = slots_[std::countr_zero(header.get_mask())].stores;
      if (records[count].size() == sizeof(header) || stores.empty()) continue;
      stores[header.get_table_number()].prefetch_row(header.get_index());
    }
    for (const Bytes record : std::span(records).first(count)) store_record(queue, record);
    queue.records.release_records();
    if (count < records.size()) break;
  }
}

void BeforeImageLog::store_record(ImageQueue& queue, Bytes record) {
  const auto header = load_struct<ImageHeader>(record);
  const Bytes image = record.subspan(sizeof(header));
  for (unsigned mask = header.get_mask(); mask != 0; mask &= mask - 1) {
    const std::size_t slot_number = std::countr_zero(mask);
    Slot& slot = slots_[slot_number];
    if (image.empty()) {
      clear_stores(queue, slot_number);
      while (slot.stores.size() < recorders_.size())
        slot.stores.emplace_back(recorders_[slot.stores.size()].table, pool_);
      queue.collecting_mask |= get_slot_mask(slot_number);
    } else if ((queue.collecting_mask & get_slot_mask(slot_number)) != 0 &&
               !slot.stores[header.get_table_number()].add_image(header.get_index(), image)) {
      recording_mask_ &= static_cast<SlotMask>(~get_slot_mask(slot_number));
      clear_all_stores(slot_number);
    }
  }
}

void BeforeImageLog::clear_stores(ImageQueue& queue, std::size_t slot) {
  if ((queue.collecting_mask & get_slot_mask(slot)) == 0) return;
  queue.collecting_mask &= static_cast<SlotMask>(~get_slot_mask(slot));
  for (std::size_t number = queue.begin_table_number; number < queue.end_table_number; ++number) {
    slots_[slot].stores[number].clear_blocks(0, recorders_[number].released_masks.size());
  }
}

void BeforeImageLog::clear_all_stores(std::size_t slot) {
  for (ImageQueue& queue : queues_) clear_stores(queue, slot);
  stored_bytes_.store(pool_.get_used_bytes(), std::memory_order_relaxed);
}

BeforeImageLog::View::~View() {
  const auto other_slots = static_cast<SlotMask>(~get_slot_mask(slot_));
  log_.recording_mask_ &= other_slots;
  for (Recorder& recorder : log_.recorders_) {
    recorder.finished_mask &= other_slots;
    recorder.released_counts[slot_] = 0;
    for (std::atomic<SlotMask>& mask : recorder.released_masks) mask &= other_slots;
  }
  const std::scoped_lock lock(log_.mutex_);
  log_.drain_queues();
  log_.clear_all_stores(slot_);
  log_.slots_[slot_].state = SlotState::kFree;
}

void BeforeImageLog::View::copy_value(Bytes value, std::byte* output) {
  Bytes copies = log_.slots_[slot_].values;
  for (const Bytes added : log_.values_) {
    const std::size_t offset =
        std::bit_cast<std::uintptr_t>(value.data()) - std::bit_cast<std::uintptr_t>(added.data());
    if (offset < added.size() && value.size() <= added.size() - offset) {
      return copy_bytes({output, value.size()}, copies.subspan(offset, value.size()));
    }
    copies = copies.subspan(added.size());
  }
  throw_error("save_view reads a value of {} bytes that was not passed to TableSet::add_value in the constructor",
              value.size());
}

std::size_t BeforeImageLog::View::find_table(const TableStorage& table) const {
  const auto recorder = std::ranges::find(log_.recorders_, &table, [](const Recorder& other) { return &other.table; });
  if (recorder == log_.recorders_.end()) {
    throw_error("save_view reads a table that the constructor did not create with the state machine's get_tables()");
  }
  return static_cast<std::size_t>(recorder - log_.recorders_.begin());
}

ImageStore& BeforeImageLog::View::collect_table(std::size_t table_number) {
  log_.drain_queues();
  if (!is_intact()) throw ViewAborted();
  CHECK((log_.recorders_[table_number].queue.collecting_mask & get_slot_mask(slot_)) != 0);
  return log_.slots_[slot_].stores[table_number];
}

void BeforeImageLog::View::copy_rows(const TableStorage& table, std::size_t first_index, MutableBytes output) {
  if (before_read_) before_read_();
  const std::size_t table_number = find_table(table);
  const std::size_t end_index = first_index + output.size() / table.row_size_bytes;
  for (std::size_t block = first_index / kTableBlockRowCount; block < count_blocks(end_index); ++block) {
    if ((log_.recorders_[table_number].released_masks[block] & get_slot_mask(slot_)) == 0) continue;
    throw_error("save_view reads rows {} to {} of table {}, but has released their block", first_index, end_index - 1,
                table_number);
  }
  copy_optimistically(output.data(), table.rows + first_index * table.row_size_bytes, output.size());
  order_row_accesses(std::memory_order_acquire);
  const std::scoped_lock lock(log_.mutex_);
  collect_table(table_number).restore_rows(first_index, output);
}

void BeforeImageLog::View::release_blocks(const TableStorage& table, std::size_t begin_block, std::size_t end_block) {
  if (retains_rows_) return;
  const std::size_t table_number = find_table(table);
  Recorder& recorder = log_.recorders_[table_number];
  const SlotMask slot_mask = get_slot_mask(slot_);
  for (std::size_t block = begin_block; block < end_block; ++block) {
    if ((recorder.released_masks[block].fetch_or(slot_mask) & slot_mask) == 0) ++recorder.released_counts[slot_];
  }
  if (recorder.released_counts[slot_] == recorder.released_masks.size()) recorder.finished_mask |= slot_mask;
  const std::scoped_lock lock(log_.mutex_);
  collect_table(table_number).clear_blocks(begin_block, end_block);
}

}  // namespace flatlog
