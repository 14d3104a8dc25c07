// A node deletes only log that it can show is its own.
#include "log/fixture.h"
#include "runtime/held_folder.h"

namespace tideline {
namespace {

// Leaves a closed folder whose first log is long gone, and gives the names of the rest.
std::vector<std::string> close_with_later_log(LogNode& node) {
  must(node.log->restart_at(Lsn(kGiB), {}));
  std::mt19937_64 random(1);
  node.write_random(kMiB, random);
  node.close();
  return must(list_directory(node.dir.path() / "log"));
}

TEST(Ownership, AFolderThatTakesTheLockedOnesNameIsLeftAlone) {
  LogNode volume;
  const std::vector<std::string> segments = close_with_later_log(volume);
  const ScratchDir machine;
  const Path mount_point = machine.path() / "data";
  const auto control = must(Control::open(mount_point));
  EXPECT_FALSE(was_replaced(mount_point));

  std::filesystem::rename(mount_point, machine.path() / "hidden");
  std::filesystem::create_directory_symlink(volume.dir.path(), mount_point);
  EXPECT_TRUE(was_replaced(mount_point));
  EXPECT_TRUE(fails_with(Log::open(*control, volume.options), ErrorCode::kIo));
  EXPECT_FALSE(Log::restart_closed(*control, Lsn(), {}));
  EXPECT_EQ(must(list_directory(volume.dir.path() / "log")), segments);
}

TEST(Ownership, AFolderThatTakesTheLogsNameIsLeftAlone) {
  LogNode node;
  const ScratchDir volume;
  std::filesystem::rename(node.dir.path() / "log", node.dir.path() / "hidden");
  std::filesystem::create_directory_symlink(volume.path(), node.dir.path() / "log");
  EXPECT_TRUE(was_replaced(node.dir.path()));
  EXPECT_TRUE(fails_with(File::open(node.dir.path() / "log/next.new", {.create = true}), ErrorCode::kIo));
}

TEST(Ownership, AnEmptyFolderDoesNotPassForALogThatHasJustBegun) {
  for (const Lsn start : {Lsn(), Lsn(kGiB)}) {
    LogNode node;
    must(node.log->restart_at(start, {}));
    std::mt19937_64 random(1);
    node.write_random(100, random);
    node.close();
    std::filesystem::rename(node.dir.path() / "log", node.dir.path() / "not mounted");
    EXPECT_TRUE(
        fails_with(Log::open(*must(Control::open(node.dir.path())), node.options), ErrorCode::kCorrupt));
  }
}

TEST(Ownership, LogThatTheControlFileKnowsNothingOfIsKept) {
  LogNode node;
  const std::vector<std::string> segments = close_with_later_log(node);
  const auto control = must(Control::open(node.dir.path()));
  must(control->update([](ControlState& state) { state = {}; }));
  EXPECT_TRUE(fails_with(Log::open(*control, node.options), ErrorCode::kCorrupt));
  EXPECT_EQ(must(list_directory(node.dir.path() / "log")), segments);
}

TEST(Ownership, AControlFileThatCannotBeExaminedIsNotTakenForAbsent) {
  LogNode node;
  close_with_later_log(node);
  const Path file = node.dir.path() / "control";
  std::filesystem::rename(file, node.dir.path() / "aside");
  std::filesystem::create_symlink(file, file);  // Every call on it now fails.
  EXPECT_TRUE(fails_with(Control::open(node.dir.path(), Control::IfDamaged::kAwaitResync), ErrorCode::kIo));
  std::filesystem::rename(node.dir.path() / "aside", file);
  node.reopen();
  EXPECT_EQ(node.log->start(), Lsn(kGiB));
}

}  // namespace
}  // namespace tideline
