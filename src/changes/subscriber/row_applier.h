// Makes the publisher's changes in this shard's tables, each through a prepared statement.
#pragma once

#include <unordered_map>

#include "changes/subscriber/coverage.h"
#include "changes/subscriber/partition_identities.h"

namespace tideline::changes {

class RowApplier {
 public:
  RowApplier(LocalSession& session, const Assignment& assignment, Coverage::Progress progress)
      : session_(session), assignment_(assignment), coverage_(session, assignment, std::move(progress)) {}

  void learn(const incoming::Begin& begin) { begin_ = begin; }
  void learn(const incoming::Relation& relation);
  // Of each change, whether it is then applied or not.
  void learn(const incoming::RowChange& change) { partitions_.take_change_of(change.relation); }
  void learn(const incoming::Truncation& /*truncation*/) { partitions_.take_change_of(0); }
  // A hint that apply() will follow. See Session::anticipate().
  void anticipate(const incoming::RowChange& change);
  // Throws if the row is missing, or cannot be written.
  void apply(const incoming::RowChange& change, Lsn commit);
  void apply(const incoming::Truncation& truncation, Lsn commit);

 private:
  using Key = std::vector<std::size_t>;  // Remote columns.
  enum class Match : char { kIdentical = 'i', kEqual = 'e', kIdenticalCut = 'j', kCut = 'c', kLeafKey = 'l' };

  struct Target {
    [[nodiscard]] const Key& key_for(Match match) const { return match == Match::kLeafKey ? leaf_key : key; }
    // Throws if it is needed, and cannot be applied.
    [[nodiscard]] bool needs(Lsn commit) const;

    incoming::Relation remote;
    std::optional<std::set<Key>> leaf_keys;  // Those of its partitions, once a change has needed them.
    Key leaf_key;                            // The one that is being tried.
    // The rest is as of this catalog.
    sql::CatalogPtr catalog;
    const sql::Table* table = nullptr;  // Null only if no change can be applied.
    Coverage::Need need;
    Key key;  // By which a row is found.
    bool is_own_key = false;
    std::set<std::size_t> spelled;  // Those in which two rows may be equal yet differ, as 1.0 and 1.00.
    std::map<std::string, std::string> statements;  // Their names, by form.
  };

  Target& target_of(std::uint32_t relation);
  void resolve(Target& target);
  [[nodiscard]] std::set<Key> read_leaf_keys(const Target& target);
  [[nodiscard]] std::set<Key> leaf_keys_in(Target& target, const incoming::RowChange& change);
  void forget_statements(Target& target);
  // Sets `form_` and `parameters_`.
  void lay_out(const Target& target, const incoming::RowChange& change, Match match);
  const std::string& prepare(Target& target, const std::function<std::string()>& text);
  // False if there is no such row.
  [[nodiscard]] bool write(Target& target, const incoming::RowChange& change, Match match);
  void require_unambiguous(Target& target, const incoming::RowChange& change, const std::set<Key>& keys);
  [[nodiscard]] static std::string statement_for(const Target& target, const incoming::RowChange& change,
                                                 Match match);
  [[nodiscard]] static std::string condition_for(const Target& target, const incoming::RowChange& change,
                                                 Match match, std::size_t parameters_before);
  [[nodiscard]] static sql::SqlError missing_row(const Target& target, const incoming::RowChange& change);

  LocalSession& session_;
  const Assignment& assignment_;
  const Coverage coverage_;
  std::unordered_map<std::uint32_t, Target> targets_;
  PartitionIdentities partitions_;
  incoming::Begin begin_;  // Of the transaction that is being applied.
  std::uint64_t statements_made_ = 0;
  std::string form_;  // All that the text of a change's statement depends on.
  std::vector<sql::BoundParameter> parameters_;
};

}  // namespace tideline::changes
