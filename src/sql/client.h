// What a session says to its client. pgwire implements this; so do tests.
#pragma once

#include <cstdint>
#include <expected>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/clock.h"

namespace tideline::sql {

// An error or a notice, in the fields of the PostgreSQL protocol. Empty fields are not sent.
struct Diagnostic {
  std::string severity = "ERROR";  // FATAL ends the session: send it and close.
  std::string sqlstate;
  std::string message;
  std::string detail;
  std::string hint;
  std::string context;
  std::string table;
  std::string column;
  std::string constraint;
  int position = 0;     // In characters of the query text, from 1.
  std::string routine;  // PostgreSQL's function, where drivers know an error by it.

  [[nodiscard]] bool fatal() const { return severity == "FATAL"; }
};

template <class T = void>
using Outcome = std::expected<T, Diagnostic>;

enum class WireFormat : std::uint8_t { kText = 0, kBinary = 1 };

struct ColumnDescription {
  std::string name;
  std::uint32_t table_oid = 0;
  std::int16_t column_number = 0;
  std::uint32_t type_oid = 0;
  std::int16_t type_size = -1;
  std::int32_t type_modifier = -1;
  WireFormat format = WireFormat::kText;
};

class Relay;  // See moving.h.

// Called on the session's thread, but for disconnect(). Views last until the call returns. An
// implementation buffers, and calls Session::release_output() before any byte leaves, also from
// inside these calls. An error from one of them ends the statement and the session.
class Client {
 public:
  virtual ~Client() = default;

  // Only for the simple protocol; the extended one asks through Session::describe_*().
  [[nodiscard]] virtual Result<> row_description(std::span<const ColumnDescription> columns) = 0;
  // The body of a DataRow message, ready to send.
  [[nodiscard]] virtual Result<> data_row(ByteView body) = 0;
  [[nodiscard]] virtual Result<> command_complete(std::string_view tag) = 0;
  [[nodiscard]] virtual Result<> empty_query() = 0;
  virtual void notice(const Diagnostic& notice) = 0;
  virtual void parameter_status(std::string_view name, std::string_view value) = 0;

  [[nodiscard]] virtual Result<> copy_in_start(WireFormat format, std::size_t columns) = 0;
  // The next CopyData, valid until the next call, or nothing after CopyDone. CopyFail is kCancelled
  // with the client's text, and a stray message kInvalid; the session survives both. When a COPY
  // fails early, the implementation drops the copy messages that still arrive.
  [[nodiscard]] virtual Result<std::optional<ByteView>> copy_in_read() = 0;

  [[nodiscard]] virtual Result<> copy_out_start(WireFormat format, std::size_t columns) = 0;
  [[nodiscard]] virtual Result<> copy_out_data(ByteView data) = 0;
  [[nodiscard]] virtual Result<> copy_out_done() = 0;

  // A copy in both directions, which goes on with the calls above. A write fails once it has waited for a
  // silent client for `patience`, unless that is zero.
  [[nodiscard]] virtual Result<> copy_both_start(Duration /*patience*/) {
    return fail(ErrorCode::kUnsupported, "this client takes no replication stream");
  }
  // While a write waits for room, `hear` gets the data that arrives. It must not call this client, and fails
  // the write by giving false. Null ends that.
  virtual void copy_both_listen(const std::function<bool(ByteView)>& /*hear*/) {}
  [[nodiscard]] virtual Result<> copy_both_flush() { return {}; }
  // Whether copy_in_read() has something. What has arrived can be read even after a write has failed.
  [[nodiscard]] virtual bool copy_both_poll() { return false; }
  // Whether the server has closed its doors. A stream never rests, so it must then call the second.
  [[nodiscard]] virtual bool copy_both_must_end() const { return false; }
  [[nodiscard]] virtual Result<> copy_both_hang_up() { return {}; }

  // Has risen whenever a request has come in since the last call. Requests that came together may share a
  // confirmation of leadership.
  [[nodiscard]] virtual std::uint64_t arrivals() const = 0;

  // The answers to a pipeline's earlier transactions wait for the later ones, to share their wait for the
  // log. Long work calls this now and then, since the client may have to act on them first.
  virtual void send_overdue(Instant /*working_since*/) {}

  // Null unless the session can move to another primary.
  [[nodiscard]] virtual Relay* relay() { return nullptr; }

  // From any thread: break the connection, so that the session's thread ends the session.
  virtual void disconnect() = 0;
};

}  // namespace tideline::sql
