#pragma once

#include "node/channels.h"
#include "node/replica_view.h"
#include "node/snapshot/snapshotter.h"

namespace flatlog {

// The fetcher's end of the FetchChannel. It loads an installed snapshot on the fetcher's thread.
class FetchReceiver final : public FetchTarget {
 public:
  FetchReceiver(const ReplicaView& replica, FetchChannel& channel, Snapshotter& snapshotter,
                ReplicatedState& serving_state)
      : replica_(replica), channel_(channel), snapshotter_(snapshotter), serving_state_(serving_state) {}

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

  ReplicaView replica_;
  FetchChannel& channel_;
  Snapshotter& snapshotter_;
  ReplicatedState& serving_state_;
};

}  // namespace flatlog
