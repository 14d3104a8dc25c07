#include "log/parallel_check.h"

#include <algorithm>
#include <vector>

#include "runtime/fault.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr std::size_t kPieceBytes = kMaxRecordBytes;
constexpr std::size_t kBytesWorthAThread = 2 * kMiB;
constexpr std::size_t kMostThreads = 4;

}  // namespace

std::size_t intact_prefix_in_parallel(ByteView bytes, Lsn start, const History& history,
                                      const std::function<void(Lsn, ByteView)>& take) {
  const auto check = [&](std::size_t from, std::size_t until) {
    while (const std::size_t intact = intact_prefix(bytes.substr(from, std::min(until - from, kPieceBytes)),
                                                    start + from, history)) {
      take(start + from, bytes.substr(from, intact));
      from += intact;
    }
    return from;
  };
  const std::size_t threads = fault_point("stream.threads_by_size")
                                  ? std::min(bytes.size() / kBytesWorthAThread, kMostThreads)
                                  : kMostThreads;
  if (threads < 2) return check(0, bytes.size());

  // The parts are cut by lengths that are not verified yet. So each counts only if all before it are intact.
  std::vector<std::size_t> starts(threads + 1, bytes.size());
  starts.front() = 0;
  for (std::size_t part = 0; part + 1 < threads; ++part)
    starts[part + 1] = starts[part] + whole_prefix(bytes.substr(starts[part], bytes.size() / threads));
  std::vector<std::size_t> reached(threads);
  (void)parallel_for("log-check", threads, threads, [&](std::size_t part) -> Result<> {
    reached[part] = check(starts[part], starts[part + 1]);
    return {};
  });
  std::size_t last = 0;
  while (last + 1 < threads && reached[last] == starts[last + 1]) ++last;
  return reached[last];
}

}  // namespace tideline
