// Declares a view as a source of rows and, for each column, how to read it from a row.
#pragma once

#include <algorithm>
#include <concepts>
#include <utility>

#include "sql/system/definitions.h"
#include "sql/types/array.h"

namespace tideline::sql {

class ViewValue {
 public:
  // NOLINTBEGIN(google-explicit-constructor): a column gives whatever it has.
  ViewValue() = default;  // NULL
  ViewValue(Value value) : value_(value) {}
  template <std::integral T>
  ViewValue(T number) : value_(Value::integer(static_cast<std::int64_t>(number))) {}
  ViewValue(std::string_view text) : value_(Value::bytes(text)) {}
  ViewValue(const std::string& text) : value_(Value::bytes(text)) {}
  ViewValue(const char* text) : value_(Value::bytes(text)) {}
  template <class T>
  ViewValue(const std::optional<T>& value) : ViewValue(value ? ViewValue(*value) : ViewValue()) {}
  // NOLINTEND(google-explicit-constructor)

  template <class Items, class Number>
  static ViewValue integers(const Items& items, Number number, std::int32_t lower_bound = 1) {
    std::vector<Value> elements;
    elements.reserve(items.size());
    for (const auto& item : items) elements.push_back(Value::integer(number(item)));
    Arena arena;
    return make_array(elements, arena, lower_bound);
  }
  [[nodiscard]] Value get() const { return value_.get(); }

 private:
  OwnedValue value_;
};

// NULL unless the condition holds.
[[nodiscard]] inline ViewValue only_if(bool condition, const ViewValue& value) {
  return condition ? value : ViewValue();
}

// Who is reading a view.
struct Reader {
  const Catalog& catalog;
  Environment& environment;
};

template <class Row>
class ViewBuilder {
 public:
  using Source = std::vector<Row> (*)(const Catalog&, Environment&);
  ViewBuilder(Oid oid, std::string_view name, Source source) : view_{oid, name}, source_(source) {}

  // `read` is a function of the row and perhaps the Reader, a member of it, or a value for all rows.
  template <class Read>
  ViewBuilder& column(std::string_view name, Type type, Read read) {
    view_.fields.push_back({name, type});
    if constexpr (std::invocable<Read, const Row&, const Reader&>) {
      readers_.emplace_back(read);
    } else if constexpr (std::invocable<Read, const Row&>) {
      readers_.emplace_back(
          [read](const Row& row, const Reader&) { return ViewValue(std::invoke(read, row)); });
    } else {
      readers_.emplace_back([value = ViewValue(read)](const Row&, const Reader&) { return value; });
    }
    return *this;
  }
  ViewBuilder& columns(std::initializer_list<std::string_view> names, Type type,
                       const ViewValue& for_all_rows) {
    for (const std::string_view name : names) column(name, type, for_all_rows);
    return *this;
  }

  SystemView build() {
    view_.produce = [source = source_, readers = readers_](const Catalog& catalog, Environment& environment,
                                                           const SystemView::Selection& selection,
                                                           const SystemView::Emit& emit) {
      const Reader reader{catalog, environment};
      std::vector<ViewValue> held(readers.size());
      std::vector<Value> values(readers.size());
      for (const Row& row : source(catalog, environment)) {
        const auto matches = [&](const SystemView::Match& match) {
          const ViewValue own = readers[match.field](row, reader);
          return !own.get().is_null() && match.compare(own.get(), match.value.get()) == 0;
        };
        if (!std::ranges::all_of(selection.equal, matches)) continue;
        for (std::size_t i = 0; i < readers.size(); ++i) {
          if (selection.fields[i]) values[i] = (held[i] = readers[i](row, reader)).get();
        }
        emit(values);
      }
    };
    return view_;
  }

 private:
  SystemView view_;
  Source source_;
  std::vector<std::function<ViewValue(const Row&, const Reader&)>> readers_;
};

inline constexpr Oid kHeapMethodOid = 2;
inline constexpr Oid kBtreeMethodOid = 403;
inline constexpr Oid kGinMethodOid = 2742;
[[nodiscard]] Oid collation_of(Type type);
[[nodiscard]] char storage_of(TypeId type);
[[nodiscard]] Oid operator_class_oid(std::string_view name);  // An empty name is the type's own.

// The rows of pg_class of these kinds.
template <char... Kinds>
std::vector<const ListedRelation*> relations_of_kind(const Catalog& catalog, Environment& /*environment*/) {
  std::vector<const ListedRelation*> all;
  for (const auto& [oid, relation] : listing_of(catalog).relations) {
    if (((relation.kind == Kinds) || ...)) all.push_back(&relation);
  }
  return all;
}

[[nodiscard]] inline bool is_materialized(const ListedRelation* relation) {
  return relation->kind == 'r' && relation->table->materialized;
}

struct RelationAttribute {
  const ListedRelation& relation;
  const Attribute& attribute;
};
[[nodiscard]] std::vector<RelationAttribute> all_attributes(const Catalog& catalog, Environment& environment);
[[nodiscard]] std::vector<const ListedConstraint*> all_constraints(const Catalog& catalog,
                                                                   Environment& environment);
[[nodiscard]] std::vector<Object> all_schemas(const Catalog& catalog, Environment& environment);
// NULL while nothing has been granted.
[[nodiscard]] ViewValue granted_on(const Catalog& catalog, char kind, const Object* object);

void add_role_views(std::vector<SystemView>& views);
void add_relation_views(std::vector<SystemView>& views);
void add_type_views(std::vector<SystemView>& views);
void add_routine_views(std::vector<SystemView>& views);
void add_dependency_views(std::vector<SystemView>& views);
void add_session_views(std::vector<SystemView>& views);
void add_slot_view(std::vector<SystemView>& views);
void add_views_of_views(std::vector<SystemView>& views);
void add_activity_view(std::vector<SystemView>& views);
void add_statistics_views(std::vector<SystemView>& views);
void add_empty_views(std::vector<SystemView>& views);
void add_information_schema(std::vector<SystemView>& views);

}  // namespace tideline::sql
