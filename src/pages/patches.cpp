#include "pages/patches.h"

#include <bit>
#include <numeric>

#include "pages/patch_reader.h"
#include "runtime/device.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

using patch_format::folder_of;
using patch_format::name_of;
using Piece = GroupEdits::Piece;

constexpr std::size_t kChunkBytes = kMiB;
constexpr Duration kLongestChunkWait = 10ms;
constexpr std::uint64_t kClassesPerFile = kGroupClasses / PatchFiles::kUsualFiles;
// They read only what somebody waits for, so that such a part need not wait for a thread.
constexpr std::size_t kReadersOnCall = 2;

std::uint32_t first_unused(const std::vector<PatchFile>& files) {
  std::uint32_t number = 0;
  while (std::ranges::count(files, number, &PatchFile::number) != 0) ++number;
  return number;
}

GroupPages pages_after(std::span<const Piece> pieces) {
  GroupPages pages = 0;
  for (const Piece& piece : pieces) pages = (pages & ~piece.forgotten) | piece.pages();
  return pages;
}

// The page files may be shorter, and a copy must know of such a page.
void note_last_page(FrameTable& table, std::span<const Piece> pieces) {
  for_each_group(pieces, [&](std::span<const Piece> own) {
    const std::uint64_t first = own.front().group * kGroupPages;
    const GroupPages pages = first + kGroupPages > table.dirtied_page_count() ? pages_after(own) : 0;
    if (pages != 0) table.note_changed(PageId{first + std::bit_width(pages) - 1});
    return true;
  });
}

}  // namespace

PatchFiles::PatchFiles(const Control& control, PendingEdits& pending, FrameTable& table)
    : control_(control), pending_(pending) {
  const std::vector<PatchFile> files = control.state().patches;
  if (files.empty()) {
    pending_.inheritance().finish({});
    return;
  }
  reader_ = start_task("patch-reader", [this, &table, files](const std::stop_token& stop) {
    pending_.inheritance().finish(inherit(files, table, stop));
  });
}

Result<> PatchFiles::inherit(std::vector<PatchFile> files, FrameTable& table, const std::stop_token& stop) {
  const PatchReader reader = TRY(PatchReader::open(folder_of(control_), std::move(files), stop));
  start_over_ = reader.has_version_1();
  InheritedEdits& inheritance = pending_.inheritance();
  inheritance.divide(reader.parts());
  const auto take = [&](std::size_t group_class, std::span<const Piece> pieces) {
    note_last_page(table, pieces);
    return pending_.inherit(group_class, pieces);
  };
  const auto read = [&](InheritedEdits::Takes takes) -> Result<> {
    AlignedBuffer buffer;
    while (const std::optional<InheritedEdits::Claim> claim = inheritance.claim(takes)) {
      if (stop.stop_requested()) return fail(ErrorCode::kStopped, "the page cache is closing");
      set_disk_urgency(claim->awaited ? Urgency::kMiss : Urgency::kCatchingUp);
      TRY(reader.read(claim->part, buffer, take));
      inheritance.announce();
    }
    return {};
  };
  const std::size_t threads = std::min(reader.threads() + kReadersOnCall, reader.parts());
  return parallel_for("patch-reader", threads, threads, [&](std::size_t index) {
    const Result<> done =
        read(index < reader.threads() ? InheritedEdits::Takes::kAny : InheritedEdits::Takes::kAwaited);
    if (!done) inheritance.finish(done);  // That ends the others too.
    return done;
  });
}

