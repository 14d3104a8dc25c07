#include "pages/patches.h"

#include <bit>
#include <map>

#include "base/cache_lines.h"
#include "base/checksum.h"
#include "base/memory.h"
#include "log/data_folder.h"
#include "runtime/bad_sectors.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TLPATCHS", 2};
constexpr Format kLooseEdits{"TLPATCHS", 1};
constexpr std::size_t kVersionOffset = 8;  // In an envelope.
constexpr std::size_t kLengthOffset = 12;
constexpr std::size_t kEnvelopeBytes = 24;
constexpr std::size_t kChunkBytes = kMiB;
constexpr std::uint64_t kClasses = PendingEdits::kClasses;
constexpr std::uint64_t kClassesPerFile = kClasses / PatchFiles::kUsualFiles;

using Piece = GroupEdits::Piece;
using Take = PendingEdits::Take;

std::string name_of(std::uint32_t number) { return fmt::format("{:02}.patches", number); }

Path folder_of(const Control& control) { return control.data_dir() / data_folder::kPatches; }

std::uint32_t first_unused(const std::vector<PatchFile>& files) {
  std::uint32_t number = 0;
  while (std::ranges::count(files, number, &PatchFile::number) != 0) ++number;
  return number;
}

template <class Visit>
bool for_each_piece(ByteView pieces, Visit visit) {
  for (Decoder in(pieces); !in.finished();) {
    const auto piece = Piece::decode(in);
    if (!piece || !visit(*piece)) return false;
  }
  return true;
}

bool take_loose_edits(ByteView file, std::uint32_t expected, const Take& take) {
  const auto edits = kLooseEdits.open(file);
  if (!edits || crc32c(*edits) != expected) return false;
  for (Decoder in(*edits); !in.finished();) {
    const auto position = in.get<Lsn>();
    const std::optional<Edit> edit = Edit::decode(in);
    if (!edit || edit->clears) return false;
    GroupEdits group(group_of(edit->page));
    group.append(*edit, position);
    Bytes piece;
    group.spill(false, piece);
    if (!for_each_piece(piece, [&](const Piece& one) { return take({&one, 1}); })) return false;
  }
  return true;
}

GroupPages pages_after(GroupPages pages, std::span<const Piece> pieces) {
  for (const Piece& piece : pieces) pages = (pages & ~piece.forgotten) | piece.pages();
  return pages;
}

Error damaged(const Path& folder, const PatchFile& file) {
  return {ErrorCode::kCorrupt,
          fmt::format("{} is missing or damaged; repair this node with `tideline resync`",
                      (folder / name_of(file.number)).string())};
}

Result<> read_patches(const Path& folder, const PatchFile& expected, ByteSpan buffer) {
  TRY(fault_point("pages.read_patches"));
  const auto file =
      File::open(folder / name_of(expected.number), {.urgency = Urgency::kCatchingUp, .direct = true});
  if (!file && file.error().code != ErrorCode::kNotFound) return fail(file.error());
  if (!file || TRY(read_past_bad_blocks(*file, 0, buffer.first(expected.bytes))) != expected.bytes)
    return fail(damaged(folder, expected));
  return {};
}

// An envelope ends in its checksum, and a file's is that of all those.
std::uint32_t add_checksum(ByteView sealed, std::uint32_t earlier) {
  return crc32c(sealed.substr(sealed.size() - sizeof(std::uint32_t)), earlier);
}

std::optional<std::vector<ByteView>> envelopes_of(ByteView file, std::uint32_t expected) {
  std::vector<ByteView> envelopes;
  std::uint32_t checksum = 0;
  while (!file.empty()) {
    const auto payload = load<std::uint64_t>(file.data() + kLengthOffset);
    if (payload > file.size() - kEnvelopeBytes) return std::nullopt;
    envelopes.push_back(file.substr(0, payload + kEnvelopeBytes));
    checksum = add_checksum(envelopes.back(), checksum);
    file.remove_prefix(round_up_to_block(envelopes.back().size()));
  }
  if (checksum != expected) return std::nullopt;
  return envelopes;
}

// A group has a small piece in nearly every spill, and to visit it costs more than to take one. So this reads
// a *wave* of files at a time, and hands each group all its pieces together. See journal/taking-log-in.md.
class PatchReader {
 public:
  // Pieces of other groups than those that it `wants` may be left out.
  using Wants = std::function<bool(std::uint64_t group)>;
  PatchReader(const Control& control, std::vector<PatchFile> files, Take take, Wants wants = {})
      : folder_(folder_of(control)),
        files_(std::move(files)),
        take_(std::move(take)),
        wants_(std::move(wants)) {}

