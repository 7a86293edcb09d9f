#include "ledger/hash_index.h"

#include <vector>

namespace flatlog::ledger {
namespace {

constexpr unsigned kPartitionBits = 6;
constexpr std::size_t kPartitionCount = std::size_t{1} << kPartitionBits;
constexpr std::size_t kChunkEntryCount = 65'536;
constexpr std::size_t kChunksPerBatch = 32;
constexpr std::size_t kGroupEntryCount = 1024;

using EntryList = std::vector<HashIndex::LoadedEntry>;
using PartitionedChunk = std::array<EntryList, kPartitionCount>;

// Replaces the content of `chunk` by the entries from `begin` on.
template <typename Function>
void partition_entries(const HashIndex::EntrySource& source, std::size_t begin, PartitionedChunk& chunk,
                       const Function& get_partition) {
  for (EntryList& list : chunk) list.clear();
  std::array<HashIndex::LoadedEntry, kGroupEntryCount> buffer{};
  const std::size_t end = std::min(begin + kChunkEntryCount, source.entry_count);
  for (std::size_t number = begin; number < end; number += buffer.size()) {
    const auto entries = std::span(buffer).first(std::min(buffer.size(), end - number));
    source.get_entries(number, entries);
    for (const HashIndex::LoadedEntry& entry : entries) chunk[get_partition(entry.hash)].push_back(entry);
  }
}

}  // namespace

bool HashIndex::has_space_before(std::uint64_t hash, std::size_t end_index) const {
  for (std::size_t index = get_home_index(hash); index < end_index; ++index) {
    if (buckets_[index].match_tag(BucketType::kEmptyTag) != 0) return true;
  }
  return false;
}

inline void HashIndex::insert_loaded_entry(LoadedEntry& entry, const EntrySource& source) {
  std::ignore = find_entry(entry.hash, [&](std::uint32_t value) {
    source.check_distinct(entry.value, value);
    return false;
  });
  entry.hash = insert_entry(entry.hash, entry.value);
}

// Each batch is partitioned by bucket range, and one thread fills each range, so no insertion needs a lock.
void HashIndex::load_entries(SnapshotInput& input, const EntrySource& source) {
  const unsigned shift = std::max<unsigned>(std::bit_width(buckets_.size() - 1), kPartitionBits) - kPartitionBits;
  std::vector<PartitionedChunk> chunks;
  for (std::size_t first = 0; first < source.entry_count; first += kChunksPerBatch * kChunkEntryCount) {
    chunks.resize(std::min(kChunksPerBatch, (source.entry_count - first + kChunkEntryCount - 1) / kChunkEntryCount));
    input.run_tasks(chunks.size(), [&](std::size_t chunk) {
      partition_entries(source, first + chunk * kChunkEntryCount, chunks[chunk],
                        [&](std::uint64_t hash) { return get_home_index(hash) >> shift; });
    });
    std::array<std::vector<LoadedEntry*>, kPartitionCount> boundary_entries;  // Their probes leave the partition.
    input.run_tasks(kPartitionCount, [&](std::size_t partition) {
      const std::size_t end_index = std::min((partition + 1) << shift, buckets_.size());
      for (PartitionedChunk& chunk : chunks) {
        const std::span<LoadedEntry> entries = chunk[partition];
        for (std::size_t index = 0; index < entries.size(); ++index) {
          prefetch_bucket(entries[std::min(index + 2 * kScanPrefetchDistance, entries.size() - 1)].hash);
          if (has_space_before(entries[index].hash, end_index)) {
            insert_loaded_entry(entries[index], source);
          } else {
            boundary_entries[partition].push_back(&entries[index]);
          }
        }
      }
    });
    for (const std::vector<LoadedEntry*>& entries : boundary_entries) {
      for (LoadedEntry* entry : entries) insert_loaded_entry(*entry, source);
    }
    if (!source.store_positions) continue;
    input.run_tasks(chunks.size(), [&](std::size_t chunk) {
      for (const EntryList& list : chunks[chunk]) source.store_positions(list);
    });
  }
}

}  // namespace flatlog::ledger
