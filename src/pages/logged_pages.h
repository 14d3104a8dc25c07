#pragma once

#include "log/kept_log.h"
#include "pages/base_pages.h"
#include "pages/frame_table.h"
#include "pages/pending.h"
#include "pages/position.h"

namespace tideline {

// Spares a large value's page its write. One record cleared and filled it, so that record is kept, and the
// page's version says that it is *logged*. See journal/logged-pages.md. Thread-safe.
class LoggedPages final : public RecordOwner {
 public:
  LoggedPages(KeptLog& kept, Log& log, PageFiles& files, BasePages& base, FrameTable& table,
              PendingEdits& pending, const CachePosition& position);
  LoggedPages(const LoggedPages&) = delete;
  LoggedPages& operator=(const LoggedPages&) = delete;
  ~LoggedPages() override;

  [[nodiscard]] bool in_use() const { return kept_.keeps_records(); }
  // Whether the record could stand for the page that this edit leaves.
  [[nodiscard]] bool suits(const LoggedEdit& logged) const;
  // Whether replay may omit the bytes of this record, which is small enough to keep and ends with no forged
  // one.
  [[nodiscard]] bool needs_no_bytes_of(const Record& record) const;
  // For when it needs them after all.
  [[nodiscard]] Result<Bytes> read_runs(const LoggedEdit& omitted) const;

  // Makes a frame clean without a write, if a saved record stands for it. It waits for no other writer.
  [[nodiscard]] bool clean(const PagePin& pin);
  // The same for the holder of its write latch.
  [[nodiscard]] bool clean_in_turn(const PagePin& pin);
  // Replays an edit that suits(). False if it must be applied to a frame.
  [[nodiscard]] bool replay_without_frame(const LoggedEdit& logged);

  // For a page of the gap, whose last change before this node's log is the kept record that ends there. False
  // if it has left the gap, or has later edits.
  [[nodiscard]] bool take_from_gap(const PagePin& pin, Lsn end);

  [[nodiscard]] KeptLog& kept() const { return kept_; }
  [[nodiscard]] Result<> list_needed(const Visit& visit, const std::stop_token& stop) override;
  [[nodiscard]] bool is_catching_up() const override;
  [[nodiscard]] std::uint64_t count() const { return count_; }

 private:
  bool mark(PageId page, Lsn position);

  KeptLog& kept_;
  Log& log_;
  PageFiles& files_;
  BasePages& base_;
  FrameTable& table_;
  PendingEdits& pending_;
  const CachePosition& position_;
  std::atomic<std::uint64_t> count_ = 0;
};

}  // namespace tideline
