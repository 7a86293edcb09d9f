#include "node/sequencer/clock_keeper.h"

#include <cstdlib>

#include "base/logging.h"

namespace flatlog {
namespace {

// The anchor of a process that was stopped is outdated, so a change is logged only after this many election timeouts.
constexpr int kLogDelayFactor = 3;

}  // namespace

ClockAnchor ClockKeeper::recover_anchor() {
  std::optional<ClockAnchor> anchor = record_.load_state();
  namespace_offset_ns_ = replica_.clock.read_namespace_offset_ns();
  const NamespaceState previous = namespace_record_.load_state().value_or(NamespaceState{});
  const bool is_namespace_known = anchor && record_.load_store_count() <= previous.anchor_store_count;
  if (is_namespace_known) anchor->offset_ns += previous.offset_ns - namespace_offset_ns_;
  if (!anchor) {
    // Only flatlog 0.1 leaves a marker without an anchor.
    anchor = {.source = Marker(page_).load_state() ? ClockSource::kWallClocks : ClockSource::kNone};
  } else if (anchor->source == ClockSource::kLeader) {
    const Nanoseconds log_time_ns = replica_.clock.get_monotonic_ns() + anchor->offset_ns;
    // Version 0.2 stores no namespace offset, so only the wall clock tells a higher offset from elapsed time.
    const Nanoseconds tolerance_ns = anchor->slowdown_ns + (namespace_offset_ns_ > 0 ? 0 : kMaxWallClockOffsetNs);
    const bool is_ahead =
        !is_namespace_known && namespace_offset_ns_ != 0 && log_time_ns - tolerance_ns > replica_.clock.get_wall_ns();
    if (is_ahead || log_time_ns < anchor->origin_time_ns) anchor = ClockAnchor{};  // Of another monotonic clock.
  }
  // So that a kill leaves no anchor beside the wrong offset.
  if (!is_namespace_known || previous.offset_ns != namespace_offset_ns_) record_.store_state({});
  save_anchor(*anchor);
  return *anchor;
}

void ClockKeeper::save_anchor(const ClockAnchor& anchor) {
  namespace_record_.store_state({namespace_offset_ns_, record_.load_store_count() + 1});
  record_.store_state(anchor);
}

void ClockKeeper::fill_details(const Raft& raft, StatusDetails& details) {
  const LogClock& clock = raft.get_log_clock();
  if (!clock.is_known()) {
    details.log_time_ns = details.wall_clock_offset_ns = details.log_time_slowdown_ns = 0;
    return;
  }
  details.log_time_ns = clock.get_log_time_ns(replica_.clock.get_monotonic_ns());
  details.wall_clock_offset_ns = clamp_time_ns(replica_.clock.get_wall_ns()) - details.log_time_ns;
  details.log_time_slowdown_ns = clock.get_anchor().slowdown_ns;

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
