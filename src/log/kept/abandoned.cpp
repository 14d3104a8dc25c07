#include "log/kept/abandoned.h"

#include <algorithm>
#include <ranges>

#include "base/logging.h"
#include "log/kept/pack.h"
#include "runtime/bad_sectors.h"

namespace tideline {
namespace {

// Those that share a position with another, the newest pack first.
Result<std::vector<RecordFile>> overlapping_files(const Path& folder) {
  std::vector<RecordFile> all;
  for (const std::string& name : TRY(list_directory(folder))) {
    if (const std::optional<RecordFile> file = RecordFile::parse_kept(name)) all.push_back(*file);
  }
  std::ranges::stable_sort(all, {}, &RecordFile::start);
  std::vector<RecordFile> overlapping;
  Lsn reached;
  for (std::size_t index = 0; index < all.size(); ++index) {
    if (all[index].start < reached || (index + 1 < all.size() && all[index + 1].start < all[index].end))
      overlapping.push_back(all[index]);
    reached = std::max(reached, all[index].end);
  }
  std::ranges::stable_sort(overlapping, std::greater(), &RecordFile::pack);
  return overlapping;
}

// The end of the file's last record that verifies under the history.
Result<std::optional<Lsn>> last_own_record(const Path& folder, const RecordFile& kept,
                                           const History& history) {
  const File file = TRY(File::open(folder / kept.name(), {.direct = true}));
  const AlignedBuffer buffer(round_up_to_block(TRY(file.size()) + 1));
  const ByteView all(buffer.data(), TRY(read_past_bad_blocks(file, 0, buffer.span())));
  const auto bytes_at = [&](std::size_t offset, std::size_t size) {
    return all.substr(std::min(offset, all.size()), size);
  };
  std::optional<Lsn> last;
  if (kept.is_pack()) {
    const std::vector<PackEntry> entries = TRY(list_pack(file, kept.pack));
    for (const auto [end, offset, size] : entries) {
      if (record_ending_at(bytes_at(offset, size), end, history)) last = end;
    }
    return last;
  }
  // Nothing says where a record begins, so each place is tried.
  for (Lsn at = kept.start; at < kept.end;) {
    const std::size_t intact =
        intact_prefix(bytes_at(kept.offset_of(at), kMostValueRecordBytes), at, history);
    at = at + std::max<std::size_t>(intact, 1);
    if (intact > 0) last = at;
  }
  return last;
}

Result<> narrow(const Path& folder, RecordFile& file, Lsn start, Lsn end) {
  const Path before = folder / file.name();
  file.start = start;
  file.end = end;
  TRY(rename_file(before, folder / file.name()));
  return sync_directory(folder);
}

// A log that starts anew at the fork has the whole block in its name, but nothing before the fork.
Result<> cut_at_fork(const Path& folder, RecordFile& file, Lsn fork, std::span<RecordFile> others) {
  for (RecordFile& next : others) {
    if (next.start > file.start && next.start == block_start(fork) && next.start < fork && fork < next.end)
      TRY(narrow(folder, next, fork, next.end));
  }
  return narrow(folder, file, file.start, fork);
}

}  // namespace

Result<> cut_abandoned_files(const Path& log_folder, const History& history) {
  std::vector<RecordFile> files = TRY(overlapping_files(log_folder));
  std::vector<RecordFile> own;
  std::vector<RecordFile> foreign;
  for (RecordFile& file : files) {
    const auto replaces = [&](const RecordFile& pack) {
      return pack.pack > file.pack && pack.start <= file.start && file.end <= pack.end;
    };
    if (std::ranges::any_of(own, replaces)) continue;
    const std::optional<Lsn> last = TRY(last_own_record(log_folder, file, history));
    if (last) {
      const Lsn fork = history.next_branch_after(Lsn(last->offset() - 1));
      if (file.start < fork && fork < file.end) TRY(cut_at_fork(log_folder, file, fork, files));
    }
    (last ? own : foreign).push_back(file);
  }
  for (const RecordFile& file : foreign) {
    const auto overlaps = [&](const RecordFile& other) {
      return other.start < file.end && file.start < other.end;
    };
    if (std::ranges::none_of(own, overlaps)) continue;
    report_warning("log.collection_failed", "{} holds nothing of this node's history, so it is deleted",
                   file.name());
    TRY(remove_file(log_folder / file.name()));
    TRY(sync_directory(log_folder));
  }
  return {};
}

}  // namespace tideline
