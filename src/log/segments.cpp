#include "log/segments.h"

#include <algorithm>
#include <charconv>
#include <ranges>
#include <vector>

#include "base/checksum.h"
#include "base/memory.h"
#include "log/data_folder.h"
#include "log/kept/files.h"
#include "log/segment_headers.h"
#include "runtime/bad_sectors.h"
#include "runtime/device.h"
#include "runtime/fault.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TIDELSEG", 1};
constexpr Format kMarkFormat{"TLFLMARK", 1};
// In the header's own sector, so that it is written whole, and cannot be wiped out unnoticed.
constexpr std::size_t kMarkOffset = 256;
constexpr std::size_t kZeroPieceBytes = 256 * kKiB;  // Small, so that flushes do not queue behind it.
constexpr std::array<std::string_view, Segments::kMostAtOnce> kUnfinishedNames{"next.new", "next-2.new",
                                                                               "next-3.new", "next-4.new"};

struct alignas(kDirectAlignment) HeaderBlock {
  std::array<char, Segments::kHeaderBytes> bytes{};
};

void fill_header(HeaderBlock& header, Segments::Extent segment, const std::optional<FlushMark>& mark) {
  store_raw(header.bytes.data(), kFormat.seal(bytes_of(segment)));
  if (mark) store_raw(header.bytes.data() + kMarkOffset, kMarkFormat.seal(bytes_of(*mark)));
}

Result<std::size_t> read_piece(const File& file, std::uint64_t offset, ByteSpan into) {
  Result<std::size_t> got = file.read_at(offset, into);
  if (got || TRY(find_bad_block(file, offset, into.size())) == offset + into.size()) return got;
  return fail(ErrorCode::kCorrupt, "{} has a sector that cannot be read; resync this node",
              file.path().string());
}

Result<> store_mark(const File& file, Segments::Extent segment, FlushMark mark) {
  HeaderBlock header;
  fill_header(header, segment, mark);
  const iovec block{header.bytes.data(), header.bytes.size()};
  TRY(write_all(std::array{Transfer{&file, 0, {&block, 1}}}));
  return file.sync();
}

Result<FlushMark> mark_in(const Path& segment) {
  const File file = TRY(File::open(segment, {.direct = true}));
  HeaderBlock header;
  (void)TRY(read_past_bad_blocks(file, 0, header.bytes));
  const auto payload = kMarkFormat.open(view_of(header.bytes).substr(kMarkOffset));
  return payload && payload->size() == sizeof(FlushMark) ? load<FlushMark>(payload->data()) : FlushMark();
}

}  // namespace

Result<FlushMark> read_flush_mark(const Path& data_dir, Lsn from) {
  const Path folder = data_dir / data_folder::kLog;
  const std::vector<std::string> names = TRY(list_directory(folder));
  FlushMark latest;
  for (const std::string& name : names | std::views::reverse) {
    const std::optional<Lsn> start = Segments::start_in(name);
    if (!start) continue;
    const Result<FlushMark> mark = mark_in(folder / name);
    if (!mark && mark.error().code != ErrorCode::kNotFound) return mark;  // An open log may retire it.
    latest = std::max(latest, mark.value_or(FlushMark()));
    if (*start <= from) break;
  }
  return latest;
}

Result<bool> has_intact_headers(const Path& data_dir, Lsn from, Lsn to) {
  const Path folder = data_dir / data_folder::kLog;
  const std::vector<std::string> names = TRY(list_directory(folder));
  for (const std::string& name : names | std::views::reverse) {
    const std::optional<Lsn> start = Segments::start_in(name);
    if (!start || *start >= to) continue;
    const File file = TRY(File::open(folder / name, {.direct = true}));
    HeaderBlock header;
    (void)TRY(read_past_bad_blocks(file, 0, header.bytes));
    if (!kFormat.open(view_of(header.bytes))) return false;
    if (*start <= from) break;
  }
  return true;
}

std::string Segments::name_of(Lsn start) { return fmt::format("{:016x}.log", start.offset()); }

