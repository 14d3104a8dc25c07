// Turns saved log into pgoutput's messages: whole transactions, in the order of their commits.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "changes/stream_memory.h"

namespace tideline::sql {
class FormatContext;
struct Services;
}  // namespace tideline::sql

namespace tideline::changes {

struct DecoderOptions {
  std::vector<std::string> publications;  // By the names that they had when each row was written.
  bool binary = false;
  bool messages = false;
  bool only_own = false;  // Leaves out what subscriptions wrote.
  // Where the log will be fed from: restart_for(confirmed) of an earlier decoder, or for a new slot
  // txn::Database::start_of_open_notes(), asked before `confirmed` was chosen.
  Lsn restart;
  Lsn confirmed;                         // Commits that end at or before it are left out.
  std::size_t memory_bytes = 16 * kMiB;  // For open transactions. The rest goes to temporary files.
  StreamAccount account;
  // For each change that gives no message. As a sink, it may throw.
  std::function<void()> on_left_out = [] {};
};

// Takes one message, and the position for its XLogData. Only a Commit's reaches the end of its commit record,
// so confirming any other's loses nothing. It may wait, or throw to stop the decoder for good.
using MessageSink = std::function<void(Lsn position, ByteView message)>;

// One task at a time. Throws sql::SqlError, and is then useless.
class ChangeDecoder {
 public:
  // Copies the time zone and the other settings of `format`.
  ChangeDecoder(sql::Services& services, const sql::FormatContext& format, DecoderOptions options);
  ChangeDecoder(const ChangeDecoder&) = delete;
  ChangeDecoder& operator=(const ChangeDecoder&) = delete;
  ~ChangeDecoder();

  // Takes whole records from position() on, as LogSource::read() gives them. They must be saved, and this
  // node must have replayed them, since the descriptions of tables are read from its pages.
  void feed(ByteView records, const MessageSink& sink);
  // Has feed() call `on_meeting` before each commit that wrote rows and ends by `until`, published or not.
  void watch_commits(Lsn until, std::uint32_t ignored_tree_serial, std::function<void()> on_meeting);
  // Every commit up to here has gone to the sink, so a keepalive may report it.
  [[nodiscard]] Lsn position() const;
  // That of the last timeline that began in the log that it was fed, or zero.
  [[nodiscard]] Lsn timeline_start() const;
  // Where a later decoder must begin, to give all commits that end after `confirmed`.
  [[nodiscard]] Lsn restart_for(Lsn confirmed) const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace tideline::changes
