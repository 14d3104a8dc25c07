// Looks for cascades that the search cannot follow.
//
// The search joins rows by their values at the target. A row that was linked to a lost one only afterwards
// went with it, or lost its link, and yet looks as if that had been meant. So any row or link that a
// referring table has lost, and that no found row explains, is a doubt.
#pragma once

#include <functional>

#include "cli/salvage/put_back.h"
#include "cli/salvage/row_fates.h"

namespace tideline::cli {

class LaterLinks {
 public:
  // Gives those of the keys whose rows the search has stored neither as deleted nor as doubtful.
  using NotFound = std::function<Result<TextRows>(const FoundRows& place, TextRows keys)>;

  LaterLinks(SqlConnection& past, SqlConnection& present, const LossSearch& search, NotFound not_found)
      : past_(past), present_(present), search_(search), not_found_(std::move(not_found)) {}

  // Once the search has ended. Gives a sentence, or nothing. The child must have a primary key.
  // `origins` are the tables with lost rows whose cascades reach the parent, which may be one of them.
  [[nodiscard]] Result<std::string> doubt_of(const FoundRows& child, const TableShape::ForeignKey& key,
                                             const FoundRows& parent,
                                             const std::vector<const FoundRows*>& origins, bool has_versions);

 private:
  enum class Finding : std::uint8_t { kNothing, kUnexplained, kTooLarge };
  // A foreign key's table, from the target to a later moment.
  struct Span {
    const FoundRows& child;
    const TableShape::ForeignKey& key;
    const FoundRows& parent;
    bool has_versions;
    SqlConnection* later;
    TableMatch table;
  };

  [[nodiscard]] Result<Finding> search(const Span& span);
  // In these two, each key is followed by its row's mark.
  [[nodiscard]] Result<bool> explains_deletions(const Span& span, TextRows keys);
  [[nodiscard]] Result<bool> explains_clearing(const Span& span, const TextRows& keys);
  // Leaves out the rows that the search has found, and those that cannot have been linked anew.
  [[nodiscard]] Result<TextRows> suspects_among(const Span& span, const TextRows& keys);
  // Whether the named commit has deleted all these lost rows. Then nothing that came later is their cascade.
  [[nodiscard]] Result<bool> went_in_named_commit(const FoundRows& place);

  SqlConnection& past_;
  SqlConnection& present_;
  const LossSearch& search_;
  const NotFound not_found_;
  std::optional<SqlConnection*> after_commit_;  // Once it was asked for.
};

}  // namespace tideline::cli
