#include "sql/parser/keywords.h"

#include <fmt/core.h>

#include <cstdint>

// The parser library has these from PostgreSQL's common/kwlookup.h and common/keywords.h, but installs
// neither. NOLINTBEGIN(readability-identifier-naming, *-avoid-c-arrays)
extern "C" {
struct ScanKeywordList {
  const char* kw_string;
  const std::uint16_t* kw_offsets;
  int (*hash)(const void*, std::size_t);
  int num_keywords;
  int max_kw_len;
};
extern const ScanKeywordList ScanKeywords;
extern const std::uint8_t ScanKeywordCategories[];
}
// NOLINTEND(readability-identifier-naming, *-avoid-c-arrays)

namespace tideline::sql {

std::vector<Keyword> all_keywords() {
  constexpr std::string_view kNeedAs =
      " array as char character create day except fetch filter for from grant group having hour intersect "
      "into"
      " isnull limit minute month notnull offset on order over overlaps precision returning second to union"
      " varying where window with within without year ";
  std::vector<Keyword> all;
  for (int i = 0; i < ScanKeywords.num_keywords; ++i) {
    const std::string_view word = ScanKeywords.kw_string + ScanKeywords.kw_offsets[i];
    all.push_back(
        {word, Keyword::Kind{ScanKeywordCategories[i]}, kNeedAs.contains(fmt::format(" {} ", word))});
  }
  return all;
}

}  // namespace tideline::sql
