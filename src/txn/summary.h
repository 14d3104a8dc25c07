// What a commit wrote, for people: the `summary` of a CommitPayload.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "tree/ids.h"

namespace tideline::txn {

enum class Operation : std::uint8_t { kInsert, kUpdate, kErase, kCreateTree, kDropTree };

struct CommitSummary {
  static constexpr std::size_t kMaxWrites = 16;
  static constexpr std::uint64_t kManyWrites = 1000;
  static constexpr std::size_t kMaxKeyBytes = 64;
  static constexpr std::size_t kMaxLaterKinds = 1024;
  static constexpr std::size_t kMaxLaterCatalogKeys = 256;
  // That of a commit which lists leave out, such as a slot's progress. It reads as an update of no tree.
  static constexpr ByteView kUnlisted{"\1\0", 2};

  struct Write {
    std::uint32_t tree_serial;  // serial_of() its tree.
    Operation operation;
    Bytes key;  // Cut to kMaxKeyBytes. For a dropped tree, what people called it, or nothing.
    bool operator==(const Write&) const = default;
  };
  std::vector<Write> writes;  // The first kMaxWrites.
  std::uint64_t total_writes = 0;
  // Each tree and operation among the rest, without rows' keys. But the catalog's rows show renames, so they
  // have theirs while there are under kMaxLaterCatalogKeys kinds.
  std::vector<Write> later_kinds;
  bool names_every_tree = true;

  // That of a commit with just these writes, at most kMaxWrites.
  static Bytes encode(std::span<const Write> writes);
  [[nodiscard]] Bytes encode() const;
  static Result<CommitSummary> decode(ByteView summary);
  // Whether it has kManyWrites, drops a tree, or erases from the catalog, as a rename does. Cheap enough to
  // ask of every commit.
  static bool is_large(ByteView summary);
};

// Collects a summary as a transaction goes.
class SummaryBuilder {
 public:
  struct Mark {
    std::size_t bytes = 0;
    std::uint64_t writes = 0;
  };

  // For all later transactions too.
  void leave_out(TreeId tree) {
    left_out_.insert(tree);
    last_later_head_.reset();
  }
  // Counts unless the transaction has writes to list.
  void mark_as_unlisted() { unlisted_ = true; }
  void add(TreeId tree, Operation operation, ByteView key);
  [[nodiscard]] Mark mark() const { return {bytes_.size(), writes_}; }
  void truncate(Mark to);
  // Valid until the next truncate(), which must come before any other call.
  [[nodiscard]] ByteView finish();

 private:
  std::set<TreeId> left_out_;
  // The number of each one's first write, by tree and operation, and key.
  std::map<std::pair<std::uint64_t, Bytes>, std::uint64_t> later_kinds_;
  std::optional<std::uint64_t> last_later_head_;  // One that is among those already.
  Bytes bytes_;
  std::uint64_t writes_ = 0;
  bool unlisted_ = false;
};

}  // namespace tideline::txn
