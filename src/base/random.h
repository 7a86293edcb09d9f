#pragma once

#include <cstdint>
#include <random>

namespace flatlog {

// Seeded, so that the simulator can reproduce every choice.
using Random = std::mt19937_64;

// For tools, which the simulator does not run.
inline Random create_random() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return Random(seed);
}

// Returns a value in [minimum, maximum].
template <typename T>
T draw_uniform(Random& random, T minimum, T maximum) {
  return std::uniform_int_distribution<T>(minimum, maximum)(random);
}

}  // namespace flatlog
