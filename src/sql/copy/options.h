// The options of a COPY statement, checked as PostgreSQL checks them.
#pragma once

#include <array>
#include <tuple>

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

// A few bytes to scan text for, sixteen at a time.
template <std::size_t Count>
class ByteSet {
 public:
  explicit ByteSet(std::array<char, Count> members) : members_(members) {}

  // The position of the first member at or after `from`, or the size of the text.
  [[nodiscard]] std::size_t find(std::string_view text, std::size_t from = 0) const {
    using Block = char __attribute__((vector_size(16)));
    for (; from + sizeof(Block) <= text.size(); from += sizeof(Block)) {
      const auto block = load<Block>(&text[from]);
      const auto hits = std::apply([block](auto... member) { return ((block == member) | ...); }, members_);
      const auto [low, high] = std::bit_cast<std::array<std::uint64_t, 2>>(hits);
      if ((low | high) != 0)
        return from +
               static_cast<std::size_t>(low != 0 ? std::countr_zero(low) : 64 + std::countr_zero(high)) / 8;
    }
    while (from < text.size() && !has(text[from])) ++from;
    return from;
  }

 private:
  [[nodiscard]] bool has(char c) const {
    return std::apply([c](auto... member) { return ((c == member) || ...); }, members_);
  }

  std::array<char, Count> members_;
};

}  // namespace tideline::sql
