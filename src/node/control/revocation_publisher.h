#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "base/seqlock.h"
#include "io/network.h"
#include "protocol/client_messages.h"
#include "protocol/operator_records.h"

namespace flatlog {

// Carries the applied revocations from the sequencer, which must not block, to the Network. A position keeps its name
// and its time only rises, so a copy that overlaps a store is still valid for the index that was read before it.
class RevocationPublisher {
 public:
  // For the sequencer.
  void store_revocations(const OperatorRecords& records) {
    if (records.get_revocation_index() == stored_index_.load(std::memory_order_relaxed)) return;
    std::size_t count = 0;
    for (const CertificateStamp& revocation : records.get_revocations()) {
      slots_[count].name_hash.store(revocation.name_hash, std::memory_order_relaxed);
      slots_[count++].start_time_s.store(revocation.start_time_s, std::memory_order_relaxed);
    }
    count_ = count;
    stored_index_ = records.get_revocation_index();
  }

  // For one other thread.
  void enforce_revocations(Network& network) {
    const Index index = stored_index_;
    if (index == enforced_index_) return;
    network.set_revocations(copy_revocations());
    enforced_index_ = index;
  }

  // Any thread.
  [[nodiscard]] Index get_enforced_index() const { return enforced_index_; }
  [[nodiscard]] std::vector<CertificateStamp> copy_revocations() const {
    std::vector<CertificateStamp> revocations(count_);
    copy_revocations(0, revocations);
    return revocations;
  }
  // Returns the part of `buffer` that it has filled.
  std::span<CertificateStamp> copy_revocations(std::size_t skipped_count, std::span<CertificateStamp> buffer) const {
    std::size_t count = 0;
    for (std::size_t index = skipped_count; index < count_ && count < buffer.size(); ++index)
      buffer[count++] = {slots_[index].name_hash, slots_[index].start_time_s};
    return buffer.first(count);
  }

  // The thread that owns the Replica stores these; any thread loads them.
  Seqlock<NodeRevocations> node_revocations;
  std::atomic<bool> is_outdated = false;  // The node started without a log, and has not been current since.

 private:
  struct Slot {
    std::atomic<std::uint64_t> name_hash = 0;
    std::atomic<std::int64_t> start_time_s = 0;
  };

  std::array<Slot, kMaxRevocations> slots_;
  std::atomic<std::size_t> count_ = 0;
  std::atomic<Index> stored_index_ = 0;
  std::atomic<Index> enforced_index_ = 0;
};

}  // namespace flatlog
