// A multimap of bytes that is built once and then probed: the inner side of a join, or an IN list.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "sql/spill/hash_index.h"
#include "sql/spill/sorter.h"

namespace tideline::sql {

// A hash table while it fits in memory. Past that it is one sorted run with a sparse index, so a
// probe reads one block, and probes in key order read the file once, as a merge join would.
class KeyedStore {
 public:
  // The matches of one key in a store that has not spilled. Threads may share such a store.
  class Matches {
   public:
    Matches() = default;
    Matches(const KeyedStore& store, ByteView key)
        : store_(&store), next_(store.index_[store.index_.find(key, HashIndex::hash_of(key))]) {}

    std::optional<ByteView> next() {
      if (next_.record == nullptr) return std::nullopt;
      return SpillRecord::read(std::exchange(next_, store_->duplicates_[next_.payload]).record).payload;
    }

   private:
    const KeyedStore* store_ = nullptr;
    HashIndex::Bucket next_;
  };

  KeyedStore(Workspace& workspace, Overseer& session)
      : workspace_(workspace),
        session_(session),
        records_(workspace, session),
        index_memory_(session.memory) {}

  void reset();
  void add(ByteView key, ByteView payload) { records_.add(key, payload); }
  void finish();
  void finish_on_disk() { build_file(); }  // Even if it fits in memory. It must not be empty.
  [[nodiscard]] bool will_spill() const { return records_.spilled(); }  // Before finish().
  [[nodiscard]] bool spilled() const { return file_ != nullptr; }

  // `key` must stay valid while its matches are read.
  void find(ByteView key);
  // Valid until the next call.
  std::optional<ByteView> next_match();
  // Each key, as often as it was added, in no particular order.
  void for_each_key(const std::function<void(ByteView)>& visit) const;

 private:
  struct Fence {
    Bytes key;  // Of the block's first record.
    std::uint64_t position;
  };

  void build_table();
  void build_file();

  Workspace& workspace_;
  Overseer& session_;
  Sorter records_;
  MemoryCharge index_memory_;  // The buckets or the fences.
  HashIndex index_;
  // A bucket's payload is the place here of the next record with its key. The first is empty.
  std::vector<HashIndex::Bucket> duplicates_;
  Matches matches_;

  std::unique_ptr<RunFile> file_;
  Run run_;
  std::vector<Fence> fences_;
  std::optional<RunReader> reader_;
  ByteView sought_;
  // While `ahead_`, the reader is on the first record after the key `passed_`.
  Bytes passed_;
  bool ahead_ = false;
};

}  // namespace tideline::sql
