#include "repair/missed_log.h"

#include "base/fields.h"
#include "base/memory.h"
#include "log/old_log.h"
#include "repair/log_excerpt.h"
#include "runtime/task.h"
#include "runtime/task_local.h"

namespace tideline {
namespace {

constexpr std::uint64_t kLeastSliceBytes = 16 * kKiB;
constexpr std::uint64_t kMostSliceBytes = 4 * kMiB;
constexpr std::size_t kSlicesInARound = 16;
constexpr std::size_t kSlicesAtOnce = 4;

// For the records that start in a slice of the log. Only their owner can tell where those are.
struct SliceRequest {
  Lsn from;
  std::uint64_t bytes = 0;
  Lsn end;            // Of all that was missed.
  Timeline timeline;  // Up to there.
  Lsn needed_from;    // `end` once nothing is.
};

struct ThinSlice {
  Lsn start;  // Equal to the end if no record starts in it.
  Lsn end;
  Bytes edits;
};

struct RawSlice {
  AlignedBuffer buffer{kMostSliceBytes + kMaxRecordBytes};
};

}  // namespace

template <>
constexpr auto kFields<SliceRequest> = std::tuple{
    Field{1, &SliceRequest::from},     Field{2, &SliceRequest::bytes},       Field{3, &SliceRequest::end},
    Field{4, &SliceRequest::timeline}, Field{5, &SliceRequest::needed_from},
};

template <>
constexpr auto kFields<ThinSlice> =
    std::tuple{Field{1, &ThinSlice::start}, Field{2, &ThinSlice::end}, Field{3, &ThinSlice::edits}};

namespace {

template <class RawLog>
Result<ThinSlice> thin_slice(RawLog& log, const History& history, const SliceRequest& request) {
  const Lsn until = std::min(request.end, request.from + std::min(request.bytes, kMostSliceBytes));
  if (until <= request.from) return ThinSlice();
  const ByteSpan raw = task_local<RawSlice>().buffer.span().first(
      std::min(request.end, until + kMaxRecordBytes).bytes_since(request.from));
  TRY(log.read_raw(request.from, raw));
  const LogExcerpt excerpt = LogExcerpt::within(view_of(raw), request.from, history);
  ThinSlice slice{excerpt.start, excerpt.start};
  for (RecordCursor cursor = excerpt.cursor(); const auto record = cursor.next();) {
    if (record->start >= until) break;
    TRY(append_thinned(slice.edits, *record));
    slice.end = record->end;
  }
  return slice;
}

using FetchSlice = std::function<Result<ThinSlice>(const SliceRequest&)>;

// Moves `rest` on. An edit that went missing would spoil its page, so each slice must begin where the last
// one ended.
Result<std::vector<Bytes>> fetch_round(SliceRequest& rest, const FetchSlice& fetch) {
  std::vector<ThinSlice> slices(
      std::min(kSlicesInARound, (rest.end.bytes_since(rest.from) + rest.bytes - 1) / rest.bytes));
  rest.needed_from = rest.from;
  TRY(parallel_for("gap-filler", kSlicesAtOnce, slices.size(), [&](std::size_t i) -> Result<> {
    SliceRequest request = rest;
    request.from = rest.from + i * rest.bytes;
    slices[i] = TRY(fetch(request));
    return {};
  }));
  const Lsn asked_until = std::min(rest.end, rest.from + slices.size() * rest.bytes);
  std::vector<Bytes> lists;
  for (ThinSlice& slice : slices) {
    if (slice.start != rest.from || slice.end <= rest.from || slice.end > rest.end) continue;
    rest.from = slice.end;
    lists.push_back(std::move(slice.edits));
  }
  if (rest.from < asked_until) return fail(ErrorCode::kUnavailable, "the log has no record at {}", rest.from);
  return lists;
}

// One round arrives while the last is taken.
Result<> read_in_rounds(SliceRequest rest, const FetchSlice& fetch, const MissedLog::Take& take,
                        const std::stop_token& stop) {
  rest.bytes =
      std::clamp(rest.end.bytes_since(rest.from) / (2 * kSlicesInARound), kLeastSliceBytes, kMostSliceBytes);
  for (std::vector<Bytes> arrived; rest.from < rest.end || !arrived.empty();) {
    if (stop.stop_requested()) return fail(ErrorCode::kStopped, "filling the gap was stopped");
    const std::vector<Bytes> last = std::exchange(arrived, {});
    TRY(parallel_for("gap-filler", 2, 2, [&](std::size_t job) -> Result<> {
      if (job == 0) return take(last);
      if (rest.from < rest.end) arrived = TRY(fetch_round(rest, fetch));
      return {};
    }));
  }
  return {};
}

class OwnAndMembersLog final : public MissedLog {
 public:
  OwnAndMembersLog(std::unique_ptr<OldLog> own, const ControlState& state, SliceRequest missed,
                   AskAboutMissedLog ask)
      : own_(std::move(own)),
        history_(state.history),
        from_(state.redo),
        missed_(missed),
        ask_(std::move(ask)) {}

  Lsn from() const override { return from_; }
  Lsn to() const override { return missed_.end; }

  Result<> read(const Take& take, const std::stop_token& stop) override {
    const auto own = [this](const SliceRequest& request) { return thin_slice(*own_, history_, request); };
    TRY(read_in_rounds({.from = from_, .end = missed_.from}, own, take, stop));
    own_.reset();
    const auto members = [&](const SliceRequest& request) -> Result<ThinSlice> {
      return decode_fields<ThinSlice>(TRY(ask_(encode_fields(request), stop)));
    };
    return read_in_rounds(missed_, members, take, stop);
  }

  void release(const std::stop_token& stop) override {
    own_.reset();
    (void)ask_(encode_fields(SliceRequest{.end = to(), .timeline = missed_.timeline, .needed_from = to()}),
               stop);
  }

 private:
  std::unique_ptr<OldLog> own_;
  const History history_;
  const Lsn from_;
  const SliceRequest missed_;
  const AskAboutMissedLog ask_;
};

}  // namespace

Result<std::unique_ptr<MissedLog>> reserve_missed_log(const Control& control, Log& log, Lsn target,
                                                      AskAboutMissedLog ask, const std::stop_token& stop) {
  const ControlState state = control.state();
  if (state.gap_from) return fail(ErrorCode::kUnsupported, "it has a gap already");
  const SliceRequest missed{.from = log.end(),
                            .end = target,
                            .timeline = state.history.timeline_until(target),
                            .needed_from = log.end()};
  TRY(ask(encode_fields(missed), stop));
  // No log goes from the redo pointer on, and that stands still.
  auto own = TRY(OldLog::open(control, state.history, state.redo, missed.from));
  return std::make_unique<OwnAndMembersLog>(std::move(own), state, missed, std::move(ask));
}

Result<Bytes> answer_about_missed_log(Log& log, ByteView request,
                                      const std::function<Result<>(std::optional<Lsn>)>& keep) {
  const auto asked = TRY(decode_fields<SliceRequest>(request));
  // Each record is verified under this history, so none of another gets through.
  const History history = log.history();
  if (history.timeline_until(asked.end) != asked.timeline || log.written().get() < asked.end)
    return fail(ErrorCode::kUnavailable, "this node lacks the log up to {}", asked.end);
  TRY(keep(asked.needed_from < asked.end ? std::optional(asked.needed_from) : std::nullopt));
  return encode_fields(TRY(thin_slice(log, history, asked)));
}

}  // namespace tideline
