#pragma once

#include <mutex>
#include <set>

#include "pages/base_pages.h"
#include "pages/frame_table.h"
#include "pages/pending.h"
#include "pages/position.h"
#include "runtime/sync.h"

namespace tideline {

// Gives frames their contents: the base page, with its pending edits. Thread-safe.
class Loader {
 public:
  Loader(BasePages& base, PendingEdits& pending, Log& log, const CachePosition& position)
      : base_(base), pending_(pending), log_(log), position_(position) {}

  // Returns once all these frames are loaded, by this thread or another. Sort them by page.
  [[nodiscard]] Result<> load(std::span<const PagePin> pins);
  // Whether the frame is loaded, and with a page that is not damaged.
  [[nodiscard]] bool is_sound(const PagePin& pin) const;
  // Fills it from a copy that has every change, unless it is sound by now.
  void adopt(const PagePin& pin, const char* copy);
  // Loads a page of the gap from another node's copy. The caller holds its latch, and makes it dirty. False
  // if somebody else loads it.
  [[nodiscard]] bool load_copy(Frame& frame, const char* copy);
  // Zeroes the page without reading it. The caller holds its latch.
  void clear(Frame& frame);

  // For a page as the files have it, which is not intact: whether no crash explains that, though its CRC32C
  // is right. No edit may then pass it for mended.
  [[nodiscard]] bool has_stale_sector(PageId id, const char* page);
  void set_torn(Frame& frame, bool torn);
  // Whether it was when last in memory.
  [[nodiscard]] bool torn(PageId id) const;
  // A page that is still torn once replay is consistent is damaged.
  [[nodiscard]] std::optional<Error> damage() const;
  // Such damage as no copy of a page would mend.
  [[nodiscard]] std::optional<Error> damage_beyond_pages() const;
  [[nodiscard]] std::optional<PageId> first_damaged() const;
  [[nodiscard]] static Error damaged_page(PageId id);
  // Whether the page that damage() gave this reason for was whole, and came out otherwise than the log says.
  // Then it may be the primary's that is wrong.
  [[nodiscard]] static bool is_disputed(std::string_view reason);
  void note_disputed() { disputed_ = true; }
  void note_lost(PageId id) { lost_ = id; }
  void note_mended(PageId id);
  // For a page that is damaged in the files, though nobody has needed it from there.
  void note_suspect(PageId id) { suspect_ = id; }
  [[nodiscard]] std::optional<PageId> take_suspect();
  [[nodiscard]] BasePages& base() { return base_; }
  [[nodiscard]] PendingEdits& pending() { return pending_; }

 private:
  template <class T>
  using Few = boost::container::small_vector<T, 64>;

  // Loads those that have a packed copy, and gives the others.
  Few<Frame*> unpack(const Few<Frame*>& claimed);
  Result<> read(const Few<Frame*>& claimed);
  [[nodiscard]] bool holds_sound_page(const Frame& frame) const;  // Under its latch.
  void finish_loading(Frame& frame, bool whole);
  // For a page that is not intact: the position of a write that it lacks and that replay will not repeat.
  [[nodiscard]] std::optional<Lsn> missing_write(const Frame& frame);

  BasePages& base_;
  PendingEdits& pending_;
  Log& log_;
  const CachePosition& position_;

  mutable Mutex mutex_;
  std::set<PageId> torn_;  // Guarded by mutex_.
  alignas(64) std::atomic<bool> any_torn_ = false;
  std::array<std::atomic<bool>, 16'384> ever_torn_{};  // By page, modulo. It spares most the mutex.
  std::atomic<PageId> lost_ = PageId{kMaxPageCount};   // A page of zeros that should hold something.
  std::atomic<bool> disputed_ = false;
  std::atomic<PageId> suspect_ = PageId{kMaxPageCount};
};

}  // namespace tideline
