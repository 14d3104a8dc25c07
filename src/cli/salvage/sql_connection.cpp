#include "cli/salvage/sql_connection.h"

#include <libpq-fe.h>

#include "runtime/interruption.h"

namespace tideline::cli {
namespace {

using Reply = std::unique_ptr<PGresult, void (*)(PGresult*)>;

std::unexpected<Error> broken(const PGconn* connection) {
  const std::string_view message = PQerrorMessage(connection);
  return fail(ErrorCode::kUnavailable, "{}", message.substr(0, message.find('\n')));
}

// kInvalid stands for a value that the server refuses.
Result<Reply> checked(const PGconn* connection, PGresult* result) {
  Reply reply(result, PQclear);
  if (PQresultStatus(result) != PGRES_FATAL_ERROR) return reply;
  const char* const state = PQresultErrorField(result, PG_DIAG_SQLSTATE);
  if (state == nullptr) return broken(connection);
  return fail(std::string_view(state) == "22023" ? ErrorCode::kInvalid : ErrorCode::kConflict, "{}",
              PQresultErrorField(result, PG_DIAG_MESSAGE_PRIMARY));
}

Result<Reply> end_of_copy(PGconn* connection) {
  Result<Reply> reply = checked(connection, PQgetResult(connection));
  while (PGresult* rest = PQgetResult(connection)) PQclear(rest);
  return reply;
}

}  // namespace

// Tideline's strings always conform to the standard, so a backslash is plain.
std::string sql_literal(std::string_view text) {
  std::string out = "'";
  for (const char letter : text) out.append(letter == '\'' ? 2 : 1, letter);
  return out + "'";
}

SqlConnection::SqlConnection(PGconn* connection) : connection_(connection, PQfinish) {}

Result<SqlConnection> SqlConnection::open(const std::string& conninfo) {
  SqlConnection opened(
      PQconnectdb((conninfo + " connect_timeout=30 client_encoding=UTF8 application_name=tideline").c_str()));
  if (PQstatus(opened.connection_.get()) != CONNECTION_OK) return broken(opened.connection_.get());
  TRY(opened.run(R"(SET tideline.as_of = ''; SET search_path = public; SET extra_float_digits = 1;
      SET statement_timeout = 0; SET transaction_timeout = 0; SET idle_session_timeout = 0;
      SET idle_in_transaction_session_timeout = 0; SET TimeZone = 'UTC')"));
  return opened;
}

Result<TextRows> SqlConnection::run(const std::string& statements) {
  if (interruption().stop_requested()) return fail(ErrorCode::kCancelled, "interrupted");
  const Reply reply = TRY(checked(connection_.get(), PQexec(connection_.get(), statements.c_str())));
  TextRows rows(PQntuples(reply.get()));
  for (int index = 0; TextRow & row : rows) {
    for (int column = 0; column < PQnfields(reply.get()); ++column)
      row.emplace_back(PQgetvalue(reply.get(), index, column));
    ++index;
  }
  return rows;
}

Result<std::uint64_t> SqlConnection::copy(const std::string& query, SqlConnection& to,
                                          const std::string& table) {
  PGconn* const source = connection_.get();
  PGconn* const sink = to.connection_.get();
  TRY(run(fmt::format("COPY ({}) TO STDOUT", query)));
  TRY(to.run(fmt::format("COPY {} FROM STDIN", table)));
  while (true) {
    char* line = nullptr;
    const int size = PQgetCopyData(source, &line, 0);
    if (size == -1) break;
    if (size < 0) return broken(source);
    const int sent = PQputCopyData(sink, line, size);
    PQfreemem(line);
    if (sent != 1) return broken(sink);
    bytes_copied_ += size;
  }
  TRY(end_of_copy(source));
  if (PQputCopyEnd(sink, nullptr) != 1) return broken(sink);
  return std::stoull(PQcmdTuples(TRY(end_of_copy(sink)).get()));
}

}  // namespace tideline::cli
