// Records that outlive the log, because each still stands for a page. See README.md.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <stop_token>

#include "log/record.h"
#include "runtime/file.h"

namespace tideline {

class Control;
class KeptFiles;

// Knows which records are still needed. A record is named by its end.
class RecordOwner {
 public:
  using Visit = std::function<void(std::span<const Lsn> ends)>;

  virtual ~RecordOwner() = default;
  // Names, in any order, each record that is needed now or could be after a crash. It may leave out those
  // past the redo pointer. One below the log's start that it leaves out is never needed again.
  [[nodiscard]] virtual Result<> list_needed(const Visit& visit, const std::stop_token& stop) = 0;
  // Meanwhile collection is put off, within bounds, and new segments are not filled with zeros.
  [[nodiscard]] virtual bool is_catching_up() const { return false; }
};

struct KeptStatistics {
  std::uint64_t disk_bytes = 0;
  std::uint64_t files = 0;
  std::uint64_t needed_records = 0;  // As last counted.
  std::uint64_t moved_bytes = 0;     // By collection, since the process began.
  std::uint64_t lost_records = 0;    // Needed ones whose file is missing or cut short, as last counted.
};

// One for each data folder: Control::kept(). It works whether or not the log is open. Thread-safe.
class KeptLog {
 public:
  // The record's views last for the call.
  using Found = std::function<void(std::size_t index, const Record& record)>;

  // For the control file. It looks at the folder only when it is first used.
  static std::unique_ptr<KeptLog> create(const Control& control);
  virtual ~KeptLog() = default;

  // Known once an owner is set. False if the log has a disk of its own, which is not sized for the data.
  [[nodiscard]] virtual bool keeps_records() const = 0;
  // Whether this record of kind kPages can be kept. It does no I/O, so callers may hold latches.
  [[nodiscard]] virtual bool can_keep(Lsn start, Lsn end, ByteView edits) const = 0;
  // Call it before the redo pointer passes the record, also when that is replayed again. It does no I/O.
  virtual void keep(Lsn end) = 0;
  // Call it before relying, with no owner set, on a record that was merely found in the log.
  [[nodiscard]] virtual Result<> begin_keeping() = 0;
  // So many kept records have ceased to be listed as needed. Only a hint of when to collect.
  virtual void note_unneeded(std::uint64_t records) = 0;

  // Reads flushed records together, and calls `found` for each that verifies under this node's history. The
  // others are damaged or missing. An error says nothing about the records.
  [[nodiscard]] virtual Result<> read(std::span<const Lsn> ends, Urgency urgency, const Found& found) = 0;

  // Space comes back only while there is an owner. Set it before replay starts. Null removes it, and waits
  // for a call that is under way.
  virtual void set_owner(RecordOwner* owner) = 0;
  [[nodiscard]] virtual KeptStatistics statistics() const = 0;

  // The rest is for this folder.
  // Copies the newest flushed log from memory, or gives false. Null removes it, and waits for calls under
  // way.
  using CopyRecent = std::function<bool(Lsn from, ByteSpan into)>;
  virtual void set_recent_log(CopyRecent copy) = 0;
  virtual void set_history(const History& history) = 0;
  // Few records that were read lately were larger.
  [[nodiscard]] virtual std::size_t usual_record_bytes() const = 0;
  [[nodiscard]] virtual KeptFiles& files() = 0;
  // Whichever is set. Without one, it lists nothing and gives kStopped.
  [[nodiscard]] virtual RecordOwner& owner() = 0;
};

}  // namespace tideline
