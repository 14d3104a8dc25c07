#include "pages/patches.h"

#include <bit>
#include <map>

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

using Take = std::function<bool(const GroupEdits::Piece&)>;

std::string name_of(std::uint32_t number) { return fmt::format("{:02}.patches", number); }

Path folder_of(const Control& control) { return control.data_dir() / data_folder::kPatches; }

std::uint32_t first_unused(const std::vector<PatchFile>& files) {
  std::uint32_t number = 0;
  while (std::ranges::count(files, number, &PatchFile::number) != 0) ++number;
  return number;
}

bool take_pieces(ByteView pieces, const Take& take) {
  for (Decoder in(pieces); !in.finished();) {
    const auto piece = GroupEdits::Piece::decode(in);
    if (!piece || !take(*piece)) return false;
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
    if (!take_pieces(piece, take)) return false;
  }
  return true;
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

// Threads first check envelopes and deal their pieces out by group. Then each takes its share, in order.
bool take_envelopes(ByteView file, std::uint32_t expected, const Take& take) {
  std::vector<ByteView> envelopes;
  std::uint32_t checksum = 0;
  while (!file.empty()) {
    const auto payload = load<std::uint64_t>(file.data() + kLengthOffset);
    if (payload > file.size() - kEnvelopeBytes) return false;
    envelopes.push_back(file.substr(0, payload + kEnvelopeBytes));
    checksum = add_checksum(envelopes.back(), checksum);
    file.remove_prefix(round_up_to_block(envelopes.back().size()));
  }
  const std::size_t threads = std::min(cpu_count(), envelopes.size());
  std::vector<std::vector<GroupEdits::Piece>> shares(envelopes.size() * threads);
  const Result<> malformed = fail(ErrorCode::kCorrupt, "malformed");
  const auto deal = [&](std::size_t index) -> Result<> {
    const auto add = [&](const GroupEdits::Piece& piece) {
      shares[index * threads + piece.group % threads].push_back(piece);
      return true;
    };
    return take_pieces(TRY(kFormat.open(envelopes[index])), add) ? Result<>() : malformed;
  };
  const auto take_share = [&](std::size_t thread) -> Result<> {
    for (std::size_t share = thread; share < shares.size(); share += threads) {
      if (!std::ranges::all_of(shares[share], std::cref(take))) return malformed;
    }
    return {};
  };
  return checksum == expected && parallel_for("patch-reader", threads, envelopes.size(), deal) &&
         parallel_for("patch-reader", threads, threads, take_share);
}

// Reads each file while the one before is taken. Gives whether any is of version 1.
Result<bool> read_all_patches(const Path& folder, const std::vector<PatchFile>& files, const Take& take,
                              const std::stop_token& stop) {
  if (files.empty()) return false;
  const std::size_t most_bytes = std::ranges::max(files, {}, &PatchFile::bytes).bytes;
  const std::array buffers{AlignedBuffer(most_bytes), AlignedBuffer(most_bytes)};
  bool any_old = false;
  const auto take_file = [&](std::size_t index) -> Result<> {
    const ByteView bytes(buffers[index % 2].data(), files[index].bytes);
    const bool old = load<std::uint32_t>(bytes.data() + kVersionOffset) == kLooseEdits.version;
    any_old = any_old || old;
    if (old ? take_loose_edits(bytes, files[index].checksum, take)
            : take_envelopes(bytes, files[index].checksum, take))
      return {};
    return fail(damaged(folder, files[index]));
  };
  for (std::size_t next = 0; next <= files.size(); ++next) {
    if (stop.stop_requested()) return fail(ErrorCode::kStopped, "the page cache is closing");
    TRY(parallel_for("patch-reader", 2, 2, [&](std::size_t job) -> Result<> {
      if (job == 0) return next > 0 ? take_file(next - 1) : Result<>();
      return next < files.size() ? read_patches(folder, files[next], buffers[next % 2].span()) : Result<>();
    }));
  }
  return any_old;
}

}  // namespace

PatchFiles::PatchFiles(const Control& control, PendingEdits& pending, FrameTable& table)
    : control_(control), pending_(pending) {
  const auto inherit = [this, &table, files = control.state().patches](const std::stop_token& stop) {
    pending_.inherit([&](const Take& take) -> Result<> {
      const auto note_and_take = [&](const GroupEdits::Piece& piece) {
        // The files may be shorter, and a copy must know of the page.
        if (const std::uint64_t first = piece.group * kGroupPages;
            first + kGroupPages > table.dirtied_page_count()) {
          if (const GroupPages pages = piece.pages())
            table.note_changed(PageId{first + std::bit_width(pages) - 1});
        }
        return take(piece);
      };
      start_over_ = TRY(read_all_patches(folder_of(control_), files, note_and_take, stop));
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
  const auto take = [&](const GroupEdits::Piece& piece) {
    const auto group = groups.find(piece.group);
    return group == groups.end() || group->second.inherit(piece);
  };
  TRY(read_all_patches(folder_of(control), control.state().patches, take, {}));
  for (const PageId page : pages) groups.at(group_of(page)).for_each(page, visit);
  return {};
}

Result<> check_patch_file(const Control& control, const PatchFile& file) {
  const Result<bool> read =
      read_all_patches(folder_of(control), {file}, [](const GroupEdits::Piece&) { return true; }, {});
  // One that no longer counts may have been used again.
  if (read || std::ranges::count(control.state().patches, file) == 0) return {};
  return fail(read.error());
}

Result<> add_patched_pages(const Control& control, std::vector<PageId>& pages) {
  Mutex mutex;
  std::map<std::uint64_t, GroupPages> groups;
  const auto take = [&](const GroupEdits::Piece& piece) {
    const GroupPages patched = piece.pages();
    const std::lock_guard lock(mutex);
    groups[piece.group] = (groups[piece.group] & ~piece.forgotten) | patched;
    return true;
  };
  TRY(read_all_patches(folder_of(control), control.state().patches, take, {}));
  for (const auto& [group, patched] : groups)
    for_each_page(group, patched, [&](PageId page) { pages.push_back(page); });
  sort_and_deduplicate(pages);
  return {};
}

}  // namespace tideline
