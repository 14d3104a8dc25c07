// One connection to a publisher, through libpq.
#pragma once

#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "runtime/clock.h"
#include "sql/error.h"

struct pg_conn;
struct pg_result;

namespace tideline::changes {

inline constexpr sql::SqlState kConnectionFailure = "08006";

// Throws 42601.
void check_conninfo_syntax(const std::string& conninfo);

// For one task, which has a thread. Throws SqlError, with the publisher's code if it gave one. Every wait
// ends soon after `stop`.
class PublisherLink {
 public:
  enum class Kind : bool { kPlain, kReplication };
  using Rows = std::vector<std::vector<std::string>>;  // A NULL is empty.

  // One of the servers that a connection string names.
  struct Host {
    std::string name;
    std::string address;
    std::string port;
  };

  // With an empty `host` it takes the first of them that lets it in.
  PublisherLink(const std::string& conninfo, const std::string& application, Kind kind, std::stop_token stop,
                const Host& host = {});

  [[nodiscard]] Host host() const;
  [[nodiscard]] int major_version() const;
  [[nodiscard]] std::string_view parameter(const char* name) const;
  [[nodiscard]] bool is_standby() const { return parameter("in_hot_standby") == "on"; }
  [[nodiscard]] bool is_tideline() const { return parameter("server_version").contains("Tideline"); }
  // One of PostgreSQL's settings. Zero if it is off, or the publisher lacks it.
  [[nodiscard]] Duration time_limit(std::string_view setting);
  // A stream that answers no question for longer is dead.
  [[nodiscard]] Duration longest_silence() const { return longest_silence_; }

  // Gives the rows of the last statement, which must have at least so many columns.
  Rows query(const std::string& text, int columns = 0);
  std::vector<std::string> query_row(const std::string& text, int columns);

  // For COPY TO STDOUT and START_REPLICATION.
  void start_copy(const std::string& text);
  // The next message, valid until the next call. It is empty if none came in time, and nothing at the end.
  [[nodiscard]] std::optional<ByteView> receive(Duration patience);
  void send(ByteView message);

 private:
  using Answer = std::unique_ptr<pg_result, void (*)(pg_result*)>;

  [[nodiscard]] sql::SqlError broken() const;
  void exchange(Duration patience);
  void require_alive();
  [[nodiscard]] Answer next_answer();  // Null after the last.

  std::stop_token stop_;
  // What the publisher has said of changes that it leaves out. libpq keeps its address.
  std::unique_ptr<std::string> omission_ = std::make_unique<std::string>();
  std::shared_ptr<pg_conn> connection_;
  bool streams_ = false;  // A stream's reader judges silence itself.
  Duration longest_silence_ = 60s;
  Duration silence_{};
  Duration silence_before_probe_{};
  std::unique_ptr<char, void (*)(void*)> message_;
};

}  // namespace tideline::changes
