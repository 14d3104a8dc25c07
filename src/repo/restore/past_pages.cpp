#include "repo/restore/past_pages.h"

#include "repo/backup/backup_pages.h"
#include "repo/restore/logged_values.h"
#include "repo/runs/run_cover.h"
#include "runtime/task_local.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kRequestsAtOnce = 16;

// A page on its way. It is its backup copy, or the value that its change points to, with that change on top.
struct Draft {
  PageId id;
  char* page;
  std::optional<PageChange> change;
  bool put_off = false;

  [[nodiscard]] bool needs_backup() const { return !change || !change->edit.clears; }
  [[nodiscard]] std::optional<LoggedValue> value() const {
    return change && change->value ? std::optional(LoggedValue::of(id, *change->value)) : std::nullopt;
  }
  [[nodiscard]] bool is_value_alone() const {
    return change && change->value && change->value->end == change->position;
  }
};
using Drafts = std::vector<Draft>;

Drafts drafts_of(std::span<const PageId> pages, char* memory) {
  Drafts drafts;
  drafts.reserve(pages.size());
  for (const PageId id : pages) drafts.push_back({id, memory + drafts.size() * kPageBytes});
  return drafts;
}

// In memory that this task uses again for its next ones.
Drafts drafts_of(std::span<const PageId> pages) {
  struct Memory : Blob {};
  Blob& memory = task_local<Memory>();
  memory.reserve(pages.size() * kPageBytes);
  return drafts_of(pages, memory.data());
}

Draft& draft_of(Drafts& drafts, PageId id) { return *std::ranges::lower_bound(drafts, id, {}, &Draft::id); }

Result<> finish(const Draft& draft) {
  if (draft.change && draft.change->position > page_position(draft.page)) {
    Edit edit = draft.change->edit;
    edit.clears = edit.clears && !draft.change->value;
    (void)overwrite_body(draft.page, edit);  // A malformed one shows in the checksum.
    stamp_page(draft.page, edit, draft.change->position);
  }
  if (compute_body_crc(draft.page) != stated_body_crc(draft.page))
    return fail(ErrorCode::kCorrupt, "page {} of the backup does not fit the log", number_of(draft.id));
  seal_page(draft.id, draft.page);
  return {};
}

// What the runs did to some slices. Fetching that slice by slice would take a request for each in every run.
struct ZoneChanges {
  Bytes list;
  std::vector<std::size_t> slice_starts;

  ZoneChanges(Bytes changes, PageRange zone, std::uint64_t slice_pages) : list(std::move(changes)) {
    Decoder in(list);
    for (std::size_t at = 0; const auto change = PageChange::decode(in); at = list.size() - in.rest().size())
      slice_starts.resize((number_of(change->edit.page) - number_of(zone.first)) / slice_pages + 1, at);
    slice_starts.resize(zone.count / slice_pages + 1, list.size());
  }
  [[nodiscard]] std::size_t memory_bytes() const { return list.size(); }
};

class FetchedPages final : public PastPages {
 public:
  FetchedPages(std::shared_ptr<Repository> repository, PastMoment moment, const PastOptions& options,
               const std::stop_token& stop)
      : repository_(std::move(repository)),
        moment_(std::move(moment)),
        memory_bytes_(options.memory_bytes),
        backup_(*repository_, stop),
        cover_(archive_, cache_, {moment_.replay_start, moment_.target}, options.scratch, memory_bytes_ / 4) {
  }

  Result<> survey(const std::stop_token& stop) {
    TRY(parallel_for("past-pages", 2, 2, [&](std::size_t job) -> Result<> {
      if (job == 0) return cover_.open(stop);
      for (const std::string& id : moment_.backups) TRY(backup_.add(id));
      return {};
    }));
    page_count_ = std::max(backed_up_pages(), page_count_of(cover_.runs()));
    return {};
  }

  std::uint64_t page_count() const override { return page_count_; }
  std::uint64_t backed_up_pages() const override { return backup_.page_count(); }

  Result<> read(std::span<const PageId> pages, ByteSpan into, const std::stop_token& stop) override {
    Drafts drafts = drafts_of(pages, into.data());
    std::vector<PageRange> ranges;
    for (const PageId id : pages) {
      if (ranges.empty() || ranges.back().first + ranges.back().count != id) ranges.push_back({id, 0});
      ++ranges.back().count;
    }
    // Side by side, since a round trip costs more than the backup's copy of a page that has since been
    // cleared.
    Bytes list;
    TRY(parallel_for("past-pages", 2, 2, [&](std::size_t job) -> Result<> {
      if (job == 0) return read_backup(drafts, false, stop);
      list = TRY(cover_.changes(ranges, stop));
      return {};
    }));
    attach(list, drafts);
    return complete(drafts, stop);
  }

