#include "node/peer/peer_datagram_path.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/memory_connection.h"
#include "unit/protocol/test_entry.h"

namespace flatlog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using Frame = std::vector<std::byte>;

constexpr Nanoseconds kHeartbeatIntervalNs = 10 * kMillisecond;

// Its tag is the key, so only a packet of the right direction and epoch opens.
class KeyTagCipher final : public PacketCipher {
 public:
  Tag seal_text(const PacketKey& key, std::uint64_t /*packet_number*/, Bytes /*header*/,
                MutableBytes /*text*/) override {
    return key.key;
  }
  bool open_text(const PacketKey& key, std::uint64_t /*packet_number*/, Bytes /*header*/, MutableBytes /*text*/,
                 const Tag& tag) override {
    return tag == key.key;
  }
};

Frame create_frame(Term term) {
  Frame frame(sizeof(PeerHeader));
  store_struct(frame, PeerHeader{make_frame_header(PeerMessageType::kTimeoutNow, frame.size()), term});
  return frame;
}

// Too large for a packet.
Frame create_largest_frame() {
  Frame frame = create_frame(1);
  frame.resize(kMaxPeerFrameBytes);
  store_struct(frame, make_frame_header(PeerMessageType::kCommitNotice, frame.size()));
  return frame;
}

Frame create_append_request(std::size_t entry_count, std::size_t payload_size_bytes) {
  Frame frame(sizeof(AppendRequest));
  const EntryId first_previous_id{100, 3, 77};
  EntryId previous_id = first_previous_id;
  for (std::size_t count = 0; count < entry_count; ++count) {
    const TestEntry entry(previous_id, 3, payload_size_bytes);
    std::ranges::copy(entry.encode_bytes(), std::back_inserter(frame));
    previous_id = entry.get_view().get_id();
  }
  store_struct(
      frame, AppendRequest{{make_frame_header(PeerMessageType::kAppendRequest, frame.size())}, first_previous_id, 99});
  return frame;
}

class PeerDatagramPathTest : public testing::Test {
 protected:
  struct Side {
    Side(std::uint64_t index, PacketCipher& cipher, Arena& arena)
        : connection(index), path(&cipher, kHeartbeatIntervalNs, send_buffer, arena) {
      start_path();
    }

    void start_path(std::size_t remote_buffer_bytes = kDefaultReceiveBufferBytes) {
      path.attach_connection(&connection);
      path.enable_datagrams(remote_buffer_bytes);
    }

    Frame send_buffer = Frame(kFragmentBufferBytes);
    MemoryConnection connection;
    PeerDatagramPath path;
  };

  std::vector<Frame> take_frames(Side& side) const {
    std::vector<Frame> frames;
    for (Bytes frame; !(frame = side.path.peek_frame(/*reads_socket=*/true, now_ns_)).empty();
         side.path.pop_frame(frame)) {
      frames.emplace_back(frame.begin(), frame.end());
    }
    return frames;
  }
  std::vector<Frame> deliver_packets(Side& source, Side& destination) const {
    std::ranges::move(std::exchange(source.connection.socket.output, {}),
                      std::back_inserter(destination.connection.socket.input));
    return take_frames(destination);
  }
  std::vector<Frame> deliver_to_follower() { return deliver_packets(leader_, follower_); }

  void exchange_pings() {
    now_ns_ += kHeartbeatIntervalNs;
    leader_.path.send_due_ping(now_ns_);
    deliver_to_follower();
    follower_.path.send_due_ping(now_ns_);
    deliver_packets(follower_, leader_);
  }
  bool try_send(const Frame& frame = create_frame(1)) { return leader_.path.try_send_frames(frame, now_ns_); }
  auto& get_sent_packets() { return leader_.connection.socket.output; }

  Arena arena_{kGibibyte};
  KeyTagCipher cipher_;
  Side leader_{0, cipher_, arena_};
  Side follower_{1, cipher_, arena_};
  Nanoseconds now_ns_ = kSecond;
};

TEST_F(PeerDatagramPathTest, IsUsedOnlyWhilePacketsAreAcknowledged) {
  EXPECT_FALSE(try_send());
  exchange_pings();
  int sent_count = 0;
  while (sent_count < 1000 && try_send()) ++sent_count;
  EXPECT_EQ(sent_count, 128);
  follower_.path.record_connection_frame(create_frame(1));
  follower_.path.record_connection_frame(create_frame(1));
  exchange_pings();
  EXPECT_TRUE(try_send());
  now_ns_ += 3 * kHeartbeatIntervalNs;
  EXPECT_FALSE(try_send());
}

