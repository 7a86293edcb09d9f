#include "bench/sampling.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>

namespace flatlog::bench {
namespace {

constexpr double kMinPower = 1e-6;            // Below this distance of an exponent from 1, std::pow loses precision.
constexpr std::size_t kMaxScannedCount = 16;  // A scan has no branch to mispredict.

}  // namespace

void FastRandom::fill_bytes(MutableBytes bytes) {
  // One multiplication per word, and a local state, which the stores cannot alias.
  std::uint64_t state = draw_word();
  for (; bytes.size() >= sizeof(std::uint64_t); bytes = bytes.subspan(sizeof(std::uint64_t))) {
    state += 0xA076'1D64'78BD'642F;
    const __uint128_t product = static_cast<__uint128_t>(state) * (state ^ 0xE703'7ED1'A0B4'28DB);
    const auto word = static_cast<std::uint64_t>(product ^ (product >> 64U));
    std::memcpy(bytes.data(), &word, sizeof word);
  }
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(draw_word());
}

ZipfSampler::ZipfSampler(std::uint64_t count, double exponent)
    : count_(count),
      exponent_(std::abs(exponent - 1) < kMinPower ? 1 : exponent),
      first_area_(integrate_density(1.5) - 1),
      last_area_(integrate_density(static_cast<double>(count) + 0.5)),
      acceptance_distance_(2 - invert_integral(integrate_density(2.5) - std::pow(2, -exponent_))) {}

double ZipfSampler::integrate_density(double position) const {
  const double power = 1 - exponent_;
  return power == 0 ? std::log(position) : std::expm1(power * std::log(position)) / power;
}

double ZipfSampler::invert_integral(double area) const {
  const double power = 1 - exponent_;
  return power == 0 ? std::exp(area) : std::pow(std::max(1 + (area * power), 0.0), 1 / power);
}

std::uint64_t ZipfSampler::draw_rank(FastRandom& random) const {
  if (exponent_ == 0) return random.draw_below(count_);
  for (;;) {
    const double area = first_area_ + (random.draw_fraction() * (last_area_ - first_area_));
    const double position = invert_integral(area);
    const auto rank =
        static_cast<double>(static_cast<std::int64_t>(std::clamp(position + 0.5, 1.0, static_cast<double>(count_))));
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
  if (cumulative_weights_.size() <= kMaxScannedCount) {
    std::size_t index = 0;
    for (const double weight : std::span(cumulative_weights_).first(cumulative_weights_.size() - 1)) {
      index += static_cast<std::size_t>(weight <= target);
    }
    return index;
  }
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
