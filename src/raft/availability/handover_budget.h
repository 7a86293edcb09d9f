#pragma once

#include <algorithm>

#include "base/units.h"

namespace flatlog {

// A leaky bucket that limits how often fast handovers repeat. Each one adds to a debt, which shrinks in real time. The
// leader's notices carry it, so the limit is the cluster's.
class HandoverBudget {
 public:
  static constexpr Nanoseconds kMaxDebtNs = 60 * kSecond;
  static constexpr Nanoseconds kHandoverCostNs = 5 * kSecond;
  // In addition, if the previous leader was back so soon that waiting for it would have cost no more.
  static constexpr Nanoseconds kUnneededHandoverCostNs = 50 * kSecond;

  [[nodiscard]] Nanoseconds get_debt_ns(Nanoseconds now_ns) const { return std::max<Nanoseconds>(end_ns_ - now_ns, 0); }
  // Returns the time until the next handover is allowed.
  [[nodiscard]] Nanoseconds get_suspension_ns(Nanoseconds now_ns) const { return get_debt_ns(now_ns + kMaxDebtNs); }
  void set_debt(Nanoseconds debt_ns, Nanoseconds now_ns) {
    end_ns_ = now_ns + std::clamp<Nanoseconds>(debt_ns, 0, 2 * kMaxDebtNs);
  }
  void add_debt(Nanoseconds cost_ns, Nanoseconds now_ns) { set_debt(get_debt_ns(now_ns) + cost_ns, now_ns); }

 private:
  Nanoseconds end_ns_ = 0;  // When the debt is 0.
};

}  // namespace flatlog
