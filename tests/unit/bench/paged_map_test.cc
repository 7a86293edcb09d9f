#include "bench/paged_map.h"

#include <map>
#include <vector>

#include "support/property.h"

namespace flatlog::bench {
namespace {

TEST(PagedMapTest, AgreesWithAnOrderedMap) {
  expect_property([] {
    PagedMap<int> map;
    std::map<std::uint64_t, int> expected;
    for (const auto& [choice, is_erased] : *rc::gen::arbitrary<std::vector<std::pair<std::uint8_t, bool>>>()) {
      const std::uint64_t key = choice % 16 * 50;
      if (is_erased && expected.erase(key) != 0) {
        map.erase_key(key);
        RC_ASSERT(map.find_value(key) == nullptr);
      } else {
        RC_ASSERT(++map[key] == ++expected[key]);
      }
      RC_ASSERT(map.size() == expected.size());
    }
    for (const auto& [key, value] : expected) RC_ASSERT(*map.find_value(key) == value);
  });
}

}  // namespace
}  // namespace flatlog::bench
