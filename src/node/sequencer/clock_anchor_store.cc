#include "node/sequencer/clock_anchor_store.h"

#include <cstdlib>

#include "base/logging.h"

namespace flatlog {
namespace {

// The anchor of a process that was stopped is outdated, so a change is logged only after this many election timeouts.
constexpr int kLogDelayFactor = 3;

}  // namespace

ClockAnchors ClockAnchorStore::recover_anchors() {
  namespace_offset_ns_ = replica_.clock.read_namespace_offset_ns();
  const std::uint64_t legacy_store_count = legacy_record_.load_store_count();
  const NamespaceState legacy_namespace = legacy_namespace_record_.load_state().value_or(NamespaceState{});
  State state = record_.load_state().value_or(State{});
  if (legacy_store_count > state.time_namespace.legacy_store_count) {
    state = {.time_namespace = legacy_namespace};
    // An anchor of a version before 0.3 may belong to any monotonic clock.
    if (legacy_store_count <= legacy_namespace.legacy_store_count)
      state.anchors.latest = legacy_record_.load_state().value_or(ClockAnchor{});
  }
  const Nanoseconds monotonic_ns = replica_.clock.get_monotonic_ns();
  for (ClockAnchor* anchor : {&state.anchors.previous, &state.anchors.latest}) {
    anchor->offset_ns += state.time_namespace.offset_ns - namespace_offset_ns_;
    const bool is_from_other_clock = monotonic_ns + anchor->offset_ns < anchor->origin_time_ns;
    if (anchor->source < ClockSource::kLegacyLeader || is_from_other_clock) *anchor = {};
  }
  // So that a kill leaves no legacy anchor beside the wrong offset.
  if (legacy_store_count > legacy_namespace.legacy_store_count || legacy_namespace.offset_ns != namespace_offset_ns_)
    legacy_record_.store_state({});
  save_anchors(state.anchors);
  return state.anchors;
}

void ClockAnchorStore::save_anchors(const ClockAnchors& anchors) {
  const NamespaceState time_namespace{namespace_offset_ns_, legacy_record_.load_store_count() + 1};
  record_.store_state({anchors, time_namespace});
  legacy_namespace_record_.store_state(time_namespace);
  legacy_record_.store_state(make_legacy_anchor(anchors.latest));
}

void ClockAnchorStore::fill_details(const Raft& raft, StatusDetails& details) {
  if (!raft.get_log_clock().get_anchor().is_known()) {
    details.log_time_ns = details.wall_clock_offset_ns = details.log_time_slowdown_ns = 0;
    return;
  }
  const ClockAnchor anchor = advance_anchor(raft.get_log_clock().get_anchor(), replica_.clock.get_monotonic_ns());
  details.log_time_ns = anchor.origin_time_ns;
  details.wall_clock_offset_ns = clamp_time_ns(replica_.clock.get_wall_ns()) - details.log_time_ns;
  details.log_time_slowdown_ns = anchor.slowdown_ns;

  const Nanoseconds now_ns = raft.get_running_time_ns();
  if (details.has_clock_disagreement() == is_disagreeing_) last_steady_ns_ = now_ns;
  if (now_ns - last_steady_ns_ < kLogDelayFactor * replica_.config.election_timeout_ns) return;
  is_disagreeing_ = !is_disagreeing_;
  if (is_disagreeing_) {
    log_message(LogLevel::kWarning,
                "the wall clock of replica {} is {} s {} log time; correct the clock or, if it is right, run `flatlog "
                "admin adopt-wall-clocks`",
                replica_.id, std::abs(details.wall_clock_offset_ns) / kSecond,
                details.wall_clock_offset_ns > 0 ? "ahead of" : "behind");
  } else {
    log_message(LogLevel::kInfo, "the wall clock of replica {} agrees with log time again", replica_.id);
  }
}

}  // namespace flatlog
