// Cuts COPY input, which arrives in arbitrary pieces, into lines and fields.
#pragma once

#include "sql/copy/options.h"
#include "sql/error.h"

namespace tideline::sql {

// The longest row of input. It leaves room for several values of the largest size, in hex.
inline constexpr std::size_t kMaxCopyRowBytes = 128 * kMiB;
void check_copy_row_size(std::size_t size);

[[nodiscard]] SqlError bad_copy_format(std::string_view message);

// The input that has arrived and is not yet consumed.
class CopyInput {
 public:
  explicit CopyInput(CopySource source) : source_(std::move(source)) {}

  [[nodiscard]] ByteView available() const { return {buffer_.data() + start_, buffer_.size() - start_}; }
  // Waits until that much is available, which ends earlier views. False if the input ends first.
  bool fill(std::size_t size) { return size <= buffer_.size() - start_ || fill_slowly(size); }
  void consume(std::size_t size) { start_ += size; }
  void discard_rest();

 private:
  bool fill_slowly(std::size_t size);

  CopySource source_;
  Bytes buffer_;
  std::size_t start_ = 0;
  bool ended_ = false;
};

struct CopyField {
  std::string_view text;
  bool is_null = false;
};

class LineSplitter {
 public:
  LineSplitter(const CopyOptions& options, CopyInput& input);

  // Without its ending; valid until the next call. Nothing at the end of the data.
  std::optional<std::string_view> next_line();
  // Fields point into the line or the arena. Stops after `most` of them.
  void split(std::string_view line, std::size_t most, Arena& arena, std::vector<CopyField>& fields) const;
  [[nodiscard]] std::uint64_t line_number() const { return line_number_; }

 private:
  std::string_view take_line(std::size_t length);
  bool take_end_marker(std::size_t at);
  // These take the field's text off `rest`, up to its delimiter.
  std::string_view unescape(std::string_view& rest, char* to) const;
  std::string_view unquote(std::string_view& rest, char* to) const;

  const CopyOptions& options_;
  CopyInput& input_;
  ByteSet<4> line_specials_;
  ByteSet<2> field_specials_;
  std::string ending_;  // The first line's; all must agree.
  std::uint64_t line_number_ = 0;
};

}  // namespace tideline::sql
