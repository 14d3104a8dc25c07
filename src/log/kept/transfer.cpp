#include "log/kept/transfer.h"

#include <algorithm>

#include "log/kept/pack.h"
#include "runtime/task.h"

namespace tideline {
namespace {

enum class Wanted : std::uint8_t { kEnds = 1, kRecords = 2 };

constexpr std::size_t kMostEnds = 1 << 21;  // Each answer takes a census.
constexpr std::size_t kRecordsInAnswer = 128;
constexpr std::size_t kThreads = 8;

void keep_lowest(std::vector<Lsn>& ends) {
  std::ranges::sort(ends);
  ends.erase(std::ranges::unique(ends).begin(), ends.end());
  ends.resize(std::min(ends.size(), kMostEnds));
}

Bytes with_ends(Bytes head, std::span<const Lsn> ends) {
  for (Encoder out(head); const Lsn end : ends) out.put(end);
  return head;
}

std::vector<Lsn> ends_in(ByteView bytes) {
  std::vector<Lsn> ends;
  for (Decoder in(bytes); in.rest().size() >= sizeof(Lsn);) ends.push_back(in.get<Lsn>());
  return ends;
}

Result<Bytes> list_ends(KeptLog& kept, Lsn from, Lsn until, const std::stop_token& stop) {
  std::vector<Lsn> lowest;
  const auto take = [&](std::span<const Lsn> ends) {
    std::ranges::copy_if(ends, std::back_inserter(lowest),
                         [&](Lsn end) { return from < end && end <= until; });
    if (lowest.size() < 2 * kMostEnds) return;
    keep_lowest(lowest);
    until = lowest.back();
  };
  TRY(kept.owner().list_needed(take, stop));
  keep_lowest(lowest);
  return with_ends({}, lowest);
}

Result<Bytes> read_records(KeptLog& kept, std::span<const Lsn> ends) {
  std::vector<Bytes> records(ends.size());
  TRY(kept.read(ends, Urgency::kBulk,
                [&](std::size_t index, const Record& record) { records[index] = stored_bytes(record); }));
  Bytes answer;
  for (Encoder out(answer); const Bytes& record : records) out.put_sized(record);
  return answer;
}

// Their views are into `answers`.
Result<std::vector<Record>> fetch_records(std::span<const Lsn> ends, const History& history,
                                          const AskAboutKept& ask, std::vector<Bytes>& answers) {
  answers.resize((ends.size() + kRecordsInAnswer - 1) / kRecordsInAnswer);
  const auto share = [&](std::size_t index) {
    const auto rest = ends.subspan(index * kRecordsInAnswer);
    return rest.first(std::min(rest.size(), kRecordsInAnswer));
  };
  TRY(parallel_for("kept-fetcher", kThreads, answers.size(), [&](std::size_t index) -> Result<> {
    answers[index] = TRY(ask(with_ends(Bytes(bytes_of(Wanted::kRecords)), share(index))));
    return {};
  }));
  std::vector<Record> records;
  for (std::size_t index = 0; index < answers.size(); ++index) {
    Decoder in(answers[index]);
    for (const Lsn end : share(index)) {
      if (const std::optional<Record> record = record_ending_at(in.get_sized(), end, history))
        records.push_back(*record);
    }
  }
  return records;
}

Result<> add_pack(KeptFiles& files, Segments::Extent stretch, std::span<const Record> records) {
  RecordFile pack{stretch.start, stretch.end, files.next_pack_number()};
  const Path unfinished = files.folder() / KeptFiles::kUnfinishedPacks.front();
  PackWriter writer(
      TRY(File::open(unfinished, {.create = true, .urgency = Urgency::kCatchingUp, .direct = true})),
      pack.pack, records.size());
  for (const Record& record : records) TRY(writer.add(record.end, stored_bytes(record)));
  pack.bytes = TRY(writer.finish());
  Bin replaced(files.folder());
  TRY(files.install(pack, unfinished, replaced));
  return replaced.empty(replaced.bytes());
}

std::span<const Lsn> ends_within(std::span<const Lsn> ends, Lsn start, Lsn end) {
  return {std::ranges::upper_bound(ends, start), std::ranges::upper_bound(ends, end)};
}

// Replaces each kept file that is damaged or cut short by a pack of what it has and what it lacks.
class FileMender {
 public:
  FileMender(Control& control, const AskAboutKept& ask, const KeptTaker& taker, std::stop_token stop)
      : kept_(control.kept()),
        history_(control.state().history),
        ask_(ask),
        taker_(taker),
        stop_(std::move(stop)) {}

  Result<> run(std::span<const Lsn> offered) {
    for (const SharedRecordFile& file : kept_.files().list_kept())
      TRY(check({file->start, file->end}, offered));
    if (lacking_.empty()) return {};
    TRY(taker_.list_needed(std::bind_front(&FileMender::note_needed, this)));
    note_needed(offered);
    for (Lacking& file : lacking_) TRY(replace(file));
    return {};
  }

 private:
  struct Lacking {
    Segments::Extent stretch;
    std::vector<Lsn> missing;
    std::vector<Lsn> needed;  // All that may touch it.
  };