std::optional<Lsn> Segments::start_in(const std::string& name) {
  std::uint64_t offset = 0;
  std::from_chars(name.data(), name.data() + name.size(), offset, 16);
  return name == name_of(Lsn(offset)) ? std::optional(Lsn(offset)) : std::nullopt;
}

Segments::Segments(KeptFiles& kept)
    : kept_(kept), folder_(kept.folder()), bin_(folder_, &kept.old_log_readers()) {}

Result<std::unique_ptr<Segments>> Segments::open(KeptFiles& kept, Lsn log_start) {
  std::unique_ptr<Segments> segments(new Segments(kept));
  TRY(make_directories(segments->folder_));
  segments->held_ = TRY(HeldFolder::hold(segments->folder_));
  TRY(sync_directory(segments->folder_));  // A crash may have left a rename unsynced.
  segments->end_ = block_start(log_start);
  for (const std::string& name : TRY(list_directory(segments->folder_))) {
    const std::optional<Lsn> start = start_in(name);
    const bool first = segments->chain_.empty();
    if (start && first && *start > log_start && !segments->foreign_) segments->foreign_ = start;
    if (!start || (first ? *start > log_start : *start != segments->end_)) continue;
    const std::uint64_t file_bytes = TRY(TRY(File::open(segments->path_of(*start))).size());
    const Lsn end = block_start(*start + (std::max(file_bytes, kHeaderBytes) - kHeaderBytes));
    if (end <= std::max(*start, log_start)) continue;
    segments->chain_[*start] = {end};
    segments->end_ = end;
  }
  return segments;
}

Result<> Segments::remove_strays(Lsn log_start) {
  const std::lock_guard growing(growth_mutex_);
  // Later ones would pass for foreign once the one with the log's start has another name.
  TRY(remove_strays_from(log_start));
  TRY(kept_.fit_to_log(log_start, extent(), bin_));
  return remove_strays_from(Lsn());
}

Result<> Segments::remove_strays_from(Lsn first) {
  const std::vector<std::string> names = TRY(list_directory(folder_));
  for (const std::string& name : names | std::views::reverse) {
    const std::optional<Lsn> start = start_in(name);
    if (start.value_or(Lsn()) < first) continue;
    const std::optional<Extent> segment = start ? find(*start) : std::nullopt;
    const bool stray =
        start ? !segment || segment->start != *start : std::ranges::count(kUnfinishedNames, name) > 0;
    if (stray || Bin::holds(name)) TRY(bin_.discard(folder_ / name));
    // Newest first and one by one, so that a crash leaves nothing that passes for foreign.
    if (stray && start && *start > extent().end) TRY(sync_directory(folder_));
  }
  return sync_directory(folder_);
}

Result<> Segments::restart_at(Lsn log_start) {
  {
    const std::scoped_lock lock(growth_mutex_, mutex_);
    chain_.clear();
    end_ = written_until_ = block_start(log_start);
  }
  current_ = {};
  current_file_ = {};
  return remove_strays(log_start);
}

Path Segments::path_of(Lsn start) const { return folder_ / name_of(start); }

Segments::Extent Segments::extent() const {
  const std::lock_guard lock(mutex_);
  return {chain_.empty() ? end_ : chain_.begin()->first, end_};
}

std::optional<Segments::Extent> Segments::oldest() const { return find(extent().start); }

std::optional<Segments::Extent> Segments::find(Lsn position) const {
  const std::lock_guard lock(mutex_);
  auto segment = chain_.upper_bound(position);
  if (segment == chain_.begin() || position >= (--segment)->second.end) return std::nullopt;
  return Extent{segment->first, segment->second.end};
}

Result<File> Segments::open_checked(Extent segment, bool write) const {
  const Urgency urgency = write ? Urgency::kCommit : Urgency::kCatchingUp;
  File file = TRY(File::open(path_of(segment.start), {.write = write, .urgency = urgency, .direct = true}));
  {
    const std::lock_guard lock(mutex_);
    const auto found = chain_.find(segment.start);
    if (found != chain_.end() && found->second.header_checked) return file;
  }
  HeaderBlock header;
  (void)TRY(read_past_bad_blocks(file, 0, header.bytes));
  const auto payload = kFormat.open(view_of(header.bytes));
  if (!payload) return fail(payload.error().context(file.path().string()));
  if (*payload != bytes_of(segment)) {
    return fail(ErrorCode::kCorrupt, "{} is damaged: it was cut short or renamed", file.path().string());
  }
  const std::lock_guard lock(mutex_);
  if (const auto found = chain_.find(segment.start); found != chain_.end())
    found->second.header_checked = true;
  return file;
}

