// A position in the tokens of a PL/pgSQL body.
#pragma once

#include <string>
#include <vector>

#include "sql/error.h"
#include "sql/memory.h"

namespace tideline::sql::routine {

// Words are given in lower case. ":=", "..", "<<" and ">>" are one token each. Errors are 42601.
class Words {
 public:
  using Any = std::initializer_list<std::string_view>;

  Words(std::string_view body, MemoryAccount* account);

  // Empty past the end.
  [[nodiscard]] std::string_view peek(std::size_t ahead = 0) const;
  std::string_view take();
  [[nodiscard]] bool is(std::string_view word, std::size_t ahead = 0) const;
  [[nodiscard]] bool is_any(Any words, std::size_t ahead = 0) const;
  [[nodiscard]] bool is_name(std::size_t ahead = 0) const;
  [[nodiscard]] bool is_string() const;
  bool accept(std::string_view word);
  void expect(std::string_view word);

  std::string name();
  std::vector<std::string> dotted_name();
  std::string string();
  // The text before the first of these that is outside all parentheses. It must not be empty.
  std::string_view until(Any ends);
  // Which of these until() would stop at.
  [[nodiscard]] std::string_view first_of(Any ends) const { return peek(distance_to(ends)); }

  [[nodiscard]] int line();
  [[nodiscard]] SqlError syntax_error() const;

 private:
  [[nodiscard]] std::size_t distance_to(Any ends) const;

  MemoryAccount* account_;
  MemoryCharge memory_;
  std::vector<std::string_view> tokens_;
  std::size_t at_ = 0;
  const char* counted_;  // Up to here, for line_.
  int line_ = 1;
};

}  // namespace tideline::sql::routine
