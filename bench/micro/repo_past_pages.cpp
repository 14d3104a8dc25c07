// What it costs to fetch the newest moment of a repository on demand, without a node or a disk.
//
//   repo_past_pages REPOSITORY KEY_FILE SCRATCH_FOLDER
//
// For S3, set AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. bench/on_demand_pages.py runs
// it.
#include <random>

#include "repo/restore/past_pages.h"
#include "support/support.h"

namespace tideline::repo {
namespace {

void run(const RepositoryOptions& options, const Path& scratch) {
  Instant last = now();
  const auto tell = [&](std::string_view what) -> Result<> {
    fmt::print("{:<24} {:6.2f} s\n", what, to_seconds(now() - std::exchange(last, now())));
    (void)std::fflush(stdout);
    return {};
  };
  const auto repository = must(Repository::open(options));
  const RestorePlan plan = must(plan_restore(*repository, {}, {}, Planning::kQuick));
  must(tell("plan"));
  const auto past = must(PastPages::open(repository, PastMoment::of(plan), {scratch}, {}));
  must(tell("open"));
  const auto read_one = [&](std::size_t) {
    Bytes page(kPageBytes, '\0');
    return past->read(std::array{PageId{random_id() % past->page_count()}}, page, {});
  };
  must(parallel_for("read", 1, 20, read_one));
  must(tell("20 pages in turn"));
  must(parallel_for("read", 32, 1000, read_one));
  must(tell("1,000 pages, 32 at once"));
  must(past->fill({.is_wanted = [](PageId) { return true; },
                   .take = [](std::span<const PageBuffer>) { return Result<>(); },
                   .on_trees_done = [&] { return tell("all trees"); }},
                  {}));
  must(tell("all values"));
}

}  // namespace
}  // namespace tideline::repo

int main(int count, char** words) {
  if (count != 4) {
    fmt::print(stderr, "usage: repo_past_pages REPOSITORY KEY_FILE SCRATCH_FOLDER\n");
    return 1;
  }
  tideline::repo::run({.url = words[1], .key = tideline::must(tideline::read_file(words[2]))}, words[3]);
}
