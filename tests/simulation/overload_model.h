// A queueing model of gateways and a leader, around the real RequestThrottle and OverloadController. It reaches
// rates and connection counts for which the cluster simulator would take minutes.
#pragma once

#include <algorithm>
#include <cmath>
#include <deque>
#include <random>
#include <vector>

#include "client/request_throttle.h"
#include "node/sequencer/overload_controller.h"

namespace flatlog {

class OverloadModel {
 public:
  // May change between runs. Rates are per second.
  struct Conditions {
    double offered_rate = 30'000;
    double query_fraction = 0;
    double bulk_rate = 0;         // Offered by gateway 0 in addition.
    double light_rate = 0;        // Offered by one more gateway, at random times.
    double input_capacity = 1e6;  // Of the workers, for which a refusal costs as much as a commit.
    double commit_capacity = 1e6;
    Nanoseconds write_duration_ns = 0;  // Of each group commit.
    Nanoseconds round_trip_ns = 100 * kMicrosecond;
    // Added to a write's duration for each square root of its entry count, up to 500, as on a shared disk.
    Nanoseconds write_growth_ns = 0;
    double max_unanswered_count = INFINITY;  // The sum of the gateways' windows, which limits offered_rate.
    bool follows_interval = true;
    bool is_leader_paused = false;
    bool is_disk_paused = false;
    bool are_gateways_paused = false;
  };

  struct Counts {
    std::size_t offered_count = 0;
    std::size_t refused_count = 0;
  };

  struct Result {
    [[nodiscard]] std::size_t count_refusals() const {
      return commands.refused_count + queries.refused_count + bulk.refused_count + light.refused_count;
    }

    Counts commands;
    Counts queries;
    Counts bulk;
    Counts light;
    std::size_t leader_refusal_count = 0;
    double goodput = 0;
    Nanoseconds ok_p99_ns = 0;
  };

  explicit OverloadModel(std::size_t gateway_count)
      : controller_(arena_, gateway_count + 1), gateways_(gateway_count + 1) {
    controller_.restart(now_ns_, 0, 0);
  }

  Result run_for(Nanoseconds duration_ns) {
    result_ = {};
    latencies_ns_.clear();
    for (const Nanoseconds end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; now_ns_ += kStepNs) {
      submit_requests();
      if (!conditions.is_disk_paused) write_entries();
      if (!conditions.is_leader_paused) run_leader();
    }
    result_.goodput = static_cast<double>(latencies_ns_.size()) * kSecond / static_cast<double>(duration_ns);
    if (latencies_ns_.empty()) return result_;
    const auto percentile = latencies_ns_.begin() + std::ssize(latencies_ns_) * 99 / 100;
    std::ranges::nth_element(latencies_ns_, percentile);
    result_.ok_p99_ns = *percentile;
    return result_;
  }

  [[nodiscard]] const OverloadController& get_controller() const { return controller_; }

  Conditions conditions;

 private:
  static constexpr Nanoseconds kStepNs = 50 * kMicrosecond;
  static constexpr std::size_t kMaxGrowthCount = 500;
  static constexpr double kStepSeconds = static_cast<double>(kStepNs) / kSecond;

  struct Gateway {
    RequestThrottle throttle;
    RequestThrottle::SessionState session;
  };

  struct Request {
    std::size_t gateway_index = 0;
    Counts* counts = nullptr;
    Nanoseconds submit_time_ns = 0;
    Nanoseconds commit_time_ns = 0;
  };

  double draw_fraction() { return static_cast<double>(random_()) / std::minstd_rand::max(); }

