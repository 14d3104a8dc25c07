#include "repo/archive/archive_index.h"

#include <algorithm>
#include <limits>
#include <ranges>
#include <set>

#include "base/error_cause.h"
#include "repo/archive/pulse.h"
#include "repo/store/names.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kRememberedBatches = 16;
constexpr std::size_t kListingsAtOnce = 32;
constexpr int kChunksNearby = 10'000;

constexpr std::string_view kClaimPrefix = "claim-";

// A rollback uses positions again, so a cut says nothing about timelines that began after it was made.
struct ExpiryCut {
  Lsn before;
  std::uint64_t timeline;

  [[nodiscard]] std::string key() const {
    return fmt::format("{}/{}", kLogFolder, numbered_name<2>({before.offset(), timeline}));
  }
  [[nodiscard]] Lsn place_on(const History& history) const {
    const auto later = std::ranges::find_if(
        history.entries(), [&](const History::Entry& entry) { return entry.timeline.number > timeline; });
    return later == history.entries().end() ? before : std::min(before, later->start);
  }
};

std::string bare_cut_key(Lsn before) {
  return fmt::format("{}/{}", kLogFolder, numbered_name<1>({before.offset()}));
}

struct LogFolder {
  std::vector<StreamName> streams;  // Newest first.
  std::uint64_t claims = 0;
  std::vector<ExpiryCut> cuts;
  std::vector<Lsn> bare_cuts;
};

Result<LogFolder> list_log(Repository& repository, const std::stop_token& stop) {
  const Listing listing = TRY(repository.list(kLogFolder, stop));
  LogFolder found;
  for (const std::string& name : std::views::reverse(listing.folders)) {
    if (const auto stream = StreamName::parse(name)) found.streams.push_back(*stream);
  }
  for (const auto& [name, bytes] : listing.objects) {
    const auto claim =
        name.starts_with(kClaimPrefix) ? numbers_in<1>(name.substr(kClaimPrefix.size())) : std::nullopt;
    if (claim) found.claims = claim->front();
    if (const auto cut = numbers_in<2>(name)) found.cuts.push_back({Lsn(cut->front()), cut->back()});
    if (const auto cut = numbers_in<1>(name)) found.bare_cuts.emplace_back(cut->front());
  }
  return found;
}

std::string claim_key(std::uint64_t number) {
  return fmt::format("{}/{}{}", kLogFolder, kClaimPrefix, numbered_name<1>({number}));
}

Result<Claim> load_claim(Repository& repository, std::uint64_t number, const std::stop_token& stop) {
  const Bytes bytes = TRY(repository.get(claim_key(number), stop));
  Decoder in(bytes);
  Claim claim{TRY(History::decode(in.get_sized()))};
  while (in.ok() && !in.finished()) claim.dismissed.push_back(in.get<Timeline>());
  if (in.ok()) return claim;
  return fail(ErrorCode::kCorrupt, "{} is damaged: it is malformed", claim_key(number));
}

Result<> require_one_timeline(const std::vector<StreamName>& streams) {
  const auto other = std::ranges::adjacent_find(streams, std::not_equal_to(), &StreamName::timeline);
  if (other == streams.end()) return {};
  return fail(ErrorCode::kInvalid, "two histories have that timeline; choose {} or {}",
              name_of(other[0].timeline), name_of(other[1].timeline));
}

Result<History> load_history(Repository& repository, const StreamName& stream, const std::stop_token& stop) {
  auto history = History::decode(TRY(repository.get(stream.history_key(), stop)));
  if (history && history->newest() == stream.timeline) return history;
  return fail(ErrorCode::kCorrupt, "{} is damaged: it is not that timeline's history", stream.history_key());
}

// A bucket may go on listing a folder whose objects it only hides.
Result<bool> has_chunks(Repository& repository, const StreamName& stream, const std::stop_token& stop) {
  for (const std::string& batch : TRY(repository.list(stream.folder(), stop)).folders) {
    if (!TRY(repository.list(stream.folder() + '/' + batch, stop)).objects.empty()) return true;
  }
  return false;
}

