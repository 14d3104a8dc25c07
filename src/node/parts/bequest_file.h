// What a node's process leaves to the next one on its machine: see Bequest. It lies in the machine's memory,
// since a disk may come back older, and a reboot or another machine then leaves nothing.
#pragma once

#include "node/config/config.h"
#include "runtime/run_file.h"
#include "shard/election.h"

namespace tideline {

class BequestFile {
 public:
  // Where the machine has no folder in memory, or an earlier process still lives, it does nothing.
  explicit BequestFile(const Config& config);

  // From the flusher, before anyone can learn of that flush.
  void note_flush(Lsn flushed) const;

  // One caller at a time for these three.
  [[nodiscard]] const Bequest& inherited() const { return inherited_; }
  // Before the process acknowledges or saves log of `timeline`. It counts once the log reaches
  // `trusted_from`.
  void begin(Incarnation own, Timeline timeline, Lsn trusted_from, Lsn flushed) const;
  void withdraw();

 private:
  std::shared_ptr<RunFile> words_;
  Bequest inherited_;
};

}  // namespace tideline
