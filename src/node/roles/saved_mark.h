// How far a primary that saves on one disk has acknowledged writes, kept by its machine outside the data
// folder. After a crash, nothing else may show that a folder is an older copy. A file outlasts a reboot, and
// a copy in memory outlasts a disk that goes back with the folder, or a container's own files.
#pragma once

#include "log/flush_mark.h"
#include "node/config/config.h"
#include "runtime/run_file.h"
#include "shard/record.h"

namespace tideline {

// Not by folder, since a copy has another. A copy of the whole shard on this machine has other ports.
[[nodiscard]] std::string name_on_machine(const ShardRecord& record, const Config& config);

// Only the primary changes it. Copies share the mark.
class SavedMark {
 public:
  // Zero if this machine knows of nothing that was saved alone.
  static Result<LogTip> read(const ShardRecord& record, const Config& config);
  // The same, but zero after a reboot. No older disk can bring this one back.
  static Result<LogTip> read_from_memory(const ShardRecord& record, const Config& config);
  static Result<SavedMark> begin(const ShardRecord& record, const Config& config, Timeline timeline);
  static void remove(const ShardRecord& record, const Config& config);
  static void remove_from_memory(const ShardRecord& record, const Config& config);
  // An operator makes this in place of a lost mark, to say that the folder is the newest. It counts once.
  static Result<Path> assurance_file(const ShardRecord& record, const Config& config);

  // In the file, durably.
  [[nodiscard]] Result<> store(FlushMark flushed) const;
  // In memory.
  void raise(Lsn saved) const;

 private:
  SavedMark(std::shared_ptr<RunFile> words, File file)
      : words_(std::move(words)), file_(std::make_shared<File>(std::move(file))) {}

  std::shared_ptr<RunFile> words_;
  std::shared_ptr<File> file_;
};

}  // namespace tideline
