#include "repair/page_comparison.h"

#include <algorithm>
#include <mutex>

#include "base/memory.h"
#include "pages/page.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline {
namespace {

using Digest = PageSource::Digest;
using Digests = std::vector<std::vector<Digest>>;  // By node, then by page.

constexpr std::uint64_t kBatchPages = 2048;
constexpr std::size_t kBatchesAtOnce = 4;
constexpr int kRereads = 3;

struct OpenPage {
  PageId id;
  Lsn newest;  // Of the copies seen so far.
};

class Comparer {
 public:
  explicit Comparer(std::span<const ComparedNode> nodes) : nodes_(nodes) {}

  Result<> begin() {
    result_.position = TRY(nodes_.front().pages->begin(Lsn())).replay_start;
    return on_every_node([&](std::size_t node) -> Result<> {
      const CopyStart start = TRY(nodes_[node].pages->begin(result_.position));
      const std::scoped_lock lock(mutex_);
      result_.pages = std::max(result_.pages, start.page_count);
      return {};
    });
  }

  Result<> compare(PageRange range) {
    std::vector<OpenPage> open;
    for (std::uint64_t page = 0; page < range.count; ++page) open.push_back({range.first + page, Lsn()});
    const auto digest = [&](PageSource& source) { return source.digest(range); };
    TRY(judge(open, result_.position, digest));

    for (int round = 0; round < kRereads && !open.empty(); ++round) {
      const Lsn applied = std::ranges::max(open, {}, &OpenPage::newest).newest;
      TRY(judge(open, applied, [&](PageSource& source) { return reread(source, open, applied); }));
    }
    const std::scoped_lock lock(mutex_);
    result_.busy_pages += open.size();
    return {};
  }

  [[nodiscard]] const PageComparison& result() const { return result_; }

 private:
  Result<> on_every_node(const std::function<Result<>(std::size_t)>& task) {
    return parallel_for("compare", nodes_.size(), nodes_.size(), [&](std::size_t node) -> Result<> {
      if (const auto done = task(node); !done) return fail(done.error().context(nodes_[node].name));
      return {};
    });
  }

  static Result<std::vector<Digest>> reread(PageSource& source, const std::vector<OpenPage>& open,
                                            Lsn applied) {
    std::vector<PageId> ids(open.size());
    std::ranges::transform(open, ids.begin(), &OpenPage::id);
    const AlignedBuffer copies(ids.size() * kPageBytes);
    TRY(source.begin(applied));
    TRY(source.read(ids, copies.span()));
    std::vector<Digest> digests;
    for (const PageId id : ids) {
      const char* page = copies.data() + digests.size() * kPageBytes;
      if (!page_is_intact(id, page))
        return fail(ErrorCode::kCorrupt, "page {} fails its checksum", number_of(id));
      digests.push_back(Digest::of(page));
    }
    return digests;
  }

  // Leaves in `open` the pages that are still undecided. Every node has applied the log up to `applied`.
  Result<> judge(std::vector<OpenPage>& open, Lsn applied,
                 const std::function<Result<std::vector<Digest>>(PageSource&)>& look) {
    Digests seen(nodes_.size());
    TRY(on_every_node([&](std::size_t node) -> Result<> {
      auto digests = look(*nodes_[node].pages);
      if (!digests && digests.error().code != ErrorCode::kCorrupt) return fail(digests.error());
      if (!digests) add_difference(node, digests.error().message);
      if (digests && digests->size() != open.size()) return fail(ErrorCode::kCorrupt, "it left out pages");
      seen[node] = std::move(digests).value_or(std::vector<Digest>{});
      return {};
    }));

    std::vector<OpenPage> undecided;
    std::vector<Copy> copies;
    for (std::size_t index = 0; index < open.size(); ++index) {
      copies.clear();
      for (std::size_t node = 0; node < nodes_.size(); ++node) {
        if (!seen[node].empty()) copies.push_back({node, seen[node][index]});
      }
      if (!decide(open[index], copies, applied)) undecided.push_back(open[index]);
    }
    open = std::move(undecided);
    return {};
  }

