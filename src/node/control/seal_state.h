#pragma once

#include <atomic>

#include "protocol/seal.h"

namespace flatlog {

// Any thread may use it. No generation decreases.
struct SealState {
  std::atomic<SealGeneration> generation = 0;
  std::atomic<SealGeneration> applied_generation = 0;  // The sequencer stores it.
  std::atomic<SealGeneration> saved_generation = 0;    // The thread that writes the SealRecord stores it.

  // Does not block or allocate.
  SealStatus handle_request(const SealRequest& request) {
    SealGeneration previous = generation;
    while (previous < request.generation && previous <= request.max_previous_generation &&
           !generation.compare_exchange_weak(previous, request.generation)) {
    }
    return {generation, applied_generation, saved_generation};
  }
};

}  // namespace flatlog
