// The kept log of 2 TB of large values, as empty files: what a start and a census take.
#include <fmt/core.h>

#include <algorithm>
#include <random>

#include "log/fixture.h"
#include "log/kept/files.h"

namespace tideline {
namespace {

constexpr std::uint64_t kFiles = 60'000;
constexpr std::uint64_t kFileBytes = 64 * kMiB;
constexpr std::uint64_t kRecords = 280'000'000;

class ScatteredRecords final : public RecordOwner {
 public:
  Result<> list_needed(const Visit& visit, const std::stop_token& /*stop*/) override {
    std::vector<Lsn> ends(1 << 22);
    std::ranges::generate(
        ends, [random = std::mt19937_64(1)]() mutable { return Lsn(random() % (kFiles * kFileBytes)); });
    const Instant began = now();
    for (std::uint64_t done = 0; done < kRecords; done += ends.size()) visit(ends);
    took = now() - began;
    return fail(ErrorCode::kStopped, "it was only timed");
  }

  std::atomic<Duration> took{};
};

void measure() {
  ScatteredRecords owner;
  LogNode node;
  must(node.log->restart_at(Lsn(kFiles * kFileBytes), {}));
  node.close();
  for (Lsn start; start < Lsn(kFiles * kFileBytes); start = start + kFileBytes) {
    const RecordFile file{.start = start, .end = start + kFileBytes, .bytes = kFileBytes};
    must(File::open(node.dir.path() / "log" / file.name(), {.create = true}));
  }
  must(sync_directory(node.dir.path() / "log"));
  const Instant began = now();
  node.reopen();
  fmt::print("opening the log beside {} kept files: {:.2f} s\n", kFiles, to_seconds(now() - began));
  node.control->kept().set_owner(&owner);
  node.control->kept().note_unneeded(kRecords);
  CHECK(eventually([&] { return owner.took.load() > Duration(); }));
  fmt::print("sorting {} records into those: {:.2f} s\n", kRecords, to_seconds(owner.took));
}

}  // namespace
}  // namespace tideline

int main() { tideline::measure(); }
