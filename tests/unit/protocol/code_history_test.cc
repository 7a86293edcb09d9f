#include "protocol/code_history.h"

#include <gmock/gmock.h>

namespace flatlog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr CodeId kFirst{10, 1};
constexpr CodeId kSecondId{20, 1};
constexpr CodeId kThird{30, 1};
constexpr CodeId kFirstWithOtherLibrary{10, 2};

CodeHistory make_history(const std::vector<CodeId>& ids) {
  CodeHistory history;
  for (const CodeId& id : ids) history.append_id(id);
  return history;
}

TEST(CodeHistoryTest, OnlyAListedIdThatIsNotLastHasLaterIds) {
  const CodeHistory history = make_history({kFirst, kSecondId, kFirst});
  EXPECT_THAT(history.list_later_ids(kFirst), ElementsAre(kSecondId));
  EXPECT_THAT(history.list_later_ids(kSecondId), IsEmpty());
  EXPECT_THAT(history.list_later_ids(kThird), IsEmpty());
}

TEST(CodeHistoryTest, LibraryUpgradeIsNoRollbackAndHidesNone) {
  EXPECT_FALSE(make_history({kFirst}).has_later_id(kFirstWithOtherLibrary));
  EXPECT_TRUE(make_history({kFirst, kSecondId}).has_later_id(kFirstWithOtherLibrary));
  EXPECT_TRUE(make_history({kFirst, kFirstWithOtherLibrary}).has_later_id(kFirst));
}

TEST(CodeHistoryTest, PredecessorsAreInsertedOnlyBeforeAListedId) {
  CodeHistory history = make_history({kUnknownCodeId, kSecondId});
  history.insert_predecessors(make_history({kFirst, kSecondId, kThird}));
  EXPECT_EQ(history, make_history({kUnknownCodeId, kFirst, kSecondId}));
}

TEST(CodeHistoryTest, IdIsInsertedBeforeTheIdsThatItRollsBack) {
  CodeHistory history = make_history({kFirst, kSecondId});
  for (const CodeId& id : {kFirst, kFirstWithOtherLibrary, kThird}) history.insert_id(id);
  EXPECT_EQ(history, make_history({kFirst, kFirstWithOtherLibrary, kSecondId, kThird}));
}

TEST(CodeHistoryTest, FullHistoryKeepsTheNewestIds) {
  CodeHistory history;
  for (std::uint64_t checksum = 1; checksum <= CodeHistory::kCapacity; ++checksum) history.append_id({checksum});
  const CodeHistory order = history;
  history.append_id({100});
  history.insert_predecessors(order);
  EXPECT_EQ(history.get_ids().front(), CodeId{2});
  EXPECT_EQ(history.get_ids().back(), CodeId{100});
}

}  // namespace
}  // namespace flatlog