// A second repository gets older log in the streams of whichever timeline fills it. Empty if none has it.
Result<History> history_within_later(Repository& repository, const std::vector<StreamName>& streams,
                                     const std::function<bool(Timeline)>& is_named,
                                     const std::stop_token& stop) {
  History found;
  for (Timeline last; const StreamName& stream : streams) {
    if (stream.timeline == last) continue;
    const Result<History> later = load_history(repository, stream, stop);
    if (!later && is_about_contents(later.error())) continue;
    if (!later) return fail(later.error());
    last = stream.timeline;
    for (const auto& [timeline, start] : later->entries()) {
      if (!is_named(timeline)) continue;
      if (!found.entries().empty()) TRY(require_one_timeline({{found.newest()}, {timeline}}));
      found = history_of(timeline, *later);
    }
  }
  return found;
}

}  // namespace

History history_of(Timeline timeline, const History& history) {
  History then;
  for (const auto& [each, start] : history.entries()) {
    then = then.branch(each, start);
    if (each == timeline) return then;
  }
  return {};
}

bool Claim::allows(const History& other) const {
  return (history.entries().empty() || descends(other, history.newest())) &&
         std::ranges::none_of(dismissed, [&](Timeline rival) { return descends(other, rival); });
}

std::string Gap::describe() const {
  // The whole name is known only of an object that is there.
  const bool is_there = ChunkName::parse(object.substr(object.rfind('/') + 1)).has_value();
  return fmt::format("the archive has a gap from {} to {}: {} {}", from, to, object,
                     cold       ? kInColdStorage
                     : is_there ? "is damaged"
                                : "is missing");
}

Result<ArchiveIndex> ArchiveIndex::open(Repository& repository, History history,
                                        const std::stop_token& stop) {
  return over(TRY(list_log(repository, stop)).streams, repository, std::move(history), stop);
}

Result<ArchiveIndex> ArchiveIndex::over(const std::vector<StreamName>& streams, Repository& repository,
                                        History history, const std::stop_token& stop) {
  ArchiveIndex index(repository, std::move(history), stop);
  for (const StreamName& name : streams) {
    Lsn usable_end = TRY(index.usable_end_of(name));
    for (const Stream& later : index.streams_) {
      if (later.name.same_writer(name)) usable_end = std::min(usable_end, later.name.first);
    }
    index.streams_.push_back({name, usable_end});
  }
  return index;
}

Result<ArchiveIndex> ArchiveIndex::open_timeline(Repository& repository, std::uint64_t number,
                                                 const std::stop_token& stop,
                                                 std::optional<std::uint32_t> id_prefix) {
  const LogFolder folder = TRY(list_log(repository, stop));
  std::vector<StreamName> candidates = folder.streams;
  const auto is_named = [&](Timeline timeline) {
    return timeline.number == number && (!id_prefix || id_prefix_of(timeline) == *id_prefix);
  };
  Claim claim;
  if (number != 0) {
    std::erase_if(candidates, [&](const StreamName& stream) { return !is_named(stream.timeline); });
    TRY(require_one_timeline(candidates));
  } else if (folder.claims != 0) {
    claim = TRY(load_claim(repository, folder.claims, stop));
  }
  std::optional<History> chosen;
  for (const StreamName& stream : candidates) {
    if (stream.timeline < claim.history.newest()) break;
    auto history = load_history(repository, stream, stop);
    // A crash can leave a bare folder. But chunks without their history must not make an older
    // timeline pass for the newest.
    if (!history && history.error().code == ErrorCode::kNotFound) {
      if (!TRY(has_chunks(repository, stream, stop))) continue;
      history = load_history(repository, stream, stop);
    }
    chosen = TRY(std::move(history));
    if (claim.allows(*chosen)) break;
    chosen.reset();
  }
  // A rollback claims its timeline before any of that is archived.
  if (!chosen && number != 0 && folder.claims != 0) {
    const History claimed = TRY(load_claim(repository, folder.claims, stop)).history;
    if (is_named(claimed.newest())) chosen = claimed;
  }
  if (!chosen && number != 0) chosen = TRY(history_within_later(repository, folder.streams, is_named, stop));
  if (number != 0 && chosen->entries().empty())
    return fail(ErrorCode::kNotFound, "the archive has no timeline {}", number);
  ArchiveIndex index = TRY(over(folder.streams, repository, chosen.value_or(claim.history), stop));
  index.claim_ = std::move(claim);
  return index;
}

