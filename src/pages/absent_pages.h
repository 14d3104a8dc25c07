#pragma once

#include <atomic>
#include <functional>
#include <span>
#include <vector>

#include "log/control.h"
#include "pages/position_file.h"
#include "pages/source.h"

namespace tideline {

class PageFiles;

// The pages that a folder has yet to get from its Origin: those below its count that have no version. A part
// of the PageFiles of such a folder. Thread-safe.
class AbsentPages {
 public:
  // Returns once these sorted pages are in the files.
  using Fetch = std::function<Result<>(std::vector<PageId>)>;

  // While it lasts, nobody else writes these pages.
  class Turn {
   public:
    Turn(AbsentPages& owner, std::span<const PageBuffer> pages);
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn();

   private:
    AbsentPages& owner_;
    std::vector<PageId> pages_;
  };

  // Empties the page files, makes all the origin's pages absent, and starts a closed log at its position.
  [[nodiscard]] static Result<> begin(Control& control, const Origin& origin, const History& history);

  AbsentPages(PageFiles& files, const Origin& origin);

  [[nodiscard]] bool is_absent(PageId page, const PageVersion& version) const {
    return !version.exact && version.position == Lsn() && number_of(page) < page_count_;
  }
  [[nodiscard]] Result<bool> is_absent(PageId page) const;
  [[nodiscard]] Lsn position() const { return position_; }

  // Before any read. Without it, reading an absent page fails.
  void fetch_with(Fetch fetch) { fetch_ = std::move(fetch); }
  // Those of them that are absent.
  [[nodiscard]] Result<> fetch(std::span<const PageBuffer> pages) const;
  // Stores those of the origin's sorted pages that are still absent.
  [[nodiscard]] Result<> store(std::span<const PageBuffer> pages);

  // An upper bound, which a census makes exact.
  [[nodiscard]] std::uint64_t count() const { return count_; }
  [[nodiscard]] Result<> take_census(const std::stop_token& stop);

 private:
  static constexpr std::uint64_t kStretchPages = 1024;

  [[nodiscard]] std::uint64_t pages_in(std::uint64_t stretch) const {
    return std::min(kStretchPages, page_count_ - stretch * kStretchPages);
  }
  [[nodiscard]] Result<std::vector<PageRange>> absent_in(std::uint64_t stretch) const;
  Result<> take_space(std::uint64_t stretch);
  Result<> recount(std::uint64_t stretch);

  PageFiles& files_;
  const Lsn position_;
  const std::uint64_t page_count_;
  Fetch fetch_;
  std::atomic<std::uint64_t> count_;

  Mutex mutex_;
  CondVar turn_ended_;
  std::vector<const std::vector<PageId>*> turns_ GUARDED_BY(mutex_);
  std::vector<std::uint16_t> present_ GUARDED_BY(mutex_);  // By stretch, as far as is known.
  std::vector<bool> has_space_ GUARDED_BY(mutex_);         // By stretch.
};

}  // namespace tideline
