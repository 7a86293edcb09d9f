#include "raft/append_pacer.h"

#include <algorithm>

namespace flatlog {

void AppendPacer::record_batch(Index last_index, Nanoseconds now_ns, Nanoseconds min_interval_ns) {
  pacer_.record_batch(now_ns, min_interval_ns);
  if (last_index <= sent_index_) return;
  sent_index_ = last_index;
  if (next_batch_number_ - first_batch_number_ < batches_.size())
    batches_[next_batch_number_++ % batches_.size()] = {last_index, now_ns};
}

// A follower responds after a write. It has received its latest batch only a moment before that, unless no later one
// was sent.
void AppendPacer::record_response(Index received_index, Nanoseconds now_ns) {
  const Batch* latest = nullptr;
  while (first_batch_number_ != next_batch_number_ &&
         batches_[first_batch_number_ % batches_.size()].last_index <= received_index) {
    latest = &batches_[first_batch_number_++ % batches_.size()];
  }
  if (latest == nullptr) return;
  pacer_.record_round_trip(std::max<Nanoseconds>(now_ns - latest->send_ns, 1), now_ns, received_index >= sent_index_);
}

void AppendPacer::forget_batches() {
  first_batch_number_ = next_batch_number_;
  pacer_.make_batch_due();
}

}  // namespace flatlog
