#include "pages/place_return.h"

#include "base/logging.h"

namespace tideline {
namespace {

// A file's other users wait while a hole is punched. So unless writes are refused, that gets a twentieth of
// the time.
constexpr int kRestFactor = 19;

Result<> return_places(PageFiles& files, const Log& log, const std::stop_token& stop) {
  Instant began = now();
  const auto rest = [&] {
    if (log.admit()) sleep_for(std::min<Duration>((now() - began) * kRestFactor, 1s), stop);
    began = now();
    return !stop.stop_requested();
  };
  for (std::uint64_t index = 0; index < files.file_count() && rest(); ++index) {
    for (const PageRange range : TRY(files.choose_spare_places(index))) {
      TRY(files.give_back_places(range));
      if (!rest()) break;
    }
  }
  return {};
}

}  // namespace

Task start_returning_places(PageFiles& files, const Log& log, const Watermark& redo) {
  return start_task("place-return", [&, opened_at = redo.get()](const std::stop_token& stop) {
    for (Lsn seen = opened_at; redo.wait(seen + 1, kNever, stop) && !stop.stop_requested();) {
      seen = redo.get();
      if (const Result<> done = return_places(files, log, stop); !done)
        report_warning("pages.space_not_returned", "{}", done.error().message);
    }
  });
}

}  // namespace tideline
