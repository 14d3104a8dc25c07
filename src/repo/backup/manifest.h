// A backup's objects, under backups/<id>/:
//
//   lease-<until>-<began>   While it runs; renewed under a new name. Holds the bytes stored so far, and
//                           one byte more than a lease of 0.3.0.
//   exact                   While an incremental runs that will be Outcome::exact().
//   plan                    Written once, before any page.
//   pages/<slice>-<mark>-<timeline id>   A piece: the pages of one slice of the address space.
//   pieces-<nonce>          The list of pieces.
//   outcome                 The manifest, or why it failed. One name for both, so only one can win.
//   spoiled                 It lacks a change that the shard's pages have. Says which; see spoiled_backups.h.
//   expired                 Expiry means to remove it, and takes the plan first.
#pragma once

#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "log/history.h"
#include "pages/page.h"
#include "repo/store/repository.h"

namespace tideline::repo {

inline constexpr const char* kBackupsFolder = "backups";
inline constexpr std::uint64_t kMaxSlicePages = 8192;
inline constexpr int kRenewalsPerLease = 5;
inline constexpr std::uint64_t kAnyNumber = std::numeric_limits<std::uint64_t>::max();

// A position, and the timeline of the record that ends there.
struct Mark {
  Lsn position;
  Timeline timeline;

  static Mark on(const History& history, Lsn position) {
    return {position, history.timeline_until(position)};
  }
  [[nodiscard]] bool lies_on(const History& history) const {
    return history.timeline_until(position) == timeline;
  }
  bool operator==(const Mark&) const = default;
};

struct BackupPlan {
  WallTime started_at;
  std::string parent;  // Empty for a full backup.
  Lsn since;           // The parent's start: pages that have not changed after it are left out.
  Mark start;
  std::uint64_t page_count = 0;
  std::uint64_t slice_pages = 1;

  [[nodiscard]] std::uint64_t slice_count() const { return (page_count + slice_pages - 1) / slice_pages; }
  [[nodiscard]] Bytes encode() const;
  static Result<BackupPlan> decode(ByteView bytes);
  bool operator==(const BackupPlan&) const = default;
};

// Holds whole pages, then each one's place in the slice as a PagePlace.
struct Piece {
  using PagePlace = std::uint32_t;
  static constexpr std::size_t kBytesPerPage = kPageBytes + sizeof(PagePlace);

  std::uint64_t slice = 0;
  Lsn mark;                       // No page is past it.
  std::uint64_t timeline_id = 0;  // Of the record that ends at the mark.
  std::uint64_t stored_bytes = 0;

  [[nodiscard]] std::string name() const;
  static std::optional<Piece> parse(const Listing::Object& object);
  bool operator==(const Piece&) const = default;
};

struct Outcome {
  WallTime ended_at;
  std::string failure;  // Empty when the backup is complete; then the rest is its manifest.
  BackupPlan plan;
  Mark end;
  std::uint64_t pieces_nonce = 0;
  std::uint64_t stored_bytes = 0;
  std::uint64_t bytes_read = 0;

  [[nodiscard]] bool complete() const { return failure.empty(); }
  // Whether it is known to hold every page that changed since its parent. Incrementals of 0.3.0 and earlier
  // may not. Their nodes refuse a longer manifest, so the upper half of the nonce says it.
  [[nodiscard]] bool exact() const;
  [[nodiscard]] static std::uint64_t new_nonce(bool exact);
  [[nodiscard]] Bytes encode() const;
  static Result<Outcome> decode(ByteView bytes);
  bool operator==(const Outcome&) const = default;
};

[[nodiscard]] Bytes encode_pieces(const std::vector<Piece>& pieces);
[[nodiscard]] Result<std::vector<Piece>> decode_pieces(ByteView bytes, const BackupPlan& plan);

struct LeaseName {
  WallTime until;
  WallTime began;

  [[nodiscard]] bool holds() const;
  [[nodiscard]] std::string to_string() const;
  static std::optional<LeaseName> parse(std::string_view name);
};

// Reads and writes one backup's objects.
class BackupFolder {
 public:
  static constexpr const char* kPlan = "plan";
  static constexpr const char* kOutcome = "outcome";
  static constexpr const char* kExpired = "expired";
  static constexpr const char* kPages = "pages";
  static constexpr const char* kExact = "exact";
  static constexpr const char* kKept = "kept";
  static constexpr const char* kSpoiled = "spoiled";
  static constexpr const char* kCopyOf = "copy-of";  // A copy's plan, from before its first piece.