class PlaintextPacketTest : public PeerDatagramPathTest {
 protected:
  void use_plaintext(Side& side, bool sends_checksums) {
    std::destroy_at(&side.path);
    std::construct_at(&side.path, nullptr, kHeartbeatIntervalNs, side.send_buffer, arena_, sends_checksums);
    side.start_path();
  }
};

TEST_F(PlaintextPacketTest, PacketWithAFlippedBitIsIgnored) {
  for (Side* side : {&leader_, &follower_}) use_plaintext(*side, true);
  for (std::size_t offset = 0; offset < sizeof(PeerPacketHeader) + sizeof(PeerHeader) + 8; ++offset) {
    exchange_pings();
    ASSERT_TRUE(try_send());
    get_sent_packets().back().at(offset) ^= std::byte{1};
    ASSERT_THAT(deliver_to_follower(), IsEmpty()) << "offset=" << offset;
    now_ns_ += 4 * kSecond;  // Ends a suspension that the losses have caused.
    exchange_pings();
    ASSERT_TRUE(try_send());
    ASSERT_THAT(deliver_to_follower(), ElementsAre(create_frame(1))) << "offset=" << offset;
  }
}

TEST_F(PlaintextPacketTest, OneSideMayLackChecksums) {
  for (const bool leader_sends_checksums : {false, true}) {
    use_plaintext(leader_, leader_sends_checksums);
    use_plaintext(follower_, !leader_sends_checksums);
    exchange_pings();
    ASSERT_TRUE(try_send());
    EXPECT_THAT(deliver_to_follower(), ElementsAre(create_frame(1)));
  }
}

TEST_F(PlaintextPacketTest, PacketWithoutTheSecretOfTheConnectionIsIgnored) {
  constexpr std::uint64_t kLeaderSecret = 11;
  constexpr std::uint64_t kFollowerSecret = 12;
  const auto is_delivered = [&](std::uint64_t secret, std::uint64_t remote_secret) {
    for (Side* side : {&leader_, &follower_}) use_plaintext(*side, false);
    leader_.path.attach_connection(&leader_.connection, secret);
    leader_.path.enable_datagrams(kDefaultReceiveBufferBytes, remote_secret);
    follower_.path.attach_connection(&follower_.connection, kFollowerSecret);
    follower_.path.enable_datagrams(kDefaultReceiveBufferBytes, kLeaderSecret);
    // The next ping carries a copy of the frame.
    EXPECT_FALSE(try_send());
    follower_.path.record_connection_frame(create_frame(1));
    leader_.path.send_due_ping(now_ns_);
    return !deliver_to_follower().empty();
  };
  EXPECT_TRUE(is_delivered(kLeaderSecret, kFollowerSecret));
  EXPECT_FALSE(is_delivered(kLeaderSecret, kFollowerSecret + 1));
  EXPECT_FALSE(is_delivered(0, 0));
}

TEST_F(PeerDatagramPathTest, PeerThatAnnouncesNoBufferIsSentNothing) {
  leader_.start_path(0);
  leader_.path.send_due_ping(now_ns_);
  EXPECT_FALSE(try_send());
  EXPECT_THAT(get_sent_packets(), IsEmpty());
}

TEST_F(PeerDatagramPathTest, WindowFollowsTheRemoteBuffer) {
  leader_.start_path(2 * kDefaultReceiveBufferBytes);
  exchange_pings();
  int sent_count = 0;
  while (sent_count < 1000 && try_send(create_append_request(1, 2000))) ++sent_count;
  EXPECT_EQ(sent_count, 128);  // Of two fragments each.
}

TEST_F(PeerDatagramPathTest, ReceiverWithoutFramesKeepsTheWindowOpen) {
  exchange_pings();
  for (int count = 0; count < 1000; ++count) {
    ASSERT_TRUE(try_send());
    deliver_to_follower();
    follower_.path.send_due_ping(now_ns_);
    deliver_packets(follower_, leader_);
  }
}

