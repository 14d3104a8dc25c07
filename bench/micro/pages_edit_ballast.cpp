// Gives a stopped node GB of pending edits, for bench/sparse.py. They belong to the holes that tree_ballast
// made, and are spilled a thousandth at a time, so that they lie in the patch files as a busy node's do.
// Usage: pages_edit_ballast DATA_DIR GB. Nothing is logged, so do it to every node.
#include <random>

#include "pages/files.h"
#include "pages/patches.h"
#include "pages/vacant.h"
#include "support/support.h"

namespace tideline {
namespace {

constexpr std::size_t kSpills = 1000;
constexpr std::size_t kThreads = 16;
constexpr std::size_t kRunBytes = 60;
constexpr std::size_t kEntryBytes = 80;  // About what one takes in memory.
constexpr std::uint8_t kMostEdits = 24;  // Of a page.

// All holes have the same body, so the same edits suit each.
struct Chain {
  explicit Chain(Lsn position) {
    const AlignedBuffer page(kPageBytes);
    make_vacant(PageId{}, page.data(), position);
    for (std::size_t i = 0; i < kMostEdits; ++i) {
      const Bytes bytes(kRunBytes, static_cast<char>('a' + i));
      append_run(runs.at(i), (i + 1) * kRunBytes, bytes);
      patch_body(page.data(), (i + 1) * kRunBytes, bytes);
      checksums.at(i) = stated_body_crc(page.data());
    }
  }

  std::array<Bytes, kMostEdits> runs;
  std::array<std::uint32_t, kMostEdits> checksums{};
};

// Each page's edits so far, or the most for one that is no ballast.
std::vector<std::uint8_t> find_ballast(Control& control, Lsn& position) {
  const auto files = must(PageFiles::open(control, control.state().page_count));
  PageId sample{files->page_count() / 2};
  while (!must(files->version_of(sample)).hole) {
    sample = sample + 1;
    CHECK(number_of(sample) < files->page_count());
  }
  position = must(files->version_of(sample)).position;
  std::vector<std::uint8_t> edits;
  std::vector<PageVersion> versions;
  while (edits.size() < files->page_count()) {
    versions.resize(std::min<std::uint64_t>(4096, files->page_count() - edits.size()));
    must(files->read_versions(PageId{edits.size()}, versions));
    for (const PageVersion version : versions)
      edits.push_back(version.hole && version.position == position ? 0 : kMostEdits);
  }
  return edits;
}

void add_edits(const Path& folder, std::uint64_t bytes) {
  const auto control = must(Control::open(folder));
  Lsn position;
  std::vector<std::uint8_t> edits = find_ballast(*control, position);
  const Lsn goal = control->state().redo;
  CHECK(position + kMostEdits <= goal);
  const Chain chain(position);
  const auto nothing = [] { return std::size_t{0}; };
  const auto pending = std::make_unique<PendingEdits>(2 * bytes, 2 * bytes);
  FrameTable table(1024, nothing, {}, {});
  PatchFiles patches(*control, *pending, table);
  must(pending->await_inherited());
  for (std::size_t spill = 0; pending->memory() < bytes; ++spill) {
    must(parallel_for("ballast", kThreads, kThreads, [&](std::size_t thread) -> Result<> {
      std::mt19937_64 random(spill * kThreads + thread);
      for (std::size_t left = bytes / kSpills / kThreads / kEntryBytes + 1; left > 0; --left) {
        const PageId page{random() % (edits.size() / kThreads) * kThreads + thread};
        std::uint8_t& count = edits[number_of(page)];
        if (count == kMostEdits) continue;
        PendingEdits::Slot(*pending, page)
            .append({page, chain.checksums.at(count), false, chain.runs.at(count)}, position + count + 1);
        ++count;
      }
      return {};
    }));
    const std::vector<PatchFile> files = must(patches.spill(goal));
    must(control->update([&](ControlState& state) {
      state.patches = files;
      state.ceiling = std::max(state.ceiling, goal);
    }));
    patches.note_recorded();
  }
}

}  // namespace
}  // namespace tideline

int main(int count, char** words) {
  const double gb = count == 3 ? std::strtod(words[2], nullptr) : 0;
  if (gb <= 0) {
    fmt::print(stderr, "Usage: pages_edit_ballast DATA_DIR GB\n");
    return 2;
  }
  tideline::add_edits(words[1], static_cast<std::uint64_t>(gb * 1e9));
}