Result<> ArchiveIndex::record_claim(Repository& repository, const Claim& claim, const std::stop_token& stop) {
  const std::uint64_t claims = TRY(list_log(repository, stop)).claims;
  Bytes bytes;
  Encoder(bytes).put_sized(claim.history.encode());
  for (const Timeline timeline : claim.dismissed) Encoder(bytes).put(timeline);
  return repository.put(claim_key(claims + 1), bytes, stop);
}

ArchiveIndex ArchiveIndex::copy_for_another_thread() const {
  ArchiveIndex copy(*repository_, history_, stop_);
  copy.streams_ = streams_;
  copy.damaged_ = damaged_;
  return copy;
}

Result<Lsn> ArchiveIndex::usable_end_of(const StreamName& name) {
  const auto& entries = history_.entries();
  auto entry = std::ranges::find(entries, name.timeline, &History::Entry::timeline);
  if (entry != entries.end()) return ++entry == entries.end() ? Lsn::max() : entry->start;
  const auto theirs = load_history(*repository_, name, stop_);
  if (theirs) return theirs->fork_from(history_);
  // Doing without this stream can only show as a gap.
  const ErrorCode code = theirs.error().code;
  if (code == ErrorCode::kNotFound || code == ErrorCode::kCorrupt) return Lsn();
  return fail(theirs.error());
}

Result<const std::vector<Lsn>*> ArchiveIndex::batches_of(Stream& stream) {
  if (stream.batches) return &*stream.batches;
  const Listing listing = TRY(repository_->list(stream.name.folder(), stop_));
  for (const auto& object : listing.objects) {
    stream.marked_end = StreamName::parse_end(object.name).value_or(stream.marked_end);
  }
  std::vector<Lsn>& starts = stream.batches.emplace();
  for (const std::string& name : listing.folders) {
    if (const auto start = numbers_in<1>(name)) starts.emplace_back(start->front());
  }
  return &starts;
}

Result<const std::vector<Chunk>*> ArchiveIndex::chunks(const StreamName& stream, Lsn batch) {
  const std::string folder = stream.batch_folder(batch);
  if (const auto known = listed_.find(folder); known != listed_.end()) return &known->second;
  std::vector<Chunk> found = TRY(list_chunks(*repository_, stream, batch, stop_));
  if (listed_.size() >= kRememberedBatches) listed_.clear();
  return &(listed_[folder] = std::move(found));
}

Result<std::optional<Chunk>> ArchiveIndex::first_past(Stream& stream, Lsn position) {
  if (std::min(stream.usable_end, stream.spent) <= position) return std::nullopt;
  const std::vector<Lsn>& starts = *TRY(batches_of(stream));
  auto batch = std::ranges::upper_bound(starts, position);
  if (batch != starts.begin()) --batch;
  for (; batch != starts.end(); ++batch) {
    const std::vector<Chunk>& listed = *TRY(chunks(stream.name, *batch));
    const auto found = std::ranges::upper_bound(listed, position, {}, &Chunk::end);
    if (found == listed.end()) continue;
    if (found->start >= stream.usable_end) break;
    Chunk chunk = *found;
    chunk.usable_end = std::min(chunk.end, stream.usable_end);
    return chunk;
  }
  stream.spent = position;
  return std::nullopt;
}

Result<std::optional<Chunk>> ArchiveIndex::first_sound_past(Stream& stream, Lsn position, Lsn until) {
  auto chunk = TRY(first_past(stream, position));
  // Days of log can be cold.
  while (chunk && is_damaged(*chunk))
    chunk = chunk->end < until ? TRY(first_past(stream, chunk->end)) : std::nullopt;
  return chunk;
}

Result<std::optional<Chunk>> ArchiveIndex::damaged_at(Lsn position) {
  for (Stream& stream : streams_) {
    if (stream.name.first > position) continue;
    auto chunk = TRY(first_past(stream, position));
    if (chunk && chunk->start <= position && is_damaged(*chunk)) return chunk;
  }
  return std::nullopt;
}

// A damaged chunk was once uploaded whole, so it is a gap and not the end.
Result<Lsn> ArchiveIndex::end() {
  Lsn end = TRY(reach(TRY(confirmed())));
  while (const auto chunk = TRY(damaged_at(end))) end = TRY(reach(chunk->usable_end));
  return end;
}

