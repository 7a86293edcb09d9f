#include "replica/stream_server.h"

#include <algorithm>
#include <array>
#include <list>
#include <mutex>

#include "replica/archive_monitor.h"
#include "replica/frame_sender.h"

namespace flatlog {
namespace {

// A replica's sequencer wakes nobody, so the Tasks poll. These are the intervals between rounds.
constexpr Nanoseconds kDrainingIntervalNs = 100 * kMicrosecond;  // A consumer is emptying its socket.
constexpr Nanoseconds kActiveIntervalNs = 400 * kMicrosecond;    // The commit index moves.
constexpr Nanoseconds kIdleIntervalNs = kMillisecond;            // There are consumers.
constexpr Nanoseconds kUnusedIntervalNs = 5 * kMillisecond;

using ConsumerList = std::list<Consumer>;

// Passes consumers from one Task to the other.
class ConsumerQueue {
 public:
  void push_consumer(ConsumerList& source, ConsumerList::iterator consumer) {
    const std::scoped_lock lock(mutex_);
    consumers_.splice(consumers_.end(), source, consumer);
  }

  void pop_consumers(ConsumerList& destination) {
    const std::scoped_lock lock(mutex_);
    destination.splice(destination.end(), consumers_);
  }

 private:
  std::mutex mutex_;
  ConsumerList consumers_;
};

struct SharedState {
  ArchiveMonitor archive;
  std::atomic<std::uint64_t> subscriber_count = 0;
  std::atomic<std::uint64_t> node_count = 0;
  ConsumerQueue live_queue;
  ConsumerQueue history_queue;
};

// Offers each of its consumers one frame in each round, and sleeps unless one of them has a backlog.
class ConsumerTask : public Task {
 public:
  void run_step() final {
    const StreamRound round = sample_round();
    const std::size_t previous_count = consumers_.size();
    input_queue_.pop_consumers(consumers_);
    prepare_round(round);
    // Nodes go first, since their own consumers wait for them.
    if (consumers_.size() > previous_count) {
      consumers_.sort([](const Consumer& left, const Consumer& right) { return left.is_node() && !right.is_node(); });
    }
    Nanoseconds interval_ns = kUnusedIntervalNs;
    const bool is_active = round.commit_index != std::exchange(commit_index_, round.commit_index);
    for (auto next = consumers_.begin(); next != consumers_.end();) {
      const auto consumer = next++;
      const Outcome outcome = serve_consumer(round, *consumer);
      if (outcome == Outcome::kHasBacklog) interval_ns = 0;
      if (consumer->is_draining(round.now_ns)) interval_ns = std::min(interval_ns, kDrainingIntervalNs);
      if (!consumer->is_finished())
        interval_ns = std::min(interval_ns, is_active ? kActiveIntervalNs : kIdleIntervalNs);
      if (consumer->is_closed()) {
        consumers_.erase(consumer);
      } else if (outcome == Outcome::kNeedsOtherTask) {
        output_queue_.push_consumer(consumers_, consumer);
      }
    }
    if (interval_ns > 0) wait_for_next_round(interval_ns);
  }

 protected:
  enum class Outcome : std::uint8_t { kWaiting, kHasBacklog, kNeedsOtherTask };

  ConsumerTask(const ReplicaView& replica, ConsumerQueue& input_queue, ConsumerQueue& output_queue)
      : replica_(replica), sender_(replica), input_queue_(input_queue), output_queue_(output_queue) {}

  virtual void prepare_round(const StreamRound& /*round*/) {}
  virtual Outcome serve_consumer(const StreamRound& round, Consumer& consumer) = 0;
  virtual void wait_for_next_round(Nanoseconds interval_ns) { replica_.clock.sleep_for(interval_ns); }

  [[nodiscard]] const ReplicaView& get_replica() const { return replica_; }
  FrameSender& get_sender() { return sender_; }
  ConsumerList& get_consumers() { return consumers_; }

 private:
  StreamRound sample_round() {
    const PublishedState& published = replica_.published;
    StreamRound round{.now_ns = replica_.clock.get_monotonic_ns()};
    round.commit_index = published.commit_index.load(std::memory_order_acquire);
    round.term = published.term.load(std::memory_order_acquire);
    // A node that just started is neither left at once by its consumers, nor preferred by a probe.
    if (!leader_time_ns_) leader_time_ns_ = round.now_ns - StreamTiming(replica_.config).silence_timeout_ns;
    const ReplicaId leader_id = published.leader_notice.load().leader_id;
    if (leader_id != 0 && !published.is_fetching.load(std::memory_order_relaxed)) leader_time_ns_ = round.now_ns;
    const Nanoseconds fetch_time_ns = published.up_to_date_time_ns.load(std::memory_order_relaxed);
    round.staleness_ns = std::max<Nanoseconds>(round.now_ns - std::max(*leader_time_ns_, fetch_time_ns), 0);
    round.is_leader = leader_id == replica_.id;
    round.is_partitioned = published.faults.load().is_partitioned != 0;
    return round;
  }

  ReplicaView replica_;
  FrameSender sender_;
  ConsumerQueue& input_queue_;
  ConsumerQueue& output_queue_;
  ConsumerList consumers_;
  Index commit_index_ = 0;
  std::optional<Nanoseconds> leader_time_ns_;  // When the replica last led, or followed a leader without fetching.
};

// Accepts connections, serves from the ring, and keeps finished consumers until they close.
class LiveTask final : public ConsumerTask {
 public:
  LiveTask(const ReplicaView& replica, SharedState& shared)
      : ConsumerTask(replica, shared.live_queue, shared.history_queue),
        shared_(shared),
        listener_(replica.network.create_listener(std::array{Channel::kStream})) {}

