#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <stop_token>

#include "pages/position_journal.h"
#include "pages/version_digests.h"
#include "pages/version_summaries.h"
#include "runtime/file.h"
#include "runtime/sync.h"

namespace tideline {

// Which version of a page the files should hold.
struct PageVersion {
  Lsn position;
  // The page is at this position, unless a crash left it with other changes past the redo pointer.
  // Otherwise this is just a lower bound, and the page was not written since the files were opened.
  bool exact = false;
  bool hole = false;    // Zeros in its place stand for a vacant page at this position.
  bool logged = false;  // The record that ends here stands for the page, whatever is in its place.
  bool operator==(const PageVersion&) const = default;
};

// The position at which each page was last written. No checksum shows that a disk lost a write, but the page
// then comes back at another position than its version. The versions also tell which pages changed.
//
//   positions.1      = 8 bytes for each page: its position (56 bits), how often that fell (6), and two bits
//                      that say whether it is in its place, a hole, or logged
//   position-seals.1 = 16 bytes for each sector of that: which versions are exact (8), and a checksum of both
//   position-twins.1 = positions.1 again
//
// A version is exact only if it has fallen or its seal matches one of the two copies, so no file can go back
// in time unnoticed, and no version is lost with one. A block of versions is read when it is first needed,
// is checked against its summary, and then stays in memory: a thousandth of the pages' size. A change is
// *recent* until the journal has it, which overrules these files. Only then may a slow pass store it in them.
// So the disk always holds exactly what the control file's digests say, and versions that differ from those
// cannot be read. Thread-safe.
class PositionFile {
 public:
  // Creates the files where there are none.
  static Result<std::unique_ptr<PositionFile>> open(const Path& data_dir, Control* control = nullptr);
  PositionFile(File positions, File seals, File twins, PositionJournal journal, Control* control);

  // Those from `first` on.
  [[nodiscard]] Result<> read(PageId first, std::span<PageVersion> versions);
  // Whether the block of this page has taken a version past `position` since the files were opened. It reads
  // nothing.
  [[nodiscard]] bool has_recorded_past(PageId page, Lsn position);
  // After the page was written in its place.
  [[nodiscard]] Result<> record_written(PageId page, Lsn position);
  // For a page that is known to be stored at this position, in whichever way.
  [[nodiscard]] Result<> record(PageId page, Lsn position) { return set(page, position, true); }
  // For a saved record of this node's log. It stores nothing. False if the version might not be kept safe.
  [[nodiscard]] bool record_logged(PageId page, Lsn position);
  // Gives the position of each logged version, be it the present one or the one that a crash would leave.
  [[nodiscard]] Result<> list_logged(const std::function<void(std::span<const Lsn>)>& visit,
                                     const std::stop_token& stop);
  // Whether each of the pages from `first` on is logged, and would be after a crash.
  [[nodiscard]] Result<std::vector<bool>> durably_logged(PageId first, std::uint64_t count);
  // Whether any of them has become so since the last call, or since the versions were read.
  [[nodiscard]] bool take_newly_logged(PageId first, std::uint64_t count);
  [[nodiscard]] Result<> record_hole(PageId page, Lsn position);
  // After a rewind has written it. The version that it replaced may never have been recorded.
  [[nodiscard]] Result<> record_rewound(PageId page);
  // After it was read. A write may have overtaken that read, so an exact version stays.
  [[nodiscard]] Result<> learn(PageId page, Lsn position) { return set(page, position, false); }
  [[nodiscard]] Result<> learn_hole(PageId page, Lsn position);
  // Takes disk space for the versions below `page_count`. Those without any are not stored.
  [[nodiscard]] Result<> grow(std::uint64_t page_count);
  // For a folder that is opened, also for the journal's least space. Without that, a lost write could go
  // unnoticed.
  [[nodiscard]] Result<> take_space(std::uint64_t page_count);
  // Forgets the versions from `page_count` on. Nothing else may run meanwhile.
  [[nodiscard]] Result<> shrink(std::uint64_t page_count);
  // After kDiskFull, which btrfs can give even for an overwrite, it may be repeated.
  [[nodiscard]] Result<> sync();
  // After that, and before the control file relies on it: from then on, to lack its last batch is a loss.
  [[nodiscard]] Result<> confirm();
  // Set once versions turn out to be lost in all their copies.
  [[nodiscard]] std::optional<Error> loss() const;
  [[nodiscard]] std::size_t memory() const { return memory_.load(std::memory_order_relaxed); }

 private:
  static constexpr std::uint64_t kSectorVersions = 64;  // A power cut keeps or loses these together.
  static constexpr std::uint64_t kBlockVersions = VersionSummary::kBlockVersions;  // The least transfer.
  static constexpr std::size_t kChunkBlocks = VersionSummary::kBlocks;
  static constexpr std::uint64_t kChunkVersions = kChunkBlocks * kBlockVersions;  // The largest.
  // Chunks that lie this far apart are a family with one digest, which bounds the control file.
  static constexpr std::uint64_t kFamilies = 2048;
  // More recent changes than this are stored without waiting for a sync, which bounds their memory.
  static constexpr std::uint64_t kMostRecent = 1 << 18;

  using Change = PositionJournal::Change;
  using Blocks = VersionSummary::Blocks;
  // As the files and the journal have it.
  struct StoredChunk {
    void set(std::uint64_t at, Lsn version);
    [[nodiscard]] bool is_exact(std::uint64_t at) const {
      return (exact[at / kSectorVersions] >> at % kSectorVersions & 1) != 0;
    }

