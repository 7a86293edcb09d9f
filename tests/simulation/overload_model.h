// A queueing model of gateways and a leader, around the real overload control of both. It reaches
// rates and connection counts for which the cluster simulator would take minutes.
#pragma once

#include <algorithm>
#include <cmath>
#include <deque>
#include <random>
#include <vector>

#include "client/concurrency_limiter.h"
#include "client/request_throttle.h"
#include "node/sequencer/overload_controller.h"
#include "node/sequencer/query_limiter.h"

namespace flatlog {

class OverloadModel {
 public:
  // May change between runs. Rates are per second.
  struct Conditions {
    double offered_rate = 30'000;
    double query_fraction = 0;
    double bulk_rate = 0;           // Offered by gateway 0 in addition.
    double light_rate = 0;          // Offered by one more gateway, at random times.
    double network_capacity = 1e7;  // In front of the leader, which cannot see that queue.
    double input_capacity = 1e6;    // Of the workers, for which a refusal costs as much as a commit.
    double commit_capacity = 1e6;
    double query_capacity = 1e6;
    Nanoseconds write_duration_ns = 0;  // Of each group commit.
    Nanoseconds round_trip_ns = 100 * kMicrosecond;
    Nanoseconds reply_delay_ns = 0;  // From the leader to a gateway.
    // Added to a write's duration for each square root of its entry count, up to 500, as on a shared disk.
    Nanoseconds write_growth_ns = 0;
    std::size_t window_size = SIZE_MAX;      // Of each gateway.
    bool fills_windows = false;              // Each gateway submits whenever its window has room, and at no other time.
    std::size_t bulk_window_size = 0;        // Gateway 0 keeps this many requests unfinished, without a limiter.
    double max_unanswered_count = INFINITY;  // The sum of the gateways' windows, which limits offered_rate.
    bool has_limiters = true;
    bool has_old_library =
        false;  // That of version 0.4 has only the request interval, and applies it to every request.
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
      : controller_(arena_, gateway_count + 1),
        query_limiter_(arena_, gateway_count + 1),
        gateways_(gateway_count + 1) {
    controller_.restart(now_ns_, 0, 0);
  }

