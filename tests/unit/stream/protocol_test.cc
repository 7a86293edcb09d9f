#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "stream_cluster.h"
#include "support/hex.h"

namespace flatlog {
namespace {

// Loads the vectors' log and snapshot into each replica.
void load_vector_state(StreamCluster& cluster, const nlohmann::json& vectors) {
  for (const nlohmann::json& entry : vectors.at("entries")) {
    cluster.commit_entry({.timestamp_ns = entry.at("timestamp_ns"),
                          .session_id = entry.at("session_id"),
                          .sequence = entry.at("sequence"),
                          .type = entry.at("type")},
                         decode_hex(entry.at("payload")));
    EXPECT_EQ(encode_hex(cluster.nodes[1]->storage.log.at(entry.at("index"))), entry.at("hex").get<std::string>());
  }
  const nlohmann::json& snapshot = vectors.at("snapshot");
  const EntryId snapshot_id = cluster.ids.at(snapshot.at("index"));
  for (const auto& [id, node] : cluster.nodes)
    node->storage.compact_log(snapshot_id, decode_hex(snapshot.at("content")));
  cluster.nodes[3]->ring.reset_entries(cluster.ids.back());
}

TEST(StreamProtocolTest, ServerMatchesVectors) {
  const auto vectors = nlohmann::json::parse(std::ifstream(FLATLOG_STREAM_VECTORS));
  StreamCluster cluster;
  cluster.network.get_conditions().short_transfer_probability = 0;
  load_vector_state(cluster, vectors);
  ASSERT_FALSE(vectors.at("exchanges").empty());
  for (const nlohmann::json& exchange : vectors.at("exchanges")) {
    SCOPED_TRACE(exchange.at("name").get<std::string>());
    const nlohmann::json& fields = exchange.at("request");
    const StreamRequest request{make_frame_header(fields.at("type").get<std::uint16_t>(), sizeof(StreamRequest)),
                                fields.at("first_index"), fields.at("last_index"), fields.at("max_payload_bytes"),
                                fields.at("avoids_leader")};
    EXPECT_EQ(encode_hex(view_bytes(request)), fields.at("hex").get<std::string>());
    std::string expected;
    for (const nlohmann::json& frame : exchange.at("frames")) expected += frame.at("hex").get<std::string>();
    EXPECT_EQ(encode_hex(cluster.exchange_bytes(exchange.at("node_id"), view_bytes(request))), expected);
  }
}

TEST(StreamProtocolTest, MalformedRequestGetsInvalidRequest) {
  const StreamRequest valid{make_frame_header(StreamFrameType::kSubscribe, sizeof(StreamRequest)), 1, 1, 8192};
  std::vector<StreamRequest> requests(5, valid);
  requests[0].frame.size_bytes = 1 << 30;
  requests[1].frame.type = 99;
  requests[2].first_index = 2;
  requests[3].max_payload_bytes = kMaxEntryBytes - 1;
  requests[4].avoids_leader = 2;
  StreamCluster cluster;
  for (const StreamRequest& request : requests) {
    const ByteVector response = cluster.exchange_bytes(2, view_bytes(request));
    ASSERT_EQ(response.size(), sizeof(StreamHeader) + sizeof(StreamError));
    EXPECT_EQ(load_struct<StreamError>(Bytes(response).subspan(sizeof(StreamHeader))).reason,
              DisconnectReason::kInvalidRequest);
  }
}

TEST(StreamProtocolTest, RequestWithoutNoticesIsRefusedOnlyFromANode) {
  StreamCluster cluster;
  cluster.commit_entries(1);
  const StreamRequest request{make_frame_header(StreamFrameType::kSubscribe, sizeof(StreamRequest)), 1, 1, 8192};
  EXPECT_EQ(StreamFrameType{load_struct<FrameHeader>(cluster.exchange_bytes(2, view_bytes(request))).type},
            StreamFrameType::kEntries);

  const std::unique_ptr<Dialer> dialer = cluster.nodes[3]->endpoint.create_dialer();
  dialer->start_dial(cluster.config.get_node(2).address, Channel::kStream, 2);
  cluster.scheduler.sleep_for(10 * kMillisecond);
  const ConnectionPointer connection = dialer->poll_dial().connection;
  cluster.network.get_conditions().short_transfer_probability = 0;
  ASSERT_EQ(connection->write_bytes(view_bytes(request)).size_bytes, sizeof(request));
  cluster.scheduler.sleep_for(20 * kMillisecond);
  ByteVector response(kKibibyte);
  ASSERT_EQ(connection->read_bytes(response).size_bytes, sizeof(StreamHeader) + sizeof(StreamError));
  EXPECT_EQ(load_struct<StreamError>(Bytes(response).subspan(sizeof(StreamHeader))).reason,
            DisconnectReason::kInvalidRequest);
}

TEST(StreamProtocolTest, ConnectionWithoutRequestLosesItsSlot) {
  StreamCluster cluster;
  const ConnectionPointer connection = cluster.dial_node(2);
  EXPECT_EQ(cluster.nodes[2]->server.get_subscriber_count(), 1);
  cluster.scheduler.sleep_for(cluster.config.subscriber_timeout_ns + kSecond);
  EXPECT_EQ(cluster.nodes[2]->server.get_subscriber_count(), 0);
}

}  // namespace
}  // namespace flatlog
