#include "cli/process.h"

#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include "support/support.h"

namespace tideline::cli {
namespace {

TEST(DetachedProcess, AZombieIsNotRunningAndCanBeStartedAgain) {
  const ScratchDir folder;
  const DetachedProcess sleeper(folder.path(), "sleeper");
  ASSERT_TRUE(sleeper.start({"sleep", "600"}));
  const pid_t first = sleeper.pid().value_or(0);
  ASSERT_GT(first, 0);
  ASSERT_TRUE(sleeper.start({"sleep", "600"}));
  EXPECT_EQ(sleeper.pid(), first);

  kill(first, SIGKILL);  // Nobody reaps it.
  EXPECT_EQ(sleeper.pid(), std::nullopt);
  ASSERT_TRUE(sleeper.start({"sleep", "600"}));
  EXPECT_NE(sleeper.pid().value_or(first), first);
  EXPECT_TRUE(sleeper.await_exit(now()));
}

TEST(DetachedProcess, AFrozenProcessCanBeAskedToEnd) {
  const ScratchDir folder;
  const DetachedProcess sleeper(folder.path(), "sleeper");
  ASSERT_TRUE(sleeper.start({"sleep", "600"}));
  const pid_t pid = sleeper.pid().value_or(0);
  ASSERT_GT(pid, 0);
  int status = 0;
  kill(pid, SIGSTOP);
  waitpid(pid, &status, WUNTRACED);
  EXPECT_TRUE(sleeper.frozen());

  sleeper.ask_to_end(SIGTERM);
  waitpid(pid, &status, 0);
  EXPECT_EQ(WTERMSIG(status), SIGTERM);
}

TEST(DetachedProcess, ARecycledPidIsLeftAlone) {
  const ScratchDir folder;
  ASSERT_TRUE(replace_file(folder.path() / "old.pid", fmt::format("{}\nan-earlier-boot/1\n", getpid())));
  const DetachedProcess old(folder.path(), "old");
  EXPECT_EQ(old.pid(), std::nullopt);
  old.ask_to_end(SIGKILL);
  EXPECT_TRUE(old.await_exit(now()));
}

TEST(DetachedProcess, ItsLastWordsAreQuoted) {
  const ScratchDir folder;
  const DetachedProcess brief(folder.path(), "brief");
  ASSERT_TRUE(brief.start({"echo", "port in use"}));
  ASSERT_TRUE(brief.await_exit(now() + 1min));
  EXPECT_THAT(brief.obituary().message, testing::EndsWith("port in use"));
}

}  // namespace
}  // namespace tideline::cli
