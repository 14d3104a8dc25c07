// Whose log a node may acknowledge, and whether an election may rely on its disk alone (I10).
#pragma once

#include <optional>

#include "log/history.h"
#include "log/incarnation.h"

namespace tideline {

// A node holds all that these incarnations of it have saved on that timeline, and no other of them saves
// more.
struct Inheritance {
  Timeline timeline;
  Lineage lineage;
  bool operator==(const Inheritance&) const = default;
};

// It lives in memory and starts blank, because a restarted node may have an old or an empty disk.
// Not thread-safe, and does no I/O.
class Allegiance {
 public:
  // From a fence, a primary's greeting or etcd. False if a newer timeline, or a rival of the same
  // number, is already promised.
  bool promise(Timeline timeline) {
    if (timeline == promised_) return true;
    if (timeline.number <= promised_.number) return false;
    promised_ = timeline;
    return true;
  }

  // Whatever this node promised before it restarted is no newer than the claim that etcd holds now.
  void read_from_etcd(Timeline claimed) {
    promise(claimed);
    informed_ = true;
  }

  // Whether the node may cut its log to this timeline's history and acknowledge its records.
  [[nodiscard]] bool may_follow(Timeline timeline) const { return informed_ && timeline == promised_; }

  // The node's log is now under the promised timeline's history, and its primary's ends at `log_end`.
  void connected(Lsn log_end, Inheritance offered = {}) {
    trusted_from_ = log_end;
    offered_ = std::move(offered);
  }
  void flushed(Lsn position) {
    if (!trusted_from_ || position < *trusted_from_) return;
    trusted_ = true;
    // A mere candidate admits it as the first of its name, which must not end what the record still needs.
    if (offered_.lineage.size() > 1) inheritance_ = std::exchange(offered_, {});
  }
  // Before the log is cut, after which positions no longer compare.
  void disconnected() { trusted_from_.reset(); }
  void became_primary() { trusted_ = true; }
  // Before a resync.
  void giving_up_log() {
    trusted_ = false;
    trusted_from_.reset();
  }

  [[nodiscard]] Timeline promised() const { return promised_; }
  // Whether the log holds every saved byte that this node ever acknowledged.
  [[nodiscard]] bool trusted() const { return trusted_; }
  // It counts only while the node is trusted.
  [[nodiscard]] const Inheritance& inheritance() const { return inheritance_; }

 private:
  Timeline promised_;
  bool informed_ = false;
  bool trusted_ = false;
  std::optional<Lsn> trusted_from_;
  Inheritance offered_;
  Inheritance inheritance_;
};

}  // namespace tideline
