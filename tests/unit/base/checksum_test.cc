#include "base/checksum.h"

#include <vector>

#include "support/property.h"

namespace flatlog {
namespace {

TEST(ChecksumTest, EveryInstructionSetGivesTheValueOfThePortableCode) {
  expect_property([] {
    const auto size_bytes = generate_uniform<std::size_t>(0, 5000);
    const auto offset = generate_uniform<std::size_t>(0, 63);
    const auto seed = *rc::gen::element<std::uint64_t>(0, 0x0123456789abcdef);
    const auto buffer = *rc::gen::container<std::vector<char>>(offset + size_bytes, rc::gen::arbitrary<char>());
    const Bytes bytes = std::as_bytes(std::span(buffer)).subspan(offset);
    RC_ASSERT(compute_checksum(bytes, seed) == XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed));
  });
}

}  // namespace
}  // namespace flatlog
