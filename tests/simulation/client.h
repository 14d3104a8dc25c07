// The least of a PostgreSQL client. libpq would use real sockets.
#pragma once

#include <vector>

#include "node/config/config.h"

namespace tideline::simulation {

class Client {
 public:
  using Rows = std::vector<std::vector<std::string>>;

  static Result<Client> connect(const Config& node, Duration patience);

  // The rows of all its statements. An error of the server is kInvalid, and its message starts with the
  // SQLSTATE. After any other, the connection is of no use.
  Result<Rows> query(std::string_view sql, Duration patience);
  // Its two halves, for a pipeline.
  Result<> send_query(std::string_view sql, Duration patience);
  Result<Rows> read_answer(Duration patience);
  // Of the last statement that succeeded.
  [[nodiscard]] const std::string& tag() const { return tag_; }

 private:
  struct Message {
    char type;
    Bytes body;
  };

  Result<> log_in(const Config& node);
  Result<> send(std::string_view type, ByteView body);
  Result<Message> receive();
  Result<Rows> read_until_ready();

  std::unique_ptr<Stream> stream_;
  Instant deadline_;
  std::string tag_;
};

}  // namespace tideline::simulation
