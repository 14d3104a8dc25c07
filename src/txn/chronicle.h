// The tree that says how to read each moment of the recent past: see X12 in README.md.
//
//   's' start         Stretch
//   'c' start, offset a piece of the list of that stretch's commits
//   'n' name, 0, end  a restore point
//   'u' start, times  UnclearTimes, kept until the stretches up to `start` go; then where they were noted
//   't'               the ceiling of the primary's clock
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "txn/database.h"
#include "txn/row.h"

namespace tideline {
class Space;
}

namespace tideline::txn {

inline constexpr TreeId kChronicleTree = catalog_tree(kCatalogTrees - 1);

// A part of the log, with about half a second of commits. The last is open: its commits are not listed yet.
struct Stretch {
  Lsn start;
  WallTime since;  // No commit before `start` is later.
  // A snapshot that was taken before the first commit. The horizon must stay behind it.
  Lsn base;
  TransactionId decided{};
  std::uint64_t catalog_version = 0;

  std::uint64_t commits = 0;
  Lsn end;
  TransactionId unstarted{};  // At the end.
  WallTime earliest;
  WallTime latest;

  [[nodiscard]] bool open() const { return commits == 0; }
};
static_assert(sizeof(Stretch) == 80);

struct ListedCommit {
  Lsn position;
  WallTime time;
  bool changes_catalog = false;
};

// Times that the commits' own do not place: the clock passed them twice, or their commits were given up.
struct UnclearTimes {
  WallTime from;
  WallTime until;
};

// A handle that holds nothing. Any node may read; the primary writes.
class Chronicle {
 public:
  explicit Chronicle(PageCache& cache) : cache_(cache) {}

  // In order, up to the first open one, while `visit` gives true.
  [[nodiscard]] Result<> each_stretch(const std::function<bool(const Stretch&)>& visit) const;
  // Empty once the stretch is being forgotten.
  [[nodiscard]] Result<std::vector<ListedCommit>> commits_of(const Stretch& stretch) const;
  [[nodiscard]] Result<std::vector<Lsn>> points_named(std::string_view name) const;
  // By the notes that were logged at `noted_from` or later.
  [[nodiscard]] Result<bool> is_unclear(WallTime time, Lsn noted_from = {}) const;
  // Zero if there is none.
  [[nodiscard]] Result<WallTime> clock_ceiling() const;

  [[nodiscard]] Result<> put(Space& space, const Stretch& stretch) const;
  [[nodiscard]] Result<> put_commits(Space& space, const Stretch& stretch,
                                     std::span<const ListedCommit> commits) const;
  [[nodiscard]] Result<> put_point(Space& space, std::string_view name, Lsn position) const;
  [[nodiscard]] Result<> put_unclear(Space& space, Lsn start, const UnclearTimes& times) const;
  [[nodiscard]] Result<> put_clock_ceiling(Space& space, WallTime ceiling) const;
  // The stretches that start in this range, with their commits.
  [[nodiscard]] Result<> forget(Space& space, Lsn from, Lsn until) const;

 private:
  using Visit = std::function<bool(ByteView key, ByteView value)>;
  Result<> each_entry(ByteView from, ByteView until, const Visit& visit) const;
  Result<> put_entry(Space& space, ByteView key, ByteView value) const;

  PageCache& cache_;
};

}  // namespace tideline::txn
