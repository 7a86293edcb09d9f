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

TEST(StreamProtocolTest, ConnectionWithoutRequestLosesItsSlot) {
  StreamCluster cluster;
  const ConnectionPointer connection = cluster.dial_node(2);
  EXPECT_EQ(cluster.nodes[2]->server.get_subscriber_count(), 1);
  cluster.scheduler.sleep_for(cluster.config.subscriber_timeout_ns + kSecond);
  EXPECT_EQ(cluster.nodes[2]->server.get_subscriber_count(), 0);
}

TEST(StreamProtocolTest, QueryOfVersion02GetsZeroStalenessOnlyFromACurrentLeader) {
  StreamCluster cluster;
  cluster.run_load(10 * kMillisecond);
  const auto query_staleness_ns = [&](ReplicaId id, StreamFrameType type, std::uint8_t includes_notices = 0) {
    const StreamRequest request{.frame = make_frame_header(type, sizeof(StreamRequest)),
                                .first_index = kMaxIndex,
                                .max_payload_bytes = kMaxEntryBytes,
                                .includes_notices = includes_notices};
    return load_struct<StreamHeader>(cluster.exchange_bytes(id, view_bytes(request))).staleness_ns;
  };
  // With this flag, the harness no longer renews a node's freshness.
  for (const ReplicaId id : {1, 2}) cluster.nodes[id]->needs_fetch = true;
  cluster.nodes.erase(3);
  for (const StreamFrameType type : {StreamFrameType::kReadUncommitted, StreamFrameType::kSubscribe}) {
    EXPECT_EQ(query_staleness_ns(1, type), 0);
    EXPECT_GT(query_staleness_ns(1, type, /*includes_notices=*/1), 0);
    EXPECT_GT(query_staleness_ns(2, type), 0);
  }
  cluster.scheduler.sleep_for(kSecond);
  EXPECT_GT(query_staleness_ns(1, StreamFrameType::kReadUncommitted), 0);
}

}  // namespace
}  // namespace flatlog
