// Draws a standby's log from other nodes' feeds. Internal to this folder. Thread-safe.
//
// A conduit is one connection to one source, and is of one of two kinds.
//
// - A subscription brings one share of the log as it is written, from the source that the route names.
// - A fetcher claims the first missing range that nobody is bringing in time, and asks for it. So it stands
// in
//   for a late subscription, and catches up: far behind there are no subscriptions, and all helpers have
//   fetchers.
//
// A source that fails, or stays late, is left alone for a while, and the primary takes over its shares.
#pragma once

#include <deque>
#include <list>
#include <map>

#include "replication/assembler.h"
#include "replication/receiver.h"
#include "replication/routes.h"
#include "replication/striping.h"
#include "runtime/backoff.h"
#include "runtime/position_trail.h"
#include "runtime/task.h"

namespace tideline {

class Intake {
 public:
  struct Origin {
    PeerIdentity self;
    Address primary;
    Timeline timeline;
    Lsn written;
  };

  // `on_failure` hears why the stream cannot go on. No log is appended after destruction.
  // `horizon` is that of ReceiverHooks.
  Intake(Assembler& assembler, Origin origin, const ReceiverOptions& options, const std::stop_token& stop,
         std::function<void(const Error&)> on_failure, std::function<Lsn()> horizon);
  ~Intake();

  // Nothing is asked for before the first. The log before `verified_until` is to come from the primary, which
  // then checks it and can turn to the archive.
  void follow(Route route, Lsn verified_until);
  // This is also when sources are judged.
  void note(const stream::Tip& tip);

 private:
  static constexpr std::uint64_t kSmallestClaimBytes = 256 * kKiB;
  static constexpr std::uint64_t kLargestAllowanceBytes = Assembler::kWindowBytes / 4;

  struct Source {
    std::string name;
    Duration round_trip{};
    Duration usual_silence{};                    // Of a conduit that owes log.
    double allowance = 4 * kSmallestClaimBytes;  // What its fetchers may have claimed at once.
    Duration hindrance{};                        // For how long it has lately held commits up.
    Instant last_heard;
    Instant rests_until;
    Backoff rests{1s, 30s};

    [[nodiscard]] bool resting() const { return now() < rests_until; }
  };
  struct Subscription {
    Source* source;
    stream::Share share;
    bool awaited;

    bool operator==(const Subscription&) const = default;
  };
  struct Conduit {
    Source& source;
    const std::optional<Subscription> subscription;  // Or it is a fetcher.
    LogRange owed;                                   // Of a subscription, only its share of that.
    Instant asked_at;
    Instant heard_at;
    Duration silence{};  // These two count only while it owes log that is written.
    Duration lateness{};
    PeerConnection* receiving = nullptr;  // While it waits for a piece.
    bool connected = false;
    bool delivering = false;
    bool ended = false;
    std::stop_source dismissal;
    Task task;

    [[nodiscard]] bool active() const { return !dismissal.stop_requested(); }
    [[nodiscard]] bool reliable() const { return active() && lateness == Duration(); }
    void note_news() {
      source.last_heard = heard_at = now();
      source.usual_silence += (std::exchange(silence, {}) - source.usual_silence) / 16;
    }
  };
  using Lock = std::unique_lock<Mutex>;

  // The conduits' own work is in intake_conduits.cpp.
  void run(Conduit& conduit);
  Result<> connect_and_draw(Conduit& conduit);
  Result<> subscribe(Lock& lock, Conduit& conduit, PeerConnection& connection, ByteSpan buffer);
  Result<> fetch(Lock& lock, Conduit& conduit, PeerConnection& connection, ByteSpan buffer);
  Result<> ask(Lock& lock, PeerConnection& connection, const auto& request);
  Result<> receive_until(Lock& lock, Conduit& conduit, PeerConnection& connection, Lsn until,
                         ByteSpan buffer);

  // All below require mutex_.
  Source& source_named(const std::string& name);
  void judge(Conduit& conduit, Duration elapsed, Duration median_lag);
  void put_to_rest(Source& source, const Error& why);
  void steer();
  void steer_subscriptions();
  void steer_fetchers(Source& source);
  void open(Source& source, std::optional<Subscription> subscription);
  [[nodiscard]] std::vector<Subscription> wanted_subscriptions();
  [[nodiscard]] Duration lag_of(const Conduit& conduit) const;
  [[nodiscard]] Duration median_lag() const;
  [[nodiscard]] bool is_connected(const Source& source) const;
  [[nodiscard]] bool keeps_spares(const Source& source) const;
  [[nodiscard]] Lsn first_missing(const stream::Share& share) const;
  [[nodiscard]] std::size_t most_fetchers() const;
  [[nodiscard]] LogRange offer_of(const Source& source) const;
  [[nodiscard]] bool may_keep_horizon() const;
  [[nodiscard]] LogRange first_unpromised(LogRange within) const;
  [[nodiscard]] LogRange next_claim(const Source& source) const;

  Assembler& assembler_;
  const Origin origin_;
  const ReceiverOptions& options_;
  const std::function<void(const Error&)> on_failure_;
  const std::function<Lsn()> horizon_;
  const bool stripes_by_need_;  // Tests have little log, and stripe it all the same.
  std::atomic<bool> keeps_horizon_ = false;
  std::stop_source closing_;

  Mutex mutex_;  // Guards all below.
  CondVar work_for_fetchers_;
  std::map<std::string, Source> sources_;
  Source& primary_;
  std::list<Conduit> conduits_;
  std::optional<Route> route_;
  Lsn verified_until_;
  Lsn written_;
  Lsn saved_;
  PositionTrail writing_{1s};
  std::deque<std::pair<Lsn, Duration>>
      announced_;     // Of log that is still missing: how far, and when by clock_.
  Duration clock_{};  // Leaves out pauses of this process.
  Duration usual_lag_{};
  Striping striping_;
  Duration saving_at_{};              // When by clock_ the primary last saved log, or had none to save.
  bool busy_ = false;                 // The log has come fast enough that it may need several conduits.
  Lsn subscribed_from_ = Lsn::max();  // That, while it catches up.
  Instant judged_at_ = now();
  Instant newest_answered_;  // When the newest claim that has been met was made.

  OnStop<std::function<void()>> forward_stop_;
};

}  // namespace tideline
