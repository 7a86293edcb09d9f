#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "base/check.h"

namespace flatlog::bench {

struct BatchedRequest {
  std::uint64_t number = 0;  // In the RequestRing.
  std::size_t phase_index = 0;
  std::size_t session_index = 0;
  bool is_last_of_session = true;
};

// Groups the overdue requests of one gateway group by session. Sessions are in the order of their first request,
// and each session's requests keep their order. Only the constructor allocates.
class RequestBatch {
 public:
  RequestBatch(std::size_t capacity, std::size_t session_count)
      : entries_(capacity), last_indexes_(session_count, kNoIndex), first_indexes_(session_count) {}

  [[nodiscard]] bool is_full() const { return entry_count_ == entries_.size(); }

  // Preconditions: !is_full(), and no request was taken since take_request last returned nullopt.
  void add_request(const BatchedRequest& request) {
    CHECK(!is_full());
    const std::size_t previous_index = std::exchange(last_indexes_[request.session_index], entry_count_);
    (previous_index == kNoIndex ? first_indexes_[session_count_++] : entries_[previous_index].next_index) =
        entry_count_;
    entries_[entry_count_++] = {request};
  }

  // Returns nullopt if the batch is empty.
  std::optional<BatchedRequest> take_request() {
    if (finished_session_count_ == session_count_) {
      entry_count_ = session_count_ = finished_session_count_ = 0;
      return std::nullopt;
    }
    std::size_t& first_index = first_indexes_[finished_session_count_];
    Entry& entry = entries_[first_index];
    first_index = entry.next_index;
    entry.request.is_last_of_session = entry.next_index == kNoIndex;
    if (entry.request.is_last_of_session) {
      last_indexes_[entry.request.session_index] = kNoIndex;
      ++finished_session_count_;
    }
    return entry.request;
  }

 private:
  static constexpr std::size_t kNoIndex = SIZE_MAX;

  struct Entry {
    BatchedRequest request;
    std::size_t next_index = kNoIndex;  // Of the same session.
  };

  std::vector<Entry> entries_;
  std::vector<std::size_t> last_indexes_;   // By session index.
  std::vector<std::size_t> first_indexes_;  // One for each session in the batch.
  std::size_t entry_count_ = 0;
  std::size_t session_count_ = 0;
  std::size_t finished_session_count_ = 0;
};

}  // namespace flatlog::bench
