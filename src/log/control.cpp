// The state is kept twice, in `control` and `control.twin`, and the newer counts. An update writes and syncs
// one, then the other. So once it has returned, either file may lose a block or go back in time, and nothing
// is forgotten, least of all a promise. Each file has two slots that take turns, so that a crash tears
// neither file's last state. They are overwritten in place, so a full disk does not matter.
// The lock file then takes the update's number, which shows it if both go back in time.
// A slot is one piece of the file, or with a very long history several: the two slots' pieces alternate.
#include "log/control.h"

#include <algorithm>
#include <array>
#include <mutex>
#include <optional>
#include <utility>

#include "base/checksum.h"
#include "base/logging.h"
#include "base/memory.h"
#include "log/data_folder.h"
#include "log/kept_log.h"
#include "runtime/bad_sectors.h"
#include "runtime/clock.h"
#include "runtime/fault.h"
#include "runtime/file_advice.h"
#include "runtime/held_folder.h"
#include "runtime/sync.h"

namespace tideline {
namespace {

constexpr Format kFormatWithGap{"TIDECTRL", 8};  // An older program would serve pages that are out of date.
constexpr Format kFormatWithOrigin{"TIDECTRL", 7};  // An older program would take absent pages for empty.
constexpr Format kFormatWithMark{"TIDECTRL", 6};    // Only while a resync is unfinished.
constexpr Format kFormat{"TIDECTRL", 5, 4};         // Version 4 has only lower bounds for digests.
constexpr Format kFormatWithoutDigests{"TIDECTRL", 3, 1};  // Version 1 names no patches either.
constexpr Format kCountFormat{"TLCTLNUM", 1};
constexpr std::size_t kPieceBytes = 512 * kKiB;  // Room for some 25,000 timelines.
constexpr Duration kFullDiskRetry = 50ms;
constexpr std::size_t kLongestReason = 4 * kKiB;
// A sequence number's low bits count updates. The others are drawn when a state is made anew, since counts
// from before then say nothing about which is newer.
constexpr int kCountBits = 40;

struct Slot {
  std::uint64_t sequence = 0;
  ControlState state;
};

Bytes encode(const Slot& slot) {
  const ControlState& state = slot.state;
  Bytes payload;
  Encoder out(payload);
  out.put(slot.sequence).put_sized(state.shard_id).put(state.condition);
  out.put_sized(ByteView(state.unusable_because).substr(0, kLongestReason));
  out.put_sized(state.history.encode()).put(state.promised).put(state.log_start).put(state.log_reached);
  out.put(state.redo)
      .put(state.ceiling)
      .put(state.consistency_point)
      .put(state.rewind_from)
      .put(state.page_count);
  out.put_varint(state.version_digests.size());
  for (const PositionSum entry : state.version_digests)
    out.put(static_cast<std::uint64_t>(entry)).put(static_cast<std::uint64_t>(entry >> 64));
  if (state.gap_from) out.put(*state.gap_from).put(static_cast<std::uint8_t>(state.origin.has_value()));
  if (state.origin) state.origin->encode(out);
  if (state.origin || state.gap_from) out.put(static_cast<std::uint8_t>(state.resync_mark.has_value()));
  if (state.resync_mark) out.put(*state.resync_mark);
  for (const PatchFile& file : state.patches) out.put(file);
  if (state.gap_from) return kFormatWithGap.seal(payload);
  if (state.origin) return kFormatWithOrigin.seal(payload);
  return (state.resync_mark ? kFormatWithMark : kFormat).seal(payload);
}

Result<Slot> decode(ByteView sealed) {
  const Result<ByteView> older = kFormatWithoutDigests.open(sealed);
  const Result<ByteView> usual = older ? older : kFormat.open(sealed);
  const Result<ByteView> without_origin = usual ? usual : kFormatWithMark.open(sealed);
  const Result<ByteView> without_gap = without_origin ? without_origin : kFormatWithOrigin.open(sealed);
  Decoder in(without_gap ? *without_gap : TRY(kFormatWithGap.open(sealed)));
  Slot slot{.sequence = in.get<std::uint64_t>()};
  ControlState& state = slot.state;
  state.shard_id = in.get_sized();
  state.condition = in.get<Condition>();
  state.unusable_because = in.get_sized();
  state.history = TRY(History::decode(in.get_sized()));
  state.promised = in.get<Timeline>();
  for (Lsn* position : {&state.log_start, &state.log_reached, &state.redo, &state.ceiling,
                        &state.consistency_point, &state.rewind_from}) {
    *position = in.get<Lsn>();
  }
  state.page_count = in.get<std::uint64_t>();
  for (std::uint64_t left = older ? 0 : in.get_varint(); left > 0 && in.ok(); --left) {
    const auto low = in.get<std::uint64_t>();
    state.version_digests.push_back(PositionSum{in.get<std::uint64_t>()} << 64 | low);
  }
  if (!without_gap) state.gap_from = in.get<Lsn>();
  if (without_gap ? !without_origin : in.get<std::uint8_t>() != 0) state.origin = Origin::decode(in);
  if (without_origin ? !usual : in.get<std::uint8_t>() != 0) state.resync_mark = in.get<ResyncMark>();
  while (!in.rest().empty()) state.patches.push_back(in.get<PatchFile>());
  if (!in.finished() || state.condition > Condition::kUnusable) {
    return fail(ErrorCode::kCorrupt, "damaged: wrong fields");
  }
  return slot;
}

struct Newest {
  Slot slot;
  std::size_t other_index;
};

Result<Newest> read_newest(const File& file) {
  const std::size_t pieces = std::max<std::size_t>(TRY(file.size()) / (2 * kPieceBytes), 1);
  const std::array buffers{AlignedBuffer(pieces * kPieceBytes), AlignedBuffer(pieces * kPieceBytes)};
  for (std::size_t piece = 0; piece < 2 * pieces; ++piece) {
    const ByteSpan into = buffers[piece % 2].span().subspan(piece / 2 * kPieceBytes, kPieceBytes);
    (void)TRY(read_past_bad_blocks(file, piece * kPieceBytes, into));
  }
  std::array slots{decode(view_of(buffers[0].span())), decode(view_of(buffers[1].span()))};
  for (const auto& slot : slots) {
    if (!slot && slot.error().code == ErrorCode::kUnsupported) {
      return fail(slot.error().context(file.path().string()));
    }
  }
  if (!slots[0] && !slots[1]) {
    return fail(ErrorCode::kCorrupt, "{} is {}", file.path().string(), slots[0].error().message);
  }
  const std::size_t best = !slots[0] || (slots[1] && slots[1]->sequence > slots[0]->sequence) ? 1 : 0;
  return Newest{*std::move(slots[best]), 1 - best};
}

Result<> make_room(const File& file, ByteView sealed) {
  const std::uint64_t wanted = (sealed.size() + kPieceBytes - 1) / kPieceBytes * 2 * kPieceBytes;
  return TRY(file.size()) < wanted ? file.allocate(0, wanted) : Result<>();
}

Result<> write_slot(const File& file, std::size_t index, ByteView sealed) {
  Bytes room(sealed.size() + 2 * kDirectAlignment, '\0');
  const std::size_t size = round_up_to_block(sealed.size());
  void* aligned = room.data();
  std::size_t space = room.size();
  std::align(kDirectAlignment, size, aligned, space);
  store_raw(static_cast<char*>(aligned), sealed);
  const ByteView padded(static_cast<char*>(aligned), size);
  for (std::size_t at = 0; at < size; at += kPieceBytes)
    TRY(file.write_at(2 * at + index * kPieceBytes, padded.substr(at, kPieceBytes)));
  return file.sync();
}

// The rename is durable once the folder is synced.
Result<> create_copy(const Path& path, const Slot& slot) {
  const File file = TRY(File::open(path.parent_path() / "control.new", {.create = true, .direct = true}));
  TRY(make_room(file, encode(slot)));
  for (const std::size_t index : {0, 1}) TRY(write_slot(file, index, encode(slot)));
  return rename_file(file.path(), path);
}

Result<> create(const Path& data_dir, const ControlState& state) {
  if (path_exists(data_dir / data_folder::kControlTwin)) {
    TRY(remove_file(data_dir / data_folder::kControlTwin));
    TRY(sync_directory(data_dir));
  }
  return create_copy(data_dir / data_folder::kControl, {random_id() << kCountBits, state});
}

Result<Slot> newer_of(Slot own, const Slot& twin, const Path& data_dir) {
  if (own.sequence >> kCountBits != twin.sequence >> kCountBits) {
    return fail(ErrorCode::kCorrupt, "{} and {} do not belong together",
                (data_dir / data_folder::kControl).string(), data_folder::kControlTwin);
  }
  if (twin.sequence > own.sequence) return twin;
  return own;
}

struct Copy {
  File file;
  std::size_t older_slot;

