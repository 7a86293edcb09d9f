// Sends the input to a stream server as a request, and to a consumer as a node's answer.
#include "../unit/stream/stream_cluster.h"

namespace flatlog {
namespace {

void fuzz_server(Bytes input) {
  StreamCluster cluster;
  cluster.commit_entries(20);
  cluster.nodes[2]->storage.compact_log(cluster.ids[10], ByteVector(100));
  const ByteVector response = cluster.exchange_bytes(2, input);
  CHECK(peek_frame(response, sizeof(StreamHeader), kMebibyte).status != FrameStatus::kMalformed);
}

void fuzz_consumer(Bytes input, bool downloads_snapshot) {
  StreamCluster cluster;
  cluster.nodes.clear();
  SimulatedEndpoint endpoint(cluster.network,
                             {.host_id = 2, .replica_id = 2, .address = cluster.config.get_node(2).address});
  const std::unique_ptr<Listener> listener = endpoint.create_listener(std::array{Channel::kStream});
  endpoint.start_listening();
  const Fiber node(cluster.scheduler, [&] {
    cluster.clock.sleep_for(10 * kMillisecond);
    const ConnectionPointer connection = listener->accept_connection();
    for (int step = 0; step < 20 && !input.empty(); ++step) {
      input = input.subspan(connection->write_bytes(input).size_bytes);
      cluster.clock.sleep_for(kMillisecond);
    }
  });
  EntryStream stream = cluster.open_stream({2}, {.max_batch_bytes = kMaxEntryBytes, .unavailable_timeout_ns = 0});
  try {
    if (downloads_snapshot) {
      stream.download_snapshot([](Term /*term*/, const SnapshotInfo& info, SnapshotInput& content) {
        ByteVector buffer(std::min<std::uint64_t>(info.size_bytes, kMebibyte));
        content.read_bytes(buffer);
      });
      return;
    }
    for (EntryId previous;;) {
      for (Bytes entries = stream.read_entries(kSecond).entries; !entries.empty();) {
        const std::optional<Entry> entry = take_entry(entries);
        CHECK(entry && verify_entry(*entry, previous));
        previous = entry->get_id();
      }
    }
  } catch (const Error&) {
    return;  // The typed end of every stream whose node has closed.
  }
}

}  // namespace
}  // namespace flatlog

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size_bytes) {
  const flatlog::Bytes input = std::as_bytes(std::span(data, size_bytes));
  flatlog::fuzz_server(input);
  flatlog::fuzz_consumer(input, /*downloads_snapshot=*/false);
  flatlog::fuzz_consumer(input, /*downloads_snapshot=*/true);
  return 0;
}
