#pragma once

#include <optional>

#include "raft/raft_context.h"

namespace flatlog {

// What the members have told a leader about their state machines and clocks, and the settings that follow from it.
class MemberReports {
 public:
  struct Report {
    ClusterSettings settings;  // state_machine_id is 0 until the member reports.
    MemberReport member;
    Nanoseconds arrival_ns = 0;
    Nanoseconds wall_offset_ns = 0;       // member.wall_time_ns minus the local monotonic clock at that time.
    Nanoseconds monotonic_offset_ns = 0;  // That clock minus member.monotonic_ns.
  };

  explicit MemberReports(const RaftContext& context) : context_(context) {}

  void record_report(const Peer& peer, const SettingsReport& report);
  void forget_report(const Peer& peer) { reports_[context_.peers.get_slot_index(peer)] = {}; }
  [[nodiscard]] const Report& get_report(const Peer& peer) const {
    return reports_[context_.peers.get_slot_index(peer)];
  }
  [[nodiscard]] bool has_current_report(const Peer& peer) const;
  // Returns the settings that all members support, if they differ from `current`.
  [[nodiscard]] std::optional<ClusterSettings> find_new_settings(const ClusterSettings& current) const;

 private:
  // Returns whether all members were running with their reported settings at one recent time.
  [[nodiscard]] bool are_reports_simultaneous() const;
  // Returns the id of the state machine in the version that should follow `current_id`.
  [[nodiscard]] std::uint64_t select_state_machine_id(std::uint64_t current_id) const;

  const RaftContext& context_;
  PerPeer<Report> reports_{};
  Nanoseconds last_change_ns_ = 0;  // Of any member's settings or highest version.
};

}  // namespace flatlog
