#include "node/parts/missing_volume.h"

#include <gtest/gtest.h>

#include "log/data_folder.h"
#include "support/support.h"

namespace tideline {
namespace {

std::unique_ptr<Control> with_log_that_begins_at_its_end(const ScratchDir& dir, Lsn consistency_point) {
  auto control = must(Control::open(dir.path()));
  must(control->update([&](ControlState& state) {
    state.log_start = state.log_reached = state.redo = state.ceiling = Lsn(kGiB);
    state.consistency_point = consistency_point;
  }));
  must(make_directories(dir.path() / data_folder::kLog));
  return control;
}

TEST(MissingVolume, ALogThatBeginsAtItsEndIsStillAwaited) {
  const ScratchDir dir;
  const auto control = with_log_that_begins_at_its_end(dir, Lsn());
  EXPECT_TRUE(fails_with(require_volumes(*control), ErrorCode::kNotFound));
  must(File::open(dir.path() / data_folder::kLog / data_folder::kKeepsRecords, {.create = true}));
  EXPECT_TRUE(require_volumes(*control));
}

TEST(MissingVolume, ARestoredFolderHasNoLogYet) {
  const ScratchDir dir;
  EXPECT_TRUE(require_volumes(*with_log_that_begins_at_its_end(dir, Lsn(kGiB))));
}

}  // namespace
}  // namespace tideline
