#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <stop_token>
#include <vector>

#include "base/counter.h"
#include "bench/request_ring.h"

namespace flatlog::bench {

inline constexpr Nanoseconds kSetupTimeoutNs = 120 * kSecond;
inline constexpr Nanoseconds kCloseTimeoutNs = 5 * kSecond;

// Commits one thread's share of the deposits and initial holds, over one pipelined session.
class Funder {
 public:
  using RequestMaker = std::function<const PreparedRequest&(std::uint64_t item_index)>;

  // `verifier_read_index` outlives the funder, which does not run far ahead of it.
  Funder(Arena& arena, const std::atomic<Index>& verifier_read_index);

  void open_session(Client& client);
  // Commits one request for each item below `item_count`. `make_request` uses `factory`, and is called again for an
  // item that was refused. Throws Error for a decline or a timeout.
  void commit_requests(RequestFactory& factory, const RequestMaker& make_request, std::uint64_t item_count,
                       const std::stop_token& stop);
  void close_session();

  // ---- Any thread ----
  [[nodiscard]] std::uint64_t get_funded_count() const { return funded_count_.get(); }
  [[nodiscard]] RequestRing& get_requests() { return requests_; }

 private:
  [[nodiscard]] bool can_submit();
  bool submit_request(RequestFactory& factory, const PreparedRequest& prepared, std::uint64_t item_index);
  void finish_request(const Completion& completion, RequestFactory& factory);

  std::unique_ptr<EventLoop> loop_;
  SessionHandle session_;
  const std::atomic<Index>& verifier_read_index_;
  RequestRing requests_;
  std::vector<std::uint64_t> retry_indexes_;
  std::size_t unfinished_count_ = 0;
  Index highest_index_ = 0;
  Counter funded_count_;
};

}  // namespace flatlog::bench