  Result<std::vector<Record>> read_own(std::span<const Lsn> ends, std::vector<Bytes>& answers) const {
    if (stop_.stop_requested()) return fail(ErrorCode::kStopped, "the resync was stopped");
    const auto ask_self = [&](ByteView request) { return answer_about_kept(kept_, request, stop_); };
    return fetch_records(ends, history_, ask_self, answers);
  }

  Result<> check(Segments::Extent stretch, std::span<const Lsn> offered) {
    const std::span<const Lsn> wanted = ends_within(offered, stretch.start, stretch.end);
    if (wanted.empty()) return {};
    std::vector<Bytes> answers;
    const std::vector<Record> own = TRY(read_own(wanted, answers));
    std::vector<Lsn> missing;
    std::ranges::copy_if(wanted, std::back_inserter(missing),
                         [&](Lsn end) { return !std::ranges::binary_search(own, end, {}, &Record::end); });
    if (!missing.empty()) lacking_.push_back({.stretch = stretch, .missing = std::move(missing)});
    return taker_.adopts_own && !own.empty() ? taker_.adopt(own) : Result<>();
  }

  void note_needed(std::span<const Lsn> ends) {
    const auto reach = [](const Lacking& file) { return file.stretch.end + kMostValueRecordBytes; };
    for (const Lsn end : ends) {
      for (auto file = std::ranges::upper_bound(lacking_, end, {}, reach);
           file != lacking_.end() && file->stretch.start < end; ++file)
        file->needed.push_back(end);
    }
  }

  Result<> replace(Lacking& file) const {
    std::vector<Bytes> answers;
    const std::vector<Record> fetched = TRY(fetch_records(file.missing, history_, ask_, answers));
    if (fetched.empty()) return {};
    std::ranges::sort(file.needed);
    file.needed.erase(std::ranges::unique(file.needed).begin(), file.needed.end());
    std::vector<Bytes> own_answers;
    std::vector<Record> own = TRY(read_own(file.needed, own_answers));
    std::erase_if(own, [&](const Record& record) { return record.start >= file.stretch.end; });
    std::vector<Record> all;
    std::ranges::set_union(own, fetched, std::back_inserter(all), {}, &Record::end, &Record::end);
    if (all.size() > PackWriter::kMostRecords) return {};
    TRY(taker_.adopt(fetched));
    return add_pack(kept_.files(), file.stretch, all);
  }

  KeptLog& kept_;
  const History history_;
  const AskAboutKept& ask_;
  const KeptTaker& taker_;
  const std::stop_token stop_;
  std::vector<Lacking> lacking_;  // In order.
};

}  // namespace

Result<Bytes> answer_about_kept(KeptLog& kept, ByteView request, const std::stop_token& stop) {
  Decoder in(request);
  const auto wanted = in.get<Wanted>();
  const std::vector<Lsn> ends = ends_in(in.rest());
  if (wanted == Wanted::kEnds && ends.size() == 2) return list_ends(kept, ends[0], ends[1], stop);
  if (wanted == Wanted::kRecords && ends.size() <= kRecordsInAnswer) return read_records(kept, ends);
  return fail(ErrorCode::kInvalid, "a request for kept records is malformed");
}

Result<> fetch_kept(Control& control, const AskAboutKept& ask, const KeptTaker& taker,
                    const std::stop_token& stop) {
  const ControlState state = control.state();
  KeptFiles& files = control.kept().files();
  TRY(files.begin_keeping());
  // As the collector's, a pack must fit into a small part of the disk's reserve.
  const std::size_t pack_records =
      std::clamp(TRY(disk_space(files.folder())).total_bytes / 64, 256 * kKiB, 64 * kMiB) /
      kMostValueRecordBytes;
  const std::lock_guard packing(files.packing_mutex());
  const std::vector<Segments::Extent> gaps = files.gaps_before_log(state.log_start);
  const std::vector<SharedRecordFile> own = files.list_kept();
  const Lsn until = std::max(gaps.empty() ? Lsn() : gaps.back().end, own.empty() ? Lsn() : own.back()->end);
  for (Lsn asked, packed; asked < until;) {
    std::vector<Lsn> ends =
        ends_in(TRY(ask(with_ends(Bytes(bytes_of(Wanted::kEnds)), std::array{asked, until}))));
    if (ends.empty()) break;
    if (ends.front() <= asked || ends.back() > until ||
        std::ranges::adjacent_find(ends, std::greater_equal()) != ends.end())
      return fail(ErrorCode::kUnavailable, "the source's list of kept records is malformed");
    asked = ends.back();
    TRY(taker.narrow(ends));
    TRY(FileMender(control, ask, taker, stop).run(ends));
    for (const Segments::Extent gap : gaps) {
      const std::span<const Lsn> within = ends_within(ends, gap.start, gap.end);
      for (std::size_t first = 0; first < within.size(); first += pack_records) {
        std::vector<Bytes> answers;
        const auto some = within.subspan(first, std::min(pack_records, within.size() - first));
        const std::vector<Record> records = TRY(fetch_records(some, state.history, ask, answers));
        if (records.empty()) continue;
        TRY(taker.adopt(records));
        const Lsn start = std::max(gap.start, std::exchange(packed, records.back().end));
        TRY(add_pack(files, {start, packed}, records));
      }
    }
  }
  return {};
}

}  // namespace tideline
