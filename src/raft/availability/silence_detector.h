#pragma once

#include "raft/raft_context.h"

namespace flatlog {

// A follower's part of the fast handover. The successor that the leader has named probes the other voters while the
// leader is silent, and campaigns once a majority has heard nothing for the handover timeout. Only one replica may, so
// the votes do not split. It affects availability only: that candidacy is an ordinary one.
class SilenceDetector {
 public:
  explicit SilenceDetector(RaftContext& context) : context_(context) {}

  // Returns 0 unless the leader of the current term has named a successor.
  [[nodiscard]] ReplicaId get_successor_id() const { return term_ == context_.state.term ? successor_id_ : 0; }
  // Precondition: `notice` is from the leader of the current term.
  void handle_notice(const SuccessorNotice& notice);
  // An ordinary election has begun. The leader's next notice names the successor again.
  void forget_successor() { successor_id_ = 0; }

  void record_leader_contact() {
    silence_ns_ = 0;
    next_probe_ns_ = 0;
    confirmation_silence_ns_ = 0;
    cycle_ns_ = context_.monotonic_ns;
    is_disconnected_ = has_leader_exited_ = false;
    ++silence_number_;
  }
  // The connection may only have been reset, so this only starts the probes.
  void record_leader_disconnect() {
    is_disconnected_ = true;
    silence_ns_ = std::max(silence_ns_, timeout_ns_ / 2);
  }
  void record_leader_exit() { has_leader_exited_ = true; }

  // Call in every cycle of a follower with a successor. Returns whether this replica should campaign.
  bool run_cycle();
  // Returns whether it has confirmed the silence.
  bool handle_probe(const Peer& sender, const SilenceProbe& probe);
  void handle_response(const Peer& sender, const SilenceResponse& response);

 private:
  [[nodiscard]] bool is_leader_silent() const { return has_leader_exited_ || silence_ns_ >= timeout_ns_; }
  void send_probes();

  struct Confirmation {
    std::uint64_t silence_number = 0;
    Nanoseconds arrival_ns = 0;  // Monotonic.
  };

  RaftContext& context_;
  Term term_ = 0;
  ReplicaId successor_id_ = 0;
  Nanoseconds timeout_ns_ = 0;
  Nanoseconds silence_ns_ = 0;  // Since the leader's last request, without this replica's own pauses.
  Nanoseconds cycle_ns_ = 0;    // The monotonic time up to which silence_ns_ counts.
  Nanoseconds next_probe_ns_ = 0;
  Nanoseconds confirmation_silence_ns_ = 0;  // From which a voter confirms; 0 before the first probe.
  // An exit closes all of the leader's connections, but a firewall may refuse only one voter. So another voter's report
  // of an exit counts only after this replica's connection has closed too.
  bool is_disconnected_ = false;
  bool has_leader_exited_ = false;
  std::uint64_t silence_number_ = 1;
  PerPeer<Confirmation> confirmations_{};
};

}  // namespace flatlog
