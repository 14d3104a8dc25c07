#include "pages/patches.h"

#include "base/checksum.h"
#include "base/fault.h"
#include "base/memory.h"
#include "base/thread.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TLPATCHS", 1};
constexpr std::size_t kBookkeepingBytes = 128;  // For each patch, in memory after a restart.
// A patch is stored anew each round, so a larger one soon costs more than writing its page once.
constexpr std::uint64_t kLargestCost = kPageBytes / 4;

// A page that nobody has used since the clock passed is about to be evicted, and so written anyway.
std::size_t cost_of(const ReadLatch& page, Lsn idle_before) {
  const Frame& frame = page.frame();
  if (!frame.ready() || !frame.dirty() || !frame.referenced || page.position() < idle_before)
    return kPageBytes;
  return frame.changed.bytes() + kBookkeepingBytes;
}

Path path_of(const Control& control, std::uint32_t number) {
  return control.data_dir() / "patches" / fmt::format("{:02}.patches", number);
}

std::size_t whole_blocks(std::size_t bytes) {
  return (bytes + kDirectAlignment - 1) / kDirectAlignment * kDirectAlignment;
}

Result<ByteView> read_patches(const Path& path, const PatchFile& expected, ByteSpan buffer) {
  const auto file = File::open(path, {.direct = true});
  if (!file && file.error().code != ErrorCode::kNotFound) return fail(file.error());
  const ByteView sealed(buffer.data(), file ? TRY(file->read_at(0, buffer)) : 0);
  const auto patches = kFormat.open(sealed);
  if (patches && crc32c(*patches) == expected.checksum) return patches;
  return fail(ErrorCode::kCorrupt, "{} is missing or damaged; repair this node with `tideline resync`",
              path.string());
}

}  // namespace

std::vector<OwedPage> PatchBatch::add_cheapest(const FrameTable& table, std::span<const OwedPage> owed,
                                               std::uint64_t room, Lsn idle_before) {
  std::vector<std::pair<std::size_t, std::size_t>> cheapest;  // A cost, and an index into `owed`.
  for (std::size_t index = 0; room > 0 && index < owed.size(); ++index) {
    const PagePin pin = table.search(owed[index].page);
    if (pin && pin.frame().ready()) cheapest.emplace_back(cost_of(ReadLatch(pin), idle_before), index);
  }
  std::ranges::sort(cheapest);

  const auto fits = [&](std::size_t cost) { return cost <= std::min(room - cost_, kLargestCost); };
  std::vector<bool> patched(owed.size());
  for (const auto& [expected_cost, index] : cheapest) {
    if (!fits(expected_cost)) break;
    const PagePin pin = table.search(owed[index].page);
    if (!pin || !pin.frame().ready()) continue;
    const ReadLatch page(pin);
    const std::size_t cost = cost_of(page, idle_before);
    if (!fits(cost)) continue;
    add(page);
    cost_ += cost;
    patched[index] = true;
  }
  std::vector<OwedPage> others;
  for (std::size_t index = 0; index < owed.size(); ++index) {
    if (!patched[index]) others.push_back(owed[index]);
  }
  return others;
}

void PatchBatch::add(const ReadLatch& page) {
  const Frame& frame = page.frame();
  runs_.clear();
  frame.changed.encode_runs(page.body(), runs_);
  Encoder(patches_).put(page.position());
  Edit{frame.id, stated_body_crc(frame.page), false, runs_}.encode(patches_);
  pages_.push_back(frame.id);
  reach_ = std::max(reach_, page.position());
}

// Files are overwritten, since freeing blocks and taking new ones both hold up the log's syncs.
Result<PatchFile> PatchBatch::store(const Control& control) const {
  const std::vector<PatchFile> live = control.state().patches;
  std::uint32_t number = 0;
  while (std::ranges::count(live, number, &PatchFile::number) != 0) ++number;

  const Bytes sealed = kFormat.seal(patches_);
  const AlignedBuffer aligned(whole_blocks(sealed.size()));
  std::ranges::copy(sealed, aligned.data());
  const Path path = path_of(control, number);
  TRY(make_directories(path.parent_path()));
  const File file = TRY(File::open(path, {.create = true, .direct = true}));
  TRY(file.write_at(0, view_of(aligned.span())));
  TRY(fault_point("checkpoint.patches_written"));
  auto synced = file.sync();
  if (synced) synced = sync_directory(path.parent_path());
  if (!synced) panic(synced.error().message);
  return PatchFile{goal_, reach_, aligned.size(), cost_, number, crc32c(patches_)};
}

Result<> for_each_patch(const Control& control, const std::function<Result<>(const Edit&, Lsn)>& visit) {
  const std::vector<PatchFile> files = control.state().patches;
  return parallel_for("patch-reader", cpu_count(), files.size(), [&](std::size_t index) -> Result<> {
    const Path path = path_of(control, files[index].number);
    const AlignedBuffer buffer(files[index].bytes);
    for (Decoder in(TRY(read_patches(path, files[index], buffer.span()))); !in.finished();) {
      const auto position = in.get<Lsn>();
      const std::optional<Edit> edit = Edit::decode(in);
      if (!edit) return fail(ErrorCode::kCorrupt, "{} holds a malformed patch", path.string());
      TRY(visit(*edit, position));
    }
    return {};
  });
}

Result<> add_patched_pages(const Control& control, std::vector<PageId>& pages) {
  std::mutex mutex;
  TRY(for_each_patch(control, [&](const Edit& edit, Lsn) -> Result<> {
    const std::lock_guard lock(mutex);
    pages.push_back(edit.page);
    return {};
  }));
  sort_and_deduplicate(pages);
  return {};
}

}  // namespace tideline