TEST_F(PeerDatagramPathTest, FragmentsAreJoinedInAnyOrderAndDespiteDuplicates) {
  for (const std::size_t entry_count : {1, 7, 20, 300}) {
    exchange_pings();
    const Frame request = create_append_request(entry_count, 130);
    ASSERT_TRUE(try_send(request));
    auto& packets = get_sent_packets();
    EXPECT_THAT(packets, testing::AllOf(SizeIs(get_packet_number_step(request.size() + kPacketOverheadBytes)),
                                        testing::Each(SizeIs(testing::Le(kMaxDatagramBytes)))));
    std::ranges::reverse(packets);
    packets.push_front(Frame(packets.front()));
    packets.push_back(Frame(packets.back()));
    EXPECT_THAT(deliver_to_follower(), ElementsAre(request));
  }
}

TEST_F(PeerDatagramPathTest, CoalescedDatagramsMayHoldSeveralPackets) {
  exchange_pings();
  const Frame request = create_append_request(1, 2 * kMinFragmentBytes - kPacketOverheadBytes - 168);
  ASSERT_TRUE(try_send(request) && try_send(request) && try_send(create_frame(1)));
  ASSERT_THAT(get_sent_packets(), SizeIs(5));
  Frame& coalesced = follower_.connection.socket.input.emplace_back();
  for (const Frame& datagram : get_sent_packets()) std::ranges::copy(datagram, std::back_inserter(coalesced));
  follower_.connection.socket.input_segment_size_bytes = kMaxDatagramBytes;
  EXPECT_THAT(take_frames(follower_), ElementsAre(request, request, create_frame(1)));
}

TEST_F(PeerDatagramPathTest, LostFragmentLosesOnlyItsPacket) {
  exchange_pings();
  const Frame request = create_append_request(20, 130);
  ASSERT_TRUE(try_send(create_append_request(20, 131)) && try_send(request));
  get_sent_packets().pop_front();
  EXPECT_THAT(deliver_to_follower(), ElementsAre(request));
}

TEST_F(PeerDatagramPathTest, BatchIsSplitBetweenFramesUnlessOneExceedsAPacket) {
  exchange_pings();
  const Frame request = create_append_request(10, 4000);
  Frame batch = request;
  std::ranges::copy(request, std::back_inserter(batch));
  ASSERT_TRUE(try_send(batch));
  EXPECT_THAT(deliver_to_follower(), ElementsAre(request, request));
  EXPECT_FALSE(try_send(create_largest_frame()));
  EXPECT_THAT(get_sent_packets(), IsEmpty());
}

TEST_F(PeerDatagramPathTest, PacketWaitsWhileTheConnectionDeliversItsBacklog) {
  exchange_pings();
  const Frame large = create_largest_frame();
  for (int count = 0; count < 10; ++count) ASSERT_FALSE(try_send(large));
  ASSERT_TRUE(try_send());
  for (int count = 0; count < 10; ++count) {
    EXPECT_THAT(deliver_to_follower(), IsEmpty());
    now_ns_ += kHeartbeatIntervalNs / 5;
    follower_.path.record_connection_frame(large);
  }
  EXPECT_THAT(take_frames(follower_), ElementsAre(create_frame(1)));
}

TEST_F(PeerDatagramPathTest, PacketWaitsForEarlierBytesOfTheConnectionUntilATimeout) {
  exchange_pings();
  const Frame large = create_largest_frame();
  ASSERT_TRUE(!try_send(large) && try_send(create_frame(1)));
  EXPECT_THAT(deliver_to_follower(), IsEmpty());
  follower_.path.record_connection_frame(large);
  EXPECT_THAT(take_frames(follower_), ElementsAre(create_frame(1)));

  ASSERT_TRUE(!try_send(large) && try_send(create_frame(2)) && try_send(create_frame(3)));
  EXPECT_THAT(deliver_to_follower(), IsEmpty());
  now_ns_ += kHeartbeatIntervalNs / 4;
  EXPECT_THAT(take_frames(follower_), ElementsAre(create_frame(2), create_frame(3)));
}