  // Gives whether any file is of version 1.
  Result<bool> run(const std::stop_token& stop = {}) {
    if (files_.empty()) return false;
    std::uint64_t total = 0;
    for (const PatchFile& file : files_) total += file.bytes;
    const AlignedBuffer buffer(
        std::min(total, total / kWaves + std::ranges::max(files_, {}, &PatchFile::bytes).bytes));
    threads_ = std::min({buffer.size() / kChunkBytes + 1, cpu_count(), PendingEdits::kMostInheritingThreads});
    for (auto file = files_.begin(); file != files_.end();) {
      if (stop.stop_requested()) return fail(ErrorCode::kStopped, "the page cache is closing");
      std::vector<Loaded> wave;
      for (ByteSpan room = buffer.span(); file != files_.end() && file->bytes <= room.size(); ++file) {
        wave.push_back({&*file, room.first(file->bytes)});
        room = room.subspan(file->bytes);
      }
      TRY(take_shares(TRY(deal(TRY(read(wave)))), *wave.back().file));
    }
    return any_old_;
  }

 private:
  static constexpr std::size_t kWaves = 4;
  static constexpr std::size_t kShares = 64;  // So many that each stays in a processor's cache.

  struct Loaded {
    const PatchFile* file;
    ByteSpan bytes;
  };
  struct Envelope {
    const PatchFile* file;
    ByteView sealed;
  };
  using Shares = std::array<std::vector<Piece>, kShares>;  // By group.

  Result<std::vector<Envelope>> read(std::span<const Loaded> wave) {
    TRY(parallel_for("patch-reader", threads_, wave.size(), [&](std::size_t index) {
      return read_patches(folder_, *wave[index].file, wave[index].bytes);
    }));
    std::vector<Envelope> all;
    for (const auto& [file, bytes] : wave) {
      if (load<std::uint32_t>(bytes.data() + kVersionOffset) == kLooseEdits.version) {
        any_old_ = true;  // Then all are.
        if (!take_loose_edits(view_of(bytes), file->checksum, take_)) return fail(damaged(folder_, *file));
        continue;
      }
      const auto envelopes = envelopes_of(view_of(bytes), file->checksum);
      if (!envelopes) return fail(damaged(folder_, *file));
      for (const ByteView sealed : *envelopes) all.push_back({file, sealed});
    }
    return all;
  }

  // Leaves out the groups that a later file repeats in full.
  Result<std::vector<Shares>> deal(const std::vector<Envelope>& envelopes) const {
    std::vector<Shares> dealt(envelopes.size());
    TRY(parallel_for("patch-reader", threads_, envelopes.size(), [&](std::size_t index) -> Result<> {
      const PatchFile& file = *envelopes[index].file;
      const auto add = [&](const Piece& piece) {
        if (!PendingEdits::is_among_classes(piece.group, file.turn, files_.back().turn - file.turn) &&
            (!wants_ || wants_(piece.group)))
          dealt[index].at(piece.group % kShares).push_back(piece);
        return true;
      };
      const auto pieces = kFormat.open(envelopes[index].sealed);
      return pieces && for_each_piece(*pieces, add) ? Result<>() : fail(damaged(folder_, file));
    }));
    return dealt;
  }

  Result<> take_shares(const std::vector<Shares>& dealt, const PatchFile& last) const {
    return parallel_for("patch-reader", threads_, kShares, [&](std::size_t share) -> Result<> {
      std::vector<Piece> pieces;
      for (const Shares& shares : dealt)
        pieces.insert(pieces.end(), shares.at(share).begin(), shares.at(share).end());
      std::ranges::stable_sort(pieces, {}, &Piece::group);
      for (auto first = pieces.begin(), end = first; first != pieces.end(); first = end) {
        for (; end != pieces.end() && end->group == first->group; ++end)
          warm_lines(end->entries.substr(0, 4 * kCacheLineBytes));
        if (!take_({first, end})) return fail(damaged(folder_, last));
      }
      return {};
    });
  }

  const Path folder_;
  const std::vector<PatchFile> files_;
  const Take take_;
  const Wants wants_;
  std::size_t threads_ = 1;
  bool any_old_ = false;
};

}  // namespace

