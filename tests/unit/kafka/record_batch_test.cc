#include "kafka/record_batch.h"

#include <gtest/gtest.h>

#include "kafka/wire.h"

namespace flatlog::kafka {
namespace {

// A record stores its offset as a 32-bit difference, and a quiet partition can skip millions of entries.
TEST(RecordWriterTest, DistantOffsetStartsANewBatch) {
  constexpr std::int64_t kDistantOffset = 5 + (std::int64_t{1} << 31);
  RecordWriter writer;
  for (const std::int64_t offset : {std::int64_t{5}, kDistantOffset - 1, kDistantOffset}) {
    const Event event{.offset = static_cast<std::uint64_t>(offset)};
    const std::size_t max_size_bytes = writer.get_size_bytes() + RecordWriter::get_max_record_bytes(event, "value");
    writer.append_record(event, "value");
    EXPECT_LE(writer.get_size_bytes(), max_size_bytes);
  }
  Reader reader(writer.finish_records());
  for (const std::int64_t base_offset : {std::int64_t{5}, kDistantOffset}) {
    EXPECT_EQ(reader.read_int64(), base_offset);
    EXPECT_TRUE(reader.read_bytes().ends_with(std::string_view("value\0", 6)));
  }
  EXPECT_THROW(reader.read_int8(), ProtocolError);
}

}  // namespace
}  // namespace flatlog::kafka
