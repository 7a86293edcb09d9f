#include "history/history_index.h"

#include <rocksdb/compaction_filter.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/table.h>
#include <sys/stat.h>

#include "base/checksum.h"
#include "base/logging.h"
#include "events/ledger_publisher.h"
#include "os/linux_clock.h"
#include "os/private_directory.h"

namespace flatlog::history {
namespace {

using events::EventLocation;
using events::EventStore;
using events::Offset;

// One thread inserts about 400,000 keys a second, and a card command has up to four.
constexpr std::size_t kShardCount = 4;
constexpr Index kMaxEntriesPerWrite = 65'536;
constexpr std::size_t kMaxCandidateCount = 10'000;  // Of one page, with those that fail a condition.
constexpr Nanoseconds kSizeCheckIntervalNs = 100 * kMillisecond;
constexpr std::uint64_t kFormatVersion = 1;

// The value is an EventLocation. With kind 0, `hash` is a shard, and the value is a ShardRecord.
#pragma pack(push, 1)
struct IndexKey {
  KeyKind kind{};
  std::uint64_t hash = 0;
  std::uint64_t big_endian_offset = 0;
};
#pragma pack(pop)

// Written atomically with the shard's keys.
struct ShardRecord {
  std::uint64_t format_version = kFormatVersion;
  std::uint64_t store_id = 0;
  Index complete_index = 0;
  std::uint64_t stream_id = 0;  // Version 0.4 stores none.
};

template <typename T>
rocksdb::Slice view_slice(const T& value) {
  return events::view_as_text(view_bytes(value));
}

template <typename T>
T load_slice(const rocksdb::Slice& slice) {
  return load_struct<T>(events::view_text(slice.ToStringView()));
}

Offset get_key_offset(const rocksdb::Slice& key) {
  return __builtin_bswap64(load_slice<IndexKey>(key).big_endian_offset);
}

Offset get_first_retained_offset(const EventStore& store) {
  return events::get_offset_after(store.get_status().first.index);
}

// Drops the keys of the events that the store has deleted.
class RetentionFilter final : public rocksdb::CompactionFilter {
 public:
  bool Filter(int /*level*/, const rocksdb::Slice& key, const rocksdb::Slice& /*value*/, std::string* /*new_value*/,
              bool* /*is_value_changed*/) const override {
    return key[0] != 0 && get_key_offset(key) < first_offset.load(std::memory_order_relaxed);
  }
  [[nodiscard]] const char* Name() const override { return "flatlog.retention"; }

  std::atomic<Offset> first_offset = 0;
};

// RocksDB's own logger writes a file, and fails an assertion at the message after a failed write.
class ErrorLogger final : public rocksdb::Logger {
 public:
  ErrorLogger() : Logger(rocksdb::ERROR_LEVEL) {}

  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
  [[gnu::format(printf, 3, 0)]] void Logv(rocksdb::InfoLogLevel level, const char* format, va_list arguments) override {
    if (level != rocksdb::ERROR_LEVEL && level != rocksdb::FATAL_LEVEL) return;
    std::array<char, 512> text{};
    std::ignore = std::vsnprintf(text.data(), text.size(), format, arguments);
    log_message(LogLevel::kError, "history index: {}", text.data());
  }
};

rocksdb::Options make_options(const RetentionFilter& filter, const std::filesystem::path& directory) {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.unordered_write = true;  // The shards do not wait for each other.
  options.max_background_jobs = 6;
  options.max_write_buffer_number = 4;
  // No compaction starts before level0_file_num_compaction_trigger buffers are stored, so they must fit a small volume.
  options.write_buffer_size =
      std::clamp<std::uint64_t>(std::filesystem::space(directory).capacity / 64, kMebibyte, 64 * kMebibyte);
  options.max_open_files = kMaxOpenFileCount;
  options.info_log = std::make_shared<ErrorLogger>();
  options.compression = rocksdb::kLZ4Compression;
  options.compaction_filter = &filter;
  options.periodic_compaction_seconds = std::uint64_t{24} * 3600;
  // Leveled compaction rewrites random keys several times as often.
  options.compaction_style = rocksdb::kCompactionStyleUniversal;
  // By default, the keys of deleted events triple the index, and a compaction allocates up to 1 GiB in advance.
  options.compaction_options_universal.max_size_amplification_percent = 100;
  options.allow_fallocate = false;
  options.max_subcompactions = 4;  // A full compaction must be several times as fast as the insertions.
  options.level0_file_num_compaction_trigger = 12;
  options.level0_slowdown_writes_trigger = 40;
  options.level0_stop_writes_trigger = 60;
  options.target_file_size_base = kGibibyte;
  options.prefix_extractor.reset(rocksdb::NewFixedPrefixTransform(offsetof(IndexKey, big_endian_offset)));

  // Partitioned filters in the cache bound the memory at any size.
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(256 * kMebibyte);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.whole_key_filtering = false;
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.cache_index_and_filter_blocks = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  return options;
}

bool has_query_key(const events::LookupKeys& keys, const HistoryQuery& query) {
  if (query.kind == KeyKind::kAccount) return keys.account_id == query.key.low;
  return (query.kind == KeyKind::kId ? keys.id : keys.hold_id) == query.key;
}

}  // namespace

class HistoryIndex::Implementation {
 public:
  Implementation(std::filesystem::path directory, const EventStore& store)
      : directory_(std::move(directory)), store_(store) {
    if (!open_database()) {
      log_message(LogLevel::kInfo, "rebuilding {}, because the stored events have another start", directory_.native());
      database_.reset();
      check_status(rocksdb::DestroyDB(directory_, make_options(filter_, directory_)));
      CHECK(open_database());
    }
    max_size_bytes_ = std::filesystem::space(directory_).capacity / 5 * 2;
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      threads_[shard] =
          std::jthread([this, shard](const std::stop_token& stop_token) { run_shard(shard, stop_token); });
    }
  }

