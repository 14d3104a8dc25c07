// Declares a view as a source of rows and, for each column, how to read it from a row.
#pragma once

#include <concepts>
#include <utility>

#include "sql/system/objects.h"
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

template <class Row>
class ViewBuilder {
 public:
  using Source = std::vector<Row> (*)(const Catalog&, Environment&);
  ViewBuilder(Oid oid, std::string_view name, Source source) : view_{oid, name}, source_(source) {}

  // `read` is a function of the row, a member of it, or a value for all rows.
  template <class Read>
  ViewBuilder& column(std::string_view name, TypeId type, Read read) {
    view_.fields.push_back({name, type});
    if constexpr (std::invocable<Read, const Row&>) {
      readers_.emplace_back(read);
    } else {
      readers_.emplace_back([value = ViewValue(read)](const Row& /*row*/) { return value; });
    }
    return *this;
  }
  ViewBuilder& columns(std::initializer_list<std::string_view> names, TypeId type,
                       const ViewValue& for_all_rows) {
    for (const std::string_view name : names) column(name, type, for_all_rows);
    return *this;
  }

  SystemView build() {
    view_.produce = [source = source_, readers = readers_](const Catalog& catalog, Environment& environment,
                                                           const SystemView::Emit& emit) {
      std::vector<ViewValue> held(readers.size());
      std::vector<Value> values(readers.size());
      for (const Row& row : source(catalog, environment)) {
        for (std::size_t i = 0; i < readers.size(); ++i) values[i] = (held[i] = readers[i](row)).get();
        emit(values);
      }
    };
    return view_;
  }

 private:
  SystemView view_;
  Source source_;
  std::vector<std::function<ViewValue(const Row&)>> readers_;
};

inline constexpr Oid kHeapMethodOid = 2;
inline constexpr Oid kBtreeMethodOid = 403;
[[nodiscard]] Oid collation_of(TypeId type);

// The views of tables, columns, indexes, constraints and sequences.
void add_relation_views(std::vector<SystemView>& views);

}  // namespace tideline::sql