 private:
  void prepare_round(const StreamRound& round) override {
    const Config& config = get_replica().config;
    // A node holds a stream and a probe, and their predecessors may not have timed out yet.
    const std::size_t max_node_count = 4 * (config.nodes.size() + kMaxMembers);
    while (ConnectionPointer connection = listener_->accept_connection()) {
      const bool is_node = connection->get_info().remote_id != 0;
      std::atomic<std::uint64_t>& count = is_node ? shared_.node_count : shared_.subscriber_count;
      const bool is_full = count >= (is_node ? max_node_count : config.max_subscribers);
      Consumer& consumer = get_consumers().emplace_back(std::move(connection), config, count, round.now_ns);
      if (is_full) consumer.finish_with_error(round, DisconnectReason::kTooManySubscribers);
    }
    shared_.archive.update_lag(round.now_ns);
    limit_finished_consumers(config.max_subscribers + max_node_count);
  }

  void limit_finished_consumers(std::size_t max_count) {
    ConsumerList& consumers = get_consumers();
    if (consumers.size() <= max_count) return;
    for (std::size_t count = std::ranges::count_if(consumers, &Consumer::is_finished); count > max_count; --count) {
      consumers.erase(std::ranges::find_if(consumers, &Consumer::is_finished));
    }
  }

  Outcome serve_consumer(const StreamRound& round, Consumer& consumer) override {
    if (!consumer.poll_connection(round)) return Outcome::kWaiting;
    if (consumer.is_snapshot_download()) return Outcome::kNeedsOtherTask;
    if (consumer.reports_archive()) {
      shared_.archive.record_report(consumer.get_request(), round.commit_index, round.now_ns);
      consumer.send_heartbeat_if_due(round);
      consumer.finish_stream();
      return Outcome::kWaiting;
    }
    if (consumer.reads_uncommitted_entries()) {
      get_sender().send_uncommitted_entries(round, consumer);
      return Outcome::kHasBacklog;
    }
    const FrameSender::RingResult result = get_sender().send_from_ring(round, consumer);
    if (result == FrameSender::RingResult::kEvicted) return Outcome::kNeedsOtherTask;
    if (result == FrameSender::RingResult::kNothingToSend) {
      consumer.send_heartbeat_if_due(round);
      return Outcome::kWaiting;
    }
    return consumer.get_cursor().next_index <= round.commit_index ? Outcome::kHasBacklog : Outcome::kWaiting;
  }

  void wait_for_next_round(Nanoseconds interval_ns) override {
    get_replica().clock.sleep_until_notified(get_replica().published.commit_signal, interval_ns);
  }

  SharedState& shared_;
  std::unique_ptr<Listener> listener_;
};

// Serves snapshots, and entries until the consumer is far from being evicted from the ring again.
class HistoryTask final : public ConsumerTask {
 public:
  HistoryTask(const ReplicaView& replica, SharedState& shared)
      : ConsumerTask(replica, shared.history_queue, shared.live_queue) {}

 private:
  Outcome serve_consumer(const StreamRound& round, Consumer& consumer) override {
    if (!consumer.poll_connection(round)) return consumer.is_finished() ? Outcome::kNeedsOtherTask : Outcome::kWaiting;
    if (consumer.is_snapshot_download()) {
      get_sender().send_from_snapshot(round, consumer);
      return Outcome::kHasBacklog;
    }
    ConsumerCursor& cursor = consumer.get_cursor();
    if (cursor.log_entries.empty()) {
      const Index ring_index = get_replica().ring.get_first_index();
      const bool is_in_newer_half = cursor.next_index >= std::max(ring_index, (ring_index + round.commit_index) / 2);
      const auto result =
          is_in_newer_half ? FrameSender::RingResult::kNothingToSend : get_sender().send_from_ring(round, consumer);
      if (result == FrameSender::RingResult::kSent) return Outcome::kHasBacklog;
      if (result == FrameSender::RingResult::kNothingToSend) {
        cursor.log_reader.reset();
        return Outcome::kNeedsOtherTask;
      }
    }
    get_sender().send_from_log(round, consumer);
    return Outcome::kHasBacklog;
  }
};

}  // namespace

struct StreamServer::Parts {
  explicit Parts(const ReplicaView& replica)
      : shared{ArchiveMonitor(replica)}, live_task(replica, shared), history_task(replica, shared) {}

  SharedState shared;
  LiveTask live_task;
  HistoryTask history_task;
};

StreamServer::StreamServer(const ReplicaView& replica) : parts_(std::make_unique<Parts>(replica)) {}

StreamServer::~StreamServer() = default;

std::vector<std::pair<std::string, Task*>> StreamServer::get_tasks() {
  return {{"stream-live", &parts_->live_task}, {"stream-history", &parts_->history_task}};
}

std::uint64_t StreamServer::get_subscriber_count() const {
  return parts_->shared.subscriber_count + parts_->shared.node_count;
}

void StreamServer::fill_details(StatusDetails& details, Nanoseconds now_ns) const {
  parts_->shared.archive.fill_details(details, now_ns);
}

}  // namespace flatlog
