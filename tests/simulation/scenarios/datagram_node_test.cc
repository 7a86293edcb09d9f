// The node's side of docs/reference/datagram-protocol.md, against a client that sends exactly the given packets.
#include <gmock/gmock.h>

#include "io/packet_batch.h"
#include "simulation/raw_datagram_client.h"
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using testing::UnorderedElementsAre;
using Request = RawDatagramClient::Request;

auto match_reply(std::uint32_t number, Status status, Reason reason = Reason::kNone) {
  return testing::AllOf(testing::Field(&ReplyHeader::request_number, number),
                        testing::Field(&ReplyHeader::status, status), testing::Field(&ReplyHeader::reason, reason));
}

class DatagramNodeScenario : public Scenario {
 protected:
  static constexpr std::uint64_t kWindowSize = 64;

  DatagramNodeScenario() {
    start_cluster({.replica_count = 3, .node = {.client_agent_count = 2}});
    raw_ = std::make_unique<RawDatagramClient>(get_cluster(), 1, 300, kWindowSize);
  }

  // Its request number is its sequence.
  Request create_command(std::uint32_t number) {
    command_ids_[number] = get_history().create_command(64);
    return {.number = number, .sequence = number, .payload = get_history().get_payload(command_ids_[number])};
  }
  bool is_applied(std::uint32_t number) { return get_history().is_applied(command_ids_.at(number)); }

  std::vector<ReplyHeader> exchange_packet(const RawDatagramClient::Packet& packet) {
    raw_->send_packet(packet);
    return raw_->collect_replies();
  }
  std::vector<ReplyHeader> exchange_request(const Request& request) {
    return exchange_packet(raw_->create_packet(request));
  }
  void delay_read_rounds() {
    for (const ReplicaId id : {2, 3}) get_node(id).pause_process(40 * kMillisecond);
  }
  RawDatagramClient::Packet create_ping() { return raw_->create_packet(raw_->create_header(), {}); }

  std::unique_ptr<RawDatagramClient> raw_;
  std::map<std::uint32_t, CommandId> command_ids_;
};

TEST_F(DatagramNodeScenario, CopyOfAnAppliedCommandGetsTheSameIndex) {
  const Request request = create_command(1);
  const std::vector<ReplyHeader> first = exchange_request(request);
  const std::vector<ReplyHeader> second = exchange_request(request);
  ASSERT_THAT(first, ElementsAre(match_reply(1, Status::kOk)));
  ASSERT_THAT(second, ElementsAre(match_reply(1, Status::kOk)));
  EXPECT_EQ(second[0].index, first[0].index);
}

// The client has not set kAcceptsBundlesFlag, so collect_replies rejects a bundle.
TEST_F(DatagramNodeScenario, ForgedPacketOfABundleDoesNotAffectTheOthers) {
  RawDatagramClient::Packet forged = raw_->create_packet(create_command(2));
  forged.back() ^= std::byte{1};
  RawDatagramClient::Packet bundle(sizeof(kBundleMarker));
  for (const auto& packet : {create_ping(), forged, create_ping(), raw_->create_packet(create_command(1))}) {
    const auto size_bytes = static_cast<BundledPacketSize>(packet.size());
    std::ranges::copy(view_bytes(size_bytes), std::back_inserter(bundle));
    std::ranges::copy(packet, std::back_inserter(bundle));
  }
  const auto match_ping_reply = match_reply(0, Status::kOk);
  EXPECT_THAT(exchange_packet(bundle), ElementsAre(match_ping_reply, match_ping_reply, match_reply(1, Status::kOk)));
  EXPECT_FALSE(is_applied(2));
}

TEST_F(DatagramNodeScenario, CopyOfAnUnappliedCommandGetsNoReplyOfItsOwn) {
  stall_disks({2, 3}, 50 * kMillisecond);
  const Request request = create_command(1);
  EXPECT_THAT(exchange_request(request), IsEmpty());
  EXPECT_THAT(exchange_request(request), IsEmpty());
  EXPECT_THAT(raw_->collect_replies(100 * kMillisecond), ElementsAre(match_reply(1, Status::kOk)));
}

