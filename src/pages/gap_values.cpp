#include "pages/gap_values.h"

#include "log/kept/arrivals.h"
#include "pages/parts.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

class ValueTaker {
 public:
  ValueTaker(PageCache::Parts& parts, PageSource& source, GapPace& pace, std::stop_token stop)
      : parts_(parts), kept_(parts.logged.kept()), source_(source), pace_(pace), stop_(std::move(stop)) {}

  Result<> take(const RecordLot& lot, std::span<const LackingValue> values, std::size_t lane) {
    Arrival arrival(kept_.files(), lot, lane);
    std::vector<LackingValue> arrived;
    Result<> outcome;
    const auto add = [&](const LackingValue& value, const Record& record) {
      if (!outcome || !stands_for(value.page, record)) return;
      const Result<bool> added = arrival.add(record);
      if (!added) outcome = fail(added.error());
      if (added.value_or(false)) arrived.push_back(value);
    };
    while (true) {
      const GapPace::Turn turn = pace_.begin();
      const std::vector<LackingValue> batch = next_batch(values, turn.pages);
      if (batch.empty()) break;
      TRY(fault_point("gap.batch"));
      std::vector<Lsn> ends(batch.size());
      std::ranges::transform(batch, ends.begin(), &LackingValue::end);
      const auto found = [&](std::size_t index, const Record& record) { add(batch[index], record); };
      TRY(lot.here ? kept_.read(ends, Urgency::kCatchingUp, found) : fetch(ends, found));
      TRY(outcome);
      TRY(pace_.give_way(turn, stop_));
    }
    if (arrived.empty()) return {};
    return arrival.settle([&] { return adopt(arrived); }, stop_);
  }

 private:
  // Replay has replaced many of them by now.
  std::vector<LackingValue> next_batch(std::span<const LackingValue>& values, std::size_t most) const {
    std::vector<LackingValue> batch;
    for (; !values.empty() && batch.size() < most; values = values.subspan(1)) {
      if (parts_.base.gap()->lacks(values.front().page)) batch.push_back(values.front());
    }
    return batch;
  }

  // A record's checksum covers its position and timeline, so its sender need not be trusted.
  Result<> fetch(std::span<const Lsn> ends, const KeptLog::Found& found) const {
    const std::vector<ByteView> stored = TRY(source_.read_records(ends, buffer_.span()));
    const History history = parts_.log.history();
    for (std::size_t i = 0; i < ends.size(); ++i) {
      parts_.gap_copies->count_copied(stored[i].size());
      if (const std::optional<Record> record = record_ending_at(stored[i], ends[i], history))
        found(i, *record);
    }
    return {};
  }

  [[nodiscard]] bool stands_for(PageId page, const Record& record) const {
    Decoder edits(record.edits);
    const std::optional<Edit> edit = Edit::decode(edits);
    return parts_.logged.needs_no_bytes_of(record) && edit && edit->page == page;
  }

  Result<> adopt(std::span<const LackingValue> values) const {
    for (const auto [end, page] : values) {
      TRY(parts_.files->expect_logged(page));
      Frame* frame = nullptr;
      {
        const PagePin pin = TRY(parts_.table.find_or_add(page));
        if (parts_.logged.take_from_gap(pin, end)) frame = &pin.frame();
      }
      if (frame != nullptr && !frame->loaded()) parts_.table.evict(*frame);
    }
    return {};
  }

  PageCache::Parts& parts_;
  KeptLog& kept_;
  PageSource& source_;
  GapPace& pace_;
  const std::stop_token stop_;
  const AlignedBuffer buffer_{GapPace::kMostPages * kMostValueRecordBytes};
};

}  // namespace

Result<> take_values(PageCache::Parts& parts, PageSource& source, std::vector<LackingValue> values,
                     GapPace& pace, const std::function<Result<>(std::uint64_t bytes)>& require_room,
                     const std::stop_token& stop) {
  if (values.empty()) return {};
  std::ranges::sort(values, {}, &LackingValue::end);
  values.erase(std::ranges::unique(values, {}, &LackingValue::end).begin(), values.end());
  std::vector<Lsn> ends(values.size());
  std::ranges::transform(values, ends.begin(), &LackingValue::end);
  const std::vector<RecordLot> lots =
      TRY(divide_into_lots(parts.logged.kept().files(), ends, parts.log.start()));
  std::atomic<std::size_t> next = 0;
  const std::size_t lanes = std::min(Arrival::kLanes, lots.size());
  return parallel_for("gap-values", lanes, lanes, [&](std::size_t lane) -> Result<> {
    ValueTaker taker(parts, source, pace, stop);
    for (std::size_t index = next++; index < lots.size(); index = next++) {
      const RecordLot& lot = lots[index];
      Result<> taken = require_room(lot.here ? 0 : PackWriter::most_bytes(lot.count));
      if (taken) taken = taker.take(lot, std::span(values).subspan(lot.first, lot.count), lane);
      if (taken) continue;
      next = lots.size();
      return taken;
    }
    return {};
  });
}

}  // namespace tideline
