#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "repo/archive/chunk.h"

namespace tideline::repo {

// Log that no chunk holds.
struct Gap {
  Lsn from;
  Lsn to;
  std::string object;  // The first that is missing, as far as its name can be known.
  bool cold = false;

  [[nodiscard]] std::string describe() const;
  bool operator==(const Gap&) const = default;
};

// See claim.h.
struct Claim {
  History history;
  std::vector<Timeline> dismissed;  // Those of its rivals, which may descend from it.

  [[nodiscard]] bool allows(const History& other) const;
};

// As it was while that timeline was the newest. Empty if it is not part of `history`.
[[nodiscard]] History history_of(Timeline timeline, const History& history);

// Which chunk holds each position of one history. It lists folders only as it needs them and remembers
// few, so neither time nor memory grows with the archive. Open another to see newer chunks. For one thread.
class ArchiveIndex {
 public:
  struct Stream {
    StreamName name;
    Lsn usable_end;                           // Its log is this history's up to here.
    std::optional<std::vector<Lsn>> batches;  // Sorted, once listed.
    Lsn marked_end;                           // Found by the same listing.
    Lsn spent = Lsn::max();                   // No chunk of it ends past here.
  };

  static Result<ArchiveIndex> open(Repository& repository, History history, const std::stop_token& stop);
  // Under the archived history of that timeline. 0 is the newest that the last claim allows, or the empty
  // history if there is none. `id_prefix` tells apart timelines of one number; see name_of(Timeline).
  static Result<ArchiveIndex> open_timeline(Repository& repository, std::uint64_t number,
                                            const std::stop_token& stop,
                                            std::optional<std::uint32_t> id_prefix = {});
  static Result<> record_claim(Repository& repository, const Claim& claim, const std::stop_token& stop);
  // The last, if it was opened on timeline 0. Else empty.
  [[nodiscard]] const Claim& claim() const { return claim_; }

  [[nodiscard]] ArchiveIndex copy_for_another_thread() const;

  [[nodiscard]] const History& history() const { return history_; }
  // Newest first.
  [[nodiscard]] const std::vector<Stream>& streams() const { return streams_; }

  // From now on these objects count as missing, as an empty or a cold one always does.
  void distrust(std::set<std::string> keys) { damaged_ = std::move(keys); }

  // A chunk that holds the byte at `position`.
  [[nodiscard]] Result<std::optional<Chunk>> covering(Lsn position);
  // For one that was just found: the sound chunks of its batch.
  [[nodiscard]] std::vector<Chunk> listed_beside(const Chunk& chunk) const;
  // A chunk that holds it, or else the first past a hole. It may miss one that begins at `until` or later.
  [[nodiscard]] Result<std::optional<Chunk>> at_or_after(Lsn position, Lsn until = Lsn::max());
  // The highest position that a chunk or an end marker confirms.
  [[nodiscard]] Result<Lsn> confirmed();
  // Where the unbroken log from `from` ends, looking no further than `until`.
  [[nodiscard]] Result<Lsn> reach(Lsn from, Lsn until = Lsn::max());
  // Zero for an empty archive. Chunks past it belong to uploads that never finished.
  [[nodiscard]] Result<Lsn> end();
  // kCorrupt, naming the gap, unless all log from `from` to `to` is there.
  [[nodiscard]] Result<> require(Lsn from, Lsn to);
  // The same, with many listings at once. If there are more than `most_batches`, it looks at the first and
  // the last ones, and gives false.
  [[nodiscard]] Result<bool> require_quickly(Lsn from, Lsn to, std::size_t most_batches);
  // In order. All log up to `to` must have been archived before this index was opened.
  [[nodiscard]] Result<std::vector<Gap>> gaps(Lsn from, Lsn to);

  // `from`, and where each later batch before `to` begins.
  [[nodiscard]] Result<std::vector<Lsn>> batch_starts(Lsn from, Lsn to);
  // The latest time in the last chunk before `position` that has one. Zero if there is none nearby.
  [[nodiscard]] Result<WallTime> time_before(Lsn position);
  // The last chunk that has a time and ends by `position`, if there is one nearby.
  [[nodiscard]] Result<std::optional<Chunk>> timed_chunk_by(Lsn position);
  // From here on all streams are indexed.
  [[nodiscard]] Lsn indexed_from() const;

  // Log of this history before here is gone on purpose, if it is gone.
  [[nodiscard]] Result<Lsn> expired_before();
  [[nodiscard]] Result<> record_expiry(Lsn before);

  [[nodiscard]] Result<std::vector<Lsn>> batches(Stream stream) { return *TRY(batches_of(stream)); }

 private:
  ArchiveIndex(Repository& repository, History history, std::stop_token stop)
      : repository_(&repository), history_(std::move(history)), stop_(std::move(stop)) {}

  static Result<ArchiveIndex> over(const std::vector<StreamName>& streams, Repository& repository,
                                   History history, const std::stop_token& stop);
  Result<Lsn> usable_end_of(const StreamName& name);
  Result<const std::vector<Lsn>*> batches_of(Stream& stream);
  // Valid until the next call.
  Result<const std::vector<Chunk>*> chunks(const StreamName& stream, Lsn batch);
  // The first chunk of the stream that ends past `position`.
  Result<std::optional<Chunk>> first_past(Stream& stream, Lsn position);
  Result<std::optional<Chunk>> first_sound_past(Stream& stream, Lsn position, Lsn until);
  Result<std::optional<Chunk>> damaged_at(Lsn position);
  [[nodiscard]] bool is_damaged(const Chunk& chunk) const {
    return chunk.stored_bytes == 0 || chunk.cold || damaged_.contains(chunk.key);
  }
  Result<Gap> gap_between(Lsn from, Lsn to);
  // For a cut of 0.5.0 or earlier, which names none.
  Result<std::uint64_t> timeline_of_cut(Lsn cut);

  Repository* repository_;
  History history_;
  Claim claim_;
  std::stop_token stop_;
  std::vector<Stream> streams_;
  std::set<std::string> damaged_;
  std::map<std::string, std::vector<Chunk>> listed_;  // By batch folder.
};

}  // namespace tideline::repo
