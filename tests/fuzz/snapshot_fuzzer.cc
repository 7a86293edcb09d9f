// Recovers from snapshot files with arbitrary edits, optionally with matching header checksums.
#include "storage_fuzzing.h"

namespace flatlog {
namespace {

// The ids stay intact: a snapshot of another replica is refused, and a changed last_id is another snapshot.
void reseal_header(MutableBytes file, const EntryId& last_id) {
  auto header = load_struct<SnapshotHeader>(file);
  header.cluster_id = kSmallStorageOptions.cluster_id;
  header.replica_id = kSmallStorageOptions.replica_id;
  header.info.last_id = last_id;
  encode_record(header, 0, file);
}

void fuzz_snapshots(Bytes input) {
  static const DiskImage kImage = make_fuzzing_image();
  DiskImage image = kImage;
  auto original = kImage.find("snapshot-0");
  apply_edits(image, "snapshot-", input, [&](MutableBytes file) {
    reseal_header(file, load_struct<SnapshotHeader>((original++)->second).info.last_id);
  });
  StorageHarness harness;
  check_recovery(harness, image);
  CHECK(harness.loaded_snapshot == make_random_bytes(harness.loaded_snapshot.size(), harness.loaded_snapshot_id.index));
}

}  // namespace
}  // namespace flatlog

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  flatlog::fuzz_snapshots(std::as_bytes(std::span(data, size)));
  return 0;
}
