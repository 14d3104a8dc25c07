// The options of a COPY statement, checked as PostgreSQL checks them.
#pragma once

#include <array>

#include "sql/copy/format.h"

namespace tideline::sql {

inline constexpr std::string_view kBinaryCopySignature{"PGCOPY\n\377\r\n\0", 11};
inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

struct CopyOptions {
  enum class Format : std::uint8_t { kText, kCsv, kBinary };
  enum class Header : std::uint8_t { kNone, kPresent, kMatching };
  enum class Direction : std::uint8_t { kIn, kOut };

  CopyOptions(NodeList options, std::span<const CopyColumn> columns, Direction direction);
  [[nodiscard]] bool csv() const { return format == Format::kCsv; }

  Format format = Format::kText;
  Header header = Header::kNone;
  char delimiter = '\t';
  char quote = '"';
  char escape = '"';
  std::string null;
  // By column.
  std::vector<bool> force_quote;
  std::vector<bool> force_not_null;
  std::vector<bool> force_null;
};

// For scanning text quickly.
class ByteSet {
 public:
  ByteSet(std::initializer_list<char> members) {
    for (const char c : members) members_[static_cast<std::uint8_t>(c)] = true;
  }
  // The position of the first member at or after `from`, or the size of the text.
  [[nodiscard]] std::size_t find(std::string_view text, std::size_t from = 0) const {
    while (from < text.size() && !members_[static_cast<std::uint8_t>(text[from])]) ++from;
    return from;
  }

 private:
  std::array<bool, 256> members_{};
};

}  // namespace tideline::sql
