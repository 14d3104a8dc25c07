// Makes the publisher's changes in this shard's tables, each through a prepared statement.
#pragma once

#include <unordered_map>

#include "changes/subscriber/incoming.h"
#include "changes/subscriber/local_session.h"

namespace tideline::changes {

class RowApplier {
 public:
  // `copied_at` has each subscribed table, with the position before which it needs no commit.
  RowApplier(LocalSession& session, const Assignment& assignment, std::map<sql::Oid, Lsn> copied_at)
      : session_(session), assignment_(assignment), copied_at_(std::move(copied_at)) {}

  void learn(const incoming::Relation& relation);
  // A hint that apply() will follow. See Session::anticipate().
  void anticipate(const incoming::RowChange& change);
  // Throws if the row is missing, or cannot be written.
  void apply(const incoming::RowChange& change, Lsn commit);
  void apply(const incoming::Truncation& truncation, Lsn commit);

 private:
  enum class Match : char { kIdentical = 'i', kEqual = 'e', kLeafKey = 'l' };

  struct Target {
    [[nodiscard]] const std::vector<std::size_t>& key_for(Match match) const {
      return match == Match::kLeafKey ? leaf_key : key;
    }

    incoming::Relation remote;
    // The rest is as of this catalog.
    sql::CatalogPtr catalog;
    const sql::Table* table = nullptr;
    Lsn wanted_from;
    std::vector<std::size_t> key;       // The remote columns by which a row is found.
    std::vector<std::size_t> leaf_key;  // That of its partitions, if only they have one.
    std::set<std::size_t> spelled;      // Those in which two rows may be equal yet differ, as 1.0 and 1.00.
    std::map<std::string, std::string> statements;  // Their names, by form.
  };

  Target& target_of(std::uint32_t relation);
  void resolve(Target& target);
  void require_unpublished(const incoming::Relation& relation);
  void forget_statements(Target& target);
  // Sets `form_` and `parameters_`.
  void lay_out(const Target& target, const incoming::RowChange& change, Match match);
  const std::string& prepare(Target& target, const std::function<std::string()>& text);
  // False if there is no such row.
  [[nodiscard]] bool write(Target& target, const incoming::RowChange& change, Match match);
  void require_unambiguous(Target& target, const incoming::RowChange& change);
  [[nodiscard]] static std::string statement_for(const Target& target, const incoming::RowChange& change,
                                                 Match match);
  [[nodiscard]] static std::string condition_for(const Target& target, const incoming::RowChange& change,
                                                 Match match, std::size_t parameters_before);
  [[nodiscard]] static sql::SqlError missing_row(const Target& target, const incoming::RowChange& change);

  LocalSession& session_;
  const Assignment& assignment_;
  std::map<sql::Oid, Lsn> copied_at_;
  std::unordered_map<std::uint32_t, Target> targets_;
  std::uint64_t statements_made_ = 0;
  std::string form_;  // All that the text of a change's statement depends on.
  std::vector<sql::BoundParameter> parameters_;
};

}  // namespace tideline::changes
