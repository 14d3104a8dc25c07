#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "tree/ids.h"
#include "tree/large_value.h"

namespace tideline::txn {

// Rises in the order of first writes. Zero is none.
enum class TransactionId : std::uint64_t {};

// Where a record lies in the version pages.
struct [[gnu::packed]] VersionRef {
  PageNumber page = 0;
  std::uint16_t offset = 0;
  bool operator==(const VersionRef&) const = default;
};

// Precedes each value in a tree, and tells that version from all others.
struct RowHeader {
  static constexpr std::uint8_t kErased = 1;
  static constexpr std::uint8_t kMoved = 2;     // Erased, and the value is the row's new key.
  static constexpr std::uint8_t kLarge = 4;     // The value lists the pages that hold the real one.
  static constexpr std::uint8_t kLockOnly = 8;  // The same as the version before.
  static constexpr std::uint8_t kFirst = 16;    // There is none before. Older data may lack this flag.
  static constexpr std::uint8_t kKeysLocked =
      32;  // Its writer holds it as RowLock::kUpdate, as any eraser does.
  // The same as the version before, which is a change by the same writer. It is not kLockOnly, since
  // inserters must still wait for that change.
  static constexpr std::uint8_t kLocksOwnChange = 64;

  TransactionId writer{};
  VersionRef undo;  // How to get the version before.
  std::uint8_t flags = 0;
  std::uint8_t life = 0;  // Counts insertions over an erased row, up to 255.

  [[nodiscard]] bool has(std::uint8_t flag) const { return (flags & flag) != 0; }
  [[nodiscard]] bool bars_key_sharers() const { return has(kErased | kKeysLocked); }
  [[nodiscard]] bool is_change() const { return !has(kLockOnly | kLocksOwnChange); }
  bool operator==(const RowHeader&) const = default;
};
static_assert(sizeof(RowHeader) == 16);

// One version of a row. Reuse the object and it allocates nothing. The views last until it is next
// filled, by a read or by Outcome::kChanged.
struct Row {
  Row() = default;
  Row(const Row&) = delete;
  Row& operator=(const Row&) = delete;

  // Loaded rows all have the empty header, so equality alone would not tell.
  [[nodiscard]] bool holds_large_value() const {
    return header.has(RowHeader::kLarge) && large_for == header;
  }
  // To another version with the same value.
  void rename_version(const RowHeader& same_value) {
    if (holds_large_value()) large_for = same_value;
    header = same_value;
  }

  ByteView key;
  ByteView value;
  // Only insert()'s `existing` can be any of these. Under REPEATABLE READ, ON CONFLICT must
  // fail on the first; ON CONFLICT DO UPDATE must always fail on the second.
  bool committed_since_snapshot = false;
  bool written_since_snapshot = false;  // By this transaction.
  bool may_be_locked = false;           // By lock(), which insert() does not wait for.

  // To write a row later, such as after a sort, keep its key and `header`, and set them here.
  RowHeader header;
  PageNumber leaf = 0;  // A hint.
  bool keys_only = false;
  Bytes key_storage;
  Bytes stored;  // The header and the value, as in the tree.
  LargeValue large;
  RowHeader large_for;  // The version that `large` is of.
  // Under SERIALIZABLE: the read that filled it, and how many writes its transaction had made by then.
  std::uint64_t read = 0;
  std::uint64_t writes_at_read = 0;
};

}  // namespace tideline::txn