  struct Contents {
    std::optional<LeaseName> lease;  // The latest.
    bool begun_exact = false;
    bool run_by_two_releases = false;  // Each run leaves its last leases, whose sizes then differ.
    bool has_plan = false;
    bool has_piece_list = false;
    bool has_outcome = false;
    bool kept_by_hand = false;
    bool is_copy = false;
    bool is_spoiled = false;
    bool has_expirys_mark = false;
    // The mark alone is not enough: it also reaches a copy of the repository that is sent no removals.
    bool expired = false;
  };

  BackupFolder(Repository& repository, const std::string& id, std::stop_token stop)
      : repository_(repository), path_(fmt::format("{}/{}", kBackupsFolder, id)), stop_(std::move(stop)) {}

  [[nodiscard]] const std::string& path() const { return path_; }
  [[nodiscard]] std::string key(std::string_view name) const { return fmt::format("{}/{}", path_, name); }
  [[nodiscard]] std::string key(const Piece& piece) const { return key(kPages) + '/' + piece.name(); }
  [[nodiscard]] std::string pieces_key(std::uint64_t nonce) const;

  [[nodiscard]] Result<Contents> contents() const;
  // For a reader that has just taken its lease. A backup that lists as damaged may lack its plan anyway.
  [[nodiscard]] Result<> require_unexpired(bool damaged = false) const;
  // kCorrupt if the backup is marked as spoiled.
  [[nodiscard]] Result<> require_unspoiled() const;
  [[nodiscard]] Result<std::optional<BackupPlan>> plan() const;
  [[nodiscard]] Result<std::optional<Outcome>> outcome() const;
  // The outcome of a backup that must be complete.
  [[nodiscard]] Result<Outcome> manifest() const;
  // Each gives what stands afterwards, which is another's if that came first.
  [[nodiscard]] Result<BackupPlan> propose(const BackupPlan& plan) const;
  [[nodiscard]] Result<Outcome> propose(const Outcome& outcome) const;
  [[nodiscard]] Result<Outcome> propose_failure(std::string why) const;
  // The same, and removes the pieces if the failure stands. It needs no room.
  [[nodiscard]] Result<Outcome> give_up(const std::string& why) const;

  // Other programs may keep files under backups/ too. This goes by the name, for a key in any backup's
  // folder.
  [[nodiscard]] static bool names_own_object(std::string_view key);
  // Those with such names, pieces first. Each name is a whole key.
  [[nodiscard]] Result<std::vector<Listing::Object>> own_objects() const;

  // Sorted by slice.
  [[nodiscard]] Result<std::vector<Piece>> stored_pieces(std::uint64_t slice_count) const;
  [[nodiscard]] Result<std::vector<Piece>> listed_pieces(const Outcome& manifest) const;
  // kCorrupt, naming the first of them that is missing, is cold or has another size.
  [[nodiscard]] Result<> require_stored(const std::vector<Piece>& pieces) const;
  // The manifest, once all the pieces that it lists have been seen, unless it has more than `most_slices`.
  [[nodiscard]] Result<Outcome> whole_manifest(std::uint64_t most_slices = kAnyNumber) const;
  // What only a running backup needs.
  [[nodiscard]] Result<> remove_leases() const;

 private:
  Result<Listing> list_pieces(std::uint64_t slice_count) const;
  Result<> remove_pieces() const;
  template <class T>
  Result<std::optional<T>> read(std::string_view name) const;
  template <class T>
  Result<T> write_once(std::string_view name, const T& value) const;

  Repository& repository_;
  std::string path_;
  std::stop_token stop_;
};

struct BackupLink {
  std::string id;
  BackupPlan plan;
  bool exact = false;
};
// `id` and the backups that it builds on, the full one first. It fails if one of them has lost an object.
[[nodiscard]] Result<std::vector<BackupLink>> whole_chain(Repository& repository, std::string id,
                                                          const std::stop_token& stop,
                                                          std::uint64_t most_slices = kAnyNumber);
// Those of them that a restore reads: all before the first that is not exact. The log stands in for the rest.
[[nodiscard]] Result<std::vector<BackupLink>> trusted_chain(Repository& repository, std::string id,
                                                            const std::stop_token& stop,
                                                            std::uint64_t most_slices = kAnyNumber);

[[nodiscard]] Result<> check_backup_id(std::string_view id);

}  // namespace tideline::repo
