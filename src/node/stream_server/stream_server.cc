#include "node/stream_server/stream_server.h"

#include <algorithm>
#include <array>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <set>

#include "base/logging.h"
#include "node/control/archive_monitor.h"
#include "node/control/node_prober.h"
#include "node/control/removal_monitor.h"
#include "node/control/seal_monitor.h"
#include "node/stream_server/consumer_access.h"
#include "node/stream_server/frame_sender.h"
#include "node/stream_server/offer_sender.h"

namespace flatlog {
namespace {

// A replica's sequencer wakes nobody, so the Tasks poll. These are the intervals between rounds.
constexpr Nanoseconds kDrainingIntervalNs = 100 * kMicrosecond;  // A consumer is emptying its socket.
constexpr Nanoseconds kActiveIntervalNs = 400 * kMicrosecond;    // The commit index moves.
constexpr Nanoseconds kIdleIntervalNs = kMillisecond;            // There are consumers.
constexpr Nanoseconds kUnusedIntervalNs = 5 * kMillisecond;

// A node with a backlog gets up to this many frames after each one of a subscriber.
constexpr std::size_t kNodeFramesPerSubscriberFrame = 8;

// Each node has slots for its stream and a probe, which the other nodes cannot take.
constexpr std::size_t kReservedSlotCount = 2;

// After the loss of a majority, its subscribers move to the survivors, and must not block `backup` and `recover`.
constexpr std::size_t kBackupSlotCount = 8;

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

  // The Task that pops them may be blocked in a disk read, and their slots must not wait for it.
  void remove_closed_consumers() {
    const std::scoped_lock lock(mutex_);
    for (Consumer& consumer : consumers_) consumer.discard_input();
    consumers_.remove_if(std::mem_fn(&Consumer::is_closed));
  }

 private:
  std::mutex mutex_;
  ConsumerList consumers_;
};

struct SharedState {
  ArchiveMonitor archive;
  ConnectionOffers& offers;
  // The reserved slots in use, by configured node. The other members share key 0. The keys are constant.
  std::map<ReplicaId, std::atomic<std::uint64_t>> reserved_counts;
  std::atomic<std::uint64_t> subscriber_count = 0;
  std::atomic<std::uint64_t> node_count = 0;
  std::atomic<std::uint64_t> backup_count = 0;
  std::atomic<std::uint64_t> offer_count = 0;  // The connections that this node has dialed take no slot.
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
      if (outcome == Outcome::kHasBacklog && !consumer->is_node()) serve_node_backlogs(round);
      if (consumer->is_draining(round.now_ns)) interval_ns = std::min(interval_ns, kDrainingIntervalNs);
      if (!consumer->is_finished())
        interval_ns = std::min(interval_ns, is_active ? kActiveIntervalNs : kIdleIntervalNs);
      if (consumer->is_closed()) {
        consumers_.erase(consumer);
      } else if (outcome == Outcome::kNeedsOtherTask) {
        output_queue_.push_consumer(consumers_, consumer);
      }
    }
    if (interval_ns > 0 && !wait_for_draining_node(round, interval_ns)) wait_for_next_round(interval_ns);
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
  // With a sleep instead, a node would get one socket buffer for each timer expiry, which can be less than the load.
  // Returns false, without waiting, if no node is emptying its socket.
  bool wait_for_draining_node(const StreamRound& round, Nanoseconds timeout_ns) {
    const auto node = std::ranges::find_if(
        consumers_, [&](const Consumer& consumer) { return consumer.is_node() && consumer.is_draining(round.now_ns); });
    if (round.is_partitioned || node == consumers_.end()) return false;
    node->wait_writable(timeout_ns);
    return true;
  }

  // Commits may wait for a follower's catch-up, so its share must not depend on the number of subscribers that replay.
  // Its fetcher limits the rate. The next round removes or passes on a node that has become ready for that.
  void serve_node_backlogs(const StreamRound& round) {
    for (Consumer& consumer : consumers_) {
      if (!consumer.is_node()) return;
      for (std::size_t count = 0; count < kNodeFramesPerSubscriberFrame; ++count) {
        if (serve_consumer(round, consumer) != Outcome::kHasBacklog) break;
      }
    }
  }

