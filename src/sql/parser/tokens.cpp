#include "sql/parser/tokens.h"

#include <algorithm>
#include <utility>

#include "sql/types/text.h"

namespace tideline::sql {
namespace {

bool is_word_start(char c) { return is_letter(c) || c == '_' || static_cast<unsigned char>(c) >= 0x80; }
bool is_word_part(char c) { return is_word_start(c) || is_digit(c) || c == '$'; }

}  // namespace

bool is_string_token(std::string_view token) {
  return token.starts_with('\'') ||
         (token.size() > 1 && (token[0] == '$' || (to_lower(token[0]) == 'e' && token[1] == '\'')));
}

std::string name_in(std::string_view token) {
  if (!token.starts_with('"')) return lowercase(token);
  std::string name;
  for (std::size_t i = 1; i + 1 < token.size(); i += token[i] == '"' ? 2 : 1) name += token[i];
  return name;
}

std::string_view Tokens::next() {
  skip_blanks();
  const std::size_t start = at_;
  // A string on the next line continues an E'' string, with its escapes.
  const bool continues_escaped = std::exchange(after_escaped_, false);
  if (at_ >= text_.size()) return {};
  const char c = text_[at_++];
  if (to_lower(c) == 'e' && peek() == '\'') {
    ++at_;
    skip_quoted('\'', true);
  } else if (c == '\'' || c == '"') {
    skip_quoted(c, c == '\'' && continues_escaped);
  } else if (c == '$') {
    skip_dollar_quoted(start);
  } else if (is_word_start(c)) {
    while (is_word_part(peek())) ++at_;
  } else if (is_digit(c)) {
    while (is_digit(peek()) || is_word_start(peek())) ++at_;
  }
  return text_.substr(start, at_ - start);
}

void Tokens::skip_blanks() {
  while (at_ < text_.size()) {
    if (is_space(peek())) {
      ++at_;
    } else if (peek() == '-' && peek(1) == '-') {
      at_ = std::min(text_.find_first_of("\r\n", at_), text_.size());
    } else if (peek() == '/' && peek(1) == '*') {
      skip_block_comment();
    } else {
      return;
    }
  }
}

void Tokens::skip_block_comment() {
  std::size_t open = 0;
  do {
    const bool opens = peek() == '/' && peek(1) == '*';
    const bool closes = peek() == '*' && peek(1) == '/';
    open = open + (opens ? 1 : 0) - (closes ? 1 : 0);
    at_ += opens || closes ? 2 : 1;
  } while (open > 0 && at_ < text_.size());
}

void Tokens::skip_quoted(char quote, bool escaped) {
  after_escaped_ = escaped;
  while (at_ < text_.size()) {
    const char c = text_[at_++];
    if (c == quote && peek() != quote) return;
    if (c == quote || (escaped && c == '\\')) ++at_;
  }
}

void Tokens::skip_dollar_quoted(std::size_t start) {
  std::size_t length = 0;
  while (is_word_start(peek(length)) || (length > 0 && is_digit(peek(length)))) ++length;
  if (peek(length) != '$') return;
  const std::string_view tag = text_.substr(start, length + 2);
  const std::size_t close = text_.find(tag, start + tag.size());
  at_ = close == std::string_view::npos ? text_.size() : close + tag.size();
}

}  // namespace tideline::sql
