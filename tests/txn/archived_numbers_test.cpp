#include "txn/archived_numbers.h"

#include <gtest/gtest.h>

#include <random>

namespace tideline::txn {
namespace {

constexpr std::int64_t kLeap = 100;

// The archive may end after any record from the one that is known to be archived on.
TEST(ArchivedNumbers, LetsOutOnlyWhatALeapFromAnyEndOfTheArchivePasses) {
  for (const std::int64_t step : {1, -1}) {
    const SequenceRules rules{.increment = step};
    const LeapGuard guard{.rules = &rules,
                          .reach = [&](std::int64_t from, std::int64_t) { return from + kLeap * step; }};
    std::mt19937 random(1);               // NOLINT(cert-msc32-c,cert-msc51-cpp)
    std::vector<std::int64_t> logged{0};  // By position.
    ArchivedNumbers numbers(0);
    std::uint64_t archived = 0;
    int waits = 0;
    for (int turn = 0; turn < 100'000; ++turn) {
      const auto distance = static_cast<std::int64_t>(random() % 40);
      const std::int64_t last = logged.back() + step * (random() % 20 == 0 ? -5 * distance : distance);
      logged.push_back(last);
      numbers.note_logged(rules, last, Lsn(logged.size() - 1), Lsn(archived));
      if (random() % 2 == 0) archived += random() % (logged.size() - archived);
      if (!numbers.is_known_safe(rules, last) && numbers.must_archive(guard, last, Lsn(archived)) != Lsn()) {
        ++waits;
        continue;
      }
      for (std::uint64_t end = archived; end < logged.size(); ++end)
        ASSERT_FALSE(rules.is_past(last, logged[end] + kLeap * step)) << turn;
    }
    EXPECT_GT(waits, 0);
    EXPECT_LT(waits, 50'000);
  }
}

TEST(ArchivedNumbers, WaitsForNothingWhileTheArchiveLagsByLessThanHalfALeap) {
  const SequenceRules rules;
  const LeapGuard guard{.rules = &rules,
                        .reach = [](std::int64_t from, std::int64_t) { return from + kLeap; }};
  constexpr std::uint64_t kLag = kLeap / 2 - 2;
  ArchivedNumbers numbers(0);
  for (std::uint64_t position = 1; position < 1000; ++position) {
    const Lsn archived(position - std::min(position, kLag));
    const auto last = static_cast<std::int64_t>(position);
    numbers.note_logged(rules, last, Lsn(position), archived);
    ASSERT_EQ(numbers.must_archive(guard, last, archived), Lsn()) << position;
  }
}

}  // namespace
}  // namespace tideline::txn