  StreamRound sample_round() {
    const PublishedState& published = replica_.published;
    StreamRound round{.now_ns = replica_.clock.get_monotonic_ns()};
    // The times are loaded first, so that commit_index is at least as recent as they are.
    const LogFreshness freshness = published.freshness.load();
    const Nanoseconds known_time_ns = std::max(
        {freshness.confirmed_time_ns, freshness.follower_time_ns, replica_.tasks.fetcher.up_to_date_time_ns.load()});
    round.commit_index = published.commit_index.load(std::memory_order_acquire);
    round.term = published.term.load(std::memory_order_acquire);
    // A node that just started is not current, but its consumers do not leave it at once.
    if (!initial_time_ns_) initial_time_ns_ = round.now_ns - StreamTiming(replica_.config).idle_timeout_ns;
    round.staleness_ns =
        std::max<Nanoseconds>(round.now_ns - (known_time_ns != 0 ? known_time_ns : *initial_time_ns_), 0);
    if (known_time_ns == 0) round.staleness_ns |= kAssumedStalenessBits;
    round.heartbeat_state = {freshness.committed_id,
                             known_time_ns != 0 && known_time_ns == freshness.confirmed_time_ns ? 1U : 0U};
    round.notice_version = published.leader_notice.get_version();
    round.notice = published.leader_notice.load();
    round.term_starts = &published.term_starts;
    round.is_leader = round.notice.leader_id == replica_.id;
    round.is_partitioned = published.faults.load().is_partitioned != 0;
    return round;
  }

  ReplicaView replica_;
  FrameSender sender_;
  ConsumerQueue& input_queue_;
  ConsumerQueue& output_queue_;
  ConsumerList consumers_;
  Index commit_index_ = 0;
  std::optional<Nanoseconds> initial_time_ns_;  // From which staleness_ns counts until the node is first up to date.
};

// Accepts connections, serves from the ring, and keeps finished consumers until they close.
class LiveTask final : public ConsumerTask {
 public:
  LiveTask(const ReplicaView& replica, SharedState& shared)
      : ConsumerTask(replica, shared.live_queue, shared.history_queue),
        shared_(shared),
        offer_sender_(replica),
        removal_monitor_(replica),
        seal_monitor_(replica),
        node_prober_(replica, seal_monitor_),
        listener_(replica.network.create_listener(std::array{Channel::kStream})) {}

 private:
  void prepare_round(const StreamRound& round) override {
    const Config& config = get_replica().config;
    // A node holds a stream and a probe, and their predecessors may not have timed out yet.
    const std::size_t max_node_count = 4 * (config.nodes.size() + kMaxMembers);
    while (ConnectionPointer connection = listener_->accept_connection()) {
      const ReplicaId id = connection->get_info().remote_id;
      if (std::atomic<std::uint64_t>* reserved_count = find_reserved_slot(round, id)) {
        get_consumers().emplace_back(std::move(connection), config, *reserved_count, round.now_ns);
        continue;
      }
      std::atomic<std::uint64_t>& count = id != 0 ? shared_.node_count : shared_.subscriber_count;
      const bool is_full = count >= (id != 0 ? max_node_count : config.max_subscribers);
      Consumer& consumer = get_consumers().emplace_back(std::move(connection), config, count, round.now_ns);
      if (is_full) consumer.release_slot();
    }
    offer_connection(round);
    removal_monitor_.poll_requests(round);
    seal_monitor_.poll_requests(round);
    node_prober_.poll_dials(round);
    if (round.now_ns >= queue_check_time_ns_) {
      queue_check_time_ns_ = round.now_ns + config.election_timeout_ns;
      shared_.history_queue.remove_closed_consumers();
    }
    shared_.archive.update_lag(round.now_ns, StreamTiming(config).is_current(round.staleness_ns));
    limit_consumers_without_slot(config.max_subscribers + max_node_count);
  }

  // Returns the counter of the reserved slots of node `id`, or null if it has no free one.
  std::atomic<std::uint64_t>* find_reserved_slot(const StreamRound& round, ReplicaId id) {
    const bool is_configured = id != 0 && shared_.reserved_counts.contains(id);
    if (!is_configured && round.notice.membership.find_member(id) == nullptr) return nullptr;
    std::atomic<std::uint64_t>& count = shared_.reserved_counts.at(is_configured ? id : 0);
    return count < kReservedSlotCount * (is_configured ? 1 : kMaxMembers) ? &count : nullptr;
  }