  Result<> write(ByteView sealed) {
    TRY(write_slot(file, older_slot, sealed));
    older_slot = 1 - older_slot;
    return {};
  }

  // A file system that copies on write needs room even for this. A failed sync is never kDiskFull.
  Result<> write_once_there_is_room(ByteView sealed) {
    Result<> written = write(sealed);
    for (bool told = false; !written && written.error().code == ErrorCode::kDiskFull;
         written = write(sealed)) {
      if (!std::exchange(told, true))
        report_error("control.disk_full", "waiting for space: {}", written.error().message);
      sleep_for(kFullDiskRetry);
    }
    return written;
  }
};

// Raises `slot` to the twin's state if that is newer. Empty only if there is no room for a new twin.
Result<std::optional<Copy>> open_twin(const Path& data_dir, Slot& slot) {
  const Path path = data_dir / data_folder::kControlTwin;
  if (path_exists(path)) {
    File file = TRY(File::open(path, {.write = true, .direct = true}));
    TRY(file.sync());
    const Result<Newest> twin = read_newest(file);
    if (twin) {
      if (twin->slot.sequence > slot.sequence)
        report_warning("control.outdated", "the control file is older than its twin; check this node's disk");
      slot = TRY(newer_of(slot, twin->slot, data_dir));
      return Copy{std::move(file), twin->other_index};
    }
    if (twin.error().code != ErrorCode::kCorrupt) return fail(twin.error());
  }
  const Result<> created = create_copy(path, slot);
  if (!created && created.error().code == ErrorCode::kDiskFull) {
    report_warning("control.no_twin", "until a start with more room: {}", created.error().message);
    (void)remove_file(data_dir / data_folder::kNewControl);
    return std::nullopt;
  }
  TRY(created);
  TRY(sync_directory(data_dir));
  return Copy{TRY(File::open(path, {.write = true, .direct = true})), 0};
}

Result<> create_in_empty_folder(const Path& data_dir) {
  for (const char* folder : data_folder::kVolumes) {
    if (!path_exists(data_dir / folder)) continue;
    for (const std::string& name : TRY(list_directory(data_dir / folder))) {
      if (data_folder::belongs_to_disk(name)) continue;
      return fail(ErrorCode::kCorrupt, "{} has {} but no control file", data_dir.string(), folder);
    }
  }
  return create(data_dir, {});
}

// No log reaches as far as this state says, so the log is not opened, and stays as it is until a resync.
Result<> replace_with_unusable(const Path& data_dir, const Error& damage) {
  if (path_exists(data_dir / data_folder::kControl))
    TRY(rename_file(data_dir / data_folder::kControl, data_dir / data_folder::kDamagedControl));
  return create(
      data_dir,
      {.condition = Condition::kUnusable, .unusable_because = damage.message, .log_reached = Lsn::max()});
}

struct FolderLock {
  std::unique_ptr<HeldFolder> folder;  // First, so that the lock is known to be in it.
  File file;

