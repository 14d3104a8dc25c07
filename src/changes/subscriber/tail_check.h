// PostgreSQL may start from an old disk on the same timeline, and write other commits at the same positions.
// So a stream begins at the last commit that is here, which must come again, and no other that is not here.
#pragma once

#include "changes/subscriber/assignment.h"
#include "changes/subscriber/incoming.h"

namespace tideline::changes {

// The evidence may go as the publisher writes more, so this one disables the subscription.
inline constexpr sql::SqlState kPublisherWentBack = "55T01";
inline constexpr std::string_view kCopyAnew = "Drop the subscription, empty its tables, and create it again.";

// A stream under other publications, or another `origin`, has other commits. So it cannot check such a tail.
void set_former_tail_aside(const sql::Subscription& subscription, sql::PublisherPosition& reached);
// Throws kPublisherWentBack. The slot must be free.
void check_former_tails(const Assignment& assignment, const std::map<Lsn, sql::StreamTail>& tails,
                        Lsn slot_position, const std::stop_token& stop);

// Starts the slot's stream at `tail`. That is first begun anew at `position`, unless it can be checked.
void start_stream(PublisherLink& link, const sql::Subscription& subscription, Lsn position,
                  sql::StreamTail& tail);

// For a copy, which is ahead of the stream. Confirms nothing, and leaves the slot free.
[[nodiscard]] sql::StreamTail read_tail(const Assignment& assignment, PublisherLink stream, Lsn from, Lsn to,
                                        const std::stop_token& stop);

// Throws kPublisherWentBack.
class TailCheck {
 public:
  // A slot lies on its log's disk, so the log before `slot_position` is the one that was followed.
  TailCheck(sql::StreamTail tail, Lsn end, Lsn slot_position)
      : tail_(std::move(tail)),
        end_(end),
        checked_(std::max(tail_.start, slot_position)),
        awaits_commit_(tail_.commit_time != 0 && slot_position <= tail_.start) {}

  // Until then a confirmation would destroy the evidence.
  [[nodiscard]] bool is_done() const { return checked_ >= end_; }
  // Whether the transaction is here already.
  [[nodiscard]] bool is_repeated(const incoming::Begin& begin);
  // Every commit before this has been sent.
  void pass(Lsn position);

 private:
  sql::StreamTail tail_;
  Lsn end_;
  Lsn checked_;
  bool awaits_commit_;
};

}  // namespace tideline::changes