  bool may_take_backup_slot(const StreamRound& round, const Consumer& consumer) const {
    const bool has_leader =
        round.notice.leader_id != 0 && StreamTiming(get_replica().config).is_current(round.staleness_ns);
    return (consumer.get_request().frame.reserved & kBackupRequestFlag) != 0 && !has_leader &&
           shared_.backup_count < kBackupSlotCount;
  }

  void offer_connection(const StreamRound& round) {
    ConnectionPointer connection = offer_sender_.poll_connection(round, [this](ReplicaId id) {
      return std::ranges::any_of(get_consumers(), [&](const Consumer& consumer) {
        return consumer.get_node_id() == id && consumer.has_open_offer();
      });
    });
    if (!connection) return;
    get_consumers()
        .emplace_back(std::move(connection), get_replica().config, shared_.offer_count, round.now_ns)
        .send_offer(round);
  }

  void accept_offer(const StreamRound& round, Consumer& consumer) {
    if (!consumer.is_node() || consumer.get_node_id() != round.notice.leader_id) {
      return consumer.finish_with_error(round, DisconnectReason::kInvalidRequest);
    }
    // The leader replaces an unused offer after subscriber_timeout_ns.
    shared_.offers.store_connection(consumer.take_connection(),
                                    round.now_ns + get_replica().config.subscriber_timeout_ns);
  }

  void request_state_check(const StreamRound& round, Consumer& consumer) {
    if (!consumer.is_node()) return consumer.finish_with_error(round, DisconnectReason::kInvalidRequest);
    get_replica().tasks.state_check.others.request_check(
        std::min(consumer.get_request().first_index, round.commit_index));
    consumer.send_heartbeat_if_due(round);
    consumer.finish_stream();
  }

  void limit_consumers_without_slot(std::size_t max_count) {
    ConsumerList& consumers = get_consumers();
    if (consumers.size() <= max_count) return;
    const auto lacks_slot = std::not_fn(&Consumer::has_slot);
    for (std::size_t count = std::ranges::count_if(consumers, lacks_slot); count > max_count; --count) {
      consumers.erase(std::ranges::find_if(consumers, lacks_slot));
    }
  }

  // A consumer waits for a slot only if this node may have what it requests. No disk is read.
  void refuse_request(const StreamRound& round, Consumer& consumer) {
    const ReplicaView& replica = get_replica();
    const Index requested_index = consumer.get_request().first_index;
    const Index first_index =
        std::min(replica.storage.get_statistics().first_retained_index.load(), replica.ring.get_first_index());
    if (consumer.is_subscription() && requested_index < first_index) {
      return consumer.finish_with_error(round, DisconnectReason::kNotRetained, first_index);
    }
    const SnapshotStore& store = replica.storage.get_snapshot_store();
    const auto is_requested = [&](const SnapshotInfo& info) {
      return info.last_id.index >= requested_index && info.last_id.index <= consumer.get_request().last_index;
    };
    // In this order, a snapshot that becomes the previous one between the calls is not missed.
    const bool lacks_snapshot = consumer.is_snapshot_download() && !replica.storage.is_read_only() &&
                                !is_requested(store.get_newest_info()) && !is_requested(store.get_previous_info());
    consumer.finish_with_error(round,
                               lacks_snapshot ? DisconnectReason::kNoSnapshot : DisconnectReason::kTooManySubscribers);
  }

  void refuse_unsupported_node(const StreamRound& round, Consumer& consumer) {
    if (refused_node_ids_.insert(consumer.get_node_id()).second) {
      log_message(LogLevel::kError,
                  "node {} refuses node {}, which runs a version before 0.3.0; upgrade every node to 0.3.0 before this "
                  "version",
                  get_replica().id, consumer.get_node_id());
    }
    consumer.finish_with_error(round, DisconnectReason::kInvalidRequest);
  }

