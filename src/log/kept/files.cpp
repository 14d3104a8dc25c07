#include "log/kept/files.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "log/data_folder.h"
#include "runtime/clock.h"
#include "runtime/fault.h"
#include "runtime/task.h"

namespace tideline {
namespace {

SharedRecordFile as_segment(Segments::Extent extent) {
  return std::make_shared<const RecordFile>(extent.start, extent.end, 0,
                                            Segments::kHeaderBytes + extent.size(), false);
}

template <class Files>
std::vector<SharedRecordFile> values_of(const Files& files) {
  const auto values = std::views::values(files);
  return {values.begin(), values.end()};
}

// Someone may still be copying a short file back, and would write into whatever the bin made of it.
Result<> discard(const Path& folder, const RecordFile& file, Bin& bin) {
  const Path path = folder / file.name();
  const auto found = examine(path);
  return found && found->bytes < file.bytes ? remove_file(path) : bin.discard(path);
}

}  // namespace

std::string RecordFile::name() const {
  if (!kept) return Segments::name_of(start);
  return fmt::format("{:016x}-{:016x}-{:x}-{:x}.kept", start.offset(), end.offset(), pack, bytes);
}

std::optional<RecordFile> RecordFile::parse_kept(const std::string& name) {
  std::array<std::uint64_t, 4> numbers{};
  const char* const last = name.data() + name.size();
  const char* next = name.data();
  for (std::uint64_t& number : numbers) {
    next = std::from_chars(next, last, number, 16).ptr;
    if (next != last) ++next;
  }
  const RecordFile file{Lsn(numbers[0]), Lsn(numbers[1]), numbers[2], numbers[3]};
  return file.start < file.end && file.name() == name ? std::optional(file) : std::nullopt;
}

KeptFiles::KeptFiles(const Path& data_dir) : folder_(data_dir / data_folder::kLog) {}

Result<> KeptFiles::load() {
  if (loaded_) return {};
  const MutexLock moving(moving_mutex_);
  if (!loaded_ && path_exists(folder_)) TRY(list_folder());
  return {};
}

Result<std::vector<RecordFile>> KeptFiles::list_folder() {
  std::vector<RecordFile> found;
  Files segments;
  bool marked = false;
  for (const std::string& name : TRY(list_directory(folder_))) {
    marked = marked || name == data_folder::kKeepsRecords;
    if (const std::optional<RecordFile> file = RecordFile::parse_kept(name)) found.push_back(*file);
    if (const std::optional<Lsn> start = Segments::start_in(name)) {
      const std::uint64_t bytes = std::max(TRY(examine(folder_ / name)).bytes, Segments::kHeaderBytes);
      segments[*start] = as_segment({*start, block_start(*start + (bytes - Segments::kHeaderBytes))});
    }
  }
  std::ranges::stable_sort(found, std::greater(), &RecordFile::pack);
  Files kept;
  std::vector<RecordFile> replaced;
  std::uint64_t bytes = 0;
  for (const RecordFile& file : found) {
    const auto after = kept.lower_bound(file.end);
    if (after != kept.begin() && std::prev(after)->second->end > file.start) {
      replaced.push_back(file);
    } else {
      kept[file.start] = std::make_shared<const RecordFile>(file);
      bytes += file.bytes;
    }
  }
  close_all();
  const MutexLock lock(mutex_);
  kept_ = std::move(kept);
  segments_ = std::move(segments);
  if (!found.empty()) raise_to(last_pack_, found.front().pack);
  // A pack that is away now may be put back, so its number must not be given again.
  raise_to(last_pack_,
           static_cast<std::uint64_t>(std::max<std::int64_t>(wall_now().time_since_epoch() / 1us, 0)));
  bytes_ = bytes;
  in_use_ = marked;
  loaded_ = true;
  return replaced;
}

SharedRecordFile KeptFiles::ending_at(Lsn end) const {
  const MutexLock lock(mutex_);
  // A log that was restarted begins inside its first block, and what lies before that is kept.
  for (const Files* files : {&kept_, &segments_}) {
    const auto after = files->lower_bound(end);
    if (after != files->begin() && std::prev(after)->second->end >= end) return std::prev(after)->second;
  }
  return nullptr;
}

// Opening takes a session off its thread, so some files stay open.
Result<std::shared_ptr<const File>> KeptFiles::open(const SharedRecordFile& file, Urgency urgency) {
  Opened other{file, urgency, nullptr};  // Before the lock, so that it closes after it.
  MutexLock lock(mutex_);
  Opened& slot = opened_.at((file->start.offset() + std::to_underlying(urgency)) % opened_.size());
  if (slot.file == file && slot.urgency == urgency) return slot.handle;
  lock.unlock();
  const auto handle = other.handle = std::make_shared<const File>(
      TRY(File::open(folder_ / file->name(), {.urgency = urgency, .direct = true})));
  lock.lock();
  const Files& files = file->kept ? kept_ : segments_;
  if (const auto found = files.find(file->start); found != files.end() && found->second == file)
    std::swap(slot, other);
  return handle;
}

void KeptFiles::close_all() {
  decltype(opened_) closing;
  const MutexLock lock(mutex_);
  closing.swap(opened_);
}

void KeptFiles::replace(std::span<const SharedRecordFile> old, const std::optional<RecordFile>& with) {
  std::vector<Opened> closing;
  const MutexLock lock(mutex_);
  for (const SharedRecordFile& file : old) {
    (file->kept ? kept_ : segments_).erase(file->start);
    if (file->kept) bytes_ -= file->bytes;
    for (Opened& slot : opened_) {
      if (slot.file == file) closing.push_back(std::exchange(slot, {}));
    }
  }
  if (!with) return;
  kept_[with->start] = std::make_shared<const RecordFile>(*with);
  bytes_ += with->bytes;
}

Result<> KeptFiles::rename(const SharedRecordFile& from, const RecordFile& to) {
  TRY(rename_file(folder_ / from->name(), folder_ / to.name()));
  replace({&from, 1}, to);
  return {};
}

Result<> KeptFiles::begin_keeping() {
  if (in_use_) return {};
  const MutexLock moving(moving_mutex_);
  if (in_use_) return {};
  TRY(File::open(folder_ / data_folder::kKeepsRecords, {.create = true}));
  TRY(sync_directory(folder_));
  in_use_ = true;
  return {};
}

void KeptFiles::note_needed(Lsn end) {
  const std::uint64_t stretch = end.offset() / kStretchBytes;
  std::atomic<std::uint64_t>& lately = lately_noted_.at(stretch % lately_noted_.size());
  if (lately == stretch + 1) return;
  const MutexLock lock(mutex_);
  noted_.insert(stretch);
  lately = stretch + 1;
}

bool KeptFiles::may_be_needed(Segments::Extent segment) {
  const MutexLock lock(mutex_);
  noted_.erase(noted_.begin(), noted_.lower_bound(segment.start.offset() / kStretchBytes));
  // A record may end in the next segment.
  return segment.start < watched_from_.load() ||
         (!noted_.empty() && Lsn(*noted_.begin() * kStretchBytes) < segment.end + kMostValueRecordBytes);
}

Result<bool> KeptFiles::keep(const SharedRecordFile& segment, Lsn until) {
  RecordFile file{.start = segment->start, .end = std::min(segment->end, until), .bytes = segment->bytes};
  {
    const MutexLock lock(mutex_);
    if (kept_.empty() && !in_use_) return false;
    if (!kept_.empty()) file.start = std::max(file.start, kept_.rbegin()->second->end);
  }
  // A segment before the last kept file was passed up once, and a crash has brought it back.
  if (file.start >= file.end || block_start(file.start) != segment->start) return false;
  TRY(fault_point("log.kept.before_keep"));
  TRY(rename(segment, file));
  uncounted_bytes_ += file.bytes;
  return true;
}

Result<bool> KeptFiles::offer(Segments::Extent segment) {
  const MutexLock moving(moving_mutex_);
  const SharedRecordFile file = ending_at(segment.end);
  if (!file || file->kept) return false;
  const Result<bool> kept = may_be_needed(segment) ? keep(file, segment.end) : false;
  if (kept ? *kept : kept.error().code != ErrorCode::kNotFound) return kept;
  replace({&file, 1}, {});
  return false;
}

void KeptFiles::note_segment(Segments::Extent segment) {
  const MutexLock lock(mutex_);
  segments_.erase(segments_.lower_bound(segment.start), segments_.end());  // Spares that were dropped.
  segments_[segment.start] = as_segment(segment);
}

Result<> KeptFiles::cut_kept_at(Lsn position, Bin& bin) {
  for (const SharedRecordFile& file : list_kept()) {
    if (file->start >= position) {
      replace({&file, 1}, {});
      TRY(discard(folder_, *file, bin));
    } else if (file->end > position) {
      TRY(rename(file, {file->start, position, file->pack, file->bytes}));
    }
  }
  return {};
}

Result<> KeptFiles::fit_to_log(Lsn log_start, Segments::Extent chain, Bin& bin) {
  const MutexLock moving(moving_mutex_);
  const std::vector<RecordFile> replaced = TRY(list_folder());
  for (const RecordFile& file : replaced) TRY(discard(folder_, file, bin));
  if (!replaced.empty()) TRY(sync_directory(folder_));
  for (const char* name : kUnfinishedPacks) TRY(bin.discard(folder_ / name));
  for (const char* name : kArrivingPacks) TRY(bin.discard(folder_ / name));
  TRY(cut_kept_at(log_start, bin));

  MutexLock lock(mutex_);
  const std::vector<SharedRecordFile> segments = values_of(segments_);
  for (std::atomic<std::uint64_t>& lately : lately_noted_) lately = 0;  // The log may have gone back.
  lock.unlock();
  for (const SharedRecordFile& segment : segments) {
    if (segment->start >= chain.start && segment->start < chain.end) continue;
    // One by one, since none is kept before a later one.
    if (TRY(keep(segment, log_start))) TRY(sync_directory(folder_));
    replace({&segment, 1}, {});
  }
  return {};
}

std::vector<SharedRecordFile> KeptFiles::list_kept() const {
  const MutexLock lock(mutex_);
  return values_of(kept_);
}

std::vector<Segments::Extent> KeptFiles::gaps_before_log(Lsn log_start) const {
  const MutexLock lock(mutex_);
  std::vector<Segments::Extent> gaps;
  Lsn covered;
  for (const auto& [start, file] : kept_) gaps.push_back({std::exchange(covered, file->end), start});
  gaps.push_back(
      {covered, std::min(block_start(log_start), segments_.empty() ? Lsn::max() : segments_.begin()->first)});
  std::erase_if(gaps, [](Segments::Extent gap) { return gap.size() == 0; });
  return gaps;
}

bool KeptFiles::is_lost(const RecordFile& file) const {
  const auto found = examine(folder_ / file.name());
  return found ? found->bytes < file.bytes : found.error().code == ErrorCode::kNotFound;
}

Result<> KeptFiles::install(const RecordFile& pack, const Path& written, Bin& bin) {
  TRY(fault_point("log.kept.before_install"));
  TRY(rename_file(written, folder_ / pack.name()));
  // The folder may now hold either state, and a later pack that overlaps this one would hide the rest of it.
  if (const Result<> synced = sync_directory(folder_); !synced) panic(synced.error().message);
  std::vector<SharedRecordFile> old;
  {
    const MutexLock moving(moving_mutex_);
    MutexLock lock(mutex_);
    old = values_of(std::ranges::subrange(kept_.lower_bound(pack.start), kept_.lower_bound(pack.end)));
    lock.unlock();
    replace(old, pack);
  }
  moved_bytes_ += pack.bytes;
  for (const SharedRecordFile& file : old) {
    TRY(fault_point("log.kept.before_discard"));
    TRY(discard(folder_, *file, bin));
  }
  return {};
}

Result<> KeptFiles::give_up(const SharedRecordFile& file, Bin& bin) {
  const MutexLock moving(moving_mutex_);
  TRY(discard(folder_, *file, bin));
  replace({&file, 1}, {});
  return {};
}

KeptStatistics KeptFiles::statistics() const {
  const MutexLock lock(mutex_);
  return {bytes_, kept_.size(), needed_records_, moved_bytes_, lost_records_};
}

}  // namespace tideline
