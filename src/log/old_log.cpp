#include "log/old_log.h"

#include <ranges>

#include "base/memory.h"
#include "log/kept/files.h"
#include "log/kept_log.h"

namespace tideline {
namespace {
constexpr std::size_t kMostFiles = 256;
}

Result<std::unique_ptr<OldLog>> OldLog::open(const Control& control, History history, Lsn from, Lsn to) {
  const Path& folder = control.kept().files().folder();
  const std::vector<std::string> names = TRY(list_directory(folder));
  std::map<Lsn, File> segments;
  for (const std::string& name : names | std::views::reverse) {
    const std::optional<Lsn> start = Segments::start_in(name);
    if (!start || *start >= to) continue;
    if (segments.size() == kMostFiles) return fail(ErrorCode::kTooLarge, "that log has too many files");
    segments.emplace(*start, TRY(File::open(folder / name, {.urgency = Urgency::kBulk, .direct = true})));
    if (*start <= from) break;
  }
  return std::make_unique<OldLog>(control, std::move(history), std::move(segments));
}

OldLog::OldLog(const Control& control, History history, std::map<Lsn, File> segments)
    : readers_(control.kept().files().old_log_readers()),
      history_(std::move(history)),
      segments_(std::move(segments)) {
  ++readers_;
}

OldLog::~OldLog() { --readers_; }

Result<std::size_t> OldLog::read(Lsn from, Lsn limit, ByteSpan into) {
  const std::size_t wanted = std::min<std::uint64_t>(into.size(), limit.bytes_since(from));
  if (wanted == 0) return 0;
  TRY(read_raw(from, into.first(wanted)));
  return intact_prefix({into.data(), wanted}, from, history_);
}

Result<> OldLog::read_raw(Lsn from, ByteSpan into) const {
  const Lsn first = block_start(from);
  const Lsn end = block_end(from + into.size());
  const AlignedBuffer blocks(end.bytes_since(first), AlignedBuffer::Pages::kSmall);
  for (Lsn at = first; at < end;) {
    const auto next = segments_.upper_bound(at);
    if (next == segments_.begin()) return fail(ErrorCode::kNotFound, "this node has no log at {}", at);
    const auto& [start, file] = *std::prev(next);
    const Lsn until = next == segments_.end() ? end : std::min(end, next->first);
    TRY(file.read_at(Segments::kHeaderBytes + at.bytes_since(start),
                     blocks.span().subspan(at.bytes_since(first), until.bytes_since(at))));
    at = until;
  }
  store_raw(into.data(), ByteView(blocks.data() + from.bytes_since(first), into.size()));
  return {};
}

}  // namespace tideline
