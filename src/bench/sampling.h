// Random choices of the load generator. Drawing never allocates.
#pragma once

#include <cstdint>
#include <limits>
#include <vector>

#include "flatlog/types.h"

namespace flatlog::bench {

// SplitMix64.
class FastRandom {
 public:
  explicit FastRandom(std::uint64_t seed) : state_(seed) {}

  std::uint64_t draw_word() {
    std::uint64_t word = state_ += 0x9E3779B97F4A7C15;
    word = (word ^ (word >> 30U)) * 0xBF58476D1CE4E5B9;
    word = (word ^ (word >> 27U)) * 0x94D049BB133111EB;
    return word ^ (word >> 31U);
  }

  // Returns a value in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_word() >> 11U) * 0x1p-53; }
  // Returns a value in [0, limit).
  std::uint64_t draw_below(std::uint64_t limit) {
    return static_cast<std::uint64_t>((static_cast<__uint128_t>(draw_word()) * limit) >> 64U);
  }
  void fill_bytes(MutableBytes bytes);

 private:
  std::uint64_t state_;
};

// Draws ranks in [0, count) with probability proportional to (rank + 1)^-exponent, in constant time and
// memory, by rejection-inversion (Hörmann and Derflinger, 1996).
class ZipfSampler {
 public:
  ZipfSampler(std::uint64_t count, double exponent);
  std::uint64_t draw_rank(FastRandom& random) const;

 private:
  [[nodiscard]] double integrate_density(double position) const;
  [[nodiscard]] double invert_integral(double area) const;

  std::uint64_t count_;
  double exponent_;
  double first_area_;
  double last_area_;
  double acceptance_distance_;
};

// Draws an index with probability proportional to its weight.
class WeightedSampler {
 public:
  // Precondition: `weights` is not empty.
  explicit WeightedSampler(std::vector<double> weights);
  std::size_t draw_index(FastRandom& random) const;
  [[nodiscard]] double get_total_weight() const { return cumulative_weights_.back(); }

 private:
  std::vector<double> cumulative_weights_;
};

// Returns the probability of each of `count` ranks.
std::vector<double> compute_zipf_probabilities(std::size_t count, double exponent);

}  // namespace flatlog::bench