Result<std::size_t> Segments::read(Lsn from, ByteSpan into) const {
  std::size_t done = 0;
  while (done < into.size()) {
    const Lsn position = from + done;
    const std::optional<Extent> segment = find(position);
    if (!segment) break;
    const File file = TRY(open_checked(*segment, false));
    const ByteSpan piece =
        into.subspan(done, std::min(into.size() - done, segment->end.bytes_since(position)));
    const std::size_t got = TRY(read_piece(file, kHeaderBytes + position.bytes_since(segment->start), piece));
    if (got < piece.size()) return fail(ErrorCode::kCorrupt, "{} was cut short", file.path().string());
    done += got;
  }
  return done;
}

Result<Lsn> Segments::find_bad_sector(Lsn from, Lsn to) const {
  for (auto segment = find(from); segment && from < to; segment = find(from)) {
    const std::uint64_t offset = kHeaderBytes + from.bytes_since(segment->start);
    const std::uint64_t length = std::min(to, segment->end).bytes_since(from);
    const std::uint64_t bad = TRY(find_bad_block(TRY(open_checked(*segment, false)), offset, length));
    if (bad < offset + length) return from + (bad - offset);
    from = from + length;
  }
  return to;
}

Result<bool> Segments::write(Lsn from, std::span<const ByteView> parts, std::optional<FlushMark> earlier) {
  Lsn until = from;
  for (const ByteView part : parts) until = until + part.size();
  {
    const std::lock_guard lock(mutex_);
    if (until > end_) return false;
    written_until_ = std::max(written_until_, until);
  }
  std::vector<iovec> pieces;
  filled_.clear();
  while (from < until) {
    if (from < current_.start || from >= current_.end) {
      const std::optional<Extent> segment = find(from);
      CHECK(segment.has_value());
      current_file_ = TRY(open_checked(*segment, true));
      current_ = *segment;
    }
    const Lsn stop =
        std::min({until, current_.end, from + current_file_.device().piece_bytes(Urgency::kCommit)});
    pieces.clear();
    Lsn part_end = until;
    for (auto part = parts.rbegin(); part != parts.rend(); ++part) {
      const Lsn part_start(part_end.offset() - part->size());
      const Lsn first = std::max(from, part_start);
      if (const std::size_t size = std::min(stop, part_end).bytes_since(first); size > 0) {
        pieces.insert(pieces.begin(),
                      {const_cast<char*>(part->data()) + first.bytes_since(part_start), size});
      }
      part_end = part_start;
    }
    const Transfer transfer{&current_file_, kHeaderBytes + from.bytes_since(current_.start), pieces};
    if (earlier) {
      HeaderBlock header;
      fill_header(header, current_, std::exchange(earlier, std::nullopt));
      const iovec block{header.bytes.data(), header.bytes.size()};
      TRY(write_all(std::array{transfer, Transfer{&current_file_, 0, {&block, 1}}}));
    } else {
      TRY(write_all({&transfer, 1}));
    }
    from = stop;
    if (from != until && from != current_.end) continue;
    TRY(fault_point("log.sync"));
    TRY(current_file_.sync());
    if (from == current_.end) filled_.push_back(current_);
  }
  return true;
}

Result<> Segments::mark_last_write(FlushMark mark) {
  for (const Extent segment : filled_) {
    if (segment.start != current_.start) TRY(store_mark(TRY(open_checked(segment, true)), segment, mark));
  }
  return store_mark(current_file_, current_, mark);
}

Result<> Segments::mark_found(Lsn end, FlushMark mark) const {
  const std::optional<Extent> segment = find(Lsn(end.offset() - 1));
  CHECK(segment.has_value());
  return store_mark(TRY(open_checked(*segment, true)), *segment, mark);
}

