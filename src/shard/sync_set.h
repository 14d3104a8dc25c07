// Which standbys save a primary's writes, and how it changes them without a gap (I9). No I/O.
#pragma once

#include <optional>
#include <span>

#include "shard/record.h"

namespace tideline {

inline constexpr std::size_t kSyncSetSize = 2;

// Where the members that are not barred span zones, only another zone may save the primary's writes. A member
// without a zone may be in any. A newcomer takes neither part.
[[nodiscard]] bool may_be_sync(const ShardRecord& record, std::string_view primary, std::string_view standby);

// Promptness chooses among standbys, and is never a reason to do without one. The gap between the last two
// keeps the set from flapping.
enum class Fitness : std::uint8_t {
  kLost,
  kFar,         // It serves, but its flushes are far behind.
  kLastResort,  // It keeps up, but limps or lacks pages.
  kFitToStay,
  kFitToJoin
};

struct StandbyFitness {
  std::string name;
  Fitness fitness;
  Incarnation incarnation{};
};

// The set to aim for, in two zones if standbys of two are fit. Standbys that are not listed are lost. It is
// empty only if `current` is, or the primary is the only member. A member that has restarted joins anew.
[[nodiscard]] Seats choose_sync_set(const ShardRecord& record, const std::string& primary,
                                    const Seats& current, std::span<const StandbyFitness> standbys);

// No process has this incarnation, so such a seat saves nothing, and in an election it needs the primary.
inline constexpr Incarnation kAbsent{~std::uint64_t{1}};

// The set that lets a lost standby be removed while its partner in the set is lost too. `record` is
// without that standby. Nobody in it need hold all that is saved.
[[nodiscard]] Seats absent_sync_set(const ShardRecord& record, const std::string& primary,
                                    const Seats& current);

// One change at a time:
//
//   steady --aim_for--> aiming --begin_swap--> in doubt --settle--> steady
//
// After each step, count exactly counted(). Call begin_swap() only after that, and once a member of
// the wanted set holds all that is saved.
class SyncSet {
 public:
  explicit SyncSet(Seats recorded) : recorded_(recorded), wanted_(std::move(recorded)) {}

  // The members of both sets: whichever etcd holds, their flushes count under it.
  [[nodiscard]] Seats counted() const;
  // Whether the primary's own flush saves a write.
  [[nodiscard]] bool alone() const { return recorded_.empty() && wanted_.empty(); }

  [[nodiscard]] const Seats& recorded() const { return recorded_; }
  [[nodiscard]] const Seats& wanted() const { return wanted_; }
  [[nodiscard]] bool steady() const { return recorded_ == wanted_; }
  [[nodiscard]] bool in_doubt() const { return in_doubt_; }

  // Ignored in doubt: the swap that was sent may yet take effect.
  void aim_for(Seats wanted) {
    if (!in_doubt_) wanted_ = std::move(wanted);
  }
  void begin_swap() { in_doubt_ = true; }
  // Requires that no swap which was sent can take effect any more.
  void settle(Seats recorded) { *this = SyncSet(std::move(recorded)); }

 private:
  Seats recorded_;
  Seats wanted_;
  bool in_doubt_ = false;
};

}  // namespace tideline
