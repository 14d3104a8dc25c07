// A command's SQL session, through libpq.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

struct pg_conn;

namespace tideline::cli {

using TextRow = std::vector<std::string>;  // A NULL is empty.
using TextRows = std::vector<TextRow>;

[[nodiscard]] std::string sql_literal(std::string_view text);

class SqlConnection {
 public:
  // It has no timeouts and the search path `public`, whatever its role's defaults are.
  static Result<SqlConnection> open(const std::string& conninfo);

  // The rows of the last statement. kCancelled once the command has been interrupted.
  [[nodiscard]] Result<TextRows> run(const std::string& statements);
  // Streams a query's rows into a table of another connection. Gives their number.
  [[nodiscard]] Result<std::uint64_t> copy(const std::string& query, SqlConnection& to,
                                           const std::string& table);
  [[nodiscard]] std::uint64_t bytes_copied() const { return bytes_copied_; }

 private:
  explicit SqlConnection(pg_conn* connection);

  std::unique_ptr<pg_conn, void (*)(pg_conn*)> connection_;
  std::uint64_t bytes_copied_ = 0;
};

}  // namespace tideline::cli
