#include "simulation/simulated_client.h"

#include "client/datagram_endpoint.h"
#include "stream/entry_stream.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kPollDelayNs = 10 * kMicrosecond;

}  // namespace

SimulatedClient::SimulatedClient(HostId host_id, const Config& config, SimulatedNetwork& network, History& history,
                                 const SimulatedClientOptions& options)
    : host_id_(host_id),
      config_(config),
      options_(options),
      scheduler_(network.get_scheduler()),
      history_(history),
      clock_(scheduler_),
      poll_timer_(scheduler_, [this] { poll_loop(); }),
      endpoint_(network, {.host_id = host_id}),
      loop_(create_event_loop(config_, endpoint_, clock_,
                              {.max_requests = 256,
                               .payload_pool_bytes = 128 * kKibibyte,
                               .uses_standby_connections = options.uses_standby_connections,
                               .retransmission_timeout_ns = 4 * config.election_timeout_ns,
                               .shares_datagrams = options.shares_datagrams,
                               .paces_requests = options.paces_requests},
                              options.channel_number_limit)) {
  for (std::size_t index = 0; index < options.session_count; ++index) sessions_.push_back(open_session());
  endpoint_.set_activity_callback([this] { request_poll(); });
  endpoint_.set_datagram_observer(std::bind_front(&SimulatedClient::record_datagram, this));
  request_poll();
}

CommandId SimulatedClient::submit_command(std::size_t size_bytes, SendMode mode) {
  const CommandId id = history_.create_command(size_bytes);
  Session& session = draw_session();
  const SubmitResult result = loop_->submit_command(
      session.handle, history_.get_payload(id),
      {.token = id, .timeout_ns = options_.request_timeout_ns, .defers_send = mode == SendMode::kDeferred});
  if (result.is_accepted()) {
    session.last_sequence = result.sequence;
    ++unfinished_count_;
  } else {
    history_.record_outcome(id, result.status, 0, {});
  }
  return id;
}

void SimulatedClient::submit_query() {
  const QueryId id = queries_.size();
  queries_.push_back({.observed_count_at_start = history_.get_observed_count()});
  const SubmitResult result = loop_->submit_query(draw_session().handle, view_bytes(id),
                                                  {.token = id, .timeout_ns = options_.request_timeout_ns});
  if (result.is_accepted()) ++unfinished_count_;
}

void SimulatedClient::duplicate_command() {
  const Session& session = draw_session();
  if (session.last_sequence != 0) loop_->duplicate_command(session.handle, session.last_sequence);
}

void SimulatedClient::reconnect_session() { loop_->reconnect_session(draw_session().handle); }

void SimulatedClient::replace_session() {
  Session& session = draw_session();
  loop_->close_session(session.handle);
  session = open_session();
}

void SimulatedClient::pause_process(Nanoseconds duration_ns) {
  pause_end_ns_ = scheduler_.get_now_ns() + duration_ns;
  poll_timer_.schedule_at(pause_end_ns_);
}

SimulatedClient::Session& SimulatedClient::draw_session() {
  request_poll();
  return sessions_[scheduler_.get_random()() % sessions_.size()];
}

SimulatedClient::Session SimulatedClient::open_session() {
  return {loop_->open_session({.window_size = options_.window_size})};
}

void SimulatedClient::request_poll() {
  poll_timer_.schedule_no_later_than(std::max(scheduler_.get_now_ns() + kPollDelayNs, pause_end_ns_));
}

void SimulatedClient::poll_loop() {
  const std::span<const Completion> completions = loop_->poll(0);
  for (const Completion& completion : completions) record_completion(completion);
  if (!completions.empty()) request_poll();
  poll_timer_.schedule_no_later_than(scheduler_.get_now_ns() +
                                     std::clamp(loop_->get_wait_timeout_ns(), kPollDelayNs, kSecond));
}

// The simulated cipher does not encrypt.
void SimulatedClient::record_datagram(std::size_t socket_index, Bytes datagram) {
  const bool is_retransmission = socket_index == static_cast<std::size_t>(DatagramEndpoint::Socket::kRetransmission);
  BundleBuffer buffer;
  copy_bytes(buffer, datagram);
  visit_packets({MutableBytes(buffer).first(datagram.size())}, [&](const Datagram& packet) {
    Bytes body = get_packet_body(packet.bytes);
    for (Bytes frame; !(frame = take_packet_frame(body, sizeof(RequestHeader), kMaxRequestBytes)).empty();) {
      history_.record_datagram_request(frame.subspan(sizeof(RequestHeader)), is_retransmission);
    }
  });
}

void SimulatedClient::record_completion(const Completion& completion) {
  --unfinished_count_;
  require_property(!completion.has_conflicting_reply, "wrong result: two replies differ for sequence={}",
                   completion.sequence);
  require_property(completion.status != Status::kInvalidRequest, "valid request refused: reason={}",
                   get_name(completion.reason));
  if (!completion.is_query) {
    history_.record_outcome(completion.token, completion.status, completion.index, completion.get_result());
    history_.check_send_order(completion.token, completion.attempt_count);
    return;
  }
  query_attempt_count_ += completion.attempt_count;
  const Query& query = queries_.at(completion.token);
  if (completion.status == Status::kOk) history_.record_read(query.observed_count_at_start, completion.get_result());
}

SimulatedSubscriber::SimulatedSubscriber(HostId host_id, const Config& config, SimulatedNetwork& network,
                                         History& history)
    : config_(config),
      history_(history),
      clock_(network.get_scheduler()),
      endpoint_(network, {.host_id = host_id}),
      fiber_(network.get_scheduler(), [this, seed = network.get_scheduler().get_random()()] { read_log(seed); }) {}

void SimulatedSubscriber::read_log(std::uint64_t random_seed) {
  EntryStream stream(config_, endpoint_, clock_,
                     {.sources = get_subscriber_sources(config_, 0, random_seed),
                      .max_batch_bytes = config_.transfer_size_bytes,
                      .unavailable_timeout_ns = 1000 * kSecond});
  for (;;) {
    try {
      Bytes entries = stream.read_entries(kSecond).entries;
      while (const std::optional<Entry> entry = take_entry(entries)) {
        history_.record_subscribed_entry(next_index_++, *entry);
      }
    } catch (const IndexNotRetained& error) {
      next_index_ = error.get_first_available_index();
      stream.seek_to_index(next_index_);
    }
  }
}

}  // namespace flatlog