  Result<> fill(const Fill& fill, const std::stop_token& stop) override {
    const std::uint64_t slice_pages = backup_.slice_pages();
    const std::uint64_t slices = (page_count_ + slice_pages - 1) / slice_pages;
    Zones zones{zones_of(cover_.runs(), page_count_, memory_bytes_ / 16, slice_pages),
                FetchCache(memory_bytes_ / 4)};
    PutOff put_off{std::vector<std::vector<bool>>(slices)};
    TRY(parallel_for("fill", fill.threads, slices, [&](std::size_t slice) {
      return fill_trees(PageId{slice * slice_pages}, zones, fill, put_off, stop);
    }));
    if (fill.on_trees_done) TRY(fill.on_trees_done());
    TRY(parallel_for("fill", fill.threads, slices, [&](std::size_t slice) {
      return fill_from_backup(PageId{slice * slice_pages}, put_off.in_backup[slice], fill, stop);
    }));
    const auto fill_batch = [&](const LoggedValues::Batch& batch) {
      return fill_from_log(batch, fill, stop);
    };
    return values_.in_batches(std::move(put_off.in_log), fill.threads, fill_batch, stop);
  }

 private:
  struct Zones {
    std::vector<PageRange> ranges;
    FetchCache changes;
  };
  // The values that the first pass of a fill has met.
  struct PutOff {
    std::vector<std::vector<bool>> in_backup;  // By slice, and then by place.
    std::vector<LoggedValue> in_log;
    Mutex mutex;  // For adding to the last.
  };

  void attach(ByteView list, Drafts& drafts) const {
    Decoder in(list);
    for (auto draft = drafts.begin(); auto change = PageChange::decode(in);) {
      while (draft != drafts.end() && draft->id < change->edit.page) ++draft;
      if (draft == drafts.end()) return;
      // A run may begin before the backup, which then has that part, and whose log may be gone.
      if (draft->id != change->edit.page || change->position <= moment_.replay_start) continue;
      if (change->value && change->value->end <= moment_.replay_start) {
        change->value.reset();
        change->edit.clears = false;
      }
      draft->change = change;
    }
  }

  Result<> read_backup(Drafts& drafts, bool puts_values_off, const std::stop_token& stop) {
    std::vector<std::vector<PageId>> by_slice;
    const auto slice_of = [&](PageId id) { return number_of(id) / backup_.slice_pages(); };
    for (const Draft& draft : drafts) {
      store(draft.page, Lsn());
      if (!draft.needs_backup()) continue;
      if (by_slice.empty() || slice_of(by_slice.back().back()) != slice_of(draft.id)) by_slice.emplace_back();
      by_slice.back().push_back(draft.id);
    }
    const BackupPages::Choice choice{.skips_value =
                                         [&](PageId id) {
                                           Draft& draft = draft_of(drafts, id);
                                           return draft.put_off = puts_values_off && !draft.change;
                                         },
                                     .place_of = [&](PageId id) { return draft_of(drafts, id).page; }};
    return parallel_for("past-pages", kRequestsAtOnce, by_slice.size(),
                        [&](std::size_t i) { return backup_.read_some(by_slice[i], choice, cache_, stop); });
  }

  Result<> complete(Drafts& drafts, const std::stop_token& stop) const {
    std::vector<LoggedValue> values;
    for (const Draft& draft : drafts) {
      if (const auto value = draft.value()) values.push_back(*value);
    }
    const auto read_batch = [&](const LoggedValues::Batch& batch) {
      return read_values(batch, drafts, stop);
    };
    TRY(values_.in_batches(std::move(values), kRequestsAtOnce, read_batch, stop));
    for (const Draft& draft : drafts) {
      // The backup's copy has been checked, and keeps its seal.
      if (draft.value() || (draft.change && draft.change->position > page_position(draft.page)))
        TRY(finish(draft));
    }
    return {};
  }

  Result<> read_values(const LoggedValues::Batch& batch, Drafts& drafts, const std::stop_token& stop) const {
    return values_.read(batch, [&](PageId id) { return draft_of(drafts, id).page; }, stop);
  }

