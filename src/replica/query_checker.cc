#include "replica/query_checker.h"

#include <algorithm>

namespace flatlog {
namespace {

// The timeout of a check doubles with each restart, from one election timeout up to this many.
constexpr int kMaxTimeoutFactor = 16;

}  // namespace

// The additional element keeps a removed check intact while it is restarted.
QueryChecker::QueryChecker(const Raft& raft, RaftHost& host, const ReplicatedState& state, Arena& arena)
    : raft_(raft), host_(host), state_(state) {
  if (raft.get_options().is_embedded) checks_ = arena.allocate_array<Check>(kMaxCheckCount + 1);
}

QueryChecker::Check& QueryChecker::push_check(Bytes query, Index index) {
  Check& check = get_check(next_id_);
  check.leader_id = 0;
  check.query_id = next_id_++;
  check.index = index;
  check.query_size_bytes = query.size();
  copy_bytes(check.query, query);
  query_bytes_ += query.size();
  return check;
}

const QueryChecker::Check& QueryChecker::pop_check() {
  const Check& check = get_check(first_id_++);
  next_execution_id_ = std::max(next_execution_id_, first_id_);
  query_bytes_ -= check.query_size_bytes;
  return check;
}

std::optional<Requester> QueryChecker::abort_check() {
  while (first_id_ != next_id_) {
    if (const Check& check = pop_check(); check.leader_id == 0) return check.requester;
  }
  return std::nullopt;
}

// The request precedes the announcement of any later commit, so a follower has not applied beyond `commit_index`.
void QueryChecker::start_check(const Requester& requester, Bytes query, Index commit_index) {
  Check& check = push_check(query, commit_index);
  check.requester = requester;
  check.start_ns = raft_.get_running_time_ns();
  check.timeout_ns = raft_.get_options().election_timeout_ns;
  check.results = {};
  std::array<std::byte, sizeof(QueryRequest) + kMaxCommandBytes> buffer;
  const MutableBytes frame = MutableBytes(buffer).first(sizeof(QueryRequest) + query.size());
  store_struct(frame, QueryRequest{raft_.make_header(PeerMessageType::kQueryRequest, frame.size()), check.query_id,
                                   commit_index});
  copy_bytes(frame.subspan(sizeof(QueryRequest)), query);
  const PeerTable& peers = raft_.get_peers();
  for (const Peer* peer : peers.get_voters()) {
    const Progress& progress = raft_.get_replicator().get_progress(*peer);
    if (progress.reports_results && !progress.is_fetching) host_.send_frame(*peer, frame);
  }
  execute_queries();
}

void QueryChecker::handle_frame(const Peer& peer, Bytes frame) {
  if (checks_.empty()) return;
  if (is_response(load_struct<FrameHeader>(frame).type)) {
    const auto response = load_struct<QueryResponse>(frame);
    if (response.query_id < first_id_ || response.query_id >= next_id_) return;
    Check& check = get_check(response.query_id);
    // An earlier process used the same ids, but only at lower indexes.
    if (response.result.applied.index == check.index && response.result.size_bytes <= kMaxResultBytes)
      check.results[raft_.get_peers().get_slot_index(peer)] = response.result;
    return;
  }
  const auto request = load_struct<QueryRequest>(frame);
  const Bytes query = frame.subspan(sizeof(request));
  // A replica that has stopped leading in this cycle has yet to abort its own checks.
  const bool has_own_checks = first_id_ != next_id_ && get_check(first_id_).leader_id == 0;
  if (peer.id != raft_.get_leader_id() || query.size() > kMaxCommandBytes || has_own_checks) return;
  // The leader has the same limit, so it has finished the oldest one.
  if (next_id_ - first_id_ == kMaxCheckCount) pop_check();
  Check& check = push_check(query, request.index);
  check.leader_id = peer.id;
  check.query_id = request.query_id;
}

void QueryChecker::execute_queries() {
  const ResultProbe applied = state_.get_applied_results();
  for (; next_execution_id_ != next_id_; ++next_execution_id_) {
    Check& check = get_check(next_execution_id_);
    if (check.index > applied.index) return;
    if (check.index < applied.index) continue;
    QueryResult result{.applied = applied};
    result.size_bytes = state_.get_state_machine().execute_query(check.get_query(), result.payload);
    CHECK(result.size_bytes <= kMaxResultBytes);
    std::ranges::fill(std::span(result.payload).subspan(result.size_bytes), std::byte{0});
    if (check.leader_id == 0) {
      check.results[local_slot_index_] = result;
    } else if (const Peer* leader = raft_.get_peers().find_peer(check.leader_id);
               leader != nullptr && leader->id == raft_.get_leader_id()) {
      const QueryResponse response{raft_.make_header(PeerMessageType::kQueryResponse, sizeof(QueryResponse)),
                                   check.query_id, result};
      host_.send_frame(*leader, view_bytes(response));
    }
  }
}

template <typename Predicate>
std::size_t QueryChecker::count_votes(const Check& check, Predicate predicate) const {
  const PeerTable& peers = raft_.get_peers();
  return peers.count_voters([&](const Peer& peer) {
    return peer.header.result_state != ResultState::kDiverged &&
           predicate(peer, check.results[peers.get_slot_index(peer)]);
  });
}

// A voter with another result checksum has another state, and the result checks decide which state is right.
std::optional<QueryResult> QueryChecker::find_majority_result(const Check& check, std::size_t quorum_size) const {
  const QueryResult& own = check.results[local_slot_index_];
  for (const QueryResult& candidate : check.results) {
    const auto has_candidate = [&](const Peer& peer, const QueryResult& result) {
      const bool lacks_query_checks = peer.header.incarnation_id != 0 && peer.header.feature_level < 2;
      return (lacks_query_checks ? own : result) == candidate;
    };
    if (candidate.applied == own.applied && count_votes(check, has_candidate) >= quorum_size) return candidate;
  }
  return std::nullopt;
}

std::optional<QueryChecker::Outcome> QueryChecker::finish_check(Index commit_index) {
  const Nanoseconds now_ns = raft_.get_running_time_ns();
  const Nanoseconds election_timeout_ns = raft_.get_options().election_timeout_ns;
  while (first_id_ != next_execution_id_) {
    const Check& check = get_check(first_id_);
    const QueryResult& own = check.results[local_slot_index_];
    const std::size_t voter_count = count_votes(check, [](const Peer&, const QueryResult&) { return true; });
    const std::size_t quorum_size = (voter_count / 2) + 1;
    if (const auto result = find_majority_result(check, quorum_size)) return Outcome{pop_check().requester, result};

    const auto has_responded = [&](const Peer&, const QueryResult& result) { return result.applied == own.applied; };
    const auto has_own_result = [&](const Peer&, const QueryResult& result) { return result == own; };
    const std::size_t response_count = count_votes(check, has_responded);
    const bool has_timed_out = now_ns - check.start_ns >= check.timeout_ns;
    if (response_count > count_votes(check, has_own_result) && (has_timed_out || response_count == voter_count))
      return Outcome{pop_check().requester, std::nullopt};

    // A restart at a later index would only delay the result of a voter that is still applying earlier entries.
    const auto has_reached_index = [&](const Peer& peer, const QueryResult& result) {
      const Progress& progress = raft_.get_replicator().get_progress(peer);
      return result.applied.index != 0 ||
             (progress.applied.index >= check.index && now_ns - progress.last_response_ns < election_timeout_ns);
    };
    if (!has_timed_out || count_votes(check, has_reached_index) < quorum_size) break;
    pop_check();
    start_check(check.requester, check.get_query(), commit_index);
    get_check(next_id_ - 1).timeout_ns = std::min(2 * check.timeout_ns, kMaxTimeoutFactor * election_timeout_ns);
  }
  return std::nullopt;
}

}  // namespace flatlog