Result<> Segments::sync(Lsn from, Lsn to) const {
  for (auto segment = find(from); segment && segment->start < to; segment = find(segment->end)) {
    TRY(TRY(open_checked(*segment, true)).sync());
  }
  return {};
}

// The header is durable before the name appears, so a segment in the chain always has the right one.
Result<> Segments::join_chain(const File& file, std::uint64_t size) {
  const Lsn start = extent().end;
  const Extent segment{start, start + size};
  HeaderBlock header;
  fill_header(header, segment, {});
  TRY(file.write_at(0, view_of(header.bytes)));
  TRY(file.sync());
  TRY(fault_point("log.segment.before_rename"));
  TRY(rename_file(file.path(), path_of(start)));
  TRY(sync_directory(folder_));
  kept_.note_segment(segment);
  const std::lock_guard lock(mutex_);
  chain_[start] = {segment.end, true};
  end_ = segment.end;
  return {};
}

Result<File> Segments::make_file(const Path& path, std::uint64_t size, bool write_zeros) const {
  TRY(fault_point("log.segment.create"));
  File file = TRY(File::open(path, {.create = true, .exclusive = true, .direct = true}));
  TRY(file.allocate(0, kHeaderBytes + size));
  const AlignedBuffer zeros(kZeroPieceBytes);
  for (std::uint64_t done = 0; write_zeros && done < size && waiting_to_extend_ == 0; done += zeros.size())
    TRY(file.write_at(kHeaderBytes + done, view_of(zeros.span()).substr(0, size - done)));
  return file;
}

Result<> Segments::extend(Lsn until, std::uint64_t size, bool write_zeros, std::size_t at_once) {
  ++waiting_to_extend_;
  const std::lock_guard growing(growth_mutex_);
  --waiting_to_extend_;
  if (extent().end >= until) return {};
  if (const std::optional<Path> spare = bin_.take(size / 2)) {
    const auto file = File::open(*spare, {.write = true, .direct = true});
    const auto file_bytes = file ? file->size() : fail(file.error());
    if (file_bytes && *file_bytes > kHeaderBytes && *file_bytes % kDirectAlignment == 0 &&
        join_chain(*file, *file_bytes - kHeaderBytes)) {
      return {};
    }
    TRY(bin_.discard(*spare));
  }
  std::vector<File> files(at_once);
  Result<> added = parallel_for("log-keeper", at_once, at_once, [&](std::size_t index) -> Result<> {
    files[index] = TRY(make_file(folder_ / kUnfinishedNames.at(index), size, write_zeros));
    return {};
  });
  for (std::size_t index = 0; index < at_once; ++index) {
    if (added) added = join_chain(files[index], size);
    if (!added) (void)remove_file(folder_ / kUnfinishedNames.at(index));
  }
  return added;
}

Result<> Segments::retire_oldest(bool recycle) {
  const std::optional<Extent> segment = oldest();
  CHECK(segment.has_value());
  const Path path = path_of(segment->start);
  const bool kept = TRY(kept_.offer(*segment));
  {
    const std::lock_guard lock(mutex_);
    chain_.erase(segment->start);
  }
  if (kept) return sync_directory(folder_);
  if (recycle) {
    const std::lock_guard growing(growth_mutex_);
    const auto file = File::open(path, {.write = true, .direct = true});
    if (file && join_chain(*file, segment->size())) return {};
  }
  return bin_.discard(path);
}

void Segments::note_written(Lsn position) {
  const std::lock_guard lock(mutex_);
  written_until_ = std::max(written_until_, position + 1);
}

Result<bool> Segments::drop_spare(Lsn unused_from) {
  const std::lock_guard growing(growth_mutex_);
  Lsn start;
  {
    const std::lock_guard lock(mutex_);
    if (chain_.empty() || chain_.rbegin()->first < std::max(unused_from, written_until_)) return false;
    end_ = start = chain_.rbegin()->first;
    chain_.erase(start);
  }
  TRY(bin_.discard(path_of(start)));
  return true;
}

}  // namespace tideline
