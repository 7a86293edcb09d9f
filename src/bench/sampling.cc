#include "bench/sampling.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>

namespace flatlog::bench {

void FastRandom::fill_bytes(MutableBytes bytes) {
  for (; bytes.size() >= sizeof(std::uint64_t); bytes = bytes.subspan(sizeof(std::uint64_t))) {
    const std::uint64_t word = draw_word();
    std::memcpy(bytes.data(), &word, sizeof word);
  }
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(draw_word());
}

ZipfSampler::ZipfSampler(std::uint64_t count, double exponent)
    : count_(count),
      exponent_(exponent),
      first_area_(integrate_density(1.5) - 1),
      last_area_(integrate_density(static_cast<double>(count) + 0.5)),
      acceptance_distance_(2 - invert_integral(integrate_density(2.5) - std::pow(2, -exponent))) {}

double ZipfSampler::integrate_density(double position) const {
  const double power = 1 - exponent_;
  return power == 0 ? std::log(position) : std::expm1(power * std::log(position)) / power;
}

double ZipfSampler::invert_integral(double area) const {
  const double power = 1 - exponent_;
  return std::exp(power == 0 ? area : std::log1p(std::max(area * power, -1.0)) / power);
}

std::uint64_t ZipfSampler::draw_rank(FastRandom& random) const {
  if (exponent_ == 0) return random.draw_below(count_);
  for (;;) {
    const double area = first_area_ + (random.draw_fraction() * (last_area_ - first_area_));
    const double position = invert_integral(area);
    const double rank = std::clamp(std::round(position), 1.0, static_cast<double>(count_));
    if (rank - position <= acceptance_distance_ || area >= integrate_density(rank + 0.5) - std::pow(rank, -exponent_)) {
      return static_cast<std::uint64_t>(rank) - 1;
    }
  }
}

WeightedSampler::WeightedSampler(std::vector<double> weights) : cumulative_weights_(std::move(weights)) {
  std::partial_sum(cumulative_weights_.begin(), cumulative_weights_.end(), cumulative_weights_.begin());
}

std::size_t WeightedSampler::draw_index(FastRandom& random) const {
  const double target = random.draw_fraction() * get_total_weight();
  const auto match = std::upper_bound(cumulative_weights_.begin(), cumulative_weights_.end() - 1, target);
  return static_cast<std::size_t>(match - cumulative_weights_.begin());
}

std::vector<double> compute_zipf_probabilities(std::size_t count, double exponent) {
  std::vector<double> probabilities(count);
  for (std::size_t rank = 0; rank < count; ++rank) probabilities[rank] = std::pow(rank + 1, -exponent);
  const double total = std::reduce(probabilities.begin(), probabilities.end());
  for (double& probability : probabilities) probability /= total;
  return probabilities;
}

}  // namespace flatlog::bench
