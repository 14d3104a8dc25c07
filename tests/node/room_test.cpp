// A node frees log before it follows, if it has no room to get that far.
#include "log/fixture.h"
#include "node/parts/storage.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

TEST(Room, ALogThatIsStuckOnAFullDiskIsFreedWithoutAStream) {
  const ScratchDir dir;
  const Config config;
  Storage storage(config, must(Control::open(dir.path())));
  must(storage.open_log());
  Log& log = storage.log();
  const Bytes note(100 * kKiB, 'x');
  while (log.end() < Lsn(32 * kMiB)) log.append(RecordKind::kCommit, note);
  const Lsn archived = log.end();
  ASSERT_TRUE(log.flushed().wait(archived));
  must(storage.control().update([&](ControlState& state) { state.redo = archived; }));

  const ArmedFault full("log.segment.create", [&]() -> Result<> {
    return log.start() > Lsn() ? Result<>() : fail(ErrorCode::kDiskFull, "no space left");
  });
  while (log.await_buffer_room() && log.admit()) log.append(RecordKind::kCommit, note);
  EXPECT_TRUE(fails_with(log.admit(), ErrorCode::kDiskFull));
  storage.make_room(archived);
  EXPECT_TRUE(eventually([&] { return log.flushed().get() == log.end(); }));
  storage.close_log();
}

}  // namespace
}  // namespace tideline
