// Looks for lost objects by listing. A week's archive takes 30,000 listings, so each look covers what is
// new and what was lost, and then a bounded share of the rest, from where the last look stopped.
#pragma once

#include <map>
#include <set>

#include "repo/archive/archive_index.h"
#include "repo/restore/pin.h"
#include "repo/restore/verify.h"

namespace tideline::repo {

// What some restore needs, and the repository lacks.
struct Losses {
  std::vector<Gap> gaps;                       // In order, and apart.
  std::map<std::string, std::string> backups;  // What is wrong, by id.

  [[nodiscard]] bool empty() const { return gaps.empty() && backups.empty(); }
  [[nodiscard]] std::vector<std::string> describe() const;
  bool operator==(const Losses&) const = default;
};

// How far the search for losses has got. An object can be lost just after it was seen, so this has an age.
struct Coverage {
  struct Range {
    Lsn from;
    Lsn to;
    bool operator==(const Range&) const = default;
  };

  std::vector<Range> unseen_log = {{Lsn(), Lsn::max()}};  // In order, and apart.
  std::set<std::string> seen_backups;
  WallTime since = wall_now();  // No look that counts is older.

  [[nodiscard]] bool has_seen(Lsn from, Lsn to) const;
  void note_seen(Lsn from, Lsn to);
};

struct Inspection {
  using Range = Coverage::Range;

  Overview overview;
  Losses losses;
  Coverage coverage;
  std::optional<Verification> verification;  // The last.
  std::vector<Finding> findings;
  std::vector<Pin> pins;
  std::set<std::string> cold;  // Backups that outlive the log, and lie in cold storage. That is no loss.
  Lsn log_needed_from = Lsn::max();  // Zero while the archive alone is meant to restore the shard.

  // By the end mark at which a range begins: a time in the log that is not before it. Zero if it has none.
  std::map<Lsn, WallTime> logged_by;

  // The times at which a range of restorable() begins and ends, where they are known.
  [[nodiscard]] std::pair<std::optional<WallTime>, std::optional<WallTime>> times_of(
      const Range& range) const;
  // Why a complete backup would not restore even to its end mark, as far as is known.
  [[nodiscard]] std::optional<std::string> why_broken(const BackupInfo& backup) const;
  // Whether it, or one that it builds on, must be fetched back first.
  [[nodiscard]] bool is_cold(const BackupInfo& backup) const;
  // The positions that no known loss keeps a restore from, in order.
  [[nodiscard]] std::vector<Range> restorable() const;
  // Those of them for which every object has been seen.
  [[nodiscard]] std::vector<Range> seen_restorable() const;
};

// For one thread.
class Inspector {
 public:
  // `known` is what another has found. It stands until this one has looked at the same place.
  explicit Inspector(Losses known = {}, Coverage coverage = {});

  // `archived` is a position that the archive is known to have reached. On average a look spends `listings`
  // on the share. If only its `patience` runs out, it gives what it knows by then. After `enough` it goes on
  // only while something has never been seen.
  [[nodiscard]] Result<Inspection> look(Repository& repository, Lsn archived, std::int64_t listings,
                                        const std::stop_token& stop, Duration patience = Duration::max(),
                                        Duration enough = Duration::max());

 private:
  struct Part {
    Lsn from;
    Lsn to;
    std::string backup;  // Empty for a batch of log.
  };

  Result<> survey(Repository& repository, const std::stop_token& stop);
  void note_needed_log();
  Result<std::vector<Part>> parts_up_to(Lsn end, ArchiveIndex& archive) const;
  Result<> patrol(Repository& repository, Lsn end, Duration enough, const std::stop_token& stop);
  Result<> check_new_backups(Repository& repository, ArchiveIndex& archive, const std::vector<Part>& parts,
                             const std::stop_token& stop);
  Result<> time_ranges(Repository& repository, const std::stop_token& stop);
  Result<> check_log(ArchiveIndex& archive, Lsn from, Lsn to);
  Result<> check_backup(Repository& repository, const std::string& id, const std::stop_token& stop);

  Inspection found_;
  std::vector<Inspection::Range> unneeded_log_;  // Some may lie between pinned log and the rest.
  std::optional<Lsn> last_end_;
  std::optional<Part> last_part_;  // Of the share.
  WallTime round_began_ = wall_now();
  std::int64_t credit_ = 0;
};

}  // namespace tideline::repo
