// What grows with the address space: real pages, scattered over sparse files whose every page has its note.
// Usage: pages_at_scale GIB CACHE_GIB. It needs 3 GB under $TMPDIR, and two thousandths of GIB.
#include <fstream>
#include <random>

#include "pages/files.h"
#include "support/storage.h"

namespace tideline {
namespace {

constexpr std::uint64_t kFileGib = 4;
constexpr int kRounds = 60;
constexpr int kPagesARound = 40'000;  // A second of peak.
constexpr int kDistinctRounds = 8;

void make_sparse_files(const Path& folder, std::uint64_t gib) {
  for (std::uint64_t index = 0; index < gib / kFileGib; ++index) {
    const File file = must(File::open(folder / fmt::format("pages/{:06}.pages", index), {.create = true}));
    must(file.truncate(kFileGib * kGiB));
  }
  const auto files = must(PageFiles::open(folder, 0));
  for (std::uint64_t page = 0; page < files->page_count(); ++page)
    must(files->positions().learn(PageId{page}, Lsn()));
  must(files->sync());
}

// Those of this process, whatever the cache of the kernel has absorbed so far.
double written_bytes() {
  std::ifstream in("/proc/self/io");
  std::string name;
  double value = 0;
  while (in >> name >> value && name != "write_bytes:") {
  }
  return value;
}

template <class Work>
double seconds_of(Work work) {
  const Instant began = now();
  work();
  return to_seconds(now() - began);
}

void run(std::uint64_t gib, std::uint64_t cache_gib) {
  TestStorage node({.cache_bytes = cache_gib * kGiB, .redo_bytes = 1000 * kGiB, .redo_time = 1h});
  node.close();
  make_sparse_files(node.dir.path(), gib);
  node.open();
  node.lead();
  const std::uint64_t page_count = gib * kGiB / kPageBytes;
  std::vector<double> checkpoints;
  double written = 0;
  Lsn since;
  for (int round = 0; round < kRounds; ++round) {
    since = node.log->end();
    std::mt19937_64 random(round % kDistinctRounds);
    for (int i = 0; i < kPagesARound; ++i)
      must(start_page(*node.cache, PageId{random() % page_count}, bytes_of(round + 1)));
    CHECK(node.log->saved().wait(node.log->end()));
    const double before = written_bytes();
    const double took = seconds_of([&] { must(node.cache->checkpoint()); });
    if (round < kDistinctRounds) continue;  // The file system was filling holes.
    checkpoints.push_back(took);
    written += written_bytes() - before;
  }
  std::ranges::sort(checkpoints);
  fmt::print("checkpoint of {} pages: median {:.2f} s, worst {:.2f} s, {:.1f} KB written for each page\n",
             kPagesARound, checkpoints[checkpoints.size() / 2], checkpoints.back(),
             written / 1000 / kPagesARound / static_cast<double>(checkpoints.size()));
  const auto plan = [&] { CHECK(!must(node.cache->source().changed_since(since)).empty()); };
  fmt::print("planning an incremental backup: {:.2f} s\n", seconds_of(plan));
  node.close();
  fmt::print("start: {:.3f} s\n", seconds_of([&] { node.open(); }));
  fmt::print("promotion: {:.3f} s\n", seconds_of([&] { node.lead(); }));
  fmt::print("planning, with no note in memory: {:.2f} s\n", seconds_of(plan));
}

}  // namespace
}  // namespace tideline

int main(int count, char** arguments) {
  if (count != 3) return fmt::print("usage: pages_at_scale GIB CACHE_GIB\n"), 2;
  tideline::run(std::stoull(arguments[1]), std::stoull(arguments[2]));
}
