// What followers tell the leader about their state machines, and the version that the leader derives from it.
#include "protocol/state_machine_id.h"
#include "raft/raft.h"

namespace flatlog {
namespace {

// A member reports once per election timeout.
constexpr int kReportLifetimeFactor = 3;

}  // namespace

void Raft::set_result_state(ResultState state) {
  result_state_ = state;
  peers_.get_local().header.result_state = state;
}

void Raft::report_result_probe(const ResultProbe& probe) {
  if (probe == result_probe_) return;
  result_probe_ = probe;
  session_.next_report_ns = 0;
}

void Raft::send_settings_report(const Peer& leader) {
  const SettingsReport report{
      make_header(PeerMessageType::kSettingsReport, sizeof(SettingsReport)),
      options_.local_settings,
      {options_.max_state_machine_version, result_probe_, host_.get_wall_ns(), log_clock_.get_anchor().term}};
  host_.send_frame(leader, view_bytes(report));
  session_.next_report_ns = now_ns_ + options_.election_timeout_ns;
}

void Raft::handle_settings_report(Peer& peer, const SettingsReport& report) {
  Peer::Progress& progress = peer.progress;
  progress.settings = report.settings;
  progress.report = report.member;
  progress.report_ns = now_ns_;
  progress.wall_offset_ns = clamp_time_ns(report.member.wall_time_ns) - monotonic_ns_;
}

bool Raft::has_current_report(const Peer& peer) const {
  return peer.progress.report_ns != 0 &&
         now_ns_ - peer.progress.report_ns < kReportLifetimeFactor * options_.election_timeout_ns;
}

std::uint64_t Raft::select_state_machine_id(std::uint64_t current_id) const {
  const std::uint64_t name_id = options_.local_settings.state_machine_id;
  std::uint64_t version = options_.max_state_machine_version;
  for (const Peer* peer : peers_.get_others()) {
    // A member that has stopped may come back with an earlier executable.
    if (current_id != 0 && !has_current_report(*peer)) return current_id;
    if (peer->progress.settings.state_machine_id != name_id) continue;
    version = std::min(version, peer->progress.report.max_state_machine_version);
  }
  const StateMachineVersion lowest = decode_version(name_id, current_id).value_or(options_.min_state_machine_version);
  return encode_state_machine_id(name_id, std::max(static_cast<StateMachineVersion>(version), lowest));
}

}  // namespace flatlog