// As much is repeated as is new. So the files stay within about three times the edits that count. While they
// are still being read, nothing is repeated, and so all of them go on counting.
Result<std::vector<PatchFile>> PatchFiles::spill(Lsn goal) {
  constexpr std::size_t kLeastSpillBytes = 2 * kDirectAlignment;
  TRY(pending_.inheritance().await_division());
  if (start_over_) TRY(pending_.await_inherited());
  const bool inherited = pending_.inheritance().is_complete();
  std::vector<PatchFile> files = control_.state().patches;
  const std::size_t news = pending_.unspilled_bytes();
  if (news == 0 && !(start_over_ && (!files.empty() || pending_.memory() > 0))) return files;
  const bool anew = std::exchange(start_over_, true) || files.empty();
  const std::uint64_t share = kGroupClasses * std::max(news, kLeastSpillBytes) / (pending_.memory() + 1);
  const std::uint64_t classes = anew ? kGroupClasses : inherited ? std::min(kGroupClasses, share + 1) : 0;
  const std::uint64_t turn = anew ? 0 : files.back().turn;
  PatchFile file{.bytes = 0, .turn = turn, .number = first_unused(files), .checksum = 0};
  if (turn / kClassesPerFile == (turn + classes) / kClassesPerFile) {
    file = files.back();
    files.pop_back();
  }
  const std::uint64_t counted_bytes = file.bytes;
  if (const Result<> appended = append(file, classes); !appended) {
    // It may have taken the last of the disk, which the log needs.
    if (const auto partial = File::open(folder_of(control_) / name_of(file.number), {.write = true}))
      (void)partial->truncate(counted_bytes);
    return fail(appended.error());
  }
  file.goal = goal;
  file.reach = std::max(file.reach, goal);
  std::erase_if(files, [&](const PatchFile& old) { return anew || old.turn + kGroupClasses <= file.turn; });
  files.push_back(file);
  if (inherited && pending_.memory() == 0) files.clear();
  return files;
}

// Files are overwritten, since freeing blocks and taking new ones both hold up the log's syncs.
Result<> PatchFiles::append(PatchFile& written, std::uint64_t classes) {
  const Path path = folder_of(control_) / name_of(written.number);
  const bool unsynced_name = !folder_synced_ || !examine(path);
  if (unsynced_name) TRY(make_directories(path.parent_path()));
  const File file = TRY(File::open(path, {.create = true, .direct = true}));
  if (unsynced_name) {
    if (auto synced = sync_directory(path.parent_path()); !synced) panic(synced.error().message);
    folder_synced_ = true;
  }
  patch_format::Contents contents{.earlier_bytes = written.bytes, .earlier_checksum = written.checksum};
  std::uint64_t stored = written.bytes;
  const auto stage = [&](ByteView payload) {
    const Bytes sealed = patch_format::kFormat.seal(payload);
    const std::size_t padded = round_up_to_block(sealed.size());
    const std::size_t place = written.bytes - stored;
    if (place == 0 && staging_.size() < padded + patch_format::kMostContentsBytes)
      staging_ = AlignedBuffer(2 * padded + patch_format::kMostContentsBytes, AlignedBuffer::Pages::kSmall);
    CHECK(place + padded <= staging_.size());
    std::fill(store_raw(staging_.data() + place, sealed), staging_.data() + place + padded, 0);
    written.checksum = patch_format::add_checksum(sealed, written.checksum);
    written.bytes += padded;
  };
  const auto store_staged = [&] {
    // Only so that the log recovers between the chunks. Putting a spill off would spare nothing.
    const Device::SpareTime spare_time(file.device(), [&, until = now() + kLongestChunkWait] {
      return stored != contents.earlier_bytes && file.urgency_of(kChunkBytes) == Urgency::kBulk &&
             now() < until;
    });
    const std::uint64_t offset = std::exchange(stored, written.bytes);
    return file.write_at(offset, {staging_.data(), written.bytes - offset});
  };
  Bytes chunk;
  std::size_t listed = 0;
  const auto drain = [&](std::size_t group_class) -> Result<> {
    if (const ByteView pieces = ByteView(chunk).substr(listed); !pieces.empty()) {
      contents.slices.push_back({written.bytes + patch_format::kHeadBytes + listed,
                                 static_cast<std::uint32_t>(pieces.size()), crc32c(pieces),
                                 static_cast<std::uint32_t>(group_class)});
    }
    listed = chunk.size();
    if (listed < kChunkBytes) return {};
    stage(chunk);
    chunk.clear();
    listed = 0;
    return store_staged();
  };
  const Lsn reach = TRY(pending_.spill(written.turn, classes, chunk, drain));
  if (!chunk.empty()) stage(chunk);
  contents.checksum = written.checksum;
  stage(contents.encode());
  TRY(store_staged());
  written.turn += classes;
  written.reach = std::max(written.reach, reach);
  TRY(fault_point("checkpoint.patches_written"));
  if (TRY(file.size()) > 2 * written.bytes + pending_.memory() / 16 + kChunkBytes)
    TRY(file.truncate(written.bytes));
  if (auto synced = file.sync(); !synced) panic(synced.error().message);
  return {};
}