TEST_F(DatagramNodeScenario, CopyOfARefusedCommandIsRefusedAlthoughItNowFits) {
  Request request = create_command(1);
  request.sequence = 1 + kWindowSize;
  EXPECT_THAT(exchange_request(request), ElementsAre(match_reply(1, Status::kBusy, Reason::kWindowFull)));
  request.mark = request.sequence;
  EXPECT_THAT(exchange_request(request), ElementsAre(match_reply(1, Status::kBusy, Reason::kQueueFull)));
  EXPECT_FALSE(is_applied(1));
  request.number = 2;
  EXPECT_THAT(exchange_request(request), ElementsAre(match_reply(2, Status::kOk)));
}

TEST_F(DatagramNodeScenario, FormerLeaderAnswersACopyWithOutcomeUnknownAndANewNumberWithNotLeader) {
  const Request request = create_command(1);
  ASSERT_THAT(exchange_request(request), ElementsAre(match_reply(1, Status::kOk)));
  ASSERT_TRUE(send_member_request(1, RequestType::kTransferLeadership, 2).is_ok());
  wait_for_leader(1);
  EXPECT_THAT(exchange_request(request), ElementsAre(match_reply(1, Status::kOutcomeUnknown)));
  EXPECT_THAT(exchange_request(create_command(2)), ElementsAre(match_reply(2, Status::kNotLeader)));
}

TEST_F(DatagramNodeScenario, CopyAfterTheEndOfTheSessionGetsOutcomeUnknown) {
  const Request request = create_command(1);
  ASSERT_THAT(exchange_request(request), ElementsAre(match_reply(1, Status::kOk)));
  raw_->get_raw_client().send_request(RequestType::kCloseSession, {.session_id = raw_->get_session_id()});
  ASSERT_EQ(raw_->get_raw_client().receive_reply().header.status, Status::kOk);
  EXPECT_THAT(exchange_request(request), ElementsAre(match_reply(1, Status::kOutcomeUnknown)));
  EXPECT_THAT(exchange_request(create_command(2)), ElementsAre(match_reply(2, Status::kSessionExpired)));
}

TEST_F(DatagramNodeScenario, CopyOfAQueryIsExecutedAgain) {
  const Request query{.type = RequestType::kQuery};
  const std::vector<ReplyHeader> first = exchange_request(query);
  commit_commands(1);
  const std::vector<ReplyHeader> second = exchange_request(query);
  ASSERT_THAT(first, ElementsAre(match_reply(1, Status::kOk)));
  ASSERT_THAT(second, ElementsAre(match_reply(1, Status::kOk)));
  EXPECT_GT(second[0].index, first[0].index);
}

TEST_F(DatagramNodeScenario, CopyOfAWaitingQueryIsNotExecuted) {
  const Request query{.type = RequestType::kQuery};
  delay_read_rounds();
  EXPECT_THAT(exchange_request(query), IsEmpty());
  EXPECT_THAT(exchange_request(query), IsEmpty());
  EXPECT_THAT(raw_->collect_replies(100 * kMillisecond), ElementsAre(match_reply(1, Status::kOk)));
}

TEST_F(DatagramNodeScenario, WaitingQueryOfAReplacedChannelDoesNotSuppressTheSameNumber) {
  const Request query{.type = RequestType::kQuery};
  delay_read_rounds();
  EXPECT_THAT(exchange_request(query), IsEmpty());
  raw_->open_channel();
  EXPECT_THAT(exchange_request(query), IsEmpty());
  EXPECT_THAT(raw_->collect_replies(100 * kMillisecond), ElementsAre(match_reply(1, Status::kOk)));
}

TEST_F(DatagramNodeScenario, GapDelaysOnlyItsOwnChannelAndKeepsTheOrder) {
  EXPECT_THAT(exchange_request(create_command(3)), IsEmpty());
  EXPECT_THAT(exchange_request(create_command(2)), IsEmpty());
  RawDatagramClient other(get_cluster(), 1, 301);
  other.send_request({.payload = get_history().get_payload(get_history().create_command(64))});
  EXPECT_THAT(other.collect_replies(), ElementsAre(match_reply(1, Status::kOk)));
  EXPECT_THAT(
      exchange_request(create_command(1)),
      UnorderedElementsAre(match_reply(1, Status::kOk), match_reply(2, Status::kOk), match_reply(3, Status::kOk)));
  const auto applied = std::span(get_history().get_applied_commands()).last(3);
  EXPECT_THAT((std::array{applied[0].sequence, applied[1].sequence, applied[2].sequence}), ElementsAre(1, 2, 3));
}

