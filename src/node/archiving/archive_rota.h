// Which node should archive. No I/O, and no clock of its own.
//
// The best is a standby that no commit waits for and that feeds nobody; the primary comes last. A holder that
// fails is left out until all have failed, which shows that the fault is the repository's, or until it is
// forgiven: one at a time, and while nothing is behind.
#pragma once

#include <deque>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "runtime/backoff.h"

namespace tideline {

class ArchiveRota {
 public:
  struct Candidate {
    std::string name;
    std::size_t burden;        // Of its other work.
    bool last_resort = false;  // It may be far away, so it comes after the primary.
  };
  // How the holder is doing.
  struct Reading {
    Duration delay;
    bool progressed;  // Since the last reading.
    bool failing;
  };

  // `interval` is how long saved log may rightly wait.
  ArchiveRota(std::string primary, Duration interval) : primary_(std::move(primary)), interval_(interval) {}

  // From the standbys that keep up. It changes for the sake of a better one only when nothing is behind.
  [[nodiscard]] std::string choose(std::span<const Candidate> standbys, Instant at);
  void appoint(std::string name, Instant at);
  void observe(const Reading& reading, Instant at);
  // It refused, or does not answer.
  void fail(const std::string& name, Instant at);

  // Empty while nobody holds the duty.
  [[nodiscard]] const std::string& holder() const { return holder_; }

 private:
  const std::string primary_;
  const Duration interval_;
  std::string holder_;
  std::deque<std::string> failed_;
  Instant forgiven_at_;
  Backoff grudges_{10s, 10min};
  Backoff patiences_{3s, 1min};  // It grows, so that a slow repository is not left with nothing finished.
  Duration patience_ = patiences_.next();
  std::optional<Duration> least_delay_;  // Of this holder.
  Instant well_at_;
  bool behind_ = false;
  bool outage_ = false;  // The primary has failed too, and only a last resort has worked since.
  std::set<std::string> last_resorts_;
  std::optional<Instant> better_since_;
};

}  // namespace tideline
