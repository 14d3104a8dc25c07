// What lets a session behind a gateway go on at another primary. See pgwire/README.md for the rule.
#pragma once

#include <map>
#include <optional>

#include "base/ids.h"
#include "sql/client.h"

namespace tideline::sql {

// What a session has that exists only on its node. With any of these, it is closed instead of moved.
enum class Tie : std::uint8_t {
  kNone,
  kTemporaryObjects,
  kAdvisoryLock,
  kListening,
  kHeldCursor,
  kTemporarySlot,
};

// What a move would take from it.
enum class OpenWork : std::uint8_t {
  kNone,
  kPipeline,  // A transaction that the next Sync would commit.
  kBlock,
  kFailedBlock,
};

// Its settings, prepared statements and the like. Only the session knows what the keys and values mean.
using SessionState = std::map<Bytes, Bytes, std::less<>>;

// A change is a key and a value, each with its size. An empty value removes the key.
inline void put_change(Bytes& changes, ByteView key, ByteView value) {
  Encoder(changes).put_sized(key).put_sized(value);
}
// Calls `visit(key, value)`. False if they are malformed.
[[nodiscard]] bool for_each_change(ByteView changes, auto visit) {
  Decoder in(changes);
  while (!in.rest().empty()) {
    const ByteView key = in.get_sized();
    const ByteView value = in.get_sized();
    if (in.ok()) visit(key, value);
  }
  return in.ok();
}

// The session's side.
class Movable {
 public:
  virtual ~Movable() = default;

  // As things will be once the open transaction is rolled back, or once it has `committed`.
  virtual void put_changes(bool committed, Bytes& changes) = 0;
  // The changes that were just put, without `committed`, are on their way.
  virtual void forget_changes() = 0;
  [[nodiscard]] virtual Tie tie() const = 0;
  [[nodiscard]] virtual OpenWork open_work() const = 0;

  // How far the log that it has seen or written goes.
  [[nodiscard]] virtual Lsn seen() const = 0;
  // On a standby, until it has replayed that much.
  [[nodiscard]] virtual Outcome<> await_replay(Lsn position) = 0;

  // Right after a login that resumes. A block that was open gives 40001 until the client ends it.
  [[nodiscard]] virtual Outcome<> restore(const SessionState& state, OpenWork lost) = 0;
};

// The side of its client, which is a gateway. An error ends the session.
class Relay {
 public:
  struct Receipt {
    std::uint32_t page = 0;  // Zero if the gateway knows enough already.
    ByteView bytes;          // Valid until the next call.
  };

  virtual ~Relay() = default;

  // Just before a write commits. It may wait for the gateway. With `last_tag`, the commit ends the request,
  // whose answer lacks only that tag, if it is not empty. With `may_be_secret`, no statement's text is
  // stored.
  [[nodiscard]] virtual Result<Receipt> before_commit(std::optional<std::string_view> last_tag,
                                                      bool may_be_secret) = 0;
  virtual void committed() = 0;
  // Before what no rollback undoes, and no second run may repeat.
  [[nodiscard]] virtual Result<> before_lasting_effect(Tie gained = Tie::kNone) = 0;
};

// Calls that of the client's Relay, if it has one. Throws SqlError.
void before_lasting_effect(Client& client, Tie gained = Tie::kNone);

// For work that a move has rolled back for certain.
[[nodiscard]] Diagnostic lost_in_move();

}  // namespace tideline::sql
