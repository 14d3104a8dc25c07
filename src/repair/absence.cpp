#include "repair/absence.h"

#include <algorithm>

#include "pages/edit.h"

namespace tideline {
namespace {

// Replay, and a disk at scattered pages, each move about this many bytes while the link moves one.
constexpr double kLocalSpeed = 2;

// How often replay must read and write a page, because neither it nor its edits can stay in memory.
double page_visits(const Absence& absence, double log_bytes, double cache_bytes) {
  const LogSample& sample = absence.sample;
  const double scale = log_bytes / static_cast<double>(std::max<std::uint64_t>(sample.bytes, 1));
  const double edited_pages =
      static_cast<double>(absence.changed_pages) - scale * static_cast<double>(sample.cleared_pages);
  if (edited_pages * kPageBytes <= cache_bytes / 2) return 0;
  const double room_for_edits = cache_bytes / 4;
  const double sweeps = std::max(0.0, scale * static_cast<double>(sample.edit_bytes) / room_for_edits - 1);
  return std::min(edited_pages * sweeps, scale * static_cast<double>(sample.edits));
}

}  // namespace

Result<> LogSample::add(RecordCursor records) {
  while (const std::optional<Record> record = records.next()) {
    bytes += record->end.bytes_since(record->start);
    TRY(for_each_edit(record->edits, [&](const Edit& edit) {
      ++(edit.clears ? cleared_pages : edits);
      if (!edit.clears) edit_bytes += edit.runs.size();
    }));
  }
  return {};
}

// Replay runs while the log arrives, and pages are written while they do.
CatchUpCosts costs_of(const Absence& absence, std::uint64_t missed_bytes, std::uint64_t own_bytes,
                      std::uint64_t cache_bytes) {
  const auto log_bytes = static_cast<double>(missed_bytes + own_bytes);
  const double visits = page_visits(absence, log_bytes, static_cast<double>(cache_bytes));
  const auto replay = static_cast<std::uint64_t>((log_bytes + 2 * visits * kPageBytes) / kLocalSpeed);
  return {.by_log = std::max(missed_bytes, replay), .by_pages = absence.changed_pages * kPageBytes};
}

}  // namespace tideline