void PatchFiles::note_recorded() {
  start_over_ = false;
  remove_unused();
}

void PatchFiles::note_dropped() {
  start_over_ = true;
  remove_unused();
}

// All but the one that the next spill takes.
void PatchFiles::remove_unused() {
  const std::vector<PatchFile> files = control_.state().patches;
  const bool fewer = files.size() + 1 < most_files_;
  most_files_ = fewer ? files.size() : std::max(most_files_, files.size());
  if (!fewer) return;
  for (const std::string& name : list_directory(folder_of(control_)).value_or(std::vector<std::string>())) {
    const auto has_name = [&](const PatchFile& file) { return name_of(file.number) == name; };
    if (name.ends_with(".patches") && name != name_of(first_unused(files)) &&
        std::ranges::none_of(files, has_name))
      (void)remove_file(folder_of(control_) / name);
  }
}

Result<> for_each_patch(const Control& control, std::span<const PageId> pages,
                        const std::function<void(const Edit&, Lsn)>& visit) {
  const PatchReader reader = TRY(PatchReader::open(folder_of(control), control.state().patches));
  boost::unordered_flat_map<std::uint64_t, GroupEdits> groups;
  std::vector<std::size_t> parts;
  for (const PageId page : pages) {
    groups.try_emplace(group_of(page), group_of(page));
    parts.push_back(reader.part_of(class_of(group_of(page))));
  }
  std::ranges::sort(parts);
  parts.erase(std::ranges::unique(parts).begin(), parts.end());
  TRY(reader.read(parts, [&](std::size_t, std::span<const Piece> pieces) {
    return for_each_group(pieces, [&](std::span<const Piece> own) {
      const auto found = groups.find(own.front().group);
      return found == groups.end() || found->second.inherit(own);
    });
  }));
  for (const PageId page : pages) groups.at(group_of(page)).for_each(page, visit);
  return {};
}

Result<> check_patch_file(const Control& control, const PatchFile& file) {
  const Result<> read = PatchReader::check(folder_of(control), file);
  // One that no longer counts may have been used again.
  return std::ranges::count(control.state().patches, file) == 0 ? Result<>() : read;
}

Result<> add_patched_pages(const Control& control, std::vector<PageId>& pages) {
  const PatchReader reader = TRY(PatchReader::open(folder_of(control), control.state().patches));
  std::vector<std::size_t> parts(reader.parts());
  std::iota(parts.begin(), parts.end(), 0);
  std::vector<std::vector<PageId>> by_class(kGroupClasses);
  TRY(reader.read(parts, [&](std::size_t group_class, std::span<const Piece> pieces) {
    return for_each_group(pieces, [&](std::span<const Piece> own) {
      for_each_page(own.front().group, pages_after(own),
                    [&](PageId page) { by_class[group_class].push_back(page); });
      return true;
    });
  }));
  for (const std::vector<PageId>& patched : by_class)
    pages.insert(pages.end(), patched.begin(), patched.end());
  sort_and_deduplicate(pages);
  return {};
}

}  // namespace tideline
