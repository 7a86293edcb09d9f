#include "base/fixed_queue.h"

#include <deque>

#include "support/property.h"

namespace flatlog {
namespace {

TEST(FixedQueueTest, MatchesADequeAtEveryCapacity) {
  expect_property([](const std::vector<int>& values) {
    const auto capacity = generate_uniform<std::size_t>(1, 9);
    Arena arena(kGibibyte);
    FixedQueue<int> queue(arena, capacity);
    std::deque<int> model;
    for (const int value : values) {
      if (model.empty() || (model.size() < capacity && generate_uniform(0, 9) < 6)) {
        queue.push(value);
        model.push_back(value);
      } else {
        RC_ASSERT(queue.front() == model.front());
        const int popped_value = queue.pop();
        RC_ASSERT(popped_value == model.front());
        model.pop_front();
      }
      RC_ASSERT(queue.size() == model.size());
      RC_ASSERT(queue.empty() == model.empty());
    }
  });
}

TEST(FixedQueueTest, UnderflowAndOverflowAbort) {
  Arena arena(kGibibyte);
  FixedQueue<int> queue(arena, 1);
  EXPECT_DEATH(queue.pop(), "CHECK");
  queue.push(1);
  EXPECT_DEATH(queue.push(2), "CHECK");
}

}  // namespace
}  // namespace flatlog
