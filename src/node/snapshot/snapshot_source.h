#pragma once

#include <cstdint>
#include <memory>

#include "base/seqlock.h"
#include "protocol/result_record.h"
#include "session/replay_check.h"
#include "session/replicated_state.h"
#include "storage/storage.h"

namespace flatlog {

// How far the instance that snapshots are saved from has come.
struct SourceProgress {
  Index applied_index = 0;
  std::uint64_t applied_checksum = 0;
  std::uint64_t applied_bytes = 0;  // Since the last load.
  Index requested_index = 0;        // Of the last checkpoint that asked for a snapshot.
  std::uint64_t backlog_count = 0;  // Committed, durable entries that a second instance has not applied.
  // The results that need no further confirmation.
  Index last_matching_index = 0;
  std::uint64_t recorded_checksum = 0;
  std::uint64_t loaded_checksum = 0;

  void update_results(const ReplicatedState& state) {
    applied_index = state.get_applied_id().index;
    applied_checksum = state.get_result_checksum();
    last_matching_index = state.get_result_checker().get_last_matching_index();
    recorded_checksum = state.get_result_checker().get_recorded_checksum();
  }
  [[nodiscard]] bool has_confirmed(const ResultProbe& results) const {
    return last_matching_index >= results.index || recorded_checksum == results.checksum ||
           loaded_checksum == results.checksum;
  }
  // `agreed_checksum` is from a ResultNotice. The checksum is chained, so later results confirm the earlier ones.
  [[nodiscard]] bool is_confirmed_by_notice(const ResultProbe& results, std::uint64_t agreed_checksum) const {
    return agreed_checksum == results.checksum ||
           (agreed_checksum == applied_checksum && applied_index >= results.index);
  }
};

struct StateChecksum {
  Index index = 0;
  std::uint64_t checksum = 0;
};

// The state at one index.
struct SavedState {
  const ReplicatedState& state;
  std::unique_ptr<SnapshotView> view;
  std::uint64_t applied_bytes = 0;  // As in SourceProgress.
  std::uint64_t size_bytes = 0;     // 0 unless it was asked for.
};

// The instance that snapshots are saved from. For the snapshotter's Task, except where noted.
class SnapshotSource {
 public:
  static constexpr Index kNotDelayed = std::numeric_limits<Index>::max();

  virtual ~SnapshotSource() = default;

  // Returns whether more entries can be applied at once.
  virtual bool follow_log() { return false; }
  [[nodiscard]] virtual SourceProgress get_progress() const = 0;
  // Returns once the instance has the content of `reader`, which is a recovered or installed snapshot.
  virtual void load_snapshot(SnapshotReader& reader) = 0;
  // Returns the state at the checkpoint `requested_index`, if that is not 0 and still possible, or else the present
  // one. The result must be destroyed before the next call of any method. It and the view's methods can throw
  // ViewAborted.
  virtual SavedState open_state(Index requested_index, bool needs_size) = 0;
  // Frees what the source keeps for a call of open_state that will not come.
  virtual void discard_pending_state() {}
  // Whether a save must not pause.
  [[nodiscard]] virtual bool is_urgent() const { return false; }
  // Called for each snapshot whose content is complete.
  virtual void record_content(const SnapshotInfo& /*info*/) {}

  // Any thread. Returns once no Task reads the serving state. Precondition: the sequencer has granted an install.
  virtual void wait_for_readers() {}
  // Any thread.
  [[nodiscard]] virtual bool is_computing_checksum() const = 0;
  // Any thread. The applied index of a second instance while it saves or has a backlog, and otherwise kNotDelayed.
  [[nodiscard]] virtual Index get_delayed_index() const { return kNotDelayed; }
  // For the sequencer. A state record that contradicts a checkpoint which was replayed at the start.
  [[nodiscard]] virtual std::optional<ReplayCheck::Mismatch> get_replay_mismatch() const { return std::nullopt; }
  // Any thread. Of the last checkpoint that has one.
  [[nodiscard]] StateChecksum get_state_checksum() const { return state_checksum_.load(); }

 protected:
  void store_state_checksum(const StateChecksum& checksum) { state_checksum_.store(checksum); }

 private:
  Seqlock<StateChecksum> state_checksum_;
};

}  // namespace flatlog