  // It only ever trails the control files, so a full disk may leave it behind.
  [[nodiscard]] Result<> note_update(std::uint64_t sequence) const {
    const Result<> written = file.write_at(0, kCountFormat.seal(bytes_of(sequence)));
    if (written) return file.sync();
    return written.error().code == ErrorCode::kDiskFull ? Result<>() : written;
  }

  // As with a damaged state, the log then stays closed.
  void disown_if_outdated(Slot& slot) const {
    const Bytes sealed = read_file(file.path()).value_or(Bytes());
    const auto noted = Decoder(kCountFormat.open(sealed).value_or(ByteView())).get<std::uint64_t>();
    if (noted <= slot.sequence || noted >> kCountBits != slot.sequence >> kCountBits) return;
    slot.sequence = noted;
    slot.state.condition = Condition::kUnusable;
    slot.state.unusable_because = "both its control files are older than its other files";
    slot.state.log_reached = Lsn::max();
    slot.state.resync_mark.reset();
  }
};

class ControlFile final : public Control {
 public:
  ControlFile(Path data_dir, FolderLock lock, Copy own, std::optional<Copy> twin, Slot slot)
      : data_dir_(std::move(data_dir)),
        lock_(std::move(lock)),
        own_(std::move(own)),
        twin_(std::move(twin)),
        slot_(std::move(slot)),
        kept_(KeptLog::create(*this)) {}

