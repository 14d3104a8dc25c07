#include "sql/types/casing.h"

#include <gtest/gtest.h>

namespace tideline::sql {
namespace {

// If this fails under a newer ICU, pin the answers that it has changed. Indexes depend on them.
TEST(Casing, TheLibraryGivesTheAnswersOfUnicode15) {
  EXPECT_TRUE(library_has_unicode_15_cases());
  EXPECT_TRUE(library_has_unicode_15_classes());
}

TEST(Casing, CharactersOfLaterVersionsHaveNone) {
  EXPECT_EQ(lower_of(0xA7CB, Casing::kUnicode15), 0xA7CB);
  EXPECT_EQ(upper_of(0x0264, Casing::kUnicode15), 0x0264);
  EXPECT_FALSE(is_in_class(0xA7CB, CharacterClass::kAlpha, Casing::kUnicode15));
}

}  // namespace
}  // namespace tideline::sql
