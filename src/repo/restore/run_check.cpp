#include "repo/restore/run_check.h"

#include "log/data_folder.h"
#include "pages/files.h"
#include "repo/restore/past_pages.h"
#include "repo/runs/run.h"

namespace tideline::repo {
namespace {

constexpr std::uint64_t kPagesCompared = 2048;

}  // namespace

Result<> check_runs_have_parts(Repository& repository, const std::stop_token& stop) {
  const auto check = [&](const RunObjects& objects) -> Result<> {
    for (const RunObjects::Object& head : objects.heads) {
      // A head comes after its parts and goes before them, so this one had them while they were listed.
      const Result<Run> run = Run::load(repository, head.run, stop);
      if (!run && run.error().code == ErrorCode::kNotFound) continue;
      if (!run) return fail(run.error());
      for (const Run::Part& part : run->parts) {
        const std::string key = head.run.part_key(part.first_page);
        if (!std::ranges::binary_search(objects.parts, key, {}, &Listing::Object::name))
          return fail(ErrorCode::kCorrupt, "{} is missing; the log stands in for it, so remove {} too", key,
                      head.name);
      }
    }
    return {};
  };
  return visit_runs(repository, Lsn::max(), check, stop);
}

Result<> check_pages_on_demand(const std::shared_ptr<Repository>& repository, const RestorePlan& plan,
                               const Path& data_dir, const std::stop_token& stop) {
  if (TRY(run_lengths(*repository, stop)).empty()) return {};
  const auto past =
      TRY(PastPages::open(repository, PastMoment::of(plan), {data_dir / data_folder::kRestoreScratch}, stop));
  const auto files = TRY(PageFiles::open(data_dir, TRY(Control::peek(data_dir)).page_count));
  const std::uint64_t count = std::min(past->page_count(), files->page_count());
  const std::uint64_t step = count / kPagesCompared + 1;
  Blob restored;
  restored.resize(kPagesCompared * kPageBytes);
  std::vector<PageId> ids;
  std::vector<PageBuffer> pages;
  for (std::uint64_t first = 0; first < count; first += step) {
    ids.push_back(PageId{first + random_id() % std::min(step, count - first)});
    pages.push_back({ids.back(), restored.data() + pages.size() * kPageBytes});
  }
  TRY(files->read(pages));
  Blob fetched;
  fetched.resize(restored.size());
  TRY(past->read(ids, fetched.span(), stop));
  for (const auto& [id, page] : pages) {
    if (PageSource::Digest::of(page) != PageSource::Digest::of(fetched.data() + (page - restored.data()))) {
      return fail(ErrorCode::kCorrupt, "page {} differs between a restore and one on demand; remove {}/",
                  number_of(id), kRunsFolder);
    }
  }
  return {};
}

}  // namespace tideline::repo
