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

Result<> add_pack(KeptFiles& files, Lsn start, std::span<const Record> records) {
  RecordFile pack{start, records.back().end, files.next_pack_number()};
  const Path unfinished = files.folder() / KeptFiles::kUnfinishedPacks.front();
  PackWriter writer(
      TRY(File::open(unfinished, {.create = true, .urgency = Urgency::kCatchingUp, .direct = true})),
      pack.pack, records.size());
  for (const Record& record : records) TRY(writer.add(record.end, stored_bytes(record)));
  pack.bytes = TRY(writer.finish());
  Bin unused(files.folder());  // It replaces no file.
  return files.install(pack, unfinished, unused);
}

}  // namespace

Result<Bytes> answer_about_kept(KeptLog& kept, ByteView request, const std::stop_token& stop) {
  Decoder in(request);
  const auto wanted = in.get<Wanted>();
  const std::vector<Lsn> ends = ends_in(in.rest());
  if (wanted == Wanted::kEnds && ends.size() == 2) return list_ends(kept, ends[0], ends[1], stop);
  if (wanted == Wanted::kRecords && ends.size() <= kRecordsInAnswer) return read_records(kept, ends);
  return fail(ErrorCode::kInvalid, "a request for kept records is malformed");
}

Result<> fetch_kept(Control& control, const AskAboutKept& ask, const NarrowOffer& narrow,
                    const std::function<Result<>(std::span<const Record>)>& adopt) {
  const ControlState state = control.state();
  KeptFiles& files = control.kept().files();
  TRY(files.begin_keeping());
  // As the collector's, a pack must fit into a small part of the disk's reserve.
  const std::size_t pack_records =
      std::clamp(TRY(disk_space(files.folder())).total_bytes / 64, 256 * kKiB, 64 * kMiB) /
      kMostValueRecordBytes;
  const std::vector<Segments::Extent> gaps = files.gaps_before_log(state.log_start);
  if (gaps.empty()) return {};
  const Lsn until = gaps.back().end;
  for (Lsn asked = gaps.front().start, packed; asked < until;) {
    std::vector<Lsn> ends =
        ends_in(TRY(ask(with_ends(Bytes(bytes_of(Wanted::kEnds)), std::array{asked, until}))));
    if (ends.empty()) break;
    if (ends.front() <= asked || ends.back() > until ||
        std::ranges::adjacent_find(ends, std::greater_equal()) != ends.end())
      return fail(ErrorCode::kUnavailable, "the source's list of kept records is malformed");
    asked = ends.back();
    TRY(narrow(ends));
    for (const Segments::Extent gap : gaps) {
      const std::span within(std::ranges::upper_bound(ends, gap.start),
                             std::ranges::upper_bound(ends, gap.end));
      for (std::size_t first = 0; first < within.size(); first += pack_records) {
        std::vector<Bytes> answers;
        const auto some = within.subspan(first, std::min(pack_records, within.size() - first));
        const std::vector<Record> records = TRY(fetch_records(some, state.history, ask, answers));
        if (records.empty()) continue;
        TRY(adopt(records));
        TRY(add_pack(files, std::max(gap.start, std::exchange(packed, records.back().end)), records));
      }
    }
  }
  return {};
}

}  // namespace tideline
