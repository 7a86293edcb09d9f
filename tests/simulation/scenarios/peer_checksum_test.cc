// Plaintext peer connections on a link that corrupts bytes.
#include "protocol/peer_checksum.h"

#include "simulation/raw_client.h"
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

class PeerChecksumScenario : public Scenario {
 protected:
  void start_insecure_cluster() {
    ClusterOptions options;
    options.config.insecure = true;
    start_cluster(options);
  }

  // Lets `edit` change each frame from replica 1 to replica 2.
  void edit_frames(const std::function<void(MutableBytes)>& edit) {
    get_network().set_frame_filter([edit](HostId source, HostId destination, Bytes frame) {
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): the filter sees the bytes that are delivered.
      if (source == 1 && destination == 2) edit({const_cast<std::byte*>(frame.data()), frame.size()});
      return true;
    });
  }
};

TEST_F(PeerChecksumScenario, CorruptCommitIndexCommitsNothing) {
  start_insecure_cluster();
  converge_cluster();
  stall_disks({3, 4, 5}, 50 * kMillisecond);
  edit_frames([](MutableBytes frame) {
    if (PeerMessageType{load_struct<FrameHeader>(frame).type} != PeerMessageType::kAppendRequest) return;
    frame[offsetof(AppendRequest, commit_index) + 2] ^= std::byte{1};
  });
  get_client().submit_command();
  advance_time(20 * kMillisecond);
  ASSERT_GT(get_status(1).last_index, get_status(1).commit_index);
  EXPECT_LE(get_status(2).commit_index, get_status(1).commit_index);
}

// On a slow link, a follower hears nothing until all bytes that a checksum covers have arrived.
TEST_F(PeerChecksumScenario, ChecksumDelaysAFrameByFewBytes) {
  constexpr Sequence kCommandCount = 60;
  ClusterOptions options{.replica_count = 3};
  options.config.insecure = true;
  options.config.ring_size_bytes = 2 * kMebibyte;
  options.config.segment_size_bytes = 2 * kMebibyte;
  start_cluster(options);
  RawClient client(get_cluster(), 1);
  const SessionId session_id = client.register_session();
  std::uint64_t max_covered_bytes = 0;
  edit_frames([&](MutableBytes frame) {
    if (load_struct<FrameHeader>(frame).type != ChecksumFrame::kType) return;
    max_covered_bytes = std::max(max_covered_bytes, load_struct<ChecksumFrame>(frame).covered_bytes);
  });
  get_node(1).pause_process(10 * kMillisecond);
  for (Sequence sequence = 1; sequence <= kCommandCount; ++sequence) {
    client.send_command(session_id, sequence, get_history().create_command(2 * kKibibyte));
  }
  converge_cluster();
  edit_frames([](MutableBytes) {});
  EXPECT_GT(max_covered_bytes, 4 * kKibibyte);
  EXPECT_LT(max_covered_bytes, 16 * kKibibyte);
}

TEST_F(PeerChecksumScenario, FollowerContinuesAfterAFlippedBitInAnyByte) {
  start_insecure_cluster();
  const Term term = get_status(1).term;
  // Covers a checksum frame and the append request that follows it.
  for (std::size_t offset = 0; offset < sizeof(PeerHeader) + sizeof(AppendRequest); ++offset) {
    std::size_t sent_bytes = 0;
    edit_frames([&](MutableBytes frame) {
      if (offset - sent_bytes < frame.size()) frame[offset - sent_bytes] ^= std::byte{0x40};
      sent_bytes += frame.size();
    });
    converge_cluster();
    edit_frames([](MutableBytes) {});
    ASSERT_EQ(get_status(2).term, term) << "offset=" << offset;
  }
}

}  // namespace
}  // namespace flatlog
