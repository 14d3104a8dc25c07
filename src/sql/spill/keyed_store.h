// A multimap of bytes that is built once and then probed: the inner side of a join, or an IN list.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "sql/spill/sorter.h"

namespace tideline::sql {

// A hash table while it fits in memory. Past that it is one sorted run with a sparse index, so a
// probe reads one block, and probes in key order read the file once, as a merge join would.
class KeyedStore {
 public:
  KeyedStore(Workspace& workspace, Environment& environment)
      : workspace_(workspace), environment_(environment), records_(workspace, environment) {}

  void reset();
  void add(ByteView key, ByteView payload) { records_.add(key, payload); }
  void finish();
  [[nodiscard]] bool spilled() const { return file_ != nullptr; }

  // `key` must stay valid while its matches are read.
  void find(ByteView key);
  // Valid until the next call.
  std::optional<ByteView> next_match();
  // Each key, as often as it was added, in no particular order.
  void for_each_key(const std::function<void(ByteView)>& visit) const;

 private:
  struct Bucket {
    std::uint32_t hash = 0;
    std::uint32_t first = 0;  // Records count from 1 here and in `following_`.
  };
  struct Fence {
    Bytes key;  // Of the block's first record.
    std::uint64_t position;
  };

  Bucket& bucket_of(ByteView key);
  void build_table();
  void build_file();

  Workspace& workspace_;
  Environment& environment_;
  Sorter records_;
  std::vector<Bucket> buckets_;
  std::vector<std::uint32_t> following_;  // The next record with the same key.
  std::uint32_t next_record_ = 0;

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