  Outcome serve_consumer(const StreamRound& round, Consumer& consumer) override {
    if (!consumer.poll_connection(round)) return Outcome::kWaiting;
    // From 0.3.0 on, a node sets includes_notices in each request other than an offer.
    if (consumer.is_node() && !consumer.is_offer() && consumer.get_request().includes_notices == 0) {
      refuse_unsupported_node(round, consumer);
      return Outcome::kWaiting;
    }
    if (!consumer.has_slot() && may_take_backup_slot(round, consumer)) consumer.take_slot(shared_.backup_count);
    if (!consumer.has_slot() && !consumer.reports_archive()) {
      refuse_request(round, consumer);
      return Outcome::kWaiting;
    }
    if (!check_access(get_replica(), round, consumer)) return Outcome::kWaiting;
    if (consumer.is_snapshot_download() || consumer.is_salvage()) return Outcome::kNeedsOtherTask;
    if (removal_monitor_.try_answer_request(round, consumer) || seal_monitor_.try_answer_request(round, consumer) ||
        node_prober_.try_answer_request(round, consumer)) {
      return Outcome::kWaiting;
    }
    if (consumer.is_offer()) {
      accept_offer(round, consumer);
      return Outcome::kWaiting;
    }
    if (consumer.reports_archive()) {
      shared_.archive.record_report(consumer.get_request(), round.commit_index, round.now_ns);
      consumer.send_heartbeat_if_due(round);
      consumer.finish_stream();
      return Outcome::kWaiting;
    }
    if (StreamFrameType{consumer.get_request().frame.type} == StreamFrameType::kRequestStateCheck) {
      request_state_check(round, consumer);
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
    get_replica().clock.sleep_until_notified(get_replica().tasks.commit_signal, interval_ns);
  }

  SharedState& shared_;
  OfferSender offer_sender_;
  RemovalMonitor removal_monitor_;
  SealMonitor seal_monitor_;
  NodeProber node_prober_;
  Nanoseconds queue_check_time_ns_ = 0;
  std::set<ReplicaId> refused_node_ids_;
  std::unique_ptr<Listener> listener_;
};

// Serves snapshots, and entries until the consumer is far from being evicted from the ring again.
class HistoryTask final : public ConsumerTask {
 public:
  HistoryTask(const ReplicaView& replica, SharedState& shared)
      : ConsumerTask(replica, shared.history_queue, shared.live_queue), archive_(shared.archive) {}

 private:
  void prepare_round(const StreamRound& round) override { archive_.save_report(round.now_ns); }

  Outcome serve_consumer(const StreamRound& round, Consumer& consumer) override {
    if (!consumer.poll_connection(round)) return consumer.is_finished() ? Outcome::kNeedsOtherTask : Outcome::kWaiting;
    if (consumer.is_snapshot_download()) {
      return get_sender().send_from_snapshot(round, consumer) ? Outcome::kHasBacklog : Outcome::kWaiting;
    }
    if (consumer.is_salvage()) {
      get_sender().send_salvaged_entries(round, consumer);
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

  ArchiveMonitor& archive_;
};

}  // namespace

struct StreamServer::Parts {
  Parts(const ReplicaView& replica, ConnectionOffers& offers)
      : shared{ArchiveMonitor(replica), offers}, live_task(replica, shared), history_task(replica, shared) {
    shared.reserved_counts.try_emplace(0);
    for (const NodeConfig& node : replica.config.nodes) shared.reserved_counts.try_emplace(node.id);
  }

  SharedState shared;
  LiveTask live_task;
  HistoryTask history_task;
};

StreamServer::StreamServer(const ReplicaView& replica, ConnectionOffers& offers)
    : parts_(std::make_unique<Parts>(replica, offers)) {}

StreamServer::~StreamServer() = default;

std::vector<std::pair<std::string, Task*>> StreamServer::get_tasks() {
  return {{"stream-live", &parts_->live_task}, {"stream-history", &parts_->history_task}};
}

std::uint64_t StreamServer::get_subscriber_count() const {
  const SharedState& shared = parts_->shared;
  std::uint64_t count = shared.subscriber_count + shared.node_count + shared.backup_count;
  for (const auto& [id, reserved_count] : shared.reserved_counts) count += reserved_count;
  return count;
}

void StreamServer::fill_details(StatusDetails& details, Nanoseconds now_ns) const {
  parts_->shared.archive.fill_details(details, now_ns);
}

}  // namespace flatlog