  const Path& data_dir() const override { return data_dir_; }
  KeptLog& kept() const override { return *kept_; }

  ControlState state() const override {
    const std::lock_guard lock(state_mutex_);
    return slot_.state;
  }

  Result<> update(const std::function<void(ControlState&)>& change) override {
    const std::lock_guard updating(update_mutex_);
    Slot next = slot_;
    change(next.state);
    if (next.state == slot_.state) return {};
    ++next.sequence;
    const Bytes sealed = encode(next);
    if (sealed.size() > kPieceBytes) {
      TRY(make_room(own_.file, sealed));
      if (twin_) TRY(make_room(twin_->file, sealed));
    }
    TRY(fault_point("control.before_update"));
    auto written = own_.write_once_there_is_room(sealed);
    if (written) written = fault_point("control.between_slots");
    if (written) written = (twin_ ? *twin_ : own_).write_once_there_is_room(sealed);
    if (written) written = lock_.note_update(next.sequence);
    // The disk may now hold either state, and only a restart finds out which.
    if (!written) panic(written.error().message);
    if (next.state.history != slot_.state.history) kept_->set_history(next.state.history);
    const std::lock_guard lock(state_mutex_);
    slot_ = std::move(next);
    return {};
  }

 private:
  Path data_dir_;
  FolderLock lock_;
  Copy own_;
  std::optional<Copy> twin_;
  Mutex update_mutex_;
  mutable Mutex state_mutex_;  // Never held across I/O.
  Slot slot_;                  // Changed under both mutexes.
  const std::unique_ptr<KeptLog> kept_;
};

// Takes `lock` only if it succeeds.
Result<std::unique_ptr<Control>> open_locked(const Path& data_dir, FolderLock& lock) {
  if (!path_exists(data_dir / data_folder::kControl)) TRY(create_in_empty_folder(data_dir));
  File file = TRY(File::open(data_dir / data_folder::kControl, {.write = true, .direct = true}));
  TRY(file.lock());  // Somebody may have taken the lock file for stale, and deleted it.
  // A process that crashed may have left these unsynced.
  TRY(sync_directory(data_dir));
  TRY(file.sync());
  Newest newest = TRY(read_newest(file));
  Copy own{std::move(file), newest.other_index};
  std::optional<Copy> twin = TRY(open_twin(data_dir, newest.slot));
  lock.disown_if_outdated(newest.slot);
  const Bytes sealed = encode(newest.slot);
  TRY(make_room(own.file, sealed));
  if (twin) TRY(make_room(twin->file, sealed));
  TRY(own.write(sealed));
  if (twin) TRY(twin->write(sealed));
  return std::make_unique<ControlFile>(data_dir, std::move(lock), std::move(own), std::move(twin),
                                       std::move(newest.slot));
}

Result<Slot> peek_at(const Path& path) {
  const File file = TRY(File::open(path, {.direct = true}));
  auto newest = read_newest(file);
  // A running node can tear one read of each slot.
  for (int retries = 0; !newest && retries < 3; ++retries) newest = read_newest(file);
  return TRY(std::move(newest)).slot;
}

}  // namespace

Result<std::unique_ptr<Control>> Control::open(const Path& data_dir, IfDamaged if_damaged) {
  TRY(make_directories(data_dir));
  FolderLock lock{.folder = TRY(HeldFolder::hold(data_dir))};
  lock.file = TRY(File::open(data_dir / data_folder::kLock, {.create = true}));
  TRY(lock.file.lock());
  for (const Path& path : {data_dir, data_dir / data_folder::kLog, data_dir / data_folder::kPages}) {
    if (const Result<File> folder = File::open(path)) overwrite_in_place(*folder);
  }
  auto control = open_locked(data_dir, lock);
  if (control || control.error().code != ErrorCode::kCorrupt || if_damaged == IfDamaged::kFail)
    return control;
  TRY(replace_with_unusable(data_dir, control.error()));
  return open_locked(data_dir, lock);
}

Result<ControlState> Control::peek(const Path& data_dir) {
  Slot slot = TRY(peek_at(data_dir / data_folder::kControl));
  if (const Result<Slot> twin = peek_at(data_dir / data_folder::kControlTwin))
    slot = TRY(newer_of(slot, *twin, data_dir));
  return slot.state;
}

}  // namespace tideline
