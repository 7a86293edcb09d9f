#pragma once

#include "storage/log/segment_set.h"

namespace flatlog {

// What a batch header records besides its position in the chain.
struct BatchContents {
  Index first_index = 0;
  Index last_index = 0;
  std::size_t entry_bytes = 0;
  std::uint64_t write_generation = 0;
  LogPosition durable_position = 0;
  Index log_start_index = 1;
};

// `buffer` holds entries after the room for a header. Adds the padding and the header of the batch that follows
// `previous`, and returns that header. `buffer` has room for padding of get_min_batch_capacity.
BatchHeader encode_batch(const SegmentSet& segments, const BatchHeader& previous, const BatchContents& contents,
                         MutableBytes buffer);

}  // namespace flatlog
