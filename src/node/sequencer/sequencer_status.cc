// What the sequencer tells clients and operators about its state.
#include "base/logging.h"
#include "node/sequencer/sequencer.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kWaitMessageIntervalNs = 5 * kSecond;

}  // namespace

std::size_t Sequencer::publish_notice() {
  const Term term = raft_.get_saved_state().term;
  const std::uint32_t is_serving = admission_.is_serving() ? 1 : 0;
  if (notice_.term == term && notice_.leader_id == raft_.get_leader_id() && notice_.is_serving == is_serving &&
      notice_membership_version_ == log_.get_membership_version()) {
    return 0;
  }
  notice_membership_version_ = log_.get_membership_version();
  notice_ = {term, raft_.get_leader_id(), is_serving, log_.get_membership()};
  parts_.published.leader_notice.store(notice_);
  publish_status(parts_.replica.clock.get_monotonic_ns());
  return 1;
}

void Sequencer::synchronize_removals() {
  if (parts_.replica.tasks.latches.is_removed) raft_.handle_removal();
  // Before the first commit, the membership comes from a cluster.toml, which proves no removal.
  if (log_.get_commit_index() == 0 || published_membership_ == log_.get_committed_membership()) return;
  published_membership_ = log_.get_committed_membership();
  parts_.published.memberships.store({published_membership_, log_.get_former_members()});
}

void Sequencer::synchronize_membership_record() {
  raft_.handle_membership_recorded(parts_.replica.tasks.saved_membership_record.load());
  if (log_.get_commit_index() == 0 || raft_.get_options().is_observer) return;
  const MembershipRecord record{log_.get_committed_membership().get_rank(),
                                log_.get_ring().get_entry_id(log_.get_commit_index())};
  // A log can be later than an entry of an earlier term without containing it (Raft paper, figure 8).
  if (record.committed_id.term != raft_.get_vote_state().term) return;
  if (record.rank > parts_.published.membership_record.load().rank) parts_.published.membership_record.store(record);
}

void Sequencer::publish_operator_records() {
  const OperatorRecords& records = parts_.state.get_operator_records();
  parts_.replica.tasks.revocations.store_revocations(records);
  details_.revocation_count = records.get_revocations().size();
  details_.drain_leases = records.get_drain_leases();
  raft_.set_drained(is_drained(details_.drain_leases, parts_.replica.id, details_.log_time_ns));
}

void Sequencer::publish_status(Nanoseconds now_ns) {
  synchronize_removals();
  synchronize_membership_record();
  SealState& seal = parts_.replica.tasks.seal;
  const SealGeneration seal_generation = seal.generation;
  raft_.set_sealed(is_sealed(seal_generation) && !is_observer_);
  seal.applied_generation = seal_generation;
  parts_.published.contacts.store(raft_.list_contacts());
  raft_.fill_status(status_);
  details_.handover = raft_.get_handover_status();
  details_.placements = raft_.get_peers().get_placements();
  parts_.published.recovery_state.store(status_.recovery_state, std::memory_order_release);
  parts_.published.min_ring_size_bytes.store(raft_.get_min_ring_size_bytes(), std::memory_order_relaxed);
  // Readiness checks and rolling restarts wait for the verified state.
  if (raft_.get_peers().get_local().has_diverged()) status_.recovery_state = RecoveryState::kUnverified;
  status_.is_serving = admission_.is_serving() ? 1 : 0;
  if (!is_installing_) {
    const ReplicatedState& state = parts_.state;
    status_.applied_index = applied_index_;
    status_.log_checksum = state.get_applied_id().checksum;
    status_.result_checksum = state.get_result_checksum();
    status_.session_count = state.get_sessions().get_session_count();
    status_.window_slot_count = state.get_sessions().get_window_slot_count();
    if (!state.is_offloaded()) {
      status_.state_machine_occupancy = state.get_state_machine().get_occupancy();
      details_.extra_occupancy = state.get_state_machine().get_extra_occupancy();
    }
    status_.settings = state.get_settings();
    // Tools of version 0.1 know the id only without a version in it.
    if (state.get_version() != 0) status_.settings.state_machine_id = state.get_local_settings().state_machine_id;
    auditor_.fill_details(details_);
    publish_operator_records();
  }
  anchor_store_.fill_details(raft_, details_);
  parts_.snapshotter.fill_status(status_, now_ns);
  const StorageStatistics& storage = parts_.replica.storage.get_statistics();
  status_.first_retained_index = std::min(storage.first_retained_index.load(), parts_.ring.get_first_index());
  status_.rollover_count = storage.rollover_count.get();
  status_.last_rollover_time_ns = storage.last_rollover_time_ns;
  status_.log_free_bytes = storage.free_bytes;
  status_.log_capacity_bytes = storage.capacity_bytes;
  status_.ring_capacity_bytes = parts_.ring.get_capacity_bytes();
  status_.ring_used_bytes = status_.ring_capacity_bytes - parts_.ring.get_free_bytes();
  status_.process_id = parts_.process.process_id;
  status_.hot_path_allocations = parts_.process.hot_path_allocations;
  status_.hot_path_page_faults = parts_.process.hot_path_page_faults;
  status_.hot_path_blocking_switches = parts_.process.hot_path_blocking_switches;
  parts_.status.store(status_);
  parts_.details.store(details_);
}

void Sequencer::log_wait_reason(Nanoseconds now_ns) {
  if (status_.wait_reason == WaitReason::kNone || next_wait_message_ns_ == 0) {
    next_wait_message_ns_ = now_ns + config_.recovery_timeout_ns + 2 * config_.election_timeout_ns;
  } else if (now_ns >= next_wait_message_ns_) {
    next_wait_message_ns_ = now_ns + kWaitMessageIntervalNs;
    log_message(LogLevel::kWarning, "replica {} is {} and has no leader: {}", parts_.replica.id,
                get_name(status_.recovery_state), get_explanation(status_.wait_reason));
  }
}

}  // namespace flatlog