  ~Implementation() {
    for (std::jthread& thread : threads_) thread.request_stop();
  }
  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;

  [[nodiscard]] Index get_complete_index() const {
    Index index = complete_indexes_.front();
    for (const std::atomic<Index>& shard_index : complete_indexes_) index = std::min(index, shard_index.load());
    return index;
  }

  std::optional<Offset> find_events(const HistoryQuery& query,
                                    const std::function<void(const Event&)>& visit_event) const {
    const Offset first_offset = std::max(query.first_offset, get_first_retained_offset(store_));
    if (first_offset >= query.end_offset) return std::nullopt;
    rocksdb::ReadOptions options;
    options.prefix_same_as_start = true;
    const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
    const IndexKey start = make_key(query.kind, query.key, query.is_descending ? query.end_offset - 1 : first_offset);
    query.is_descending ? iterator->SeekForPrev(view_slice(start)) : iterator->Seek(view_slice(start));

    std::size_t event_count = 0;
    const auto visit_candidate = [&](const Event& event, const EventLocation& /*location*/) {
      const events::LookupKeys keys = events::get_lookup_keys(event);
      if (!has_query_key(keys, query)) return true;
      if (!query.account_id || keys.account_id == query.account_id) {
        visit_event(event);
        ++event_count;
      } else if (keys.counterparty_id == query.account_id) {
        std::ignore =
            store_.read_events(events::compute_account_partition(*query.account_id, store_.get_partition_count()),
                               event.offset + 1, [&](const Event& credit, const EventLocation& /*location*/) {
                                 visit_event(credit);
                                 ++event_count;
                                 return false;
                               });
      }
      return true;
    };
    for (std::size_t count = 0; iterator->Valid(); query.is_descending ? iterator->Prev() : iterator->Next()) {
      const Offset offset = get_key_offset(iterator->key());
      if (offset < first_offset || offset >= query.end_offset) break;
      if (event_count == query.max_event_count || count++ == kMaxCandidateCount) return offset;
      // The caller compares its range with the retained one afterwards.
      std::ignore = store_.read_event(offset, load_slice<EventLocation>(iterator->value()), visit_candidate);
    }
    check_status(iterator->status());
    return std::nullopt;
  }

  [[nodiscard]] std::uint64_t get_size_bytes() const {
    std::uint64_t size_bytes = 0;
    database_->GetIntProperty(rocksdb::DB::Properties::kTotalSstFilesSize, &size_bytes);
    return size_bytes;
  }

 private:
  void check_status(const rocksdb::Status& status) const {
    if (status.ok()) return;
    throw_error("the history index failed: {}; if it is damaged, stop the instance and delete {} to rebuild it",
                status.ToString(), directory_.native());
  }

  // The seed keeps clients from choosing ids that collide.
  [[nodiscard]] IndexKey make_key(KeyKind kind, ledger::HoldId key, Offset offset) const {
    return {kind, compute_checksum(view_bytes(key), store_.get_identity().store_id), __builtin_bswap64(offset)};
  }