PatchFiles::PatchFiles(const Control& control, PendingEdits& pending, FrameTable& table)
    : control_(control), pending_(pending) {
  const auto inherit = [this, &table, files = control.state().patches](const std::stop_token& stop) {
    pending_.inherit([&](const Take& take) -> Result<> {
      const auto note_and_take = [&](std::span<const Piece> pieces) {
        // The files may be shorter, and a copy must know of the page.
        if (const std::uint64_t first = pieces.front().group * kGroupPages;
            first + kGroupPages > table.dirtied_page_count()) {
          if (const GroupPages pages = pages_after(0, pieces))
            table.note_changed(PageId{first + std::bit_width(pages) - 1});
        }
        return take(pieces);
      };
      start_over_ = TRY(PatchReader(control_, files, note_and_take).run(stop));
      return {};
    });
  };
  if (control.state().patches.empty()) {
    inherit({});
  } else {
    reader_ = start_task("patch-reader", inherit);
  }
}

// As much is repeated as is new. So the files stay within about three times the edits that count.
Result<std::vector<PatchFile>> PatchFiles::spill(Lsn goal) {
  std::vector<PatchFile> files = control_.state().patches;
  const std::size_t news = pending_.unspilled_bytes();
  if (news == 0 && !(start_over_ && (!files.empty() || pending_.memory() > 0))) return files;
  const bool anew = std::exchange(start_over_, true) || files.empty();
  const std::uint64_t share = kClasses * std::max(news, kDirectAlignment) / (pending_.memory() + 1);
  const std::uint64_t classes = anew ? kClasses : std::min(kClasses, share + 1);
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
  std::erase_if(files, [&](const PatchFile& old) { return anew || old.turn + kClasses <= file.turn; });
  files.push_back(file);
  if (pending_.memory() == 0) files.clear();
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
  Bytes chunk;
  const auto drain = [&]() -> Result<> {
    Bytes sealed = kFormat.seal(chunk);
    written.checksum = add_checksum(sealed, written.checksum);
    sealed.resize(round_up_to_block(sealed.size()));
    if (staging_.size() < sealed.size())
      staging_ = AlignedBuffer(2 * sealed.size(), AlignedBuffer::Pages::kSmall);
    store_raw(staging_.data(), sealed);
    TRY(file.write_at(written.bytes, {staging_.data(), sealed.size()}));
    written.bytes += sealed.size();
    chunk.clear();
    return {};
  };
  const Lsn reach = TRY(pending_.spill(written.turn, classes, chunk,
                                       [&] { return chunk.size() < kChunkBytes ? Result<>() : drain(); }));
  TRY(drain());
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
  boost::unordered_flat_map<std::uint64_t, GroupEdits> groups;
  for (const PageId page : pages) groups.try_emplace(group_of(page), group_of(page));
  const auto wants = [&](std::uint64_t group) { return groups.contains(group); };
  const auto take = [&](std::span<const Piece> pieces) {
    return !wants(pieces.front().group) || groups.at(pieces.front().group).inherit(pieces);
  };
  TRY(PatchReader(control, control.state().patches, take, wants).run());
  for (const PageId page : pages) groups.at(group_of(page)).for_each(page, visit);
  return {};
}

Result<> check_patch_file(const Control& control, const PatchFile& file) {
  const auto take = [](std::span<const Piece>) { return true; };
  const Result<bool> read = PatchReader(control, {file}, take, [](std::uint64_t) { return false; }).run();
  // One that no longer counts may have been used again.
  if (read || std::ranges::count(control.state().patches, file) == 0) return {};
  return fail(read.error());
}

Result<> add_patched_pages(const Control& control, std::vector<PageId>& pages) {
  Mutex mutex;
  std::map<std::uint64_t, GroupPages> groups;
  const auto take = [&](std::span<const Piece> pieces) {
    std::unique_lock lock(mutex);
    GroupPages& patched = groups[pieces.front().group];
    lock.unlock();
    patched = pages_after(patched, pieces);
    return true;
  };
  TRY(PatchReader(control, control.state().patches, take).run());
  for (const auto& [group, patched] : groups)
    for_each_page(group, patched, [&](PageId page) { pages.push_back(page); });
  sort_and_deduplicate(pages);
  return {};
}

}  // namespace tideline
