#include "txn/census.h"

#include "tree/tree.h"
#include "txn/reader.h"

namespace tideline::txn {
namespace {

// A tree outlasts every snapshot that may still read it.
Result<ReadNode> find_node(const Tree& tree, Target target, unsigned level) {
  Result<ReadNode> found = tree.find<false>(target, 0, level);
  if (!found && found.error().code == ErrorCode::kNotFound) return snapshot_too_old();
  return found;
}

// Where a key lies in one node on its path.
struct Place {
  double before = 0;  // Entries of a leaf, or whole children.
  double after = 0;
  double count = 0;
  bool covers_end = false;
  double within = 0;  // Between the key and `until`, if it covers that.
};

// Nothing if the tree is not that tall. One latch at a time, as every reader.
Result<std::optional<Place>> place_of(const Tree& tree, unsigned level, Target target, ByteView until,
                                      bool roughly = false) {
  const ReadNode found = TRY(find_node(tree, target, level));
  if (!found.latch) return std::nullopt;
  const TreeNode node = found.node();
  const bool at_end = target.just_before && target.key.empty();
  Place place{.count = static_cast<double>(node.count()),
              .covers_end = node.high().empty() || (!until.empty() && until <= node.high())};
  if (level > 0) {
    place.before = static_cast<double>(node.child_index(target));
    place.after = place.count - place.before - 1;
    if (place.covers_end)
      place.within = static_cast<double>(node.child_index({until, true})) - place.before - 1;
    return place;
  }
  if (roughly) place.before = place.count / 2;
  for (std::size_t i = 0; !roughly && i < node.count(); ++i) {
    const ByteView key = node.key(i);
    if (at_end || key < target.key) {
      ++place.before;
    } else if (until.empty() || key < until) {
      ++place.within;
    }
  }
  place.after = place.count - place.before;
  return place;
}

struct SampledEntry {
  std::optional<Bytes> key;
  double stands_for = 0;  // The entries of a tree whose nodes were all like those on its path.
};

Result<SampledEntry> descend(const Tree& tree, double share) {
  unsigned level = 0;
  while (TRY(find_node(tree, {}, level + 1)).latch) ++level;
  double stands_for = 1;
  for (Bytes key;; --level) {
    const ReadNode found = TRY(find_node(tree, {key}, level));
    if (!found.latch || found.node().count() == 0) return SampledEntry();
    stands_for *= static_cast<double>(found.node().count());
    share *= static_cast<double>(found.node().count());
    const std::size_t index = std::min(static_cast<std::size_t>(share), found.node().count() - 1);
    share -= static_cast<double>(index);
    if (level == 0) return SampledEntry{Bytes(found.node().key(index)), stands_for};
    key = index == 0 ? found.node().low() : found.node().key(index);
  }
}

}  // namespace

Result<double> count_entries(Database& database, TreeId id, KeyRange range) {
  const Tree tree(database.cache(), id);
  const ByteView until = range.until.value_or("");
  // Among many leaves, the first and the last are not worth searching.
  constexpr double kManyLeaves = 4;
  const Place parent = TRY(place_of(tree, 1, {range.from}, until)).value_or(Place());
  const bool roughly = (parent.covers_end ? parent.within : parent.after) >= kManyLeaves;
  double counted = 0;
  double per_child = 1;
  for (unsigned level = 0;; ++level) {
    const std::optional<Place> start = TRY(place_of(tree, level, {range.from}, until, roughly));
    if (!start) return counted;
    if (start->covers_end) return counted + std::max(start->within, 0.0) * per_child;
    const Place end = TRY(place_of(tree, level, {until, true}, until, roughly)).value_or(Place());
    counted += (start->after + end.before) * per_child;
    // The last node of a level may have only just been begun.
    per_child *= std::max({start->count, end.count, 1.0});
  }
}

Result<double> estimate_entries(Database& database, TreeId id, int paths) {
  const Tree tree(database.cache(), id);
  double sum = 0;
  for (int path = 0; path < paths; ++path) sum += TRY(descend(tree, (path + 0.5) / paths)).stands_for;
  return sum / paths;
}

Result<std::optional<Bytes>> sample_key(Database& database, TreeId id, double share) {
  return TRY(descend(Tree(database.cache(), id), share)).key;
}

Result<std::optional<Bytes>> first_key(Database& database, TreeId id, KeyRange range) {
  constexpr int kMostLeaves = 4;
  const Tree tree(database.cache(), id);
  Bytes from(range.from);
  for (int leaves = 0; leaves < kMostLeaves; ++leaves) {
    const ReadNode found = TRY(find_node(tree, {from}, 0));
    const TreeNode leaf = found.node();
    std::optional<ByteView> least;
    for (std::size_t i = 0; i < leaf.count(); ++i) {
      if (const ByteView key = leaf.key(i); key >= from && (!least || key < *least)) least = key;
    }
    if (least) return range.until && *least >= *range.until ? std::nullopt : std::optional<Bytes>(*least);
    if (leaf.high().empty()) break;
    from = leaf.high();
  }
  return std::nullopt;
}

}  // namespace tideline::txn
