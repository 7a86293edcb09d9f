#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdint>
#include <new>

#include "base/arena.h"
#include "base/bytes.h"
#include "base/optimistic_read.h"
#include "base/prefetch.h"

namespace flatlog {

// A fixed single-producer, single-consumer queue of variable-size, contiguous, 8-byte-aligned records.
class RecordQueue {
 public:
  // `capacity_bytes` is rounded up to a power of two.
  RecordQueue(Arena& arena, std::size_t capacity_bytes)
      : buffer_(arena.allocate_array<std::byte>(std::bit_ceil(capacity_bytes))) {}

  [[nodiscard]] std::size_t get_max_record_bytes() const { return buffer_.size() / 2 - kPrefixBytes; }

  // Producer. Returns whether more than 1 / `divisor` of the capacity is free.
  [[nodiscard]] bool has_free_fraction(std::size_t divisor) {
    const std::size_t max_used_bytes = buffer_.size() - (buffer_.size() / divisor);
    if (write_position_ - cached_head_ >= max_used_bytes) cached_head_ = head_.load(std::memory_order_acquire);
    return write_position_ - cached_head_ < max_used_bytes;
  }

  // Producer. Appends a record of 1 to get_max_record_bytes() bytes for the caller to fill, or returns an
  // empty span if the queue is full. The consumer sees it after publish_records.
  MutableBytes append_record(std::size_t size_bytes) {
    const std::size_t stride = get_stride(size_bytes);
    if (write_position_ + stride > write_limit_ && !advance_write_limit(size_bytes)) return {};
    const MutableBytes prefix = get_prefix(write_position_);
    write_position_ += stride;
    write_prefetcher_.prefetch_range(buffer_, write_position_, cached_head_ + buffer_.size());
    store_struct(prefix, std::uint64_t{size_bytes});
    return {prefix.data() + kPrefixBytes, size_bytes};
  }

  // Producer. Appends `header` followed by `payload`. Returns false if the queue is full.
  template <FixedLayout Header>
  [[nodiscard]] bool push_record(const Header& header, Bytes payload = {}) {
    Header* stored = emplace_record<Header>(payload);
    if (stored != nullptr) *stored = header;
    return stored != nullptr;
  }

  // Producer. As push_record, but returns a value-initialized header to complete in place, or null. Copying
  // a header whose fields were just stored would stall store forwarding.
  template <FixedLayout Header>
  [[nodiscard]] Header* emplace_record(Bytes payload) {
    static_assert(alignof(Header) <= kPrefixBytes);
    const MutableBytes record = append_record(sizeof(Header) + payload.size());
    if (record.empty()) return nullptr;
    copy_bytes(record.subspan(sizeof(Header)), payload);
    return new (record.data()) Header{};
  }

  // Producer. Adds `size_bytes` to the last record, which starts at `record`, and returns them. Returns an empty span
  // if they would not be contiguous with it. Preconditions: it is not published, and both sizes are multiples of 8.
  MutableBytes extend_record(void* record, std::size_t size_bytes) {
    if (write_position_ + size_bytes > write_limit_) return {};
    const MutableBytes added(&buffer_[get_offset(write_position_)], size_bytes);
    write_position_ += size_bytes;
    write_prefetcher_.prefetch_range(buffer_, write_position_, cached_head_ + buffer_.size());
    auto* start = static_cast<std::byte*>(record);
    store_struct({start - kPrefixBytes, kPrefixBytes}, static_cast<std::uint64_t>(added.data() + size_bytes - start));
    return added;
  }

  void publish_records() {
    if (published_position_ == write_position_) return;
    published_position_ = write_position_;
    tail_.store(write_position_, std::memory_order_release);
  }

  // Consumer. Returns the oldest record, or an empty span. It stays valid until release_records.
  Bytes peek_record() {
    if (read_position_ == cached_tail_) {
      cached_tail_ = tail_.load(std::memory_order_acquire);
      if (read_position_ == cached_tail_) return {};
      prefetch_first_lines(read_position_, cached_tail_);
    }
    prefetch_records(0);
    if (load_size() == kWrapMarker) read_position_ += buffer_.size() - get_offset(read_position_);
    return {get_prefix(read_position_).data() + kPrefixBytes, load_size()};
  }

  // Consumer. Prefetches what peek_record will need after `distance_bytes` more have been popped.
  void prefetch_records(std::size_t distance_bytes) {
    read_prefetcher_.prefetch_range(buffer_, read_position_ + distance_bytes, cached_tail_);
  }

  // Returns the header of a record that push_record or emplace_record appended, without copying it.
  template <FixedLayout Header>
  static const Header& get_header(Bytes record) {
    return *std::launder(reinterpret_cast<const Header*>(record.data()));
  }

