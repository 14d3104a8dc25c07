// Pages in which a session's commits leave the replies that its gateway may lack. A receipt is part of its
// commit's record, so whichever node leads next has both or neither.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <set>

#include "runtime/sync.h"
#include "tree/space.h"

namespace tideline::txn {

// Only a primary has one. Thread-safe. The pages form a list from the meta page, and are used again and
// again, but never freed.
class Receipts {
 public:
  static constexpr std::size_t kCapacity = kPageBodyBytes - 64;
  // For so long after it has lost its session, a page can be taken over.
  static constexpr Duration kKeptFor = 10min;
  // With so many, the page that has been without a session for longest is given away sooner.
  static constexpr std::size_t kMostPages = 65'536;

  using Key = std::array<char, 32>;  // The digest of a secret that only the gateway has.
  // Ends the session that holds a page, without waiting. It is called under a lock, from any thread.
  using Eviction = std::function<void()>;

  struct Held {
    PageNumber page = 0;
    std::uint32_t role = 0;
    Bytes receipt;
    Lsn position;  // Nobody may hear of the page until this is saved.
  };

  [[nodiscard]] static Result<std::unique_ptr<Receipts>> open(Space& space);

  [[nodiscard]] Result<Held> claim(const Key& key, std::uint32_t role, Eviction eviction);
  // First ends the page's session, if it has one here. kNotFound unless the page has that key.
  [[nodiscard]] Result<Held> take_over(PageNumber page, const Key& key, Eviction eviction, Instant deadline);
  // Call one of these once the session can commit no more. The second voids the key.
  void leave(PageNumber page);
  void wipe(PageNumber page);

  static void store(Change& change, const WriteLatch& page, ByteView receipt);

  // Learns of some more of the pages that earlier primaries made, and wipes those whose time is up. True if
  // there is more to do. One caller at a time.
  [[nodiscard]] Result<bool> sweep(Instant time);

 private:
  Receipts(Space& space, PageNumber newest) : space_(space), cache_(space.cache()), unseen_(newest) {}

  [[nodiscard]] Result<PageNumber> add_page();
  [[nodiscard]] Result<bool> has_key(PageNumber page, const Key& key);
  [[nodiscard]] Result<Lsn> give_to(PageNumber page, const Key& key, std::uint32_t role);
  [[nodiscard]] Result<> survey();
  void hold(PageNumber page, Eviction eviction) REQUIRES(mutex_);
  void abandon(PageNumber page) REQUIRES(mutex_);

  Space& space_;
  PageCache& cache_;
  PageNumber unseen_;  // The next that sweep() will learn of.

  struct State {
    Eviction eviction;         // While it is held.
    Instant left_at = kNever;  // While it can be taken over.
  };
  Mutex mutex_;
  CondVar released_;
  std::map<PageNumber, State> pages_ GUARDED_BY(mutex_);
  std::set<std::pair<Instant, PageNumber>> abandoned_ GUARDED_BY(mutex_);
  std::vector<PageNumber> free_ GUARDED_BY(mutex_);
};

}  // namespace tideline::txn