Result<std::optional<Chunk>> ArchiveIndex::covering(Lsn position) {
  for (Stream& stream : streams_) {
    if (stream.name.first > position) continue;
    auto chunk = TRY(first_sound_past(stream, position, position));
    if (chunk && chunk->start <= position) return chunk;
  }
  return std::nullopt;
}

std::vector<Chunk> ArchiveIndex::listed_beside(const Chunk& chunk) const {
  const auto stream = std::ranges::find_if(
      streams_, [&](const Stream& one) { return chunk.key.starts_with(one.name.folder()); });
  std::vector<Chunk> batch = listed_.at(chunk.key.substr(0, chunk.key.rfind('/')));
  std::erase_if(batch,
                [&](const Chunk& other) { return is_damaged(other) || other.start >= stream->usable_end; });
  for (Chunk& other : batch) other.usable_end = std::min(other.end, stream->usable_end);
  return batch;
}

Result<std::optional<Chunk>> ArchiveIndex::at_or_after(Lsn position, Lsn until) {
  std::optional<Chunk> best = TRY(covering(position));
  if (best) return best;
  for (Stream& stream : std::views::reverse(streams_)) {
    if (best && stream.name.first >= best->start) continue;
    auto chunk = TRY(first_sound_past(stream, position, until));
    if (chunk && (!best || chunk->start < best->start)) best = std::move(chunk);
  }
  return best;
}

Result<Lsn> ArchiveIndex::confirmed() {
  Lsn highest;
  for (Stream& stream : streams_) {
    if (stream.usable_end <= highest) continue;
    const std::vector<Lsn>& starts = *TRY(batches_of(stream));
    highest = std::max(highest, std::min(stream.marked_end, stream.usable_end));
    for (const Lsn batch : std::views::reverse(starts)) {
      const std::vector<Chunk>& listed = *TRY(chunks(stream.name, batch));
      if (listed.empty()) continue;
      highest = std::max(highest, std::min(listed.back().confirmed, stream.usable_end));
      break;
    }
  }
  return highest;
}

// Expiry cut at the edge of a chunk that it kept.
Result<std::uint64_t> ArchiveIndex::timeline_of_cut(Lsn cut) {
  for (const Stream& stream : streams_) {
    if (stream.name.first > cut) continue;
    if (stream.name.first == cut) return stream.name.timeline.number;
    Stream whole{stream.name, Lsn::max()};
    const auto chunk = TRY(first_past(whole, Lsn(cut.offset() - 1)));
    if (chunk && chunk->end == cut) return stream.name.timeline.number;
  }
  return std::numeric_limits<std::uint64_t>::max();
}

Result<Lsn> ArchiveIndex::expired_before() {
  const LogFolder folder = TRY(list_log(*repository_, stop_));
  Lsn highest;
  for (const ExpiryCut& cut : folder.cuts) highest = std::max(highest, cut.place_on(history_));
  for (const Lsn cut : folder.bare_cuts) {
    if (cut > highest && std::ranges::count(folder.cuts, cut, &ExpiryCut::before) == 0)
      highest = std::max(highest, ExpiryCut{cut, TRY(timeline_of_cut(cut))}.place_on(history_));
  }
  return highest;
}

Result<> ArchiveIndex::record_expiry(Lsn before) {
  if (before <= TRY(expired_before())) return {};
  const ExpiryCut made{before, history_.newest().number};
  const LogFolder folder = TRY(list_log(*repository_, stop_));
  TRY(repository_->put(made.key(), {}, stop_));
  std::vector<std::string> outdated;
  for (const Lsn cut : folder.bare_cuts) {
    if (cut < before) outdated.push_back(bare_cut_key(cut));
  }
  for (const ExpiryCut& cut : folder.cuts) {
    if (cut.before < before && cut.timeline <= made.timeline) outdated.push_back(cut.key());
  }
  TRY(repository_->tidy(outdated, stop_));
  return {};
}

Result<Lsn> ArchiveIndex::reach(Lsn from, Lsn until) {
  while (from < until) {
    auto chunk = TRY(covering(from));
    if (!chunk && (until != Lsn::max() || TRY(at_or_after(from)))) {
      // A listing taken during uploads may show a later chunk and miss an earlier one. Look once more.
      listed_.clear();
      for (Stream& stream : streams_) stream = {stream.name, stream.usable_end};
      chunk = TRY(covering(from));
    }
    if (!chunk) break;
    from = chunk->usable_end;
  }
  return from;
}

