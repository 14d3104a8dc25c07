#include "node/roles/saved_mark.h"

#include "base/checksum.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TLSVMARK", 1};

enum Word : std::uint8_t { kPosition, kTimelineNumber, kTimelineId };

std::string name_of(const ShardRecord& record, const Config& config) {
  return "saved-" + name_on_machine(record, config);
}

Result<std::shared_ptr<RunFile>> open_words(const ShardRecord& record, const Config& config) {
  auto words = open_run_file(name_of(record, config));
  if (words) return words;
  return fail(ErrorCode::kIo,
              "a node without a standby keeps its position in memory, and this one cannot ({}); set "
              "TIDELINE_RUN_DIR to a folder of its own on a tmpfs",
              words.error().message);
}

Result<Path> path_of(const ShardRecord& record, const Config& config) {
  return TRY(mark_folder()) / (name_of(record, config) + ".mark");
}

template <class T>
Result<T> with_advice(Result<T> outcome) {
  if (outcome) return outcome;
  return fail(
      ErrorCode::kIo,
      "a node without a standby keeps its position outside its data folder, and this one cannot ({}); "
      "set TIDELINE_MARK_DIR to a folder of its own on a disk",
      outcome.error().message);
}

Result<LogTip> read_stored(const ShardRecord& record, const Config& config) {
  const Path path = TRY(with_advice(path_of(record, config)));
  const Result<Bytes> sealed = read_file(path);
  if (!sealed && sealed.error().code == ErrorCode::kNotFound) return LogTip();
  const Result<ByteView> payload = sealed ? kFormat.open(*sealed) : fail(sealed.error());
  if (!payload) {
    return fail(ErrorCode::kUnavailable,
                "{} cannot be read ({}), so nothing shows that this folder is not an older copy. If it is "
                "the newest, remove that file",
                path.string(), payload.error().message);
  }
  const auto mark = Decoder(*payload).get<FlushMark>();
  return LogTip{mark.timeline, mark.durable};
}

// An earlier one is used again, since a full disk has no room for another.
Result<File> open_file(const ShardRecord& record, const Config& config, Timeline timeline) {
  const Path path = TRY(path_of(record, config));
  constexpr OpenMode kMode{.write = true, .urgency = Urgency::kCommit};
  if (Result<File> earlier = File::open(path, kMode)) {
    TRY(sync_directory(path.parent_path()));  // Its maker may have crashed before that.
    return earlier;
  }
  TRY(replace_file(path, kFormat.seal(bytes_of(FlushMark{timeline, {}}))));
  return File::open(path, kMode);
}

}  // namespace

std::string name_on_machine(const ShardRecord& record, const Config& config) {
  return fmt::format("{}-{:08x}-{}", config.name, crc32c(record.id), config.peer_address.port);
}

Result<Path> SavedMark::assurance_file(const ShardRecord& record, const Config& config) {
  return TRY(with_advice(mark_folder())) / fmt::format("newest-{}-{:016x}", config.name, record.timeline.id);
}

Result<LogTip> SavedMark::read_from_memory(const ShardRecord& record, const Config& config) {
  const std::shared_ptr<RunFile> opened = TRY(open_words(record, config));
  const RunFile& words = *opened;
  return LogTip{{words[kTimelineNumber], words[kTimelineId]}, Lsn(words[kPosition])};
}

Result<LogTip> SavedMark::read(const ShardRecord& record, const Config& config) {
  const LogTip in_memory = TRY(read_from_memory(record, config));
  const LogTip stored = TRY(read_stored(record, config));
  return in_memory.end == Lsn() ? stored : std::max(in_memory, stored);
}

Result<SavedMark> SavedMark::begin(const ShardRecord& record, const Config& config, Timeline timeline) {
  std::shared_ptr<RunFile> opened = TRY(open_words(record, config));
  File file = TRY(with_advice(open_file(record, config, timeline)));
  // In this order, a crash never leaves a position under another timeline than its own.
  RunFile& words = *opened;
  words[kPosition] = 0;
  words[kTimelineNumber] = timeline.number;
  words[kTimelineId] = timeline.id;
  return SavedMark(std::move(opened), std::move(file));
}

void SavedMark::remove_from_memory(const ShardRecord& record, const Config& config) {
  remove_run_file(name_of(record, config));
}

void SavedMark::remove(const ShardRecord& record, const Config& config) {
  remove_from_memory(record, config);
  if (const Result<Path> path = path_of(record, config)) (void)remove_file(*path);
}

// It lies within one sector, so no power cut tears it.
Result<> SavedMark::store(FlushMark flushed) const {
  TRY(file_->write_at(0, kFormat.seal(bytes_of(flushed))));
  return file_->sync();
}

void SavedMark::raise(Lsn saved) const { (*words_)[kPosition] = saved.offset(); }

}  // namespace tideline
