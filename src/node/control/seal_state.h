#pragma once

#include <atomic>

#include "protocol/seal.h"

namespace flatlog {

// Any thread may use it.
struct SealState {
  std::atomic<SealGeneration> generation = 0;
  std::atomic<SealGeneration> applied_generation = 0;  // The sequencer stores it.
  std::atomic<SealGeneration> saved_generation = 0;    // The thread that writes the SealRecord stores it.

  // Does not block or allocate.
  SealStatus handle_request(const SealRequest& request) {
    SealGeneration previous = request.previous_generation;
    if (request.generation != 0) generation.compare_exchange_strong(previous, request.generation);
    return {generation, applied_generation, saved_generation};
  }
};

}  // namespace flatlog