  struct Copy {
    std::size_t node;
    Digest digest;
  };

  bool decide(OpenPage& page, const std::vector<Copy>& copies, Lsn applied) {
    const auto support = [&](const Copy& copy) {
      return std::ranges::count(copies, copy.digest, &Copy::digest);
    };
    Lsn due = page.newest;
    for (const Copy& copy : copies) {
      if (copy.digest.position <= applied) due = std::max(due, copy.digest.position);
      page.newest = std::max(page.newest, copy.digest.position);
    }
    // A higher position need not be a later one: it may be of a timeline that was abandoned.
    const auto most = std::ranges::find_if(
        copies, [&](const Copy& copy) { return 2 * support(copy) > std::ssize(copies); });
    const bool agreed = most != copies.end() && support(*most) > 1 && page.newest <= applied;
    if (agreed) due = most->digest.position;
    bool differs = false;
    for (const Copy& copy : copies) {
      // The majority is taken to be right, and in a tie the earlier node.
      const auto outvotes = [&](const Copy& other) {
        return other.digest.position == copy.digest.position && other.digest.hash != copy.digest.hash &&
               std::pair(support(other), copy.node) > std::pair(support(copy), other.node);
      };
      if (copy.digest.position < due) {
        add_difference(copy.node,
                       fmt::format("page {} is at {} and lacks the change at {}", number_of(page.id),
                                   copy.digest.position, due),
                       page.id);
      } else if (agreed && copy.digest.position > due) {
        // No page is named for mending: if the others missed that change alike, this is its only copy.
        add_difference(copy.node, fmt::format("page {} has a change at {} that most nodes do not",
                                              number_of(page.id), copy.digest.position));
      } else if (const auto other = std::ranges::find_if(copies, outvotes); other != copies.end()) {
        add_difference(copy.node,
                       fmt::format("page {} at {} differs from {}'s", number_of(page.id),
                                   copy.digest.position, nodes_[other->node].name),
                       page.id);
      } else {
        continue;
      }
      differs = true;
    }
    return differs ||
           std::ranges::all_of(copies, [&](const Copy& copy) { return copy.digest == copies[0].digest; });
  }

  void add_difference(std::size_t node, std::string what, std::optional<PageId> page = {}) {
    const std::scoped_lock lock(mutex_);
    if (result_.difference_count++ < PageComparison::kDifferencesKept) {
      result_.differences.push_back({nodes_[node].name, std::move(what), page});
    }
  }

  std::span<const ComparedNode> nodes_;
  Mutex mutex_;
  PageComparison result_;  // Guarded by mutex_, except for `position` and `pages` after begin().
};

}  // namespace

Result<PageComparison> compare_pages(std::span<const ComparedNode> nodes,
                                     const std::function<void(std::uint64_t, std::uint64_t)>& on_progress) {
  Comparer comparer(nodes);
  TRY(comparer.begin());
  const std::uint64_t pages = comparer.result().pages;
  std::atomic<std::uint64_t> done = 0;
  TRY(parallel_for("compare", kBatchesAtOnce, (pages + kBatchPages - 1) / kBatchPages,
                   [&](std::size_t batch) -> Result<> {
                     const PageRange range{PageId{batch * kBatchPages},
                                           std::min(kBatchPages, pages - batch * kBatchPages)};
                     TRY(comparer.compare(range));
                     on_progress((done += range.count) * kPageBytes, pages * kPageBytes);
                     return {};
                   }));
  return comparer.result();
}

Result<PageComparison> compare_range(std::span<const ComparedNode> nodes, PageRange range) {
  Comparer comparer(nodes);
  TRY(comparer.begin());
  TRY(comparer.compare(range));
  return comparer.result();
}

}  // namespace tideline
