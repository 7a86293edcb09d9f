#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "protocol/admin_messages.h"
#include "support/hex.h"

namespace flatlog {
namespace {

using nlohmann::json;

json load_vectors(const char* section) {
  json vectors = json::parse(std::ifstream(FLATLOG_PROTOCOL_VECTORS)).at(section);
  EXPECT_FALSE(vectors.empty());
  return vectors;
}

template <FixedLayout T>
std::string encode_struct(const T& value) {
  return encode_hex(view_bytes(value));
}

Address parse_address(const json& fields) {
  return make_address(fields.at("host").get<std::string>(), fields.at("port"));
}

std::string encode_request_payload(const json& message) {
  if (message.contains("payload")) return message.at("payload");
  const json& fields = message.at("payload_fields");
  switch (message.at("type").get<RequestType>()) {
    case RequestType::kRegisterSession:
      return encode_struct(RegisterRequest{fields.at("window_size")});
    case RequestType::kCheckpoint:
      return encode_struct(CheckpointRequest{fields.at("saves_snapshot")});
    case RequestType::kAllowBareMajority:
      return encode_struct(BareMajorityRequest{fields.at("duration_ns")});
    case RequestType::kSetFaults:
      return encode_struct(FaultSettings{.disk_delay_ns = fields.at("disk_delay_ns"),
                                         .network_delay_ns = fields.at("network_delay_ns"),
                                         .network_loss_ppm = fields.at("network_loss_ppm"),
                                         .is_partitioned = fields.at("is_partitioned"),
                                         .disk_error_number = fields.at("disk_error_number")});
    default:
      return encode_struct(MemberRequest{fields.at("id"), parse_address(fields)});
  }
}

std::string encode_reply_payload(const json& message) {
  if (message.contains("payload")) return message.at("payload");
  const json& fields = message.at("payload_fields");
  if (message.at("type") == RequestType::kRegisterSession) {
    return encode_struct(RegisterResult{.session_id = fields.at("session_id"),
                                        .window_size = fields.at("window_size"),
                                        .timeout_ns = fields.at("timeout_ns")});
  }
  LeaderNotice notice{
      .term = fields.at("term"), .leader_id = fields.at("leader_id"), .is_serving = fields.at("is_serving")};
  for (const json& member : fields.at("members")) {
    notice.membership.add_member({member.at("id"), member.at("is_voter"), parse_address(member)});
  }
  return encode_struct(notice);
}

template <typename Header>
std::string encode_frame(Header header, RequestType type, const std::string& payload_hex) {
  header.frame = make_frame_header(type, sizeof(Header) + payload_hex.size() / 2);
  return encode_struct(header) + payload_hex;
}

TEST(ProtocolVectorsTest, HellosMatch) {
  for (const json& message : load_vectors("hellos")) {
    const std::string error = message.at("error");
    const Hello hello{.channel = message.at("channel"),
                      .error_size_bytes = static_cast<std::uint8_t>(error.size()),
                      .cluster_id = message.at("cluster_id"),
                      .sender_id = message.at("sender_id"),
                      .recipient_id = message.at("recipient_id")};
    EXPECT_EQ(encode_struct(hello) + encode_hex(std::as_bytes(std::span(error))), message.at("hex").get<std::string>());
  }
}

TEST(ProtocolVectorsTest, RequestsMatch) {
  for (const json& message : load_vectors("requests")) {
    const RequestHeader header{
        .session_id = message.at("session_id"), .sequence = message.at("sequence"), .mark = message.at("mark")};
    EXPECT_EQ(encode_frame(header, message.at("type"), encode_request_payload(message)),
              message.at("hex").get<std::string>());
  }
}

TEST(ProtocolVectorsTest, RepliesMatch) {
  for (const json& message : load_vectors("replies")) {
    const ReplyHeader header{.session_id = message.at("session_id"),
                             .sequence = message.at("sequence"),
                             .index = message.at("index"),
                             .read_time_ns = message.at("read_time_ns"),
                             .append_delay_ns = message.at("append_delay_ns"),
                             .commit_delay_ns = message.at("commit_delay_ns"),
                             .send_delay_ns = message.at("send_delay_ns"),
                             .leader_id = message.at("leader_id"),
                             .status = message.at("status"),
                             .reason = message.at("reason")};
    EXPECT_EQ(encode_frame(header, message.at("type"), encode_reply_payload(message)),
              message.at("hex").get<std::string>());
  }
}

TEST(ProtocolVectorsTest, EntriesDecodeAndVerify) {
  EntryId previous;
  for (const json& message : load_vectors("entries")) {
    const std::vector<std::byte> bytes = decode_hex(message.at("hex"));
    Bytes input = bytes;
    const Entry entry = take_entry(input).value();
    const EntryHeader& header = entry.header;
    const json decoded = {{"name", message.at("name")},
                          {"hex", message.at("hex")},
                          {"previous_checksum", previous.checksum},
                          {"checksum", header.checksum},
                          {"index", header.index},
                          {"term", header.term},
                          {"timestamp_ns", header.timestamp_ns},
                          {"session_id", header.session_id},
                          {"sequence", header.sequence},
                          {"payload_checksum", header.payload_checksum},
                          {"commit_distance", header.commit_distance},
                          {"mark_distance", header.mark_distance},
                          {"type", header.type},
                          {"payload", encode_hex(entry.payload)}};
    EXPECT_EQ(decoded, message);
    EXPECT_TRUE(input.empty());
    EXPECT_TRUE(verify_entry(entry, previous));
    previous = entry.get_id();
  }
}

TEST(ProtocolVectorsTest, StatusHasTheDocumentedSize) { EXPECT_EQ(sizeof(ReplicaStatus), 1768); }

}  // namespace
}  // namespace flatlog
