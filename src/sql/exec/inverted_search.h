// Finds, in an inverted index, the keys of the rows that may meet a path's conditions.
#pragma once

#include "sql/catalog/inverted_entries.h"
#include "sql/exec/key_ranges.h"

namespace tideline::sql {

class InvertedSearch {
 public:
  InvertedSearch(Slots& slots, const AccessPath& path);
  InvertedSearch(const InvertedSearch&) = delete;
  InvertedSearch& operator=(const InvertedSearch&) = delete;
  ~InvertedSearch();

  void open(TreeId index, TreeId table);  // The path's own, or those of another partition.
  // Each once, in rising order. It lasts until the next call.
  std::optional<ByteView> next();
  void close() noexcept;

  // For the planner: about how many rows it would find at most. It needs no snapshot.
  [[nodiscard]] double estimate();

 private:
  class RowKeys;
  // A row must have one of these.
  using Choice = std::span<const ByteView>;

  bool find_choices();
  [[nodiscard]] double count(Choice choice) const;
  void keep_rarest();

  Slots& slots_;
  const AccessPath& path_;
  std::vector<Terms> terms_;  // For each of the path's searches.
  std::vector<Choice> choices_;
  std::vector<std::unique_ptr<RowKeys>> lists_;  // A row must be in each.
  Bytes candidate_;
};

}  // namespace tideline::sql