  // Consumer. Moves past the record that peek_record returned.
  void pop_record() { read_position_ += get_stride(load_size()); }

  // Consumer. Returns the space of popped records to the producer.
  void release_records() {
    if (released_position_ == read_position_) return;
    released_position_ = read_position_;
    head_.store(read_position_, std::memory_order_release);
  }

  // Any thread. Returns whether a published record has not been released.
  [[nodiscard]] bool has_records() const {
    return head_.load(std::memory_order_acquire) != tail_.load(std::memory_order_acquire);
  }

  // Any thread. Returns whether one of `queues` has records, and loads the first few of each into the cache. The misses
  // of all queues overlap. `visit_record` gets the address of each, where a Header may be overwritten meanwhile.
  template <FixedLayout Header, typename Visitor>
  static bool preload_queues(std::span<RecordQueue* const> queues, Visitor visit_record) {
    bool has_records = false;
    for (const RecordQueue* queue : queues) {
      const std::uint64_t head = queue->head_.load(std::memory_order_acquire);
      const std::uint64_t tail = queue->tail_.load(std::memory_order_acquire);
      queue->prefetch_first_lines(head, tail);
      has_records |= head != tail;
    }
    if (!has_records) return false;
    for (const RecordQueue* queue : queues) queue->preload_records(sizeof(Header), visit_record);
    return true;
  }

 private:
  static constexpr std::size_t kPrefixBytes = sizeof(std::uint64_t);
  static constexpr std::uint64_t kWrapMarker = ~std::uint64_t{0};

  static std::size_t get_stride(std::size_t size_bytes) { return kPrefixBytes + round_up(size_bytes, 8); }
  [[nodiscard]] std::size_t get_offset(std::uint64_t position) const { return position & (buffer_.size() - 1); }
  [[nodiscard]] MutableBytes get_prefix(std::uint64_t position) const {
    return {&buffer_[get_offset(position)], kPrefixBytes};
  }
  [[nodiscard]] std::uint64_t load_size() const { return load_struct<std::uint64_t>(get_prefix(read_position_)); }

  // A few new records fill no whole block of read_prefetcher_.
  void prefetch_first_lines(std::uint64_t head, std::uint64_t tail) const {
    const std::uint64_t end_position = std::min(tail, head + 2 * kKibibyte);
    for (std::uint64_t position = head; position < end_position; position += kCacheLineBytes) {
      prefetch_for_read(&buffer_[get_offset(position)]);
    }
  }

  template <typename Visitor>
  void preload_records(std::size_t min_size_bytes, Visitor visit_record) const {
    std::uint64_t position = head_.load(std::memory_order_acquire);
    const std::uint64_t end_position = std::min(tail_.load(std::memory_order_acquire), position + kKibibyte);
    while (position < end_position) {
      const Bytes rest = Bytes(buffer_).subspan(get_offset(position) + kPrefixBytes);
      const auto size_bytes = load_optimistically<std::uint64_t>(get_prefix(position).data());
      if (size_bytes < min_size_bytes || size_bytes > rest.size()) return;
      visit_record(rest.data());
      load_optimistically<std::uint8_t>(&rest[size_bytes - 1]);
      position += get_stride(size_bytes);
    }
  }

  // Makes contiguous space for a record at write_position_. Returns false if the queue is full.
  bool advance_write_limit(std::size_t size_bytes) {
    CHECK(size_bytes <= get_max_record_bytes());
    const std::size_t remaining = buffer_.size() - get_offset(write_position_);
    const std::size_t skipped = remaining < get_stride(size_bytes) ? remaining : 0;
    cached_head_ = head_.load(std::memory_order_acquire);
    if (write_position_ + skipped + get_stride(size_bytes) - cached_head_ > buffer_.size()) return false;
    if (skipped != 0) store_struct(get_prefix(write_position_), kWrapMarker);
    write_position_ += skipped;
    write_limit_ = std::min(cached_head_, write_position_ - get_offset(write_position_)) + buffer_.size();
    return true;
  }

  MutableBytes buffer_;
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> tail_ = 0;
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> head_ = 0;
  alignas(kCacheLineBytes) std::uint64_t write_position_ = 0;
  std::uint64_t write_limit_ = 0;  // The space up to here is free and contiguous.
  std::uint64_t published_position_ = 0;
  std::uint64_t cached_head_ = 0;
  SequentialPrefetcher<PrefetchIntent::kWrite> write_prefetcher_;
  alignas(kCacheLineBytes) std::uint64_t read_position_ = 0;
  std::uint64_t released_position_ = 0;
  std::uint64_t cached_tail_ = 0;
  SequentialPrefetcher<PrefetchIntent::kRead> read_prefetcher_;
};

}  // namespace flatlog
