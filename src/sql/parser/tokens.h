#pragma once

#include <string>
#include <string_view>

namespace tideline::sql {

// Splits text where PostgreSQL's scanner does, as far as quotes and comments go.
class Tokens {
 public:
  explicit Tokens(std::string_view text) : text_(text) {}

  // A part of the text; empty at the end.
  std::string_view next();

 private:
  [[nodiscard]] char peek(std::size_t ahead = 0) const {
    return at_ + ahead < text_.size() ? text_[at_ + ahead] : '\0';
  }
  void skip_blanks();
  void skip_block_comment();
  void skip_quoted(char quote, bool escaped);
  void skip_dollar_quoted(std::size_t start);

  std::string_view text_;
  std::size_t at_ = 0;
  bool after_escaped_ = false;
};

// In single quotes or dollar quotes.
[[nodiscard]] bool is_string_token(std::string_view token);
// As the parser reads a word or a quoted name.
[[nodiscard]] std::string name_in(std::string_view token);

}  // namespace tideline::sql
