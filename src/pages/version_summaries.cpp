#include "pages/version_summaries.h"

#include <numeric>

#include "base/checksum.h"
#include "base/memory.h"
#include "log/data_folder.h"
#include "pages/edit.h"
#include "pages/stored_version.h"
#include "pages/version_digests.h"
#include "runtime/bad_sectors.h"

namespace tideline {
namespace {

struct Entry {
  VersionSummary summary;
  std::uint64_t checksum = 0;
};
static_assert(sizeof(Entry) == 168);

std::uint64_t checksum_of(std::uint64_t chunk, const VersionSummary& summary) {
  return crc32c(bytes_of(summary), crc32c(bytes_of(chunk)));
}

Result<Bytes> read_image(const File& file) {
  constexpr std::uint64_t kMostBytes =
      kMaxPageCount / VersionSummary::kBlockVersions / VersionSummary::kBlocks * sizeof(Entry);
  Bytes image(round_up_to_block(std::min(TRY(file.size()), kMostBytes)), '\0');
  TRY(read_past_bad_blocks(file, 0, image, 0));
  return image;
}

}  // namespace

void VersionSummary::replace(PageId page, Lsn before, Lsn after) {
  const std::size_t block = number_of(page) / kBlockVersions % kBlocks;
  digests[block] += VersionDigests::share_of(page, after) - VersionDigests::share_of(page, before);
  if (stored_version::is_logged(before)) --logged[block];
  if (stored_version::is_logged(after)) ++logged[block];
}

std::uint64_t VersionSummary::digest() const { return std::reduce(digests.begin(), digests.end()); }

VersionSummary::Blocks VersionSummary::with_logged() const {
  Blocks blocks;
  for (std::size_t block = 0; block < kBlocks; ++block) blocks[block] = logged[block] > 0;
  return blocks;
}

VersionSummaries::VersionSummaries(const Path& data_dir)
    : file_(File::open(data_dir / data_folder::kPageVersionSummaries, {.create = true})),
      image_(file_ ? read_image(*file_).value_or(Bytes()) : Bytes()) {}

VersionSummary VersionSummaries::find(std::uint64_t chunk) const {
  const MutexLock lock(mutex_);
  if ((chunk + 1) * sizeof(Entry) > image_.size()) return {};
  const auto entry = load<Entry>(&image_[chunk * sizeof(Entry)]);
  return entry.checksum == checksum_of(chunk, entry.summary) ? entry.summary : VersionSummary();
}

void VersionSummaries::put(std::uint64_t chunk, const VersionSummary& summary) {
  const Entry entry{summary, checksum_of(chunk, summary)};
  const std::uint64_t offset = chunk * sizeof(Entry);
  const MutexLock lock(mutex_);
  image_.resize(std::max<std::size_t>(image_.size(), round_up_to_block(offset + sizeof(Entry))));
  if (ByteView(image_).substr(offset, sizeof(Entry)) == bytes_of(entry)) return;
  image_.replace(offset, sizeof(Entry), bytes_of(entry));
  unstored_.insert({offset / kDirectAlignment, (offset + sizeof(Entry) - 1) / kDirectAlignment});
}

// In whole blocks, which also replaces a bad sector.
Result<> VersionSummaries::store() {
  if (unstored_.empty()) return {};
  if (!file_) return fail(file_.error());
  std::size_t file_bytes = 0;
  for (auto next = unstored_.begin(); next != unstored_.end();) {
    const std::uint64_t first = *next;
    std::uint64_t end = first;
    for (; next != unstored_.end() && *next == end; ++next) ++end;
    MutexLock lock(mutex_);
    const Bytes run = image_.substr(first * kDirectAlignment, (end - first) * kDirectAlignment);
    file_bytes = image_.size();
    lock.unlock();
    TRY(file_->write_at(first * kDirectAlignment, run));
  }
  // One block stands for 3 MB of versions. To read those after a power cut is cheaper than all these syncs.
  if (file_bytes > kDirectAlignment) TRY(file_->sync());
  unstored_.clear();
  return {};
}

}  // namespace tideline