  // The gateways' rates follow Zipf's law with an exponent of 0.5.
  void submit_requests() {
    due_count_ += 2 * draw_fraction() * conditions.offered_rate * kStepSeconds;
    due_count_ =
        std::min(due_count_, conditions.max_unanswered_count - static_cast<double>(input_.size() + count_in_flight()));
    for (; due_count_ >= 1 && !conditions.are_gateways_paused; --due_count_) {
      const double fraction = draw_fraction();
      submit_request(
          1 + static_cast<std::size_t>(fraction * fraction * static_cast<double>(gateways_.size() - 2) * 0.9999),
          draw_fraction() < conditions.query_fraction ? result_.queries : result_.commands);
    }
    for (due_bulk_count_ += conditions.bulk_rate * kStepSeconds; due_bulk_count_ >= 1; --due_bulk_count_) {
      submit_request(0, result_.bulk);
    }
    if (conditions.light_rate > 0 && draw_fraction() < conditions.light_rate * kStepSeconds) {
      submit_request(gateways_.size() - 1, result_.light);
    }
  }

  void submit_request(std::size_t gateway_index, Counts& counts) {
    ++counts.offered_count;
    Gateway& gateway = gateways_[gateway_index];
    if (gateway.throttle.try_admit_request(gateway.session, &counts == &result_.queries, now_ns_)) {
      input_.push_back({gateway_index, &counts, now_ns_});
    } else {
      ++counts.refused_count;
    }
  }

  void write_entries() {
    if (now_ns_ < write_end_ns_) return;
    const auto growth_ns =
        static_cast<Nanoseconds>(std::sqrt(std::min(unwritten_.size(), kMaxGrowthCount))) * conditions.write_growth_ns;
    const Nanoseconds duration_ns = std::max(conditions.write_duration_ns + growth_ns, kStepNs);
    write_end_ns_ = now_ns_ + duration_ns;
    write_credit_ =
        std::min(write_credit_, 1.0) + conditions.commit_capacity * static_cast<double>(duration_ns) / kSecond;
    for (; write_credit_ >= 1 && !unwritten_.empty(); --write_credit_, unwritten_.pop_front()) {
      written_.emplace_back(unwritten_.front()).commit_time_ns = write_end_ns_ + conditions.round_trip_ns;
    }
  }

  void run_leader() {
    input_credit_ = std::min(input_credit_, 1.0) + conditions.input_capacity * kStepSeconds;
    for (; input_credit_ >= 1 && !input_.empty(); --input_credit_, input_.pop_front()) admit_request(input_.front());
    controller_.record_cycle(now_ns_, applied_index_ + count_in_flight(), applied_index_);
    for (; !written_.empty() && written_.front().commit_time_ns <= now_ns_; written_.pop_front()) {
      ++applied_index_;
      latencies_ns_.push_back(now_ns_ - written_.front().submit_time_ns);
      send_reply(written_.front());
    }
  }

  void admit_request(const Request& request) {
    const OverloadController::Request load{request.gateway_index, now_ns_ - request.submit_time_ns,
                                           request.counts == &result_.queries};
    controller_.record_request(load, now_ns_);
    if (!controller_.try_admit_request(load, count_in_flight(), now_ns_)) {
      ++request.counts->refused_count;
      ++result_.leader_refusal_count;
    } else if (load.is_query) {
      latencies_ns_.push_back(load.input_delay_ns);
    } else {
      return unwritten_.push_back(request);
    }
    send_reply(request);
  }

  void send_reply(const Request& request) {
    if (!conditions.follows_interval) return;
    gateways_[request.gateway_index].throttle.record_reply(
        encode_request_interval(controller_.get_request_interval_ns()), now_ns_);
  }

  [[nodiscard]] Index count_in_flight() const { return unwritten_.size() + written_.size(); }

  Arena arena_{kGibibyte};
  OverloadController controller_;
  std::vector<Gateway> gateways_;
  std::minstd_rand random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Nanoseconds now_ns_ = kSecond;
  double due_count_ = 0;
  double due_bulk_count_ = 0;
  double input_credit_ = 0;
  double write_credit_ = 0;
  Nanoseconds write_end_ns_ = 0;
  std::deque<Request> input_;
  std::deque<Request> unwritten_;
  std::deque<Request> written_;
  Index applied_index_ = 0;
  Result result_;
  std::vector<Nanoseconds> latencies_ns_;
};

}  // namespace flatlog
