#include "repo/store/link_share.h"

#include "runtime/task.h"
#include "support/support.h"

namespace tideline::repo {
namespace {

// The inner reads begin while the outer one is under way. The job has been stopped, so one that would wait
// fails.
TEST(LinkShare, HoldsBackOnlyTheBackgroundJobsReadsBeyondWhatTheLinkHasCarried) {
  LinkShare link;
  const std::stop_source job;
  job.request_stop();
  link.put_in_background(job.get_token());
  const auto at_once = [] { return Result<>(); };
  must(link.read(8 * kMiB, job.get_token(), [&]() -> Result<> {
    EXPECT_TRUE(fails_with(link.read(kMiB, job.get_token(), at_once), ErrorCode::kStopped));
    return link.read(kMiB, {}, at_once);
  }));
  must(link.read(kMiB * kMiB, job.get_token(), at_once));
  EXPECT_TRUE(
      link.read(8 * kMiB, job.get_token(), [&] { return link.read(kMiB, job.get_token(), at_once); }));
}

}  // namespace
}  // namespace tideline::repo
