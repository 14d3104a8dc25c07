#pragma once

#include <set>

#include "node/parts/links.h"
#include "node/parts/repairs.h"
#include "node/parts/storage.h"
#include "pages/pages.h"
#include "replication/page_service.h"

namespace tideline {

// Brings back a node that gave up on a few pages, by a rewind that copies them. For the role thread.
//
// A standby's page also fails when the primary built on a stale copy of its own. So a third node must hold
// the page too, after the same log; otherwise the mending would spread the fault.
class Mending {
 public:
  explicit Mending(Storage& storage, Links& links, Repairs& repairs)
      : config_(links.config), storage_(storage), links_(links), repairs_(repairs) {}

  enum class Outcome : std::uint8_t { kBegun, kSoon, kNotInSight };
  // For an unusable node whose instance is closed. Call it again until it has begun.
  [[nodiscard]] Outcome try_to_begin(const std::stop_token& stop);

 private:
  [[nodiscard]] bool has_witness(const ShardRecord& record, const std::vector<PageId>& pages,
                                 const std::stop_token& stop) const;

  const Config& config_;
  Storage& storage_;
  Links& links_;
  Repairs& repairs_;
  std::string damage_;  // The next two are about this.
  std::vector<PageId> pages_;
  Instant since_;
  std::vector<Instant> mended_at_;
};

// Another node's pages, or this one's. A stop interrupts every call.
class MemberPages {
 public:
  MemberPages(const Links& links, const Member& member, const std::stop_token& stop);
  [[nodiscard]] PageSource& operator*() const { return *pages_; }
  [[nodiscard]] PageSource* operator->() const { return pages_.get(); }

 private:
  std::unique_ptr<RemotePages> pages_;
  OnStop<std::function<void()>> interrupt_;
};

// Writes these pages of a primary anew while it serves, with the help of members that are not `suspects`.
// Gives whether it did so for all.
bool mend_in_place(PageCache& cache, std::vector<PageId> pages, const Links& links,
                   const std::set<std::string>& suspects, const std::stop_token& stop);

}  // namespace tideline
