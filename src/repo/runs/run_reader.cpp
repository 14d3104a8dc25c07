#include "repo/runs/run_reader.h"

namespace tideline::repo {
namespace {

std::uint64_t end_of(const PageRange& range) { return number_of(range.first) + range.count; }

// What one part has of the wanted pages.
struct PartRead {
  std::shared_ptr<const Run> run;
  const Run::Part* part;
  std::span<const PageRange> wanted;

  [[nodiscard]] std::string key() const { return run->name.part_key(part->first_page); }

  // As far as it can tell without a request.
  [[nodiscard]] bool may_find_any(FetchCache& cache) const {
    const auto open = part->held ? part->held : cache.find<OpenPart>(key());
    return !open || !open->frames_with(wanted).empty();
  }

  Result<Bytes> list(FetchCache& cache, const std::stop_token& stop) const {
    const auto fetch = [&]() -> Result<OpenPart> {
      return OpenPart::of(TRY(StoredObject::open(*run->repository, key(), stop, part->directory_bytes)));
    };
    const auto open = part->held ? part->held : TRY(cache.get<OpenPart>(key(), fetch, stop));
    Bytes found;
    std::uint64_t least_page = part->first_page;
    auto next = wanted.begin();
    const auto take = [&](std::size_t, ByteView frames) -> Result<> {
      for (Decoder in(frames); !in.finished();) {
        const char* const start = in.rest().data();
        const std::optional<PageChange> change = PageChange::decode(in);
        const std::uint64_t page = change ? number_of(change->edit.page) : 0;
        if (!change || page < least_page || page > part->last_page ||
            change->position <= run->name.stretch.from || change->position > run->name.stretch.to)
          return open->object.damaged("it holds a malformed change");
        least_page = page + 1;
        while (next != wanted.end() && end_of(*next) <= page) ++next;
        if (next != wanted.end() && number_of(next->first) <= page)
          found.append(start, in.rest().data() - start);
      }
      return {};
    };
    constexpr std::uint64_t kGapBytes = 256 * kKiB;
    TRY(open->object.read(open->frames_with(wanted), kGapBytes, take, stop));
    return found;
  }
};

}  // namespace

Result<Bytes> read_changes(const Runs& runs, std::span<const PageRange> pages, FetchCache& cache,
                           const std::stop_token& stop, std::shared_ptr<const Run>* spoiled,
                           std::size_t requests_at_once) {
  std::vector<PartRead> reads;
  for (const auto& run : runs) {
    auto part = run->parts.begin();
    for (auto first = pages.begin(); first != pages.end(); ++part) {
      part = std::ranges::lower_bound(part, run->parts.end(), number_of(first->first), {},
                                      &Run::Part::last_page);
      if (part == run->parts.end()) break;
      first = std::ranges::upper_bound(first, pages.end(), part->first_page, {}, end_of);
      const auto end =
          std::ranges::upper_bound(first, pages.end(), PageId{part->last_page}, {}, &PageRange::first);
      if (PartRead read{run, &*part, {first, end}}; first != end && read.may_find_any(cache))
        reads.push_back(std::move(read));
    }
  }
  std::vector<Bytes> lists(reads.size());
  std::atomic<const PartRead*> failed = nullptr;
  const Result<> read =
      parallel_for("read-runs", requests_at_once, reads.size(), [&](std::size_t i) -> Result<> {
        Result<Bytes> list = reads[i].list(cache, stop);
        if (!list && is_about_contents(list.error())) failed = &reads[i];
        lists[i] = TRY(std::move(list));
        return {};
      });
  if (failed != nullptr && spoiled != nullptr) *spoiled = failed.load()->run;
  TRY(read);
  return merge_changes(std::move(lists));
}

std::uint64_t bytes_across(const Runs& runs, std::span<const PageRange> pages) {
  if (pages.empty()) return 0;
  std::uint64_t most_in_one = 0;
  for (const PageRange& range : pages) most_in_one += range.count * kPageBytes;
  std::uint64_t marks = 0;
  for (const auto& run : runs) {
    marks += std::ranges::upper_bound(run->marks, end_of(pages.back())) -
             std::ranges::upper_bound(run->marks, number_of(pages.front().first));
  }
  return std::min(marks * Run::kMarkBytes, most_in_one * runs.size());
}

std::vector<std::vector<PageRange>> portions_of(const Runs& runs, std::span<const PageRange> pages,
                                                std::uint64_t bytes) {
  std::vector<std::vector<PageRange>> portions;
  std::vector<std::vector<PageRange>> uncut{{pages.begin(), pages.end()}};  // The lowest last.
  while (!uncut.empty()) {
    std::vector<PageRange> next = std::move(uncut.back());
    uncut.pop_back();
    if (bytes_across(runs, next) <= bytes || (next.size() == 1 && next[0].count == 1)) {
      portions.push_back(std::move(next));
      continue;
    }
    if (const auto [first, count] = next[0]; next.size() == 1)
      next = {{first, count / 2}, {first + count / 2, count - count / 2}};
    const auto middle = next.begin() + std::ssize(next) / 2;
    uncut.emplace_back(middle, next.end());
    uncut.emplace_back(next.begin(), middle);
  }
  return portions;
}

std::uint64_t page_count_of(const Runs& runs) {
  std::uint64_t count = 0;
  for (const auto& run : runs) {
    if (!run->parts.empty()) count = std::max(count, run->parts.back().last_page + std::uint64_t{1});
  }
  return count;
}

std::vector<PageRange> zones_of(const Runs& runs, std::uint64_t page_count, std::uint64_t zone_bytes,
                                std::uint64_t unit) {
  std::vector<std::uint32_t> marks;
  for (const auto& run : runs) marks.insert(marks.end(), run->marks.begin(), run->marks.end());
  std::ranges::sort(marks);
  std::vector<PageRange> zones;
  for (std::uint64_t first = 0; first < page_count; first += zones.back().count) {
    const std::size_t full =
        std::ranges::lower_bound(marks, first) - marks.begin() + zone_bytes / Run::kMarkBytes;
    const std::uint64_t units = full < marks.size() ? (marks[full] - first) / unit : kMaxPageCount;
    zones.push_back({PageId{first}, std::min(std::max<std::uint64_t>(units, 1) * unit, page_count - first)});
  }
  return zones;
}

}  // namespace tideline::repo
