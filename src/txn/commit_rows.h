// Every row that a commit wrote, with its values. The log holds only differences between pages, so this
// reads the pages as they were when the commit was logged: its transaction then still held all its rows.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "txn/summary.h"
#include "txn/versions.h"

namespace tideline::txn {

struct CommitRow {
  CommitSummary::Write write;   // With its whole key.
  bool certain = true;          // Else the row may only have been locked, or changed in another way.
  std::optional<Bytes> before;  // These two are absent where there is no row, or its value is not known.
  std::optional<Bytes> after;
  Bytes large_after;  // The reference, where that is a large value. It is not encoded.

  // Stands where a summary would, and is never taken for one.
  static Bytes encode(const std::vector<CommitRow>& rows);
  static std::optional<std::vector<CommitRow>> decode(ByteView listing);
};

class CommitRowFinder {
 public:
  // A whole page that holds every change logged so far, and perhaps later ones. Null if there is none.
  using Pages = std::function<const char*(PageId)>;
  explicit CommitRowFinder(Pages pages) : pages_(std::move(pages)) {}

  // For each page at first, and again when it changes.
  void note(PageId id);
  // The noted page that covers the key, or null.
  [[nodiscard]] const char* leaf_of(TreeId tree, ByteView key) const;
  // Of the commit that was just logged at `position`, with these edits. Nothing if its records are gone.
  [[nodiscard]] std::optional<std::vector<CommitRow>> rows_of(Lsn position, ByteView edits) const;

 private:
  using Place = std::pair<std::uint32_t, Bytes>;  // A tree and a low fence.
  struct Version {
    VersionRef at;
    RowRecord record;
  };

  [[nodiscard]] const char* version_page(PageNumber page) const;
  [[nodiscard]] std::optional<VersionRef> status_stamped(Lsn position, ByteView edits) const;
  [[nodiscard]] std::optional<std::vector<Version>> versions_from(VersionRef status, Lsn position) const;
  [[nodiscard]] std::optional<CommitRow> net_change(std::span<const Version> versions, TransactionId writer,
                                                    Lsn position) const;

  Pages pages_;
  std::map<Place, PageId> leaves_;  // Some have left their tree.
  std::map<PageId, Place> places_;  // Where each leaf was last noted.
};

}  // namespace tideline::txn