Result<> ArchiveIndex::require(Lsn from, Lsn to) {
  const Lsn reached = TRY(reach(from, to));
  if (reached >= to) return {};
  const auto next = TRY(at_or_after(reached));
  const Gap gap = TRY(gap_between(reached, next ? next->start : to));
  return fail(ErrorCode::kCorrupt, gap.cold ? ErrorCause::kColdStorage : ErrorCause::kArchiveGap, "{}",
              gap.describe());
}

Result<bool> ArchiveIndex::require_quickly(Lsn from, Lsn to, std::size_t most_batches) {
  std::vector<Lsn> starts = TRY(batch_starts(from, to));
  const std::size_t checked = std::min(starts.size(), most_batches);
  const std::size_t skipped = starts.size() - checked;
  starts.push_back(to);
  std::vector<Result<>> outcomes(checked);
  (void)parallel_for("archive-list", kListingsAtOnce, checked, [&](std::size_t index) {
    const std::size_t batch = index < checked / 2 ? index : index + skipped;
    return outcomes[index] = copy_for_another_thread().require(starts[batch], starts[batch + 1]);
  });
  for (const Result<>& outcome : outcomes) TRY(outcome);
  return skipped == 0;
}

Result<std::vector<Lsn>> ArchiveIndex::batch_starts(Lsn from, Lsn to) {
  TRY(parallel_for("archive-list", kListingsAtOnce, streams_.size(), [&](std::size_t index) -> Result<> {
    Stream& stream = streams_[index];
    if (stream.name.first < to && stream.usable_end > from) TRY(batches_of(stream));
    return {};
  }));
  std::set<Lsn> starts = {from};
  for (const Stream& stream : streams_) {
    for (const Lsn batch : stream.batches.value_or(std::vector<Lsn>())) {
      if (batch > from && batch < std::min(to, stream.usable_end)) starts.insert(batch);
    }
  }
  return std::vector(starts.begin(), starts.end());
}

Result<WallTime> ArchiveIndex::time_before(Lsn position) {
  for (int seen = 0; seen < kChunksNearby && position > Lsn(); ++seen) {
    const auto chunk = TRY(covering(Lsn(position.offset() - 1)));
    if (!chunk) break;
    if (chunk->latest != WallTime()) return chunk->latest;
    position = chunk->start;
  }
  return WallTime();
}

Result<std::optional<Chunk>> ArchiveIndex::timed_chunk_by(Lsn position) {
  Lsn before = position;
  for (int seen = 0; seen < kChunksNearby && before > Lsn(); ++seen) {
    auto chunk = TRY(covering(Lsn(before.offset() - 1)));
    if (!chunk || (chunk->latest != WallTime() && chunk->usable_end <= position)) return chunk;
    before = chunk->start;
  }
  return std::nullopt;
}

Lsn ArchiveIndex::indexed_from() const {
  Lsn from;
  for (const Stream& stream : streams_) {
    if (!stream.name.indexed() && stream.name.first < stream.usable_end)
      from = std::max(from, stream.usable_end);
  }
  return from;
}

Result<std::vector<Gap>> ArchiveIndex::gaps(Lsn from, Lsn to) {
  std::vector<Gap> found;
  while (from < to) {
    const auto next = TRY(at_or_after(from, to));
    const Lsn resumes = next ? std::min(next->start, to) : to;
    if (resumes > from) found.push_back(TRY(gap_between(from, resumes)));
    from = next ? next->usable_end : to;
  }
  return found;
}

Result<Gap> ArchiveIndex::gap_between(Lsn from, Lsn to) {
  if (const auto chunk = TRY(damaged_at(from))) return Gap{from, to, chunk->key, chunk->cold};
  const auto writer = std::ranges::find_if(
      streams_, [&](const Stream& stream) { return stream.name.first <= from && from < stream.usable_end; });
  if (writer == streams_.end()) return Gap{from, to, "an object"};
  const std::vector<Lsn>& starts = *TRY(batches_of(*writer));
  const auto batch = std::ranges::upper_bound(starts, from);
  const std::string folder =
      writer->name.batch_folder(batch == starts.begin() ? writer->name.first : batch[-1]);
  return Gap{from, to, fmt::format("{}/{:016x}-*", folder, from.offset())};
}

}  // namespace tideline::repo
