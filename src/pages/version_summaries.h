#pragma once

#include <array>
#include <bitset>
#include <set>

#include "pages/page.h"
#include "runtime/file.h"
#include "runtime/sync.h"

namespace tideline {

// What each block of a chunk of page versions comes to, as the files and the journal have it.
struct VersionSummary {
  static constexpr std::size_t kBlocks = 16;
  static constexpr std::uint64_t kBlockVersions = 512;
  using Blocks = std::bitset<kBlocks>;

  // Counts `after` as this page's stored version, in place of `before`.
  void replace(PageId page, Lsn before, Lsn after);
  [[nodiscard]] std::uint64_t digest() const;
  [[nodiscard]] Blocks with_logged() const;

  std::array<std::uint64_t, kBlocks> digests{};  // Each block's share of its family's digest.
  std::array<std::uint16_t, kBlocks> logged{};   // How many of its versions are logged.
};

// Lets one block of versions be checked without reading its family. Summaries count only if they add up to
// the family's digest in the control file, so to lose or damage them costs nothing but time.
//
//   position-summaries.1 = for each chunk: its summary (160), and a checksum of that and its index (8)
//
// Thread-safe, but put() and store() are for one task at a time.
class VersionSummaries {
 public:
  // Reads what it can of the file.
  explicit VersionSummaries(const Path& data_dir);

  // One that is missing or damaged is that of a chunk without versions.
  [[nodiscard]] VersionSummary find(std::uint64_t chunk) const;
  void put(std::uint64_t chunk, const VersionSummary& summary);
  // After a failure, the next call tries again.
  [[nodiscard]] Result<> store();

 private:
  const Result<File> file_;
  mutable Mutex mutex_;
  Bytes image_ GUARDED_BY(mutex_);    // Of the file, in whole disk blocks.
  std::set<std::uint64_t> unstored_;  // Those that the file lacks.
};

}  // namespace tideline
