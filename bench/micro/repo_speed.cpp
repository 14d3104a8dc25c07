// Archive, backup and restore speeds of one node, without SQL or the network.
//
//   repo_speed GIBIBYTES text|random [level=N] [threads=N] [chunk=MIB] [key] [s3] [uploads=N] [stand_in=PORT]
//   [only_archive]
//
// For S3's pace, first run: tests/support/s3_stand_in.py PORT 0.1 85
#include <sys/resource.h>

#include <map>
#include <random>

#include "repo/archive/archive_reader.h"
#include "repo/archive/archiver.h"
#include "repo/backup/backup.h"
#include "repo/minio.h"
#include "repo/restore/restore.h"
#include "runtime/task.h"
#include "support/storage.h"

namespace tideline::repo {
namespace {

double cpu_seconds() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto seconds = [](timeval time) {
    return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
  };
  return seconds(usage.ru_utime) + seconds(usage.ru_stime);
}

void measure(std::string_view what, std::uint64_t bytes, const std::function<void()>& work) {
  const double cpu_before = cpu_seconds();
  const Instant began = now();
  work();
  const double megabytes = static_cast<double>(bytes) / 1e6;
  fmt::print("{:<22} {:6.0f} MB/s  {:5.2f} processor seconds a GB\n", what,
             megabytes / to_seconds(now() - began), (cpu_seconds() - cpu_before) / megabytes * 1000);
}

void fill(PageCache& cache, std::uint64_t pages, bool text) {
  must(parallel_for("fill", 8, pages, [&](std::size_t page) -> Result<> {
    std::mt19937_64 random(page);
    Bytes body;
    while (body.size() < kPageBodyBytes) {
      body += text ? fmt::format("{:012} account holder {:6} EUR ", page * 200 + body.size() / 40,
                                 random() % 100'000)
                   : Bytes(bytes_of(random()));
    }
    const PagePin pin = TRY(cache.pin_new(PageId{page}));
    const WriteLatch latch(pin);
    Change change(cache);
    change.clear(latch);
    change.write(latch, 0, ByteView(body).substr(0, kPageBodyBytes));
    change.commit();
    return {};
  }));
}

void run(std::uint64_t bytes, std::map<std::string, std::uint64_t> given) {
  const ScratchDir dir;
  RepositoryOptions options =
      given.contains("s3") ? Minio::shared()->place() : RepositoryOptions{.url = dir.path() / "repo"};
  if (given.contains("stand_in")) {
    options = {.url = "s3://bucket/" + random_hex(4),
               .s3 = {.endpoint = fmt::format("http://127.0.0.1:{}", given["stand_in"]),
                      .access_key = "dummy",
                      .secret_key = "dummy"}};
  }
  options.shard_id = "bench";
  if (given.contains("key")) options.key = random_hex(32);
  if (given.contains("level")) options.compression_level = static_cast<int>(given["level"]);
  ArchiveOptions archive;
  if (given.contains("chunk")) archive.chunk_bytes = given["chunk"] * kMiB;
  if (given.contains("uploads")) archive.threads = given["uploads"];
  const auto repository = must(Repository::open(options));

  TestStorage node({.cache_bytes = 256 * kMiB});
  node.lead();
  fill(*node.cache, bytes / kPageBytes, given.contains("text"));
  const Lsn end = node.log->end();
  CHECK(node.log->saved().wait(end));
  must(node.cache->checkpoint());

  const auto archiver = Archiver::start(repository, *node.log, archive);
  // The first part pays for connections and fresh memory.
  CHECK(archiver->archived().wait(Lsn(end.offset() / 3)));
  measure("archive a backlog", end.bytes_since(archiver->archived().get()),
          [&] { CHECK(archiver->drain(kNever)); });
  if (given.contains("only_archive")) return;
  measure("read the archive", end.offset(), [&] {
    const auto reader = read_archive(repository, node.log->history(), {}, 16);
    const AlignedBuffer buffer(4 * kMiB);
    for (Lsn at; at < end;) at = at + must(reader->read(at, end, buffer.span()));
  });
  const auto restore_now = [&] {
    const ScratchDir copy;
    Progress progress;
    must(restore(repository, must(plan_restore(*repository, {}, {})), copy.path(), {}, progress, {}));
  };
  measure("restore by replay", end.offset(), restore_now);
  measure("backup", bytes, [&] {
    const auto runner =
        BackupRunner::create(repository, {&node.cache->source(), {}, {}}, {.threads = given["threads"]});
    must(runner->start({.id = "bench"}));
    CHECK(must(runner->wait("bench", {})).phase == BackupProgress::Phase::kComplete);
  });
  measure("restore from backup", bytes, restore_now);
  fmt::print("stored: {:.1f}% of the pages\n",
             100.0 * static_cast<double>(must(list_backups(*repository, {})).at(0).bytes) /
                 static_cast<double>(bytes));
}

}  // namespace
}  // namespace tideline::repo

int main(int count, char** words) {
  if (count < 3) {
    fmt::print(stderr,
               "usage: repo_speed GIBIBYTES text|random [level=N] [threads=N] [chunk=MIB] [key] [s3] "
               "[uploads=N] [stand_in=PORT]\n");
    return 1;
  }
  std::map<std::string, std::uint64_t> given;
  for (const std::string word : std::span(words, count).subspan(2)) {
    const std::size_t equals = word.find('=');
    given[word.substr(0, equals)] = equals == std::string::npos ? 1 : std::stoull(word.substr(equals + 1));
  }
  tideline::repo::run(std::stoull(words[1]) * tideline::kGiB, given);
}
