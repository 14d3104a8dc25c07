// Filling a gap with the edits of the log that was skipped. Where the data is far larger than what that log
// changes, they are a fiftieth of their pages, and no node reads or writes a page for them. See README.md.
#pragma once

#include <functional>
#include <span>
#include <stop_token>

#include "log/record.h"
#include "pages/pages.h"

namespace tideline {

// Appends the record's edits to a *thin* list. One that clears its page comes without its bytes, since such a
// page is copied, and only if it is still alive by then.
[[nodiscard]] Result<> append_thinned(Bytes& thin, const Record& record);

// All log from the start of a gap to where the cache opened.
class MissedLog {
 public:
  virtual ~MissedLog() = default;

  [[nodiscard]] virtual Lsn from() const = 0;
  [[nodiscard]] virtual Lsn to() const = 0;
  // Hands it over in order, a few thin lists at a time. Only once.
  using Take = std::function<Result<>(std::span<const Bytes>)>;
  [[nodiscard]] virtual Result<> read(const Take& take, const std::stop_token& stop) = 0;
  // After that, or in its place. Others keep that log until then.
  virtual void release(const std::stop_token& stop) = 0;
};

// Once the gap is narrowed to `changed`, and the patches are back. Puts the missed edits before those that
// replay has left pending, which takes their pages out of the gap. Pages that were cleared stay, and so do
// those whose edits are many or find no memory. All stay after an error, or if copying them costs less.
// Gives how many left.
//
// Only for the cache that opened first after the leap of a whole node: later, patches may hold edits from
// past the gap, and the files copies that tore.
[[nodiscard]] Result<std::uint64_t> take_missed_edits(PageCache& cache, std::span<const PageRange> changed,
                                                      MissedLog& log, const std::stop_token& stop);

}  // namespace tideline
