// What compiling either language needs: the variables in scope, and the statements of SQL that name them.
#pragma once

#include "sql/routine/program.h"

namespace tideline::sql::routine {

class Compiler {
 public:
  // Declares the parameters.
  Compiler(Runtime& session, Program& made);

  // Variables that are declared until close_scope() belong to this block or loop.
  LabelId open_scope(std::string label, bool is_loop);
  void close_scope() { scopes_.pop_back(); }
  // What EXIT or CONTINUE means by the label, which may be empty.
  [[nodiscard]] LabelId find_label(std::string_view label, bool continues) const;

  VariableId declare(Variable variable);
  void add_name(const std::string& name, VariableId variable);
  // Of a dotted name.
  [[nodiscard]] std::optional<Place> find_place(std::span<const std::string> names) const;

  // Parses one statement.
  const Fragment* fragment(std::string text);

  Runtime& runtime;
  Program& program;

 private:
  struct Names {
    std::string label;
    LabelId id;
    bool is_loop;
    std::map<std::string, VariableId, std::less<>> variables;
  };

  std::vector<Names> scopes_;
  LabelId labels_ = 0;
};

void compile_plpgsql(Compiler& compiler);

// The statements of a text, without empty ones.
[[nodiscard]] std::vector<std::string_view> split_statements(std::string_view text);

}  // namespace tideline::sql::routine
