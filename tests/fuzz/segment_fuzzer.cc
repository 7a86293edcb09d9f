// Recovers from segments with arbitrary edits, optionally with matching batch checksums.
#include "storage_fuzzing.h"

namespace flatlog {
namespace {

void reseal_batches(MutableBytes file, std::uint64_t salt) {
  for (; !file.empty(); file = file.subspan(kMinBlockSizeBytes)) {
    auto header = load_struct<BatchHeader>(file);
    if (header.prefix.magic != kBatchMagic) continue;
    if (header.size_bytes >= sizeof(header) && header.size_bytes <= file.size()) {
      header.body_checksum = compute_checksum(file.first(header.size_bytes).subspan(sizeof(header)));
    }
    encode_record(header, salt, file);
  }
}

void fuzz_segments(Bytes input) {
  static const DiskImage kImage = make_fuzzing_image();
  DiskImage image = kImage;
  const std::uint64_t salt = load_struct<DirectoryIdentity>(image.at("metadata")).salt;
  apply_edits(image, "segment-", input, [&](MutableBytes file) { reseal_batches(file, salt); });
  StorageHarness harness;
  check_recovery(harness, image);
  CHECK(harness.read_ids(harness.loaded_snapshot_id.index + 1, harness.get_last_index()).size() <=
        harness.replayed_ids.size());
}

}  // namespace
}  // namespace flatlog

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  flatlog::fuzz_segments(std::as_bytes(std::span(data, size)));
  return 0;
}
