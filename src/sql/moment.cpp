#include "sql/moment.h"

#include <algorithm>

#include "sql/error.h"
#include "sql/types/datetime.h"
#include "sql/types/io.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

std::optional<std::int64_t> time_in_zone(std::string_view text, std::string_view zone) try {
  FormatContext format;
  format.time_zone = TimeZone::from_setting(zone);
  return parse_datetime(TypeId::kTimestampTz, text, format);
} catch (const SqlError&) {
  return std::nullopt;
}

}  // namespace

txn::Moment parse_moment(std::string_view text) {
  if (constexpr std::string_view kName = "name "; text.starts_with(kName))
    return std::string(text.substr(kName.size()));
  if (const Result<Lsn> position = Lsn::parse(text)) return *position;
  const bool starts_with_year = text.size() > 4 && std::ranges::all_of(text.substr(0, 4), is_digit);
  const std::optional<std::int64_t> time = starts_with_year ? time_in_zone(text, "0") : std::nullopt;
  if (!time) return std::string(text);
  if (time != time_in_zone(text, "1")) {
    throw SqlError(sqlstate::kInvalidParameterValue, "the time \"{}\" needs its zone", text)
        .with_hint("Write it like '2027-01-04 22:00:00+01' or '2027-01-04T21:00:00Z'.");
  }
  constexpr std::int64_t kFarFuture = INT64_MAX / 2;
  constexpr std::chrono::sys_days kEpoch = std::chrono::year(2000) / 1 / 1;
  return WallTime(kEpoch + std::chrono::microseconds(std::min(*time, kFarFuture)));
}

}  // namespace tideline::sql
