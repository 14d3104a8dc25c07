// Binds and evaluates expressions without an engine.
#pragma once

#include <algorithm>

#include "sql/error.h"
#include "sql/expr/binder.h"
#include "sql/parser/parser.h"

namespace tideline::sql {

class TestExpressions final : public Scope {
 public:
  void add_column(std::string name, Type type, Value value = {}) {
    names.push_back(std::move(name));
    types_.push_back(type);
    row_.push_back(value);
  }

  ExprPtr column(std::span<const std::string_view> path, int location) override {
    const auto index = static_cast<std::uint32_t>(std::ranges::find(names, path.back()) - names.begin());
    return index == names.size() ? Scope::column(path, location) : make_column(types_[index], index);
  }

  ExprPtr bind(std::string_view text) {
    ExprBinder binder(*this, parameters, environment);
    return binder.resolve_unknown(binder.bind(ParsedExpression(text).node()));
  }

  Value evaluate(const Expr& expr) {
    arena_.reset();
    EvalContext context{.environment = &environment, .arena = &arena_, .row = row_.data()};
    return expr.evaluate(context);
  }

  // The result as text, or the SQLSTATE.
  std::string operator()(std::string_view text) {
    try {
      const ExprPtr expr = fold_constants(bind(text), environment);
      return to_text(expr->type.id, evaluate(*expr), environment);
    } catch (const SqlError& error) {
      return std::string(error.state);
    }
  }

  std::vector<std::string> names;
  ParameterTypes parameters{.may_grow = true};
  Environment environment;

 private:
  std::vector<Type> types_;
  std::vector<Value> row_;
  Arena arena_;
};

}  // namespace tideline::sql
