// Views of tables at a past index, while the tables keep changing. journal/single-instance.md has the design.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/arena.h"
#include "base/record_queue.h"
#include "flatlog/table.h"
#include "session/image_store.h"

namespace flatlog {

struct BeforeImageLimits {
  std::size_t queue_bytes = 0;  // Of the arena, for the largest TableSet.
  std::size_t heap_bytes = 0;   // Allocated on demand.
  // Takes a part of heap_bytes from the arena instead. In a virtual machine, page faults can be slower than the images
  // of a high rate arrive.
  bool reserves_heap = false;

  [[nodiscard]] std::size_t get_reserved_bytes() const {
    return reserves_heap ? std::min(heap_bytes / 4, 128 * kMebibyte) : 0;
  }

  // Returns the limits for tables of `table_bytes` in all.
  static BeforeImageLimits compute_limits(std::size_t table_bytes);
};

// Thrown by the methods of a view whose before-images are incomplete.
struct ViewAborted {};

// Views of different purposes are independent. Of each purpose, one can be read while another is pending.
enum class ViewPurpose : std::uint8_t { kSnapshot, kChecksum };

// While a view is open, the thread that applies entries queues each row before it changes it. Other threads move the
// first image of each row to the heap, and a reader overwrites its copy of the live rows with those images. The
// applying thread never waits: if a queue or the heap is full, the views are aborted. Each TableSet has a queue of its
// own, so different threads may change different sets.
class BeforeImageLog {
 public:
  // The tables outlive the log. `limits` is for tests.
  BeforeImageLog(std::span<TableSet* const> table_sets, Arena& arena, const BeforeImageLimits& limits = {});
  ~BeforeImageLog();

  // ---- An applying thread, between two entries, while no other changes a table ----

  // Opens a view of the present state. It replaces the pending view of `purpose`.
  void open_view(ViewPurpose purpose);
  // After this, and once no view is being read, any threads may write the tables.
  void abort_views();

  // ---- Any thread ----

  // Returns the pending view of `purpose`, or null. `before_read`, if set, is called before rows are read, and may
  // block or throw. Precondition: the previous view of `purpose` was destroyed.
  class View;
  std::unique_ptr<View> take_view(ViewPurpose purpose, std::function<void()> before_read = {});
  [[nodiscard]] bool is_being_read(ViewPurpose purpose) const;
  // Empties the queues. Call every few milliseconds while is_recording.
  void collect_images();
  [[nodiscard]] bool is_recording() const { return recording_mask_.load(std::memory_order_relaxed) != 0; }
  // Whether so many images are stored that the readers should not pause.
  [[nodiscard]] bool is_filling() const { return stored_bytes_ > limits_.heap_bytes / 4; }
  [[nodiscard]] const BeforeImageLimits& get_limits() const { return limits_; }
  // Returns the most that the log allocates outside the arena.
  [[nodiscard]] std::size_t compute_max_heap_bytes() const;

 private:
  using SlotMask = std::uint8_t;
  static constexpr std::size_t kSlotsPerPurpose = 2;
  static constexpr std::size_t kSlotCount = 2 * kSlotsPerPurpose;

  enum class SlotState : std::uint8_t { kFree, kOpening, kPending, kBeingRead };

  struct Slot {
    std::atomic<SlotState> state = SlotState::kFree;
    MutableBytes values;             // The copies of values_, one after the other.
    std::vector<ImageStore> stores;  // By table. Created at the slot's first use, and guarded by mutex_.
  };

  // For the tables of one TableSet.
  struct ImageQueue {
    ImageQueue(Arena& arena, std::size_t size_bytes, std::size_t begin_number, std::size_t end_number)
        : records(arena, size_bytes), begin_table_number(begin_number), end_table_number(end_number) {}

    RecordQueue records;
    std::size_t begin_table_number;
    std::size_t end_table_number;
    SlotMask collecting_mask = 0;  // The views whose opening was collected from this queue. Guarded by mutex_.
  };

  // A record of the queue. The row follows, unless it marks the opening of a view.
  struct ImageHeader {
    std::uint64_t bits = 0;

