// From the query of a CREATE VIEW to a View.
#pragma once

#include "sql/catalog/view.h"
#include "sql/plan/scope.h"

namespace tideline::sql {

// What binding finds out about the text of a new view. All locations are in its statement's text.
class ViewRecorder {
 public:
  // `query` is a part of `statement`.
  ViewRecorder(const Runtime& runtime, std::string_view statement, std::string_view query);

  void record_relation(const PgQuery__RangeVar& name, Oid oid, Relation& relation);
  void record_name(const Relation& relation);  // Of anything in a FROM list.
  // The first `names` of a dotted name stand for this relation.
  void record_qualifier(int location, std::size_t names, const Relation& relation);
  void record_use(const VisibleColumn& column, std::uint16_t levels_up, int location);
  void record_star(const PgQuery__ColumnRef& star, std::span<const VisibleColumn> columns);
  void record_literal(const Expr& constant, std::string_view written);
  void record_routine(const PgQuery__FuncCall& call, Oid routine);
  // A value of a domain over an enum, where PostgreSQL needs the enum. A column gets a cast; all else is
  // refused.
  void record_enum_operand(const Expr& operand);
  void record_grouping_key(const Index& key) { grouping_keys_.insert(key.constraint_oid); }

  // For a policy: makes a mention of each use of a column of the table whose name is at this location.
  void mention_columns_of(int location) { policed_table_ = location; }

  // Sets the text, the mentions and the grouping keys.
  void fill(View& view, const Node& query);
  // Whether each name of the two texts is bound to the same thing, and each literal has the same values.
  // This is the stored text, so it must need no further cast.
  [[nodiscard]] bool means_the_same(const ViewRecorder& other) const;

 private:
  // Takes the place of a stretch of the text.
  struct Edit {
    std::size_t end;
    std::string text;
    std::optional<Mention> mention;
  };
  struct Qualifier {
    std::size_t names;
    int relation;  // Its location.
    std::string name;
  };
  struct StarredColumn {
    Qualifier relation;
    std::string name;
    std::optional<TypeId> cast;
  };
  struct Star {
    std::size_t names;
    std::vector<StarredColumn> columns;
  };
  // BETWEEN and IN may read one as several types.
  struct Literal {
    std::string written;
    std::map<TypeId, OwnedValue> values;
  };
  struct Binding {
    Oid relation = 0;
    std::uint16_t levels_up = 0;
    Slot slot = 0;
    bool operator==(const Binding&) const = default;
  };

  [[nodiscard]] std::size_t token_at(int location) const;
  Edit& replace(int location, std::size_t tokens);
  void record_binding(int location, Binding binding);
  void make_aliases_unique();
  [[nodiscard]] const std::string& alias_of(const Qualifier& qualifier) const;
  void spell_out(int location, const Star& star);
  void fix_value(int location, const Literal& literal);
  void cast_column(int location, TypeId type);
  void mention_column(int location, const Mention& column);
  void fix_function(const Node& node);
  void fix_type(const Node& node);
  void fix_name(const Node& node);
  [[nodiscard]] int end_of_target(int location) const;

  const Runtime& runtime_;
  std::string_view statement_;
  std::string_view query_;
  std::vector<std::string_view> tokens_;
  std::map<int, Edit> edits_;
  std::map<std::string, std::set<Oid>> names_;  // What goes by each: a relation's own name, or else 0.
  std::set<int> unaliased_;
  std::map<int, Qualifier> qualifiers_;
  std::map<int, Star> stars_;
  std::map<int, Literal> literals_;
  std::map<int, std::vector<Binding>> bindings_;
  std::map<int, TypeId> enum_operands_;
  std::set<Oid> grouping_keys_;
  std::optional<int> policed_table_;
  std::map<int, Mention> policed_columns_;
};

// The text after the AS of a CREATE VIEW.
[[nodiscard]] std::string_view query_of_view(std::string_view statement, const PgQuery__ViewStmt& create);

}  // namespace tideline::sql
