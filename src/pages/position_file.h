#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>

#include "pages/position_journal.h"
#include "pages/version_floors.h"
#include "runtime/file.h"
#include "runtime/sync.h"

namespace tideline {

// Which version of a page the files should hold.
struct PageVersion {
  Lsn position;
  // The page is at this position, unless a crash left it with other changes past the redo pointer.
  // Otherwise this is just a lower bound, and the page was not written since the files were opened.
  bool exact = false;
  bool hole = false;  // Zeros in its place stand for a vacant page at this position.
  bool operator==(const PageVersion&) const = default;
};

// The position at which each page was last written. No checksum shows that a disk lost a write, but the page
// then comes back at another position than its version. The versions also tell which pages changed.
//
//   positions.1      = 8 bytes for each page: its position (56 bits), how often that fell (7), and whether
//                      it is a hole
//   position-seals.1 = 16 bytes for each sector of that: which versions are exact (8), and a checksum of both
//   position-twins.1 = positions.1 again
//
// A version is exact only if it has fallen or its seal matches one of the two copies, so no file can go back
// in time unnoticed, and no version is lost with one. Versions are read once, when first needed, and then
// stay in memory: a thousandth of the pages' size. Only sync() stores them: in the journal, which overrules
// these files, and from there in a slow pass over them. Versions that are below their floors cannot be read.
// Thread-safe.
class PositionFile {
 public:
  // Creates the files where there are none.
  static Result<std::unique_ptr<PositionFile>> open(const Path& data_dir, Control* control = nullptr);
  PositionFile(File positions, File seals, File twins, PositionJournal journal, Control* control);

  // Those from `first` on.
  [[nodiscard]] Result<> read(PageId first, std::span<PageVersion> versions);
  // After the page was written.
  [[nodiscard]] Result<> record(PageId page, Lsn position) { return set(page, position, true); }
  [[nodiscard]] Result<> record_hole(PageId page, Lsn position);
  // After a rewind has written it. The version that it replaced may never have been recorded.
  [[nodiscard]] Result<> record_rewound(PageId page);
  // After it was read. A write may have overtaken that read, so an exact version stays.
  [[nodiscard]] Result<> learn(PageId page, Lsn position) { return set(page, position, false); }
  // Takes disk space for the versions below `page_count`. Those without any are not stored.
  [[nodiscard]] Result<> grow(std::uint64_t page_count);
  // If that failed for pages that exist.
  void forgo_floors() { floors_.forgo(); }
  // Forgets the versions from `page_count` on. Nothing else may run meanwhile.
  [[nodiscard]] Result<> shrink(std::uint64_t page_count);
  // One caller at a time. After kDiskFull, which btrfs can give even for an overwrite, it may be repeated.
  [[nodiscard]] Result<> sync();
  // For the same caller, once that has succeeded.
  [[nodiscard]] Result<> raise_floors() { return floors_.raise_to_sums(); }
  // Set once versions turn out to be lost in all their copies.
  [[nodiscard]] std::optional<Error> loss() const;
  [[nodiscard]] std::size_t memory() const { return memory_.load(std::memory_order_relaxed); }

 private:
  static constexpr std::uint64_t kSectorVersions = 64;   // A power cut keeps or loses these together.
  static constexpr std::uint64_t kBlockVersions = 512;   // Written together.
  static constexpr std::uint64_t kChunkVersions = 8192;  // Read together.
  // Chunks that lie this far apart are a group with one floor, which bounds the control file.
  static constexpr std::uint64_t kGroups = 2048;

  using Change = PositionJournal::Change;
  struct Chunk {
    void set(std::uint64_t at, Lsn version);

    std::array<Lsn, kChunkVersions> positions{};
    std::array<std::uint64_t, kChunkVersions / kSectorVersions> exact{};  // A bit for each version.
    std::array<bool, kChunkVersions / kBlockVersions> unstored{};
    bool lost = false;  // Then it never changes.
  };
  struct Stripe {
    Mutex mutex;
    std::map<std::uint64_t, std::unique_ptr<Chunk>> chunks;  // Guarded by mutex, like the rest.
    std::map<std::uint64_t, std::vector<Change>> journaled;  // For chunks that are not loaded yet.
    std::vector<Change> unjournaled;
    std::map<std::uint64_t, bool> groups;  // Those that are loaded, and whether they are lost.
    std::vector<std::uint64_t> uneven;     // Chunks whose two copies were found to differ.
  };

  Stripe& stripe_of(std::uint64_t index) { return stripes_.at(index % stripes_.size()); }
  // The caller holds the stripe's mutex.
  Result<Chunk*> load(std::uint64_t index);
  Result<std::unique_ptr<Chunk>> read_chunk(std::uint64_t index) const;
  Result<> set(PageId page, Lsn position, bool overrule);
  Result<> change(PageId page, bool overrule, const std::function<Lsn(Lsn stored)>& next);
  Result<> store(std::uint64_t index, const Chunk& chunk) const;
  // Makes the files hold these chunks, durably.
  Result<> store_chunks(std::uint64_t first, std::uint64_t end);
  Result<> store_all();
  Result<> store_changes();
  Result<> continue_pass();
  // For each generation of the journal.
  [[nodiscard]] std::uint64_t journal_room() const;
  [[nodiscard]] std::uint64_t chunk_count() const { return page_count_ / kChunkVersions + 1; }

  const File positions_;
  const File seals_;
  const File twins_;
  std::array<Stripe, 64> stripes_;
  std::atomic<std::size_t> memory_ = 0;
  std::atomic<std::uint64_t> page_count_ = 0;  // Those that have disk space.
  std::atomic<std::uint64_t> unsynced_ =
      0;  // Changes; past what the journal would take, they are not listed.
  std::atomic<bool> unlisted_ = false;
  std::uint64_t chunks_at_open_ = 0;  // Later ones had no versions.
  std::atomic<bool> lost_ = false;
  VersionFloors floors_;
  PositionJournal journal_;
  std::uint64_t passed_chunks_ = 0;  // These lack nothing of the journal's older generation.
  std::uint64_t pass_began_at_;      // In the newer one.
};

}  // namespace tideline
