#include "protocol/term_starts.h"

#include <gtest/gtest.h>

namespace flatlog {
namespace {

TEST(TermStartsTest, ConflictIsATermOutsideItsRangeOrAnotherStartOfTheTerm) {
  TermStarts starts;
  starts.add_start({{1, 1, 11}, 0});
  starts.add_start({{100, 3, 33}, 1});
  EXPECT_FALSE(starts.has_conflict({99, 1, 5}, starts.find_start(1)));
  EXPECT_FALSE(starts.has_conflict({150, 3, 5}, starts.find_start(3)));
  EXPECT_FALSE(starts.has_conflict({.index = 150}, {}));
  EXPECT_TRUE(starts.has_conflict({101, 1, 5}, {}));
  EXPECT_TRUE(starts.has_conflict({50, 2, 5}, {}));
  EXPECT_TRUE(starts.has_conflict({150, 3, 5}, {{100, 3, 34}, 1}));
  EXPECT_TRUE(starts.has_conflict({150, 3, 5}, {{120, 3, 34}, 1}));
}

TEST(TermStartsTest, SnapshotWithoutStartsAgreesWithAnEarlierStartOfItsTerm) {
  TermStarts starts;
  starts.add_start({{900, 4, 44}, 3});
  starts.end_at_entry({500, 3, 7});
  EXPECT_EQ(starts.get_last_term(), 3);
  EXPECT_FALSE(starts.has_conflict({150, 3, 5}, {{100, 3, 33}, 1}));
  EXPECT_TRUE(starts.has_conflict({150, 4, 5}, {}));
}

TEST(TermStartsTest, ResumePointMatchesOnlyItsEntryAndConflictsWithNothing) {
  TermStarts starts;
  starts.add_start(make_resume_point({10, 2, 22}, 5000));
  starts.end_at_entry({4999, 2, 33});
  starts.add_start(make_resume_point({11, 2, 44}, 5000));
  EXPECT_EQ(starts.find_resume_index({10, 0, 22}), 5000);
  EXPECT_EQ(starts.find_resume_index({.index = 10}), 5000);
  for (const EntryId id : {EntryId{10, 0, 23}, {.index = 9}, {.index = 11}, {.index = 4999}}) {
    EXPECT_EQ(starts.find_resume_index(id), std::nullopt);
  }
  EXPECT_FALSE(starts.has_conflict({10, 2, 22}, {}));
  EXPECT_EQ(starts.find_start(0).id, EntryId());
}

TEST(TermStartsTest, SeriesOfElectionsDoesNotDisplaceALongTerm) {
  TermStarts starts;
  starts.add_start({{10, 2, 22}, 1});
  for (Term term = 3; term <= 1000; ++term) starts.add_start({{5000 + term, term, term}, term - 1});
  EXPECT_EQ(starts.get_last_term(), 1000);
  EXPECT_TRUE(starts.has_conflict({20, 1, 5}, {}));
  for (Term term = 3; term <= 1000; ++term) {
    const EntryId id{5000 + term, term, term};
    EXPECT_FALSE(starts.has_conflict(id, {id, term - 1}));
  }
}

}  // namespace
}  // namespace flatlog
