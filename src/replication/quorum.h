// Turns what standbys say into the saved position (I9) and confirmed leadership (I11). Internal to
// this folder. Thread-safe, and does no I/O.
#pragma once

#include <map>
#include <mutex>

#include "replication/mark_timing.h"
#include "replication/sender.h"
#include "replication/stream_messages.h"
#include "runtime/sync.h"

namespace tideline {

class Quorum {
 public:
  explicit Quorum(Log& log);

  // With `saving_alone`, the local flush alone saves; see LogSender::count_only_self().
  void count(std::vector<std::string> members, std::function<void(Lsn)> saving_alone);
  void allow_late_marks(bool allowed) { late_marks_allowed_ = allowed; }
  // Whether a standby should let its marks wait. One that commits wait for does as this node's log does.
  [[nodiscard]] bool marks_late(bool awaited) const { return awaited ? marks_late_ : late_marks_allowed_; }
  void rule_out(std::vector<std::string> streams);
  // Whether a commit or a promotion may be waiting for this standby.
  [[nodiscard]] bool awaits(const std::string& seat) const;
  void close();
  [[nodiscard]] bool closed() const { return confirmed_.closed(); }

  // From now on no other process counts under that name. Gives the end of its lineage. A process that comes
  // back after another had its place gets a new incarnation there.
  [[nodiscard]] Lineage admit(const std::string& name, Incarnation process);
  // A standby's newest stream displaces its older ones, whose word no longer counts. False if that has
  // happened to this one, or `incarnation` no longer ends the lineage.
  [[nodiscard]] bool join(const std::string& name, Incarnation incarnation, std::uint64_t stream_id,
                          const stream::Ack& first);
  // False once a newer stream has joined under that name.
  [[nodiscard]] bool hear(const std::string& name, std::uint64_t stream_id, const stream::Ack& ack,
                          Lsn marked);
  void hear_room(const std::string& name, std::uint64_t stream_id, LogRoom room);
  void leave(const std::string& name, std::uint64_t stream_id);
  void on_local_flush();

  [[nodiscard]] bool wait_for_flush(const std::vector<std::string>& members, Lsn position, Instant deadline,
                                    const std::stop_token& stop);
  [[nodiscard]] std::vector<StandbyProgress> standbys() const;

  // Leadership is confirmed for a ticket once a counted member answers a probe of at least its number.
  [[nodiscard]] std::uint64_t take_ticket() { return ++newest_ticket_; }
  [[nodiscard]] std::uint64_t newest_ticket() const { return newest_ticket_.load(); }
  // Whether this stream's word confirms leadership.
  [[nodiscard]] bool counts(const std::string& name, std::uint64_t stream_id) const;
  // Takes an answer that came apart from any acknowledgement. False if it does not count.
  [[nodiscard]] bool hear_echo(const std::string& name, std::uint64_t stream_id, std::uint64_t probe);
  [[nodiscard]] bool confirmed(std::uint64_t ticket) const {
    return only_self_ || confirmed_.get() >= Lsn(ticket);
  }
  [[nodiscard]] Result<> await_confirmation(std::uint64_t ticket, Instant deadline,
                                            const std::stop_token& stop);

 private:
  struct Standby {
    StandbyProgress progress;
    std::uint64_t stream_id = 0;
    std::string seat;
    Lsn marked;
  };

  struct Admissions {
    Incarnation process{};  // The last one's own.
    Lineage lineage;
  };

  void record(Standby& standby, const stream::Ack& ack, Lsn marked);
  [[nodiscard]] Lsn flushed_on_three();
  [[nodiscard]] Lsn best_mark(const std::vector<std::string>& members) const;
  [[nodiscard]] bool is_counted(const std::string& name, std::uint64_t stream_id) const;
  void raise_saved();
  void limit_log();

  Log& log_;
  const Lsn timeline_start_;
  std::atomic<std::uint64_t> newest_ticket_ = 0;
  std::atomic<bool> only_self_ = false;
  std::atomic<bool> late_marks_allowed_ = false;
  std::atomic<bool> marks_late_ = false;
  Watermark confirmed_;  // Counts tickets, not bytes. Closed with the quorum.

  mutable Mutex mutex_;  // Guards all below, and is held while saved or confirmed_ rises.
  CondVar heard_;
  std::map<std::string, Standby> standbys_;
  std::map<std::string, Admissions> admissions_;
  std::vector<std::string> counted_;
  std::function<void(Lsn)> saving_alone_;
  std::vector<std::string> ruled_out_;
  MarkTiming mark_timing_;
};

}  // namespace tideline