  Result run_for(Nanoseconds duration_ns) {
    result_ = {};
    latencies_ns_.clear();
    for (const Nanoseconds end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; now_ns_ += kStepNs) {
      submit_requests();
      serve_queue(network_, conditions.network_capacity, [this](Request request) {
        request.arrival_time_ns = now_ns_;
        input_.requests.push_back(request);
      });
      if (!conditions.is_disk_paused) write_entries();
      if (!conditions.is_leader_paused) run_leader();
      for (; !replies_.empty() && replies_.front().time_ns <= now_ns_; replies_.pop_front()) {
        receive_reply(replies_.front());
      }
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
    ConcurrencyLimiter limiter;
    RequestThrottle throttle;
    RequestThrottle::SessionState session;
    std::size_t unfinished_count = 0;
  };

  struct Request {
    std::size_t gateway_index = 0;
    Counts* counts = nullptr;
    Nanoseconds submit_time_ns = 0;
    Nanoseconds arrival_time_ns = 0;  // At the leader.
    Nanoseconds admission_time_ns = 0;
    Nanoseconds time_ns = 0;  // Of its commit, then of its reply's arrival.
    std::uint16_t request_interval = 0;
    bool is_refused = false;
  };

  struct Queue {
    std::deque<Request> requests;
    double credit = 0;
  };

  double draw_fraction() { return static_cast<double>(random_()) / std::minstd_rand::max(); }

  template <typename Handler>
  static void serve_queue(Queue& queue, double capacity, Handler handle_request) {
    queue.credit = std::min(queue.credit, 1.0) + capacity * kStepSeconds;
    for (; queue.credit >= 1 && !queue.requests.empty(); --queue.credit, queue.requests.pop_front()) {
      handle_request(queue.requests.front());
    }
  }

  // The gateways' rates follow Zipf's law with an exponent of 0.5.
  void submit_requests() {
    for (std::size_t& count = gateways_[0].unfinished_count; count < conditions.bulk_window_size; ++count) {
      network_.requests.push_back({0, conditions.query_fraction == 1 ? &result_.queries : &result_.bulk, now_ns_});
    }
    for (std::size_t index = 0; conditions.fills_windows && index < gateways_.size(); ++index) {
      while (gateways_[index].unfinished_count < conditions.window_size && submit_request(index, result_.bulk)) {
      }
    }
    due_count_ += 2 * draw_fraction() * conditions.offered_rate * kStepSeconds;
    due_count_ = std::min(due_count_, conditions.max_unanswered_count -
                                          static_cast<double>(input_.requests.size() + commands_.get_backlog_count()));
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

  bool try_admit_request(Gateway& gateway, bool is_query) const {
    auto& [limiter, throttle, session, unfinished_count] = gateway;
    if (conditions.has_old_library) return throttle.try_admit_request(session, 1, is_query, now_ns_);
    return limiter.try_admit_request(unfinished_count, is_query, now_ns_) &&
           throttle.try_admit_request(session, unfinished_count, is_query, now_ns_);
  }

  bool submit_request(std::size_t gateway_index, Counts& counts) {
    ++counts.offered_count;
    Gateway& gateway = gateways_[gateway_index];
    if (gateway.unfinished_count >= conditions.window_size) {
      gateway.limiter.record_overflow(gateway.unfinished_count, now_ns_);
    } else if (!conditions.has_limiters || try_admit_request(gateway, &counts == &result_.queries)) {
      ++gateway.unfinished_count;
      network_.requests.push_back({gateway_index, &counts, now_ns_});
      return true;
    }
    ++counts.refused_count;
    return false;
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
      written_.emplace_back(unwritten_.front()).time_ns = write_end_ns_ + conditions.round_trip_ns;
    }
  }

  void run_leader() {
    serve_queue(input_, conditions.input_capacity, [this](const Request& request) { admit_request(request); });
    controller_.record_cycle(now_ns_, commands_.admitted_count, commands_.served_count);
    query_limiter_.record_cycle(now_ns_, queries_, controller_.get_active_count());
    for (; !written_.empty() && written_.front().time_ns <= now_ns_; written_.pop_front()) {
      ++commands_.served_count;
      send_reply(written_.front());
    }
    serve_queue(deferred_queries_, conditions.query_capacity, [this](const Request& request) {
      ++queries_.served_count;
      send_reply(request);
    });
    queries_.is_saturated = !deferred_queries_.requests.empty();
  }

  void admit_request(Request request) {
    const OverloadController::Request load{request.gateway_index, now_ns_ - request.arrival_time_ns,
                                           request.counts == &result_.queries, true};
    QueueProgress& progress = load.is_query ? queries_ : commands_;
    controller_.record_request(load, now_ns_);
    request.is_refused = (load.is_query && !query_limiter_.try_admit_query(load.connection_index,
                                                                           queries_.get_backlog_count(), now_ns_)) ||
                         !controller_.try_admit_request(load, commands_.get_backlog_count(), now_ns_);
    if (request.is_refused) return send_reply(request);
    ++progress.admitted_count;
    request.admission_time_ns = now_ns_;
    (load.is_query ? deferred_queries_.requests : unwritten_).push_back(request);
  }

  void send_reply(Request request) {
    request.time_ns = now_ns_ + conditions.reply_delay_ns;
    request.request_interval = encode_request_interval(controller_.get_request_interval_ns());
    replies_.push_back(request);
  }

  void receive_reply(const Request& request) {
    auto& [limiter, throttle, session, unfinished_count] = gateways_[request.gateway_index];
    --unfinished_count;
    limiter.record_reply(now_ns_);
    throttle.record_reply(request.request_interval, now_ns_);
    if (request.is_refused) {
      ++request.counts->refused_count;
      ++result_.leader_refusal_count;
      return;
    }
    latencies_ns_.push_back(now_ns_ - request.submit_time_ns);
    const Nanoseconds end_ns = request.time_ns - conditions.reply_delay_ns;
    if (request.counts == &result_.queries) {
      limiter.record_query_completion(latencies_ns_.back(), end_ns - request.arrival_time_ns, unfinished_count,
                                      now_ns_);
    } else {
      limiter.record_completion(latencies_ns_.back(), end_ns - request.admission_time_ns, unfinished_count, now_ns_);
    }
  }

  Arena arena_{kGibibyte};
  OverloadController controller_;
  QueryLimiter query_limiter_;
  std::vector<Gateway> gateways_;
  std::minstd_rand random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Nanoseconds now_ns_ = kSecond;
  double due_count_ = 0;
  double due_bulk_count_ = 0;
  double write_credit_ = 0;
  Nanoseconds write_end_ns_ = 0;
  Queue network_;
  Queue input_;
  Queue deferred_queries_;
  std::deque<Request> unwritten_;
  std::deque<Request> written_;
  std::deque<Request> replies_;
  QueueProgress commands_;
  QueueProgress queries_;
  Result result_;
  std::vector<Nanoseconds> latencies_ns_;
};

}  // namespace flatlog
