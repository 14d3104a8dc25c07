// The memory, temporary files and helper threads that sorts, joins and groupings share.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>

#include "runtime/file.h"
#include "sql/expr/context.h"
#include "sql/spill/turns.h"

namespace tideline::sql {

// One for each engine. Thread-safe.
class Workspace {
 public:
  Workspace(Path directory, std::uint64_t bytes_each, std::uint64_t bytes_in_all, std::size_t helpers)
      : budget(bytes_in_all),
        turns_(budget),
        directory_(std::move(directory)),
        bytes_each_(bytes_each),
        idle_helpers_(helpers) {}

  // Throws 53100 before temporary files take the space that the log needs.
  void require_disk_space() const;

  MemoryBudget budget;

 private:
  friend class MemoryGrant;
  friend class HelperTokens;
  friend class TemporaryFile;

  Turns turns_;
  Path directory_;
  std::uint64_t bytes_each_;
  std::atomic<std::size_t> idle_helpers_;
  std::atomic<std::size_t> open_files_ = 0;
};

// It has no name, so it vanishes when closed or when the process dies.
class TemporaryFile {
 public:
  // Throws 53000 before such files take the descriptors that the log needs.
  explicit TemporaryFile(Workspace& workspace);
  TemporaryFile(const TemporaryFile&) = delete;
  TemporaryFile& operator=(const TemporaryFile&) = delete;
  ~TemporaryFile() = default;

  [[nodiscard]] const File* operator->() const { return &file_; }

 private:
  struct Uncount {
    void operator()(Workspace* workspace) const { --workspace->open_files_; }
  };

  std::unique_ptr<Workspace, Uncount> counted_in_;
  File file_;
};

// The right to start some helper threads. Never waits, and so may give none.
class HelperTokens {
 public:
  HelperTokens(Workspace& workspace, std::size_t wanted);
  HelperTokens(HelperTokens&& other) noexcept
      : workspace_(other.workspace_), count_(std::exchange(other.count_, 0)) {}
  HelperTokens& operator=(HelperTokens&&) = delete;
  ~HelperTokens() { workspace_.idle_helpers_ += count_; }

  [[nodiscard]] std::size_t count() const { return count_; }

 private:
  Workspace& workspace_;
  std::size_t count_ = 0;
};

// One operator's share. An operator that is refused spills instead.
class MemoryGrant {
 public:
  MemoryGrant(Workspace& workspace, Overseer& session)
      : workspace_(workspace), session_(session), charge_(session.memory) {}
  MemoryGrant(const MemoryGrant&) = delete;
  MemoryGrant& operator=(const MemoryGrant&) = delete;
  ~MemoryGrant() { release(); }

  // Whether the operator may hold this much in all. It may wait for the session's turn, and throws 53200 if
  // it may not even have the least that it needs.
  [[nodiscard]] bool allows(std::uint64_t bytes) { return bytes <= granted() || grow(bytes); }
  [[nodiscard]] std::uint64_t granted() const { return charge_.bytes(); }
  // For one that has spilled, and goes on with buffers of its own. It keeps its turn.
  void give_back_memory() { charge_.release(); }
  void release() {
    charge_.release();
    if (std::exchange(uses_turn_, false)) workspace_.turns_.leave(session_.memory->payer());
  }

 private:
  bool grow(std::uint64_t bytes);

  Workspace& workspace_;
  Overseer& session_;
  MemoryCharge charge_;
  bool uses_turn_ = false;
};

}  // namespace tideline::sql
