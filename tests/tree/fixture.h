#pragma once

#include <map>
#include <random>

#include "support/storage.h"
#include "tree/scan.h"

namespace tideline {

using Contents = std::map<Bytes, Bytes>;

inline Bytes numbered_key(std::uint64_t number) { return Bytes(bytes_of(std::byteswap(number))); }

inline Result<Contents> contents_of(const Tree& tree, ByteView from = {}, std::optional<ByteView> until = {},
                                    Direction direction = Direction::kForward) {
  Contents contents;
  for (LeafScan scan(tree, from, until, direction); TRY(scan.advance());) {
    for (const std::uint16_t index : scan.entries()) {
      const ByteView key = scan.leaf().key(index);
      if (!contents.empty()) {
        CHECK(direction == Direction::kForward ? key > contents.rbegin()->first
                                               : key < contents.begin()->first);
      }
      contents.emplace(key, scan.leaf().value(index));
    }
  }
  return contents;
}

class TreeTest : public testing::Test {
 protected:
  TreeTest() {
    storage.lead();
    must(Space::format(*storage.cache));
    space = must(Space::open(*storage.cache));
  }

  void restart() {
    space.reset();
    storage.crash();
    storage.lead();
    space = must(Space::open(*storage.cache));
  }

  Result<> record(Space::Claim& claim) const {
    const WriteLatch map(claim.map());
    Change change(*storage.cache);
    claim.record(change, map);
    change.commit();
    return {};
  }

  Tree create(std::uint32_t serial) {
    Space::Claim claim = must(space->reserve(serial));
    must(record(claim));
    const TreeId id = make_tree_id(serial, claim.number());
    const WriteLatch root(claim.page());
    Change change(*storage.cache);
    Tree::format(change, root, id);
    change.commit();
    return {*storage.cache, id};
  }

  void put(const Tree& tree, ByteView key, ByteView value) {
    while (true) {
      WriteNode leaf = must(tree.find<true>({key}));
      const auto index = leaf.node().find(key);
      const std::size_t had = index ? entry_bytes(key.size(), leaf.node().value(*index).size()) : 0;
      const std::size_t growth = std::max(entry_bytes(key.size(), value.size()), had) - had;
      if (!leaf.node().has_room(growth)) {
        leaf.latch.release();
        must(tree.make_room(*space, key, growth));
        continue;
      }
      Change change(*storage.cache);
      NodeEditor editor(change, leaf.latch);
      index ? editor.replace(*index, value) : editor.append(key, value);
      change.commit();
      return;
    }
  }

  void erase(const Tree& tree, ByteView key) {
    WriteNode leaf = must(tree.find<true>({key}));
    Change change(*storage.cache);
    NodeEditor(change, leaf.latch).erase(leaf.node().find(key).value());
    change.commit();
    leaf.latch.release();
    must(tree.shrink(*space, key));
    must(tree.move_stale_boundary(key));
  }

  std::uint64_t used_pages() { return must(space->used_pages()); }

  TestStorage storage{{.cache_bytes = 4 * kMiB}};
  std::unique_ptr<Space> space;
};

}  // namespace tideline