  static Result<> give(const Drafts& drafts, const Fill& fill, const std::stop_token& stop) {
    if (stop.stop_requested()) return fail(ErrorCode::kStopped, "stopped");
    std::vector<PageBuffer> pages;
    pages.reserve(drafts.size());
    for (const Draft& draft : drafts) pages.push_back({draft.id, draft.page});
    return pages.empty() ? Result<>() : fill.take(pages);
  }

  Result<std::shared_ptr<const ZoneChanges>> changes_in(PageRange zone, Zones& zones,
                                                        const std::stop_token& stop) {
    const auto fetch = [&]() -> Result<ZoneChanges> {
      return ZoneChanges(TRY(cover_.changes({&zone, 1}, stop)), zone, backup_.slice_pages());
    };
    return zones.changes.get<ZoneChanges>(std::to_string(number_of(zone.first)), fetch, stop);
  }

  Result<> fill_trees(PageId first, Zones& zones, const Fill& fill, PutOff& put_off,
                      const std::stop_token& stop) {
    const std::uint64_t slice_pages = backup_.slice_pages();
    std::vector<PageId> pages;
    for (PageId id = first; id < std::min(first + slice_pages, PageId{page_count_}); id = id + 1) {
      if (fill.is_wanted(id)) pages.push_back(id);
    }
    if (pages.empty()) return {};
    const auto next_zone = std::ranges::upper_bound(zones.ranges, first, {}, &PageRange::first);
    const std::size_t slice_in_zone = (number_of(first) - number_of(next_zone[-1].first)) / slice_pages;
    const auto changes = TRY(changes_in(next_zone[-1], zones, stop));
    Drafts drafts = drafts_of(pages);
    attach(ByteView(changes->list).substr(changes->slice_starts[slice_in_zone]), drafts);
    TRY(read_backup(drafts, true, stop));

    std::vector<bool>& in_backup = put_off.in_backup[number_of(first) / slice_pages];
    in_backup.resize(slice_pages);
    MutexLock lock(put_off.mutex);
    std::erase_if(drafts, [&](const Draft& draft) {
      in_backup[number_of(draft.id) % slice_pages] = draft.put_off;
      const auto value = draft.is_value_alone() ? draft.value() : std::nullopt;
      if (value) put_off.in_log.push_back(*value);
      return draft.put_off || value;
    });
    lock.unlock();
    TRY(complete(drafts, stop));
    TRY(give(drafts, fill, stop));
    // So that the other threads need not all wait for it.
    if (slice_in_zone == 0 && next_zone != zones.ranges.end() &&
        next_zone[-1].count > fill.threads * slice_pages)
      TRY(changes_in(*next_zone, zones, stop));
    return {};
  }

  Result<> fill_from_backup(PageId first, const std::vector<bool>& places, const Fill& fill,
                            const std::stop_token& stop) {
    std::vector<PageId> pages;
    for (std::size_t place = 0; place < places.size(); ++place) {
      if (places[place] && fill.is_wanted(first + place)) pages.push_back(first + place);
    }
    Drafts drafts = drafts_of(pages);
    TRY(read_backup(drafts, false, stop));
    return give(drafts, fill, stop);
  }

  Result<> fill_from_log(const LoggedValues::Batch& batch, const Fill& fill,
                         const std::stop_token& stop) const {
    std::vector<LoggedValue> wanted;
    std::vector<PageId> pages;
    for (const LoggedValue& value : batch.values) {
      if (!fill.is_wanted(PageId{value.page})) continue;
      wanted.push_back(value);
      pages.push_back(PageId{value.page});
    }
    if (pages.empty()) return {};
    std::ranges::sort(pages);
    Drafts drafts = drafts_of(pages);
    TRY(read_values({batch.chunk, wanted}, drafts, stop));
    for (const Draft& draft : drafts) TRY(finish(draft));
    return give(drafts, fill, stop);
  }

  const std::shared_ptr<Repository> repository_;
  const PastMoment moment_;
  const std::uint64_t memory_bytes_;
  FetchCache cache_{memory_bytes_ / 2};
  ChunkFinder archive_{*repository_, moment_.archive_history};
  const LoggedValues values_{archive_, cache_};
  BackupPages backup_;
  RunCover cover_;
  std::uint64_t page_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<PastPages>> PastPages::open(std::shared_ptr<Repository> repository, PastMoment moment,
                                                   const PastOptions& options, const std::stop_token& stop) {
  auto past = std::make_unique<FetchedPages>(std::move(repository), std::move(moment), options, stop);
  TRY(past->survey(stop));
  return past;
}

}  // namespace tideline::repo
