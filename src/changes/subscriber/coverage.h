// Which of a table's changes the subscription needs, and which its first copies have brought already.
#pragma once

#include "changes/subscriber/incoming.h"
#include "changes/subscriber/local_session.h"

namespace tideline::changes {

class Coverage {
 public:
  using Progress = std::map<sql::Oid, sql::PublisherPosition>;
  struct Need {
    Lsn from;                                // Earlier commits are passed over.
    std::optional<sql::SqlError> hindrance;  // Why later ones cannot be applied.
  };

  Coverage(LocalSession& session, const Assignment& assignment, Progress progress)
      : session_(session), assignment_(assignment), progress_(std::move(progress)) {}

  // `table` has the relation's name here, or is null.
  [[nodiscard]] Need need_of(const incoming::Relation& relation, const sql::Catalog& catalog,
                             const sql::Table* table, const incoming::Begin& begin) const;

 private:
  // Nothing unless it is in the subscription.
  [[nodiscard]] std::optional<Lsn> copied_at(const sql::Table* table) const;
  // Whether its copy is ahead of the stream, and was made by 0.5.0, which did not note what it read.
  [[nodiscard]] bool has_unknown_sources(const sql::Table& table) const;
  [[nodiscard]] Lsn last_copy_from(sql::Oid source) const;
  [[nodiscard]] Need need_under_other_name(const incoming::Relation& relation, const sql::Catalog& catalog,
                                           const sql::Table* table, const incoming::Begin& begin) const;

  LocalSession& session_;
  const Assignment& assignment_;
  const Progress progress_;
};

}  // namespace tideline::changes
