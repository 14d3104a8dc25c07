#include "sql/routine/words.h"

#include <algorithm>

#include "sql/parser/parser.h"
#include "sql/parser/tokens.h"
#include "sql/types/text.h"

namespace tideline::sql::routine {
namespace {

std::string_view spanning(std::string_view first, std::string_view last) {
  return {first.data(), last.data() + last.size()};
}

}  // namespace

Words::Words(std::string_view body, MemoryAccount* account)
    : account_(account), memory_(account), counted_(body.data()) {
  Tokens tokens(body);
  for (std::string_view token = tokens.next(); !token.empty(); token = tokens.next()) {
    const std::string_view pair = tokens_.empty() ? "" : spanning(tokens_.back(), token);
    if (pair == ":=" || pair == "::" || pair == ".." || pair == "<<" || pair == ">>") {
      tokens_.back() = pair;
      continue;
    }
    if (tokens_.size() == kMaxTokens)
      throw SqlError(sqlstate::kStatementTooComplex, "a body may have {} tokens at most", kMaxTokens);
    if (tokens_.size() == tokens_.capacity()) memory_.resize(2 * tokens_.size() * sizeof(std::string_view));
    tokens_.push_back(token);
  }
}

std::string_view Words::peek(std::size_t ahead) const {
  return at_ + ahead < tokens_.size() ? tokens_[at_ + ahead] : std::string_view();
}

std::string_view Words::take() {
  if (at_ == tokens_.size()) throw syntax_error();
  return tokens_[at_++];
}

bool Words::is(std::string_view word, std::size_t ahead) const {
  return std::ranges::equal(peek(ahead), word, {}, to_lower);
}

bool Words::is_any(Any words, std::size_t ahead) const {
  return std::ranges::any_of(words, [&](std::string_view word) { return is(word, ahead); });
}

bool Words::is_name(std::size_t ahead) const {
  const std::string_view token = peek(ahead);
  return !token.empty() && !token.ends_with('\'') &&
         (is_letter(token[0]) || token[0] == '_' || token[0] == '"' || !is_ascii(token.substr(0, 1)));
}

bool Words::is_string() const {
  return peek().ends_with('\'') || (peek().starts_with('$') && peek().size() > 1);
}

bool Words::accept(std::string_view word) {
  if (!is(word)) return false;
  ++at_;
  return true;
}

void Words::expect(std::string_view word) {
  if (!accept(word)) throw syntax_error();
}

std::string Words::name() {
  if (accept("$")) return fmt::format("${}", take());
  if (!is_name()) throw syntax_error();
  return split_name(take()).back();
}

std::vector<std::string> Words::dotted_name() {
  std::vector<std::string> names{name()};
  while (accept(".")) names.push_back(name());
  return names;
}

std::string Words::string() {
  if (!is_string()) throw syntax_error();
  std::string_view written = take();
  while (peek().starts_with('\'')) written = spanning(written, take());  // It goes on in the next line.
  const Script script(fmt::format("SELECT {}", written), account_);
  return constant_text(*script.statements()[0]->select_stmt->target_list[0]->res_target->val);
}

std::size_t Words::distance_to(Any ends) const {
  std::size_t ahead = 0;
  for (int depth = 0; !peek(ahead).empty() && !is(";", ahead); ++ahead) {
    if (depth == 0 && is_any(ends, ahead) && (ahead == 0 || !is(".", ahead - 1))) break;
    if (is_any({"(", "["}, ahead)) ++depth;
    if (is_any({")", "]"}, ahead)) --depth;
  }
  return ahead;
}

std::string_view Words::until(Any ends) {
  const std::size_t first = std::exchange(at_, at_ + distance_to(ends));
  if (at_ == first || !is_any(ends)) throw syntax_error();
  return spanning(tokens_[first], tokens_[at_ - 1]);
}

int Words::line() {
  if (!peek().empty())
    line_ += static_cast<int>(std::count(std::exchange(counted_, peek().data()), peek().data(), '\n'));
  return line_;
}

SqlError Words::syntax_error() const {
  if (peek().empty()) return {sqlstate::kSyntaxError, "syntax error at end of input"};
  return {sqlstate::kSyntaxError, "syntax error at or near \"{}\"", peek()};
}

}  // namespace tideline::sql::routine
