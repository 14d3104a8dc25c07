// One version of a table as one consumer sees it: its columns and filters, and its rows as pgoutput's
// messages.
#pragma once

#include <array>

#include "changes/change_decoder.h"
#include "sql/catalog/rows.h"
#include "sql/catalog/table_description.h"
#include "sql/exec/row_notes.h"

namespace tideline::changes {

class PublishedRelation final : private sql::Environment {
 public:
  // Throws 0A000 if the publications have different lists of its columns.
  PublishedRelation(sql::TableDescription description, const sql::FormatContext& format,
                    const DecoderOptions& options);
  PublishedRelation(const PublishedRelation&) = delete;
  PublishedRelation& operator=(const PublishedRelation&) = delete;
  ~PublishedRelation() override = default;

  [[nodiscard]] sql::Oid oid() const { return outlet_.oid; }
  [[nodiscard]] bool publishes(sql::Actions action) const { return (actions_ & action) != 0; }
  [[nodiscard]] std::size_t memory_bytes() const;  // Roughly.
  // A Type for each column that needs one, and the Relation.
  [[nodiscard]] std::vector<Bytes> introduction() const;
  // Replaces `message` with an Insert, an Update or a Delete. False if the filters leave the row out.
  // A message that passes `most_bytes` is left unfinished.
  [[nodiscard]] bool write_row(const sql::RowNote& note, Bytes& message, std::size_t most_bytes);

 private:
  using Row = std::vector<sql::Value>;
  using Outlet = sql::TableDescription::Outlet;

  [[nodiscard]] Outlet own_outlet() const;
  void introduce(const Outlet& outlet, std::vector<Bytes>& messages) const;
  void write_label(sql::TypeId type, std::int64_t rank, Bytes& out) const override;
  // False for an update that keeps the row's identity.
  bool decode_old_row(const sql::RowNote& note);
  bool passes(sql::Actions action, const Row& row);
  void write_tuple(char kind, const Row& row, Bytes& message, std::size_t most_bytes);

  const sql::TableDescription description_;
  const sql::Table& table_ = description_.table;
  Outlet outlet_ = own_outlet();
  const bool binary_;
  sql::Actions actions_ = 0;
  sql::Actions unfiltered_ = 0;
  std::vector<std::pair<sql::Actions, sql::ExprPtr>> filters_;  // A row needs to pass just one.
  std::vector<std::uint16_t> columns_;
  std::vector<std::uint16_t> old_columns_;
  sql::KeyDecoder key_decoder_;

  Row old_row_;
  Row new_row_;
  sql::Arena arena_;
};

}  // namespace tideline::changes