    static ImageHeader create_header(std::size_t table_number, std::size_t index, SlotMask mask) {
      return {index << 24 | table_number << 8 | mask};
    }
    [[nodiscard]] SlotMask get_mask() const { return static_cast<SlotMask>(bits); }
    [[nodiscard]] std::size_t get_table_number() const { return static_cast<std::uint16_t>(bits >> 8); }
    [[nodiscard]] std::size_t get_index() const { return bits >> 24; }
  };

  class Recorder final : public RowRecorder {
   public:
    Recorder(BeforeImageLog& log, TableStorage& storage, ImageQueue& image_queue, std::size_t number, Arena& arena);
    void record_rows(std::size_t first_index, std::size_t row_count) override;
    void start_recording();

    TableStorage& table;
    ImageQueue& queue;
    std::span<std::atomic<SlotMask>> released_masks;        // By block: the views that do not need it.
    std::atomic<SlotMask> finished_mask = 0;                // The views that need no block.
    std::array<std::size_t, kSlotCount> released_counts{};  // By slot, for the reader of its view.

   private:
    BeforeImageLog& log_;
    std::size_t number_;
    std::uint64_t opening_tag_ = 0;  // Differs for each opening, in the bits above a row's index.
    // Direct-mapped by index: rows that were recorded, each with the opening_tag_ of that time.
    std::array<std::uint64_t, 1024> recent_rows_{};
  };

  static SlotMask get_slot_mask(std::size_t slot) { return static_cast<SlotMask>(1U << slot); }
  static std::size_t get_first_slot(ViewPurpose purpose) {
    return static_cast<std::size_t>(purpose) * kSlotsPerPurpose;
  }
  // Changes the state of a slot of `purpose` from `old_state`. Returns that slot, or kSlotCount if there is none.
  std::size_t exchange_state(ViewPurpose purpose, SlotState old_state, SlotState new_state);
  void push_record(ImageQueue& queue, ImageHeader header, Bytes image);
  // These need mutex_.
  void drain_queues();
  void drain_queue(ImageQueue& queue);
  void store_record(ImageQueue& queue, Bytes record);
  void clear_stores(ImageQueue& queue, std::size_t slot);
  void clear_all_stores(std::size_t slot);

  BeforeImageLimits limits_;
  std::vector<Bytes> values_;
  std::deque<ImageQueue> queues_;
  std::deque<Recorder> recorders_;
  // A view is intact as long as its bit is set.
  alignas(kCacheLineBytes) std::atomic<SlotMask> recording_mask_ = 0;
  alignas(kCacheLineBytes) std::mutex mutex_;
  ImageChunkPool pool_;
  std::atomic<std::size_t> stored_bytes_ = 0;
  std::array<Slot, kSlotCount> slots_;
};

class BeforeImageLog::View final : public SnapshotView {
 public:
  View(BeforeImageLog& log, std::size_t slot, std::function<void()> before_read)
      : log_(log), slot_(slot), before_read_(std::move(before_read)) {}
  ~View() override;
  View(const View&) = delete;
  View& operator=(const View&) = delete;

  [[nodiscard]] bool is_intact() const { return (log_.recording_mask_ & get_slot_mask(slot_)) != 0; }
  // While it is set, release_rows has no effect, so that the view can be read once more.
  void set_retains_rows(bool retains_rows) { retains_rows_ = retains_rows; }

 private:
  void copy_value(Bytes value, std::byte* output) override;
  void copy_rows(const TableStorage& table, std::size_t first_index, MutableBytes output) override;
  void release_blocks(const TableStorage& table, std::size_t begin_block, std::size_t end_block) override;
  [[nodiscard]] std::size_t find_table(const TableStorage& table) const;
  // Collects the queued images, and returns those of one table. Needs the log's mutex.
  ImageStore& collect_table(std::size_t table_number);

  BeforeImageLog& log_;
  std::size_t slot_;
  std::function<void()> before_read_;
  bool retains_rows_ = false;
};

}  // namespace flatlog
