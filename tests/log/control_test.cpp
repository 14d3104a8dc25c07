#include "base/checksum.h"
#include "log/fixture.h"
#include "runtime/fault.h"
#include "support/fuzz.h"

namespace tideline {
namespace {

constexpr std::uint64_t kSecondSlot = 512 * kKiB;

const ControlState kState{.shard_id = "shard",
                          .condition = Condition::kUnusable,
                          .unusable_because = "damage",
                          .history = History().branch({1, 11}, {}).branch({2, 22}, Lsn(50)),
                          .promised = {3, 33},
                          .log_start = Lsn(1),
                          .log_reached = Lsn(2),
                          .redo = Lsn(3),
                          .ceiling = Lsn(4),
                          .consistency_point = Lsn(5),
                          .page_count = 6};

void store_state(const ScratchDir& dir) {
  must(must(Control::open(dir.path()))->update([](ControlState& state) { state = kState; }));
}

void overwrite(const ScratchDir& dir, std::uint64_t offset, ByteView bytes) {
  must(must(File::open(dir.path() / "control", {.write = true})).write_at(offset, bytes));
}

TEST(Control, LosesNothingToDamageInEitherSlotAndMendsIt) {
  const ScratchDir dir;
  store_state(dir);
  for (const std::uint64_t slot : {std::uint64_t{0}, kSecondSlot, std::uint64_t{0}}) {
    overwrite(dir, slot + 30, "damage");
    EXPECT_TRUE(must(Control::peek(dir.path())) == kState);
    EXPECT_TRUE(must(Control::open(dir.path()))->state() == kState);
  }
}

TEST(Control, RefusesDamageInBothSlotsAndUnknownVersions) {
  const ScratchDir dir;
  store_state(dir);
  overwrite(dir, 0, Format{"TIDECTRL", 9}.seal("newer"));
  EXPECT_TRUE(fails_with(Control::open(dir.path()), ErrorCode::kUnsupported));
  EXPECT_TRUE(
      fails_with(Control::open(dir.path(), Control::IfDamaged::kAwaitResync), ErrorCode::kUnsupported));
  overwrite(dir, 20, "damage");
  overwrite(dir, kSecondSlot + 20, "damage");
  EXPECT_TRUE(fails_with(Control::open(dir.path()), ErrorCode::kCorrupt));
}

// It would change pages and leave the journal of their versions, or their digests, as it is.
TEST(Control, IsRefusedByAProgramThatKnowsOnlyEarlierVersions) {
  const ScratchDir dir;
  store_state(dir);
  const Bytes stored = must(read_file(dir.path() / "control"));
  EXPECT_TRUE(fails_with(Format{"TIDECTRL", 4, 1}.open(stored), ErrorCode::kUnsupported));
}

TEST(Control, KeepsAnOriginBesideAResyncMarkAndPatches) {
  const ScratchDir dir;
  ControlState wanted = kState;
  wanted.origin = Origin{Lsn(7), 8, true, "address"};
  wanted.patches = {{.number = 9}};
  for (const auto& mark : {std::optional(ResyncMark{.pages = 10}), std::optional<ResyncMark>()}) {
    wanted.resync_mark = mark;
    must(must(Control::open(dir.path()))->update([&](ControlState& state) { state = wanted; }));
    EXPECT_TRUE(must(Control::peek(dir.path())) == wanted);
  }
}

TEST(Control, KeepsAGapBesideAllElseAndIsThenRefusedByOlderPrograms) {
  const ScratchDir dir;
  ControlState wanted = kState;
  wanted.gap_from = Lsn(11);
  wanted.patches = {{.number = 9}};
  for (const int parts : {0, 1, 2, 3}) {
    wanted.origin = parts % 2 == 0 ? std::nullopt : std::optional(Origin{Lsn(7), 8, true, "address"});
    wanted.resync_mark = parts < 2 ? std::nullopt : std::optional(ResyncMark{.pages = 10});
    must(must(Control::open(dir.path()))->update([&](ControlState& state) { state = wanted; }));
    EXPECT_TRUE(must(Control::peek(dir.path())) == wanted);
  }
  const Bytes stored = must(read_file(dir.path() / "control"));
  EXPECT_TRUE(fails_with(Format{"TIDECTRL", 7, 1}.open(stored), ErrorCode::kUnsupported));
}

TEST(Control, GrowsWithItsHistory) {
  constexpr std::uint64_t kTimelines = 100'000;
  Bytes entries;
  Encoder out(entries);
  out.put_varint(kTimelines);
  for (std::uint64_t number = 1; number <= kTimelines; ++number)
    out.put_varint(number).put(number).put_varint(number * kMiB);
  History history = must(History::decode(entries));
  const ScratchDir dir;
  for (std::uint64_t number = kTimelines + 1; number < kTimelines + 4; ++number) {
    history = history.branch({number, number}, Lsn(number * kMiB));
    must(must(Control::open(dir.path()))->update([&](ControlState& state) { state.history = history; }));
    EXPECT_TRUE(must(Control::peek(dir.path())).history == history);
  }
  overwrite(dir, 2 * kSecondSlot, "damage");
  must(remove_file(dir.path() / "control.twin"));
  EXPECT_GE(must(Control::peek(dir.path())).history.entries().size(), kTimelines + 2);
}

TEST(Control, ForgetsNothingIfEitherFileGoesBackInTime) {
  for (const char* name : {"control", "control.twin"}) {
    const ScratchDir dir;
    must(Control::open(dir.path()));
    const Bytes older = must(read_file(dir.path() / name));
    store_state(dir);
    must(replace_file(dir.path() / name, older));
    EXPECT_TRUE(must(Control::peek(dir.path())) == kState);
    EXPECT_TRUE(must(Control::open(dir.path()))->state() == kState);
  }
}

TEST(Control, NoticesThatBothFilesWentBackInTime) {
  const ScratchDir dir;
  must(Control::open(dir.path()));
  const Bytes older = must(read_file(dir.path() / "control"));
  must(must(Control::open(dir.path()))->update([](ControlState& state) { state.ceiling = Lsn(100); }));
  for (const char* name : {"control", "control.twin"}) must(replace_file(dir.path() / name, older));
  for (int start = 0; start < 2; ++start)
    EXPECT_EQ(must(Control::open(dir.path()))->state().condition, Condition::kUnusable);
}

TEST(Control, RefusesAFileFromBeforeTheFolderWasEmptied) {
  const ScratchDir earlier;
  const ScratchDir dir;
  store_state(earlier);
  must(Control::open(dir.path()));
  must(replace_file(dir.path() / "control", must(read_file(earlier.path() / "control"))));
  EXPECT_TRUE(fails_with(Control::open(dir.path()), ErrorCode::kCorrupt));
  EXPECT_EQ(must(Control::open(dir.path(), Control::IfDamaged::kAwaitResync))->state().condition,
            Condition::kUnusable);
}

TEST(Control, AFailedUpdateChangesNothing) {
  const ScratchDir dir;
  const auto control = must(Control::open(dir.path()));
  const ArmedFault fault("control.before_update",
                         []() -> Result<> { return fail(ErrorCode::kIo, "failed"); });
  EXPECT_FALSE(control->update([](ControlState& state) { state = kState; }));
  EXPECT_TRUE(control->state() == ControlState{});
}

TEST(ControlDeathTest, ACrashBetweenTheSlotsLeavesTheNewState) {
  const ScratchDir dir;
  const ArmedFault fault("control.between_slots", []() -> Result<> { panic("crash"); });
  EXPECT_DEATH(store_state(dir), "crash");
  EXPECT_TRUE(must(Control::open(dir.path()))->state() == kState);
}

TEST(Control, AFolderHasOneOwner) {
  const ScratchDir dir;
  const auto owner = must(Control::open(dir.path()));
  EXPECT_TRUE(fails_with(Control::open(dir.path()), ErrorCode::kConflict));
  must(remove_file(dir.path() / "lock"));
  EXPECT_TRUE(fails_with(Control::open(dir.path()), ErrorCode::kConflict));
}

TEST(Control, AFolderWithLogButNoControlFileIsDamaged) {
  LogNode node;
  must(node.log->start_timeline({1, 11}));
  node.close();
  must(remove_file(node.dir.path() / "control"));
  EXPECT_TRUE(fails_with(Control::open(node.dir.path()), ErrorCode::kCorrupt));
}

TEST(Control, OneThatIsLostLeavesTheNodeUnusableAndItsLogUntouched) {
  for (const bool removed : {false, true}) {
    LogNode node;
    must(node.log->start_timeline({1, 11}));
    node.close();
    const Path control_file = node.dir.path() / "control";
    must(removed ? remove_file(control_file) : replace_file(control_file, "garbage"));
    const auto segments = must(list_directory(node.dir.path() / "log"));

    for (int start = 0; start < 2; ++start) {
      const auto control = must(Control::open(node.dir.path(), Control::IfDamaged::kAwaitResync));
      EXPECT_EQ(control->state().condition, Condition::kUnusable);
      EXPECT_TRUE(fails_with(Log::open(*control, {}), ErrorCode::kCorrupt));
    }
    EXPECT_EQ(must(list_directory(node.dir.path() / "log")), segments);
    EXPECT_EQ(read_file(node.dir.path() / "control.damaged").value_or(""), removed ? "" : "garbage");
  }
}

// The checksum is mended, so that the fields themselves are tried.
TEST(Control, AnyFieldsGiveAnErrorOrAPossibleState) {
  constexpr Format kFormat{"TIDECTRL", 5};
  const ScratchDir dir;
  must(must(Control::open(dir.path()))->update([](ControlState& state) {
    state.shard_id = "shard";
    state.history = History().branch({1, 11}, Lsn()).branch({2, 22}, Lsn(500));
  }));
  const Bytes stored = must(read_file(dir.path() / "control"));
  const Bytes sound(must(kFormat.open(stored)));
  const File file = must(File::open(dir.path() / "control", {.write = true}));
  std::mt19937_64 random(1);
  int accepted = 0;
  for (int round = 0; round < 300; ++round) {
    must(file.truncate(0));
    must(file.write_at(0, kFormat.seal(mutate(sound, random))));
    const auto state = Control::peek(dir.path());
    ASSERT_TRUE(state ? state->condition <= Condition::kUnusable : state.error().code == ErrorCode::kCorrupt);
    accepted += state ? 1 : 0;
  }
  EXPECT_GT(accepted, 10);
}

}  // namespace
}  // namespace tideline
