// Makes a stopped node GIB large, for bench/sparse.py. Its newest table owns all the new pages, which are
// holes. FREE of them are free, in runs of RUN that lie evenly apart, so the table's next rows are scattered.
// Usage: tree_ballast DATA_DIR GIB FREE RUN. Nothing is logged, so do it to every node, after a checkpoint.
#include "base/memory.h"
#include "pages/files.h"
#include "support/support.h"
#include "tree/space_map.h"

namespace tideline {
namespace {

using namespace space_map;

void add_ballast(const Path& folder, std::uint32_t extents, std::uint32_t stride, std::uint32_t run) {
  const auto control = must(Control::open(folder));
  const auto files = must(PageFiles::open(*control, control->state().page_count));
  const std::uint64_t old_pages = files->page_count();
  must(files->grow(std::uint64_t{extents} * Space::kExtentPages, PageFiles::Growth::kSparse));
  const AlignedBuffer buffer(kPageBytes);
  PageBuffer map{PageId{0}, buffer.data()};
  must(files->read({&map, 1}));
  const Lsn position = page_position(map.page);
  const std::uint32_t old_extents = load<MapHeader>(page_body(map.page)).extents;
  CHECK(old_extents > 0 && old_extents < Space::kGroupExtents);
  Owner newest = 0;
  for (std::uint32_t extent = 0; extent < old_extents; ++extent)
    newest = std::max(newest, entry_of(page_body(map.page), extent).owner);
  patch_body(map.page, 0, bytes_of(MapHeader{.extents = extents}));

  for (std::uint32_t extent = old_extents; extent < extents; ++extent) {
    const PageId first{std::uint64_t{extent} * Space::kExtentPages};
    MapEntry entry;
    if (extent % Space::kGroupExtents == 0) {
      map.id = first;
      clear_page(map.page);
      store(map.page, position);
      patch_body(map.page, 0, bytes_of(MapHeader()));
    } else {
      entry = {newest, ~0U << (extent % stride == 0 ? run : 0)};
      patch_body(map.page, entry_offset(extent), bytes_of(entry));
    }
    for (std::uint32_t page = 0; page < Space::kExtentPages && number_of(first) >= old_pages; ++page) {
      const bool used = (entry.used >> page & 1) != 0;
      must(used ? files->positions().learn_hole(first + page, position)
                : files->positions().learn(first + page, Lsn()));
    }
    if (extent + 1 < extents && (extent + 1) % Space::kGroupExtents != 0) continue;
    seal_page(map.id, map.page);
    must(files->write({&map, 1}));
  }
  const std::uint64_t page_count = must(files->sync());
  must(files->positions().confirm());
  must(control->update([&](ControlState& state) { state.page_count = page_count; }));
}

}  // namespace
}  // namespace tideline

int main(int count, char** words) {
  using namespace tideline;
  const auto number = [&](int at) { return count == 5 ? std::strtoull(words[at], nullptr, 10) : 0; };
  const std::uint64_t extents = number(2) * kGiB / kPageBytes / Space::kExtentPages;
  const std::uint64_t run = number(4);
  if (number(3) == 0 || number(3) > extents * run || run >= Space::kExtentPages) {
    fmt::print(stderr, "Usage: tree_ballast DATA_DIR GIB FREE RUN, with RUN below 32\n");
    return 2;
  }
  add_ballast(words[1], extents, extents * run / number(3), run);
}
