#pragma once

#include "node/channels.h"
#include "node/replica_view.h"
#include "node/snapshot/snapshotter.h"

namespace flatlog {

// The fetcher's end of the FetchChannel. It loads an installed snapshot on the fetcher's thread.
class FetchReceiver final : public FetchTarget {
 public:
  // `can_undo_load` is whether the state machine can load another snapshot after a failed one.
  FetchReceiver(const ReplicaView& replica, FetchChannel& channel, Snapshotter& snapshotter,
                ReplicatedState& serving_state, bool can_undo_load)
      : replica_(replica),
        channel_(channel),
        snapshotter_(snapshotter),
        serving_state_(serving_state),
        can_undo_load_(can_undo_load) {}

  [[nodiscard]] bool is_fetch_needed() const override { return channel_.is_fetch_needed; }
  EntryId wait_for_committed_id() override;
  [[nodiscard]] bool submit_entries(Term term, Bytes entries) override;
  [[nodiscard]] std::size_t get_max_submit_bytes() const override;
  bool install_snapshot(Term term, const SnapshotReader& source,
                        const std::function<void(SnapshotOutput&)>& download) override;

 private:
  void sleep_poll_interval();
  // Sets `stage`, and returns the one with which the sequencer answers.
  FetchChannel::InstallStage exchange_stage(FetchChannel::InstallStage stage);
  // Reads the download back, and loads it meanwhile if `loads_state`. Returns false, with the state as before, if it is
  // damaged. Precondition: the install is granted.
  bool verify_download(const SnapshotWriter& writer, std::uint64_t size_bytes, bool loads_state);

  ReplicaView replica_;
  FetchChannel& channel_;
  Snapshotter& snapshotter_;
  ReplicatedState& serving_state_;
  bool can_undo_load_;
};

}  // namespace flatlog