TEST_F(PeerDatagramPathTest, PingCarriesTheLatestControlFramesOfTheConnection) {
  const Frame request = create_append_request(2, 100);
  for (const Frame& frame : {create_frame(1), request, create_frame(2)}) {
    ASSERT_FALSE(try_send(frame));
    follower_.path.record_connection_frame(frame);
  }
  const auto receive_ping = [&](Nanoseconds delay_ns, bool is_connection_full) {
    now_ns_ += delay_ns;
    if (is_connection_full) leader_.path.repeat_copies(now_ns_);
    leader_.path.send_due_ping(now_ns_);
    return deliver_to_follower();
  };
  Frame heartbeat(sizeof(AppendRequest));
  store_struct(heartbeat,
               AppendRequest{{make_frame_header(PeerMessageType::kAppendRequest, heartbeat.size())}, {}, 99});
  EXPECT_THAT(receive_ping(0, false), ElementsAre(heartbeat, create_frame(2)));
  EXPECT_THAT(receive_ping(kHeartbeatIntervalNs, false), IsEmpty());
  EXPECT_THAT(receive_ping(kHeartbeatIntervalNs, true), ElementsAre(heartbeat, create_frame(2)));
  EXPECT_THAT(receive_ping(kSecond, true), IsEmpty());
}

TEST_F(PeerDatagramPathTest, RepeatedOvertakenForgedAndReflectedPacketsAreIgnored) {
  exchange_pings();
  ASSERT_TRUE(try_send(create_frame(1)) && try_send(create_frame(2)) && try_send(create_frame(3)));
  const auto packets = std::exchange(get_sent_packets(), {});
  Frame forged = packets[2];
  forged[forged.size() - sizeof(FragmentTrailer) - 1] ^= std::byte{1};
  follower_.connection.socket.input = {forged, Frame(5), packets[1], packets[1], packets[0], packets[2]};
  EXPECT_THAT(take_frames(follower_), ElementsAre(create_frame(2), create_frame(3)));
  leader_.connection.socket.input = packets;
  EXPECT_THAT(take_frames(leader_), IsEmpty());
}

TEST_F(PeerDatagramPathTest, InvalidPacketsCannotProlongOneCall) {
  follower_.connection.socket.input.resize(1000, Frame(100, std::byte{1}));
  EXPECT_THAT(take_frames(follower_), IsEmpty());
  EXPECT_THAT(follower_.connection.socket.input, SizeIs(testing::Gt(900)));
}

TEST_F(PeerDatagramPathTest, MoreThanEightLossesInAPeriodSuspendIt) {
  exchange_pings();
  for (int loss_count = 0; loss_count < 9; ++loss_count) {
    ASSERT_TRUE(try_send()) << "loss_count=" << loss_count;
    get_sent_packets().clear();
    exchange_pings();
  }
  for (int count = 0; count < 20; ++count) {
    EXPECT_FALSE(try_send());
    exchange_pings();
  }
  EXPECT_TRUE(try_send());
}

TEST_F(PeerDatagramPathTest, SuspensionGrowsWhileTheLossPersists) {
  const Frame eight_fragments = create_append_request(10, 1000);
  const auto measure_suspension_ms = [&] {
    for (int loss_count = 0; loss_count < 9; ++loss_count) EXPECT_TRUE(try_send(eight_fragments));
    get_sent_packets().clear();
    exchange_pings();
    const Nanoseconds start_ns = now_ns_;
    while (!try_send()) exchange_pings();
    return (now_ns_ - start_ns) / kMillisecond;
  };
  exchange_pings();
  for (const int expected_ms : {200, 800, 3200, 3200}) {
    EXPECT_EQ(measure_suspension_ms(), expected_ms);
    deliver_to_follower();
  }
  for (int count = 0; count < 20; ++count) exchange_pings();
  EXPECT_EQ(measure_suspension_ms(), 200);
}

TEST_F(PeerDatagramPathTest, KeyChangesWithTheEpoch) {
  constexpr std::uint64_t kEpochPacketCount = 1U << 22U;
  exchange_pings();
  const Frame frame = create_frame(1);
  const auto get_last_epoch = [&] {
    return load_struct<std::uint64_t>(Bytes(get_sent_packets().back()).last(16 + sizeof(FragmentTrailer)));
  };
  for (std::uint64_t number = 2; number < kEpochPacketCount; ++number) {
    ASSERT_TRUE(try_send(frame));
    if (number % 128 != 0) continue;
    deliver_to_follower();
    follower_.path.send_due_ping(now_ns_ += kHeartbeatIntervalNs);
    deliver_packets(follower_, leader_);
  }
  EXPECT_EQ(get_last_epoch(), 0);
  deliver_to_follower();
  ASSERT_TRUE(try_send(frame));
  EXPECT_EQ(get_last_epoch(), 1);
  EXPECT_THAT(deliver_to_follower(), ElementsAre(frame));
}

}  // namespace
}  // namespace flatlog
