#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <stop_token>
#include <vector>

#include "base/arena.h"
#include "base/counter.h"
#include "bench/arrival_schedule.h"
#include "bench/request_batch.h"
#include "bench/request_factory.h"
#include "bench/request_ring.h"
#include "bench/thread_usage.h"
#include "flatlog/client.h"

namespace flatlog::bench {

// What all generator threads share. It outlives them.
struct GeneratorContext {
  const Workload& workload;
  RunIdentity identity;
  Client& client;
  bool is_spinning = false;
  bool uses_standby_connections = true;
  const std::atomic<Index>& verifier_read_index;  // Funding does not run far ahead of it.
  std::atomic<Nanoseconds> warmup_start_ns = 0;   // 0 until all generators are ready.
};

enum class GeneratorStage : std::uint8_t { kFunding, kConnecting, kReady, kFinished };

// One thread's share of the load. From the start of warmup it does not allocate, lock or touch new pages.
class Generator {
 public:
  Generator(const GeneratorContext& context, ThreadPlan plan);

  // Funds its share of the accounts, opens its sessions, waits for warmup_start_ns, sends each request when it
  // is due, and closes its sessions after the last reply. Throws Error if funding or connecting fails.
  void run_load(const std::stop_token& stop);

  // ---- Any thread ----
  [[nodiscard]] GeneratorStage get_stage() const { return stage_.load(); }
  [[nodiscard]] std::uint64_t get_funded_count() const { return funded_count_.get(); }
  // From the end of warmup to the last reply. Precondition: the stage is kFinished.
  [[nodiscard]] const ThreadUsage& get_usage() const { return usage_; }
  [[nodiscard]] RequestRing& get_requests() { return requests_; }

 private:
  enum class SendMode : std::uint8_t { kImmediate, kDeferred };

  void fund_accounts(const std::stop_token& stop);
  void handle_deposit(const Completion& completion, std::vector<std::uint64_t>& retry_indexes);
  void open_sessions(const std::stop_token& stop);
  void send_scheduled_requests(const std::stop_token& stop);
  void send_and_receive();
  BatchedRequest add_next_request();
  const PreparedRequest& make_request(const BatchedRequest& request, Nanoseconds now_ns);
  void prepare_request(Nanoseconds now_ns);
  [[nodiscard]] Nanoseconds get_next_due_time_ns() const;
  std::size_t send_due_requests(Nanoseconds now_ns);
  void reconnect_session_if_due(Nanoseconds now_ns);
  void receive_replies(std::size_t sent_count, Nanoseconds timeout_ns);
  void describe_request(std::uint64_t number, const PreparedRequest& prepared, std::size_t session_index);
  bool submit_request(std::uint64_t number, const PreparedRequest& prepared, SessionHandle session, SendMode mode);
  void finish_request(const Completion& completion, Nanoseconds now_ns);

  const GeneratorContext& context_;
  ThreadPlan plan_;
  Arena arena_;
  RequestRing requests_;
  RequestBatch batch_;
  RequestFactory factory_;
  ArrivalSchedule schedule_;
  FastRandom random_;
  std::unique_ptr<EventLoop> loop_;
  std::vector<SessionHandle> sessions_;

  Nanoseconds warmup_start_ns_ = 0;
  std::optional<DueRequest> next_due_;         // Empty after the last request was sent.
  const PreparedRequest* prepared_ = nullptr;  // For next_due_; null while the ring is full.
  BatchedRequest prepared_request_;
  std::size_t unfinished_count_ = 0;
  Index highest_index_ = 0;
  Nanoseconds next_reconnect_ns_ = 0;
  // By the low 16 bits of a session's index: its first reply since it last reconnected, or kEndOfTime before that.
  std::vector<Nanoseconds> reconnection_end_times_ns_ = std::vector<Nanoseconds>(std::size_t{UINT16_MAX} + 1);
  ThreadUsage usage_;

  std::atomic<GeneratorStage> stage_ = GeneratorStage::kFunding;
  Counter funded_count_;
};

}  // namespace flatlog::bench