TEST_F(DatagramNodeScenario, NumberBelowTheMinimumIsSkippedAndThenRefused) {
  EXPECT_THAT(exchange_request(create_command(3)), IsEmpty());
  Request second = create_command(2);
  second.min_request_number = 2;
  EXPECT_THAT(exchange_request(second), UnorderedElementsAre(match_reply(2, Status::kOk), match_reply(3, Status::kOk)));
  EXPECT_THAT(exchange_request(create_command(1)), ElementsAre(match_reply(1, Status::kBusy, Reason::kQueueFull)));
  EXPECT_FALSE(is_applied(1));
}

TEST_F(DatagramNodeScenario, ReplayedPacketGetsNoAnswer) {
  for (const auto& packet : {create_ping(), raw_->create_packet(create_command(1))}) {
    EXPECT_THAT(exchange_packet(packet), SizeIs(1));
    EXPECT_THAT(exchange_packet(packet), IsEmpty());
  }
}

TEST_F(DatagramNodeScenario, ChangedOrTruncatedPacketGetsNoAnswerAndDoesNotUseUpItsNumber) {
  const RawDatagramClient::Packet packet = raw_->create_packet(create_command(1));
  for (std::size_t offset = 0; offset < packet.size(); ++offset) {
    RawDatagramClient::Packet changed = packet;
    changed[offset] ^= std::byte{0x40};
    raw_->send_packet(changed);
    raw_->send_packet({packet.begin(), packet.begin() + static_cast<std::ptrdiff_t>(offset)});
    EXPECT_THAT(raw_->collect_replies(kMillisecond), IsEmpty()) << "offset=" << offset;
  }
  EXPECT_FALSE(is_applied(1));
  EXPECT_THAT(exchange_packet(packet), ElementsAre(match_reply(1, Status::kOk)));
}

TEST_F(DatagramNodeScenario, PacketFromAnotherHostGetsNoAnswer) {
  RawDatagramClient other(get_cluster(), 1, 301);
  const RawDatagramClient::Packet packet = raw_->create_packet(create_command(1));
  other.send_packet(packet);
  EXPECT_THAT(other.collect_replies(), IsEmpty());
  EXPECT_THAT(raw_->collect_replies(), IsEmpty());
  EXPECT_FALSE(is_applied(1));
  EXPECT_THAT(exchange_packet(packet), ElementsAre(match_reply(1, Status::kOk)));
}

TEST_F(DatagramNodeScenario, ChannelEndsWithItsReplacementOrItsConnection) {
  const RawDatagramClient::Packet old_packet = raw_->create_packet(create_command(1));
  raw_->open_channel();
  EXPECT_THAT(exchange_packet(old_packet), IsEmpty());
  EXPECT_THAT(exchange_packet(create_ping()), SizeIs(1));
  raw_->get_raw_client().get_connection().replace_connection(nullptr);
  advance_time(10 * kMillisecond);
  EXPECT_THAT(exchange_packet(create_ping()), IsEmpty());
  EXPECT_FALSE(is_applied(1));
}

TEST_F(DatagramNodeScenario, FrameOfAnotherTypeAndEverythingFromAMalformedFrameOnAreIgnored) {
  std::vector<std::byte> body;
  std::vector<std::byte> malformed = raw_->encode_frame(create_command(2));
  store_struct(malformed, std::uint32_t{sizeof(RequestHeader) - 1});
  for (const auto& frame : {raw_->encode_frame({.type = RequestType::kCloseSession}),
                            raw_->encode_frame(create_command(1)), malformed, raw_->encode_frame(create_command(2))}) {
    body.insert(body.end(), frame.begin(), frame.end());
  }
  EXPECT_THAT(exchange_packet(raw_->create_packet(raw_->create_header(), body)),
              ElementsAre(match_reply(1, Status::kOk)));
}

}  // namespace
}  // namespace flatlog
