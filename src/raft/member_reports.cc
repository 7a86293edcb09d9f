#include "raft/member_reports.h"

#include "protocol/capacities.h"
#include "protocol/state_machine_id.h"

namespace flatlog {
namespace {

// A member reports once per election timeout.
constexpr int kReportLifetimeFactor = 3;

}  // namespace

void MemberReports::record_report(const Peer& peer, const SettingsReport& report) {
  const Nanoseconds monotonic_ns = context_.host.get_monotonic_ns();
  if (const Report& previous = get_report(peer);
      previous.settings != report.settings ||
      previous.member.max_state_machine_version != report.member.max_state_machine_version) {
    last_change_ns_ = context_.now_ns;
  }
  reports_[context_.peers.get_slot_index(peer)] = {report.settings, report.member, context_.now_ns,
                                                   clamp_time_ns(report.member.wall_time_ns) - monotonic_ns,
                                                   monotonic_ns - clamp_time_ns(report.member.monotonic_ns)};
}

bool MemberReports::has_current_report(const Peer& peer) const {
  const Nanoseconds arrival_ns = get_report(peer).arrival_ns;
  return arrival_ns != 0 && context_.now_ns - arrival_ns < kReportLifetimeFactor * context_.options.election_timeout_ns;
}

// A member that has stopped may come back with an earlier executable or file.
bool MemberReports::are_reports_simultaneous() const {
  return std::ranges::all_of(context_.peers.get_others(), [&](const Peer* peer) {
    return has_current_report(*peer) && get_report(*peer).arrival_ns >= last_change_ns_;
  });
}

// A capacity never exceeds what a member has reserved, and never shrinks below what the log may already use.
std::optional<ClusterSettings> MemberReports::find_new_settings(const ClusterSettings& current) const {
  const bool is_first = current.state_machine_id == 0;
  if (!is_first && !are_reports_simultaneous()) return std::nullopt;
  const ClusterSettings& local = context_.options.local_settings;
  const bool has_extra_capacity = context_.options.has_extra_capacity;
  const std::size_t parameter_count = local.state_machine.parameters.size() - (has_extra_capacity ? 1 : 0);
  ClusterSettings settings = local;
  for (const Peer* peer : context_.peers.get_others()) {
    const ClusterSettings& reported = get_report(*peer).settings;
    if (reported.state_machine_id != settings.state_machine_id) {
      // A new cluster does not wait for a member that has another state machine or has stopped answering.
      if (is_first && (reported.state_machine_id != 0 || !context_.is_answering(*peer))) continue;
      return std::nullopt;
    }
    combine_capacities(settings, reported, has_extra_capacity, std::ranges::min);
    for (std::size_t index = 0; !is_first && index < parameter_count; ++index) {
      if (reported.state_machine.parameters[index] == local.state_machine.parameters[index]) continue;
      settings.state_machine.parameters[index] = current.state_machine.parameters[index];
    }
  }
  combine_capacities(settings, current, has_extra_capacity, std::ranges::max);
  settings.state_machine_id = select_state_machine_id(current.state_machine_id);
  if (settings == current) return std::nullopt;
  return settings;
}

std::uint64_t MemberReports::select_state_machine_id(std::uint64_t current_id) const {
  const RaftOptions& options = context_.options;
  const std::uint64_t name_id = options.local_settings.state_machine_id;
  std::uint64_t version = options.max_state_machine_version;
  for (const Peer* peer : context_.peers.get_others()) {
    const Report& report = get_report(*peer);
    if (report.settings.state_machine_id == name_id)
      version = std::min(version, report.member.max_state_machine_version);
  }
  const StateMachineVersion lowest = decode_version(name_id, current_id).value_or(options.min_state_machine_version);
  return encode_state_machine_id(name_id, std::max(static_cast<StateMachineVersion>(version), lowest));
}

}  // namespace flatlog
