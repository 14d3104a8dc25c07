// What a gateway and a node say to each other. README.md has the rule that makes a session resumable.
//
// The gateway opens with kGatewayRequest, and gets 'S' and a handshake, or 'N'. It sends a Hello, with its
// size before it. From then on each side sends only frames.
//
// After a failover all sessions shake hands at once. So a link that resumes opens with kGatewayPassRequest,
// and shows the pass from the node's Word in place of a certificate. A pass is good for nothing else.
#pragma once

#include "base/fields.h"
#include "base/ids.h"
#include "runtime/net.h"
#include "sql/moving.h"

namespace tideline::pgwire {

// A gateway reads on from its client while fewer bytes of whole requests than this are unanswered. So a node
// must say how far it has come before it waits with that many.
inline constexpr std::size_t kRequestWindow = kMiB;
inline constexpr std::size_t kMaxHelloBytes = 64 * kKiB;
inline constexpr std::size_t kMaxStateBytes = 128 * kMiB;

// Where a session stands after a frame, and so what a node that resumes it there must do.
struct Place {
  enum Flag : std::uint16_t {
    kAtRest = 1,
    kSkipsToSync = 2,
    kInterrupted = 4,      // The request that ends at `answered` has only a part of its answer.
    kOwesReady = 8,        // That answer ends with ReadyForQuery.
    kCopiesIn = 16,        // That request is a COPY whose data has not ended.
    kPartlyDone = 32,      // What is open or interrupted has had an effect that no rollback undoes.
    kRepeatsSyncs = 64,    // See Conversation::may_await_commit().
    kLacksReceipts = 128,  // It has no page and commits, so a request without a whole answer is in doubt.
  };

  std::uint64_t answered = 0;  // The bytes of requests that are never sent again.
  std::uint16_t flags = 0;
  sql::OpenWork open{};
  sql::Tie tie{};
  std::uint32_t suspected = 0;  // Requests that begin in so many further bytes get 40001.

  [[nodiscard]] bool has(Flag flag) const { return (flags & flag) != 0; }
  void set(Flag flag, bool on) { flags |= on ? flag : 0; }
  bool operator==(const Place&) const = default;
};

// From a node. Changes of the session's state follow, and then a body. It has a fixed size, so that a receipt
// differs from the last in few bytes.
struct FrameHead {
  enum Kind : std::uint16_t {
    kReplies,   // Whole messages for the client. Only these have a number and changes.
    kAside,     // The same, of a login, of a session that cannot resume, or notifications.
    kFarewell,  // The same, and the session is over.
    kNotNow,    // An error for a client, unless the gateway can try again.
    kMove,      // The link ends, and the session should resume.
    kWelcome,   // A Welcome. When resuming, it follows the frames that were missing.
    kWord,      // A Word.
  };

  Kind kind = kReplies;
  std::uint16_t wants_acknowledgement = 0;
  std::uint32_t change_bytes = 0;
  std::uint64_t body_bytes = 0;
  std::uint64_t number = 0;  // From 1.
  Place place;
  Lsn seen;  // The log that the replies depend on.
};
static_assert(sizeof(FrameHead) == 48);

// From a gateway. The client's next bytes follow.
struct RequestHead {
  std::uint32_t bytes = 0;
  std::uint32_t is_last = 0;       // The client has gone.
  std::uint64_t acknowledged = 0;  // The gateway has every frame up to this number.
  Lsn awaited;                     // A standby must first have replayed this much.
};

struct Hello {
  enum class Purpose : std::uint8_t { kLogin, kResume, kCancel, kWatch };

  Purpose purpose{};
  Bytes startup;  // The client's packet.
  Bytes client_address;
  bool client_has_tls = false;
  bool is_for_reads = false;
  std::uint32_t cancel_secret = 0;
  std::uint32_t session_id = 0;  // To cancel.
  // The rest is to resume. The session's state follows the Hello, as changes.
  Bytes ticket;
  std::uint64_t received = 0;  // The number of the last frame.
  Place place;
  std::uint64_t state_bytes = 0;
  std::uint64_t requested = 0;  // All bytes that the client has sent.
  // Two primaries have failed at these requests, which may be why.
  bool suspects_request = false;
};

struct Welcome {
  std::uint32_t session_id = 0;
  Bytes ticket;  // At a login, unless the session cannot resume; and again if it gets a page later.
};

// What a node tells each gateway that watches it, at once when it changes and otherwise every kWordInterval.
struct Word {
  std::uint64_t timeline_led = 0;  // Zero unless it takes writes.
  bool serves = false;
  // Of the shard's record, as far as it knows. A node of 0.6 cannot speak for itself.
  std::uint64_t timeline = 0;
  Bytes primary;
  std::vector<Bytes> members;  // Their addresses for clients.
  Lsn log_end;                 // If it leads.
  Bytes pass;                  // See GatewayIdentity.

  bool operator==(const Word&) const = default;
};
inline constexpr Duration kWordInterval = 1s;

// For a session that has a tie. Without `is_settled`, the client may still await word of a commit.
[[nodiscard]] sql::Diagnostic cannot_move(sql::Tie tie, bool is_settled);
// For one that ends with requests unanswered.
[[nodiscard]] sql::Diagnostic cannot_resume(std::string_view reason);

}  // namespace tideline::pgwire

namespace tideline {

template <>
inline constexpr auto kFields<pgwire::Hello> =
    std::tuple{Field{1, &pgwire::Hello::purpose},        Field{2, &pgwire::Hello::startup},
               Field{3, &pgwire::Hello::client_address}, Field{4, &pgwire::Hello::client_has_tls},
               Field{5, &pgwire::Hello::cancel_secret},  Field{6, &pgwire::Hello::session_id},
               Field{7, &pgwire::Hello::ticket},         Field{8, &pgwire::Hello::received},
               Field{9, &pgwire::Hello::place},          Field{10, &pgwire::Hello::state_bytes},
               Field{11, &pgwire::Hello::requested},     Field{12, &pgwire::Hello::suspects_request},
               Field{13, &pgwire::Hello::is_for_reads}};
template <>
inline constexpr auto kFields<pgwire::Welcome> =
    std::tuple{Field{1, &pgwire::Welcome::session_id}, Field{2, &pgwire::Welcome::ticket}};
template <>
inline constexpr auto kFields<pgwire::Word> =
    std::tuple{Field{1, &pgwire::Word::timeline_led}, Field{2, &pgwire::Word::serves},
               Field{3, &pgwire::Word::timeline},     Field{4, &pgwire::Word::primary},
               Field{5, &pgwire::Word::members},      Field{6, &pgwire::Word::log_end},
               Field{7, &pgwire::Word::pass}};

}  // namespace tideline
