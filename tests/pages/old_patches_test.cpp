// Patch files of version 1 each build on the page's last write, so two of them can have a gap in between.
#include "base/checksum.h"
#include "pages/edit.h"
#include "support/page_load.h"

namespace tideline {
namespace {

constexpr PageId kPage{3};
constexpr std::size_t kSectorBytes = 512;

// The page is changed three times. Patches have the first and the third change, and the files the second.
class GappedPatches {
 public:
  GappedPatches() {
    node.lead();
    std::vector<Bytes> patches;
    for (std::size_t step = 0; step < 3; ++step) {
      patches.push_back(change(step));
      if (step == 1) must(node.cache->checkpoint());
    }
    node.close();
    node.open_log();
    const std::vector files{store(0, patches[0], positions[0]), store(1, patches[2], positions[2])};
    must(node.control->update([&](ControlState& state) {
      state.redo = positions[0];
      state.ceiling = state.log_reached = positions[2];
      state.patches = files;
    }));
    node.close();
    node.open();
  }

  // As a write of its last version that a power cut ended.
  void tear(std::size_t sector) const {
    const File file = must(File::open(first_page_file(node), {.write = true}));
    must(file.write_at(number_of(kPage) * kPageBytes + sector * kSectorBytes,
                       ByteView(last).substr(sector * kSectorBytes, kSectorBytes)));
    must(file.sync());
  }

  TestStorage node{{.cache_bytes = 8 * kMiB, .redo_time = 1h}};
  std::vector<Lsn> positions;
  Bytes last;

 private:
  // Each undoes a part of the one before. Gives its patch.
  Bytes change(std::size_t step) {
    const Bytes bytes(2 * kSectorBytes, static_cast<char>('a' + step));
    const auto offset = static_cast<std::uint16_t>(step * kSectorBytes);
    const PagePin pin = must(node.cache->pin(kPage));
    const WriteLatch page(pin);
    Change change(*node.cache);
    change.write(page, offset, bytes);
    positions.push_back(change.commit());
    CHECK(node.log->saved().wait(positions.back()));
    last.assign(pin.frame().page, kPageBytes);
    seal_page(kPage, last.data());
    Bytes runs;
    append_run(runs, offset, bytes);
    Bytes patch(bytes_of(positions.back()));
    Edit{kPage, stated_body_crc(last.data()), false, runs}.encode(patch);
    return patch;
  }

  [[nodiscard]] PatchFile store(std::uint32_t number, ByteView patch, Lsn goal) const {
    Bytes sealed = Format{"TLPATCHS", 1}.seal(patch);
    sealed.resize(round_up_to_block(sealed.size()));
    must(make_directories(node.dir.path() / "patches"));
    must(replace_file(node.dir.path() / fmt::format("patches/{:02}.patches", number), sealed));
    return {goal, goal, sealed.size(), 0, number, crc32c(patch)};
  }
};

class OldPatches : public testing::TestWithParam<std::tuple<int, bool, int>> {};

TEST_P(OldPatches, LoseNothingInACrashAfterTheFirstSpill) {
  const auto [replayed, is_read, torn_sector] = GetParam();
  GappedPatches gapped;
  TestStorage& node = gapped.node;
  if (is_read) (void)must(node.cache->pin(kPage));
  node.log->saved().raise(gapped.positions[replayed]);
  ASSERT_TRUE(node.replayer->replayed().wait(gapped.positions[replayed]));
  must(node.cache->move_redo_pointer());
  node.close();
  if (torn_sector >= 0) gapped.tear(torn_sector);
  node.open();
  node.lead();
  EXPECT_EQ(contents_of(*node.cache, number_of(kPage) + 1).back(),
            PageSource::Digest::of(gapped.last.data()));
  EXPECT_FALSE(node.cache->damage());
}

INSTANTIATE_TEST_SUITE_P(, OldPatches,
                         testing::Combine(testing::Values(0, 1, 2), testing::Bool(),
                                          testing::Values(-1, 0, 3)));

}  // namespace
}  // namespace tideline
