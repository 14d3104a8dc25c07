#include "txn/chronicle.h"

#include "tree/scan.h"
#include "txn/undo.h"

namespace tideline::txn {
namespace {

constexpr ByteView kStretches = "s";
constexpr ByteView kCommits = "c";
constexpr ByteView kUnclear = "u";
constexpr ByteView kClockCeiling = "t";
constexpr std::size_t kPieceBytes = 1960;  // Four fill a leaf.

Bytes numbered(ByteView prefix, std::uint64_t number) {
  return Bytes(prefix).append(bytes_of(std::byteswap(number)));
}
Bytes key_of(ByteView prefix, Lsn position) { return numbered(prefix, position.bytes_since(Lsn())); }
Bytes prefix_of_points(std::string_view name) { return Bytes("n").append(name).append(1, '\0'); }

}  // namespace

Result<> Chronicle::each_entry(ByteView from, ByteView until, const Visit& visit) const {
  LeafScan scan(Tree(cache_, kChronicleTree), from, until, Direction::kForward);
  while (TRY(scan.advance())) {
    for (const std::uint16_t index : scan.entries()) {
      if (!visit(scan.leaf().key(index), scan.leaf().value(index))) return {};
    }
  }
  return {};
}

Result<> Chronicle::each_stretch(const std::function<bool(const Stretch&)>& visit) const {
  return each_entry(kStretches, key_of(kStretches, Lsn::max()), [&](ByteView, ByteView value) {
    const auto stretch = Decoder(value).get<Stretch>();
    return visit(stretch) && !stretch.open();
  });
}

Result<std::vector<ListedCommit>> Chronicle::commits_of(const Stretch& stretch) const {
  const Bytes prefix = key_of(kCommits, stretch.start);
  Bytes list;
  TRY(each_entry(prefix, key_of(kCommits, stretch.start + 1), [&](ByteView key, ByteView piece) {
    const bool follows = key == numbered(prefix, list.size());
    if (follows) list += piece;
    return follows;
  }));
  std::vector<ListedCommit> commits;
  Decoder in(list);
  for (ListedCommit commit{stretch.base, stretch.earliest}; in.ok() && commits.size() < stretch.commits;) {
    const std::uint64_t head = in.get_varint();
    const std::chrono::microseconds later(static_cast<std::int64_t>(in.get_varint()));
    commit = {commit.position + head / 2, commit.time + later, head % 2 != 0};
    commits.push_back(commit);
  }
  if (!in.ok()) commits.clear();
  return commits;
}

Result<std::vector<Lsn>> Chronicle::points_named(std::string_view name) const {
  const Bytes prefix = prefix_of_points(name);
  std::vector<Lsn> points;
  TRY(each_entry(prefix, key_of(prefix, Lsn::max()), [&](ByteView, ByteView value) {
    points.push_back(Decoder(value).get<Lsn>());
    return true;
  }));
  return points;
}

Result<bool> Chronicle::is_unclear(WallTime time, Lsn noted_from) const {
  bool unclear = false;
  TRY(each_entry(kUnclear, key_of(kUnclear, Lsn::max()), [&](ByteView, ByteView value) {
    Decoder in(value);
    const auto times = in.get<UnclearTimes>();
    const Lsn noted_at = in.rest().empty() ? Lsn() : in.get<Lsn>();
    unclear = noted_at >= noted_from && times.from <= time && time <= times.until;
    return !unclear;
  }));
  return unclear;
}

Result<WallTime> Chronicle::clock_ceiling() const {
  WallTime ceiling;
  TRY(each_entry(kClockCeiling, key_of(kClockCeiling, Lsn::max()), [&](ByteView, ByteView value) {
    ceiling = Decoder(value).get<WallTime>();
    return false;
  }));
  return ceiling;
}

Result<> Chronicle::put_entry(Space& space, ByteView key, ByteView value) const {
  const Tree tree(cache_, kChronicleTree);
  const std::size_t bytes = entry_bytes(key.size(), value.size());
  while (true) {
    TRY(cache_.log().await_buffer_room());
    if (const WriteNode leaf = TRY(tree.find<true>({key})); leaf.node().has_room(bytes)) {
      const auto index = leaf.node().find(key);
      if (index && leaf.node().value(*index) == value) return {};
      Change change(cache_);
      NodeEditor editor(change, leaf.latch);
      index ? editor.replace(*index, value) : editor.append(key, value);
      change.commit();
      return {};
    }
    TRY(tree.make_room(space, key, bytes));
  }
}

Result<> Chronicle::put(Space& space, const Stretch& stretch) const {
  return put_entry(space, key_of(kStretches, stretch.start), bytes_of(stretch));
}

Result<> Chronicle::put_commits(Space& space, const Stretch& stretch,
                                std::span<const ListedCommit> commits) const {
  Bytes list;
  for (ListedCommit last{stretch.base, stretch.earliest}; const ListedCommit& commit : commits) {
    Encoder(list)
        .put_varint(2 * commit.position.bytes_since(last.position) + (commit.changes_catalog ? 1 : 0))
        .put_varint(static_cast<std::uint64_t>((commit.time - last.time).count()));
    last = commit;
  }
  const Bytes prefix = key_of(kCommits, stretch.start);
  for (std::size_t offset = 0; offset < list.size(); offset += kPieceBytes)
    TRY(put_entry(space, numbered(prefix, offset), ByteView(list).substr(offset, kPieceBytes)));
  return {};
}

Result<> Chronicle::put_point(Space& space, std::string_view name, Lsn position) const {
  return put_entry(space, key_of(prefix_of_points(name), position), bytes_of(position));
}

Result<> Chronicle::put_unclear(Space& space, Lsn start, const UnclearTimes& times) const {
  return put_entry(space, key_of(kUnclear, start).append(bytes_of(times)),
                   Bytes(bytes_of(times)).append(bytes_of(cache_.applied())));
}

Result<> Chronicle::put_clock_ceiling(Space& space, WallTime ceiling) const {
  return put_entry(space, kClockCeiling, bytes_of(ceiling));
}

Result<> Chronicle::forget(Space& space, Lsn from, Lsn until) const {
  RowRemover remover(space);
  for (const ByteView kind : {kCommits, kStretches, kUnclear}) {
    if (kind == kUnclear && from != Lsn()) continue;  // They bear on the earlier stretches too.
    std::vector<Bytes> keys;
    TRY(each_entry(key_of(kind, from), key_of(kind, until), [&](ByteView key, ByteView) {
      keys.emplace_back(key);
      return true;
    }));
    for (const Bytes& key : keys) {
      TRY(cache_.log().await_buffer_room());
      TRY(cache_.log().admit_clean_up());
      TRY(remover.edit_leaf(kChronicleTree, key, [&](NodeEditor& leaf) {
        if (const auto index = leaf.find(key)) leaf.erase(*index);
      }));
    }
  }
  return remover.finish();
}

}  // namespace tideline::txn