  // Returns false if the keys locate the events of an earlier stream.
  [[nodiscard]] bool open_database() {
    // RocksDB creates files that every user may read.
    create_private_directory(directory_);
    chmod(directory_.c_str(), S_IRWXU);  // A filesystem without modes refuses it.
    rocksdb::DB* database = nullptr;
    check_status(rocksdb::DB::Open(make_options(filter_, directory_), directory_, &database));
    database_.reset(database);
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      const ShardRecord record = read_shard_record(shard);
      if (record.stream_id != store_.get_stream_id()) return false;
      // The store may have lost events that were indexed, and computes them again.
      complete_indexes_[shard] = std::min(record.complete_index, store_.get_status().last.index);
    }
    return true;
  }

  [[nodiscard]] ShardRecord make_shard_record(Index complete_index) const {
    return {.store_id = store_.get_identity().store_id,
            .complete_index = complete_index,
            .stream_id = store_.get_stream_id()};
  }

  [[nodiscard]] ShardRecord read_shard_record(std::size_t shard) const {
    std::string value;
    const rocksdb::Status status = database_->Get({}, view_slice(IndexKey{.hash = shard}), &value);
    if (status.IsNotFound()) return make_shard_record(0);
    check_status(status);
    const auto record = load_extended_struct<ShardRecord>(events::view_text(value));
    if (record.format_version != kFormatVersion || record.store_id != store_.get_identity().store_id) {
      throw_error("{} belongs to another event store or version; delete it to rebuild it", directory_.native());
    }
    return record;
  }

  // If compactions are slower than the insertions, the keys of deleted events would otherwise displace all events.
  [[nodiscard]] bool must_wait_for_compaction() const {
    std::uint64_t compaction_count = 0;
    database_->GetIntProperty(rocksdb::DB::Properties::kNumRunningCompactions, &compaction_count);
    return compaction_count != 0 && get_size_bytes() > max_size_bytes_;
  }

  void run_shard(std::size_t shard, const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "history-index");
    Nanoseconds next_size_check_time_ns = 0;
    for (std::string logged_cause; !stop_token.stop_requested();) {
      try {
        filter_.first_offset = get_first_retained_offset(store_);
        if (read_monotonic_ns() >= next_size_check_time_ns) {
          if (must_wait_for_compaction()) {
            std::this_thread::sleep_for(std::chrono::nanoseconds(kSizeCheckIntervalNs));
            continue;
          }
          next_size_check_time_ns = read_monotonic_ns() + kSizeCheckIntervalNs;
        }
        store_.wait_for_entry_after(complete_indexes_[shard], 100 * kMillisecond);
        index_entries(shard);
        std::this_thread::sleep_for(std::chrono::milliseconds(1));  // For larger writes.
      } catch (const Error& error) {
        if (std::exchange(logged_cause, error.what()) != error.what()) {
          log_message(LogLevel::kError, "the history stays at index {}: {}", complete_indexes_[shard].load(),
                      error.what());
        }
        std::this_thread::sleep_for(std::chrono::seconds(1));
      }
    }
  }

  void index_entries(std::size_t shard) {
    const events::StoreStatus status = store_.get_status();
    if (status.last.index <= complete_indexes_[shard]) return;
    const Index previous_index = std::max(complete_indexes_[shard].load(), status.first.index);
    const Index last_index = std::min(status.last.index, previous_index + kMaxEntriesPerWrite);
    std::vector<std::pair<IndexKey, EventLocation>> rows;
    const auto add_event = [&](const Event& event, const EventLocation& location) {
      if (event.get_index() > last_index) return false;
      const auto add_key = [&](KeyKind kind, ledger::HoldId key) {
        rows.emplace_back(make_key(kind, key, event.offset), location);
      };
      const events::LookupKeys keys = events::get_lookup_keys(event);
      if (keys.account_id) add_key(KeyKind::kAccount, {*keys.account_id});
      if (keys.id != ledger::HoldId{}) add_key(KeyKind::kId, keys.id);
      if (keys.hold_id != ledger::HoldId{}) add_key(KeyKind::kHold, keys.hold_id);
      return true;
    };
    for (std::size_t partition = shard; partition < store_.get_partition_count(); partition += kShardCount) {
      if (!store_.read_events(static_cast<events::PartitionIndex>(partition), events::get_offset_after(previous_index),
                              add_event)) {
        return;  // The retention has deleted them, so the next call starts later.
      }
    }
    // In key order, each insertion starts at the previous one. That helps most with the large writes of a backlog.
    std::ranges::sort(rows, {}, [](const auto& row) {
      const IndexKey& key = row.first;
      return std::tuple(KeyKind{key.kind}, __builtin_bswap64(key.hash), __builtin_bswap64(key.big_endian_offset));
    });
    rocksdb::WriteBatch batch;
    for (const auto& [key, location] : rows) check_status(batch.Put(view_slice(key), view_slice(location)));
    const ShardRecord record = make_shard_record(last_index);
    check_status(batch.Put(view_slice(IndexKey{.hash = shard}), view_slice(record)));
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    options.memtable_insert_hint_per_batch = true;
    check_status(database_->Write(options, &batch));
    complete_indexes_[shard] = last_index;
  }

  std::filesystem::path directory_;
  const EventStore& store_;
  std::uint64_t max_size_bytes_ = 0;
  RetentionFilter filter_;
  std::unique_ptr<rocksdb::DB> database_;
  std::array<std::atomic<Index>, kShardCount> complete_indexes_{};
  std::array<std::jthread, kShardCount> threads_;
};

HistoryIndex::HistoryIndex(const std::filesystem::path& directory, const EventStore& store)
    : implementation_(std::make_unique<Implementation>(directory, store)) {}

HistoryIndex::~HistoryIndex() = default;

Index HistoryIndex::get_complete_index() const { return implementation_->get_complete_index(); }

std::optional<Offset> HistoryIndex::find_events(const HistoryQuery& query,
                                                const std::function<void(const Event&)>& visit_event) const {
  return implementation_->find_events(query, visit_event);
}

std::uint64_t HistoryIndex::get_size_bytes() const { return implementation_->get_size_bytes(); }

}  // namespace flatlog::history
