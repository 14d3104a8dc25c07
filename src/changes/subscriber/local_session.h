// A session of this node through which a subscription writes. So it keeps indexes, constraints and
// publications as any client does, but fires only a replica's triggers and checks no foreign keys.
#pragma once

#include "changes/subscriber/assignment.h"
#include "sql/session/connection.h"

namespace tideline::changes {

[[noreturn]] void throw_diagnostic(const sql::Diagnostic& diagnostic);

template <class T>
void require_success(const sql::Outcome<T>& outcome) {
  if (!outcome) throw_diagnostic(outcome.error());
}

// It, or one of its partitions.
[[nodiscard]] bool has_replica_triggers(const sql::Catalog& catalog, const sql::Table& table);

// For one task at a time. Throws SqlError, and is of no use after that.
class LocalSession final : private sql::Client {
 public:
  using CopySource = std::function<std::optional<ByteView>()>;

  LocalSession(const Assignment& assignment, const std::stop_token& stop);

  [[nodiscard]] sql::Session& sql() { return *session_; }
  [[nodiscard]] sql::Runtime& runtime() { return connection().runtime(); }
  // Follows `stop`, and an operator who ends the session.
  [[nodiscard]] std::stop_token ended() { return runtime().killed(); }

  // Null when absent.
  [[nodiscard]] const sql::Table* find_table(const sql::Catalog& catalog,
                                             const sql::Subscriber::TableName& name);

  void begin();
  // For a transaction with the publisher's rows, which some consumers of this shard do not want.
  void begin_applying();
  // Throws if the subscription has been changed or dropped, and keeps it as it is until the commit.
  void hold_definition();
  // Does that too. Gives what must be saved for the commit to last.
  Lsn commit(sql::Oid entry, const sql::PublisherPosition& reached);
  // Outside a transaction. By entry.
  [[nodiscard]] std::map<sql::Oid, sql::PublisherPosition> progress();

  // Whatever `write` makes run, such as a trigger, has only the rights of the table's owner.
  void as_owner_of(const sql::Table& table, const std::function<void()>& write);
  void run(std::string_view text) { require_success(session_->query(text)); }
  // False if it met no row.
  bool execute(std::string_view statement, std::span<const sql::BoundParameter> parameters);
  void copy(std::string_view text, CopySource source);

 private:
  [[nodiscard]] sql::Connection& connection() { return *connection_; }

  Result<> row_description(std::span<const sql::ColumnDescription> /*columns*/) override { return {}; }
  Result<> data_row(ByteView /*body*/) override { return {}; }
  Result<> command_complete(std::string_view tag) override {
    met_row_ = !tag.ends_with(" 0");
    return {};
  }
  Result<> empty_query() override { return {}; }
  void notice(const sql::Diagnostic& /*notice*/) override {}
  void parameter_status(std::string_view /*name*/, std::string_view /*value*/) override {}
  Result<> copy_in_start(sql::WireFormat /*format*/, std::size_t /*columns*/) override { return {}; }
  Result<std::optional<ByteView>> copy_in_read() override { return source_(); }
  Result<> copy_out_start(sql::WireFormat /*format*/, std::size_t /*columns*/) override { return {}; }
  Result<> copy_out_data(ByteView /*data*/) override { return {}; }
  Result<> copy_out_done() override { return {}; }
  [[nodiscard]] std::uint64_t arrivals() const override { return 0; }
  void disconnect() override {}

  const sql::Subscription& subscription_;
  CopySource source_;
  bool met_row_ = false;
  std::unique_ptr<sql::Session> session_;
  sql::Connection* connection_ = nullptr;  // The same.
  std::optional<OnStop<std::function<void()>>> killer_;
};

}  // namespace tideline::changes
