// The options of a COPY statement, checked as PostgreSQL checks them.
#pragma once

#include <algorithm>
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
  explicit ByteSet(std::array<char, Count> members) {
    std::ranges::transform(members, members_.begin(), [](char member) { return Member{Block{} + member}; });
  }

  // The position of the first member at or after `from`, or the size of the text.
  [[nodiscard]] std::size_t find(std::string_view text, std::size_t from = 0) const {
    if (text.size() < sizeof(Block)) {
      while (from < text.size() && !has(text[from])) ++from;
      return from;
    }
    while (from < text.size()) {
      // The last block may overlap what has been searched.
      const std::size_t start = std::min(from, text.size() - sizeof(Block));
      if (const std::uint64_t hits = hits_in(load<Block>(&text[start])) >> kBitsOfHit * (from - start);
          hits != 0)
        return from + static_cast<std::size_t>(std::countr_zero(hits)) / kBitsOfHit;
      from = start + sizeof(Block);
    }
    return from;
  }

 private:
  using Block = char __attribute__((vector_size(16)));
  struct Member {
    Block repeated;
  };
  static constexpr std::size_t kBitsOfHit = 4;

  [[nodiscard]] std::uint64_t hits_in(Block block) const {
    const auto hits =
        std::apply([block](auto... member) { return ((block == member.repeated) | ...); }, members_);
    using Pairs = std::uint16_t __attribute__((vector_size(16)));
    using Halved = std::uint8_t __attribute__((vector_size(8)));
    return std::bit_cast<std::uint64_t>(__builtin_convertvector(std::bit_cast<Pairs>(hits) >> 4, Halved));
  }
  [[nodiscard]] bool has(char c) const {
    return std::apply([c](auto... member) { return ((c == member.repeated[0]) || ...); }, members_);
  }

  std::array<Member, Count> members_{};
};

}  // namespace tideline::sql
