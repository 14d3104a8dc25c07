// Values as clients send and receive them. Bad input throws a SqlError.
#pragma once

#include <optional>
#include <string>

#include "sql/types/composite.h"
#include "sql/types/time_zone.h"
#include "sql/types/value.h"

namespace tideline::sql {

enum class DateField : char { kYear = 'Y', kMonth = 'M', kDay = 'D' };

// What input and output depend on. Dates are always written in ISO style, and bytes in hex.
class FormatContext {
 public:
  FormatContext() = default;
  FormatContext(const FormatContext&) = default;
  FormatContext& operator=(const FormatContext&) = default;
  virtual ~FormatContext() = default;

  // For regclass. `name` is as a user writes it, perhaps quoted or qualified: see split_name().
  [[nodiscard]] virtual std::optional<Oid> find_relation(std::string_view /*name*/) const { return {}; }
  [[nodiscard]] virtual std::optional<std::string> relation_name(Oid /*relation*/) const { return {}; }
  // The same for the catalog's part of regtype, regnamespace and regrole.
  [[nodiscard]] virtual std::optional<Oid> find_object(TypeId /*kind*/, std::string_view /*name*/) const {
    return {};
  }
  [[nodiscard]] virtual std::optional<std::string> name_of_object(TypeId /*kind*/, Oid /*object*/) const {
    return {};
  }
  // Between an enum's labels and their ranks. Without a catalog, a label is its rank in digits.
  [[nodiscard]] virtual std::int64_t read_label(TypeId type, std::string_view label) const;
  virtual void write_label(TypeId type, std::int64_t rank, Bytes& out) const;
  // Of a row type. Throws if it is not known.
  [[nodiscard]] virtual std::vector<CompositeField> fields_of_type(TypeId type) const;

  // Throws if a long conversion is to stop.
  virtual void check_conversion() const {}

  // For the words "now", "today" and so on.
  [[nodiscard]] virtual std::int64_t present() const { return transaction_time; }

  TimeZone time_zone;
  DateField first_in_date = DateField::kMonth;  // Where the text leaves that open, as in 01/02/03.
  bool date_order_is_chosen = false;            // By the session, so that such a text is not in doubt.
  bool iso_intervals = false;
  bool reads_row_to_compare = false;  // Then a field that its type would round is refused.
  int extra_float_digits = 1;
  std::size_t most_text_bytes = SIZE_MAX;  // write_text() may give up once its output is longer.
  std::int64_t transaction_time = 0;       // See timestamp_of().
};

// The result may point into the input as well as into `arena`. Both apply the type's modifier as
// an assignment does. Text must be valid already: see check_utf8().
[[nodiscard]] Value parse_text(Type type, std::string_view text, const FormatContext& context, Arena& arena);
[[nodiscard]] Value parse_binary(Type type, ByteView bytes, const FormatContext& context, Arena& arena);

[[nodiscard]] Value parse_hex(std::string_view text, Arena& arena);  // As a bytea.

// These append. The value is not NULL.
void write_text(TypeId type, Value value, const FormatContext& context, Bytes& out);
void write_binary(TypeId type, Value value, const FormatContext& context, Bytes& out);

// For messages: NULL is "null".
[[nodiscard]] std::string to_text(TypeId type, Value value, const FormatContext& context);

// Rounds, pads or refuses. An explicit cast cuts a string that an assignment refuses.
[[nodiscard]] Value apply_modifier(Type type, Value value, bool explicit_cast, Arena& arena);

}  // namespace tideline::sql