    std::array<Lsn, kChunkVersions> positions{};
    std::array<std::uint64_t, kChunkVersions / kSectorVersions> exact{};  // A bit for each version.
    Blocks unstored;                                                      // Those that the files lack.
    Blocks unread;                                                        // Those that memory lacks.
  };
  struct Chunk : StoredChunk {
    // The version as it is now, and whether it is exact.
    [[nodiscard]] std::pair<Lsn, bool> current(std::uint64_t at) const;

    boost::unordered_flat_map<std::uint16_t, Lsn> recent;
    std::array<Lsn, kChunkBlocks> newest_recorded{};
    VersionSummary summary;  // Of the unread blocks too.
    bool newly_logged = false;
    bool broken_seal = false;  // When it was read.
    bool lost = false;         // Then it never changes.
  };
  using Chunks = std::map<std::uint64_t, std::unique_ptr<Chunk>>;
  // Which counts where the two differ.
  enum class Copy : std::uint8_t { kBetter, kFirst, kTwin };
  struct alignas(64) Stripe {
    Mutex mutex;                                             // Guards the rest.
    Chunks chunks;                                           // Those that are loaded.
    std::map<std::uint64_t, std::vector<Change>> journaled;  // For blocks that are not.
    std::set<std::uint64_t> changed;                         // Chunks with recent changes.
    std::set<std::uint64_t> resummarized;                    // Chunks whose summary may have changed.
    std::map<std::uint64_t, bool> families;  // Those that are checked, and whether they are lost.
    std::vector<std::uint64_t> uneven;       // Chunks whose two copies were found to differ.
  };

  Stripe& stripe_of(std::uint64_t index) { return stripes_.at(index % stripes_.size()); }
  // Those of a chunk that hold `count` versions from this page's on, as far as the chunk goes.
  static Blocks blocks_of(std::uint64_t page, std::uint64_t count = 1);
  // From here to add_recent(), the caller holds the stripe's mutex.
  Result<Chunk*> load(std::uint64_t index, Blocks wanted);
  // Loads the blocks that have logged versions. It may give null if there are none.
  Result<const Chunk*> load_logged(std::uint64_t index);
  // Gives whether it is lost.
  Result<bool> check_family(std::uint64_t family);
  // Gives whether they are as the control file says.
  Result<bool> read_family(std::uint64_t family, Copy copy, Chunks& read);
  // With what the journal adds. Given `only_block`, it reads just that, and from the first copy alone.
  Result<std::unique_ptr<Chunk>> read_chunk(std::uint64_t index, Copy copy,
                                            std::optional<std::size_t> only_block = std::nullopt);
  Result<> read_blocks(std::uint64_t index, Chunk& chunk, Blocks wanted);
  // Takes those of the `offered` blocks of `read` that the chunk lacks, and that match its summary.
  void take_blocks(std::uint64_t index, Chunk& chunk, const Chunk& read, Blocks offered);
  void add_recent(PageId page, Chunk& chunk, Lsn version);
  Result<> set(PageId page, Lsn position, bool overrule);
  Result<> change(PageId page, bool overrule, const std::function<Lsn(Lsn stored)>& next);
  // Calls `visit` with each change's chunk and its place there, under the stripe's mutex.
  void for_each_in_chunk(std::span<const Change> changes,
                         const std::function<void(const Change&, Chunk&, std::uint64_t at)>& visit);

  Result<> store_recent() REQUIRES(sync_mutex_);
  [[nodiscard]] std::vector<Change> recent_changes();
  Result<> even_out_copies() REQUIRES(sync_mutex_);
  Result<> raise_ceiling();
  Result<> journal_batch() REQUIRES(sync_mutex_);
  void settle(std::span<const Change> changes);
  Result<> store(std::uint64_t index, const StoredChunk& chunk) const;
  void store_summaries() REQUIRES(sync_mutex_);
  // Makes the files hold these chunks, durably.
  Result<> store_chunks(std::uint64_t first, std::uint64_t end);
  Result<> store_all() REQUIRES(sync_mutex_);
  Result<> continue_pass(bool to_its_end) REQUIRES(sync_mutex_);
  // For each generation of the journal.
  [[nodiscard]] std::uint64_t journal_room() const;
  [[nodiscard]] std::uint64_t chunk_count() const { return page_count_ / kChunkVersions + 1; }

  const File positions_;
  const File seals_;
  const File twins_;
  std::array<Stripe, 64> stripes_;
  std::atomic<std::size_t> memory_ = 0;
  std::atomic<std::uint64_t> page_count_ = 0;  // Those that have disk space.
  std::uint64_t chunks_at_open_ = 0;           // Later ones had no versions.
  std::atomic<bool> lost_ = false;
  Control* const control_;
  // Every change writes these, and every miss reads those above.
  alignas(64) std::atomic<std::uint64_t> recent_count_ = 0;
  std::atomic<Lsn> newest_logged_ = Lsn();
  VersionDigests digests_;
  VersionSummaries summaries_;

  Mutex sync_mutex_;
  PositionJournal journal_ GUARDED_BY(sync_mutex_);
  // It is announced. After a failure the journal may hold it, so it is repeated unchanged.
  std::vector<Change> batch_ GUARDED_BY(sync_mutex_);
  std::vector<std::uint64_t> uneven_ GUARDED_BY(sync_mutex_);
  // These chunks lack nothing of the journal's older generation.
  std::uint64_t passed_chunks_ GUARDED_BY(sync_mutex_) = 0;
  std::uint64_t pass_began_at_ GUARDED_BY(sync_mutex_);  // In the newer one.
};

}  // namespace tideline
