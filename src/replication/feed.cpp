#include "replication/feed.h"

#include "base/memory.h"
#include "replication/routes.h"
#include "runtime/fault.h"
#include "runtime/file.h"

namespace tideline {
namespace {

constexpr Duration kBystanderGap = 10ms;  // Between groups of log that no commit waits for.
// Small enough to stay in the processor's cache until it is encrypted, and to show that a slow link is alive.
constexpr std::size_t kPieceBytes = 256 * kKiB;
constexpr Duration kHangUpCheckGap = 10s;
// A standby with a full disk stops reading. It asks again once it has room.
constexpr Duration kLongestSend = 5min;

Result<> send_chunk(PeerConnection& conduit, stream::Chunk chunk, ByteView bytes) {
  TRY(fault_point("stream.before_send"));
  return stream::send(conduit, chunk, now() + kLongestSend, bytes);
}

// As many bytes as `spare` has. Recent ones go straight from the log's memory.
Result<> send_from_log(PeerConnection& conduit, stream::Chunk chunk, Log& log, ByteSpan spare) {
  TRY(fault_point("stream.before_send"));
  const auto lend = [&](const std::function<void(ByteView)>& use) -> Result<> {
    if (log.lend_raw(chunk.start, chunk.start + spare.size(), use)) return {};
    // The next stream starts at a record, from where the archive can serve it.
    if (const Result<> read = log.read_raw(chunk.start, spare); !read)
      return fail(ErrorCode::kUnavailable, "{}", read.error().message);
    use(view_of(spare));
    return {};
  };
  return conduit.send_with_lent_bulk(stream::Chunk::kType, bytes_of(chunk), lend, spare,
                                     now() + kLongestSend);
}

}  // namespace

Feed::Feed(PeerServer& server, Log& log, FeedOptions options)
    : log_(log),
      options_(std::move(options)),
      timeline_(log.history().newest()),
      service_(server.serve(Purpose::kFeed, std::bind_front(&Feed::serve, this))) {}

Result<> Feed::serve(PeerConnection& conduit, const std::stop_token& stop) {
  const AlignedBuffer buffer(stream::kChunkBytes, AlignedBuffer::Pages::kSmall);
  while (true) {
    const Message request = TRY(conduit.receive());
    if (request.type == stream::Subscribe::kType)
      return send_share({conduit, buffer.span(), stop}, TRY(stream::decode<stream::Subscribe>(request)));
    TRY(send(conduit, TRY(stream::decode<stream::Want>(request)), buffer.span(), stop));
  }
}

Result<> Feed::check(Timeline timeline) const {
  if (timeline == timeline_) return {};
  return fail(ErrorCode::kUnavailable, "this node's log is of timeline {}, not {}", timeline_.number,
              timeline.number);
}

Result<> Feed::send(PeerConnection& conduit, const stream::Want& want, ByteSpan buffer,
                    const std::stop_token& stop) {
  TRY(check(want.timeline));
  TRY(fault_point(options_.arrivals != nullptr ? "stream.relay.fetch" : "stream.fetch"));
  Outlet outlet{conduit, buffer, stop, options_.arrivals != nullptr};
  return want.verified != 0 ? send_verified(outlet, {want.from, want.until})
                            : send_raw(outlet, {want.from, want.until});
}

Result<> Feed::send_share(Outlet outlet, const stream::Subscribe& subscription) {
  TRY(check(subscription.timeline));
  const stream::Share share = subscription.share;
  if (share.stripe_bytes == 0 || share.stripe_bytes > stream::kChunkBytes || share.index >= share.count)
    return fail(ErrorCode::kInvalid, "no such share of the log");
  outlet.holds_back = subscription.awaited == 0;
  for (Lsn from = subscription.from;; from = share.stripe_end(from)) {
    from = share.first_from(from);
    TRY(send_raw(outlet, {from, share.stripe_end(from)}));
  }
}

Result<> Feed::send_raw(Outlet& outlet, LogRange range) {
  while (!range.empty()) {
    TRY(await_log(outlet, range.from));
    // Old log comes from the disk, which gives more in large reads.
    const bool old = log_.written().get().bytes_since(range.from) >= kOldBytes;
    ByteSpan piece = outlet.buffer.first(
        std::min(range.until.bytes_since(range.from), old ? stream::kChunkBytes : kPieceBytes));
    // From a block's start on, the disk fills the buffer itself.
    if (const std::size_t odd = range.from.offset() % kDirectAlignment; old && odd != 0)
      piece = piece.first(std::min(piece.size(), kDirectAlignment - odd));
    if (outlet.holds_back) {
      (void)await(range.from + (piece.size() - 1), outlet.held_until, outlet.stop);
      outlet.held_until = now() + kBystanderGap;
    }
    const std::size_t early =
        options_.arrivals != nullptr ? options_.arrivals->copy_out(range.from, piece) : 0;
    if (early > 0) TRY(fault_point("stream.relay.early"));
    const Lsn written = log_.written().get();
    piece = piece.first(early > 0 ? early : std::min(piece.size(), written.bytes_since(range.from)));
    const stream::Chunk chunk{range.from, range.from + piece.size() == written};
    TRY(early > 0 ? send_chunk(outlet.conduit, chunk, view_of(piece))
                  : send_from_log(outlet.conduit, chunk, log_, piece));
    range.from = range.from + piece.size();
  }
  return {};
}

Result<> Feed::send_verified(Outlet& outlet, LogRange range) {
  std::unique_ptr<LogSource> archive;
  while (!range.empty()) {
    TRY(await_log(outlet, range.from));
    const Lsn until = std::min(log_.written().get(), range.until);
    const std::size_t size = TRY(read_records(range.from, until, outlet.buffer, archive, outlet.stop));
    TRY(send_chunk(outlet.conduit, {range.from, 1}, {outlet.buffer.data(), size}));
    range.from = range.from + size;
  }
  return {};
}

bool Feed::await(Lsn position, Instant deadline, const std::stop_token& stop) {
  if (options_.arrivals != nullptr) return options_.arrivals->await(position, deadline, stop);
  return log_.written().wait(position + 1, deadline, stop);
}

Result<> Feed::await_log(Outlet& outlet, Lsn position) {
  while (!await(position, now() + kHangUpCheckGap, outlet.stop) && !outlet.stop.stop_requested()) {
    const auto heard = outlet.conduit.receive(now());
    if (heard) return fail(ErrorCode::kInvalid, "a conduit has one request at a time");
    if (heard.error().code != ErrorCode::kTimeout) return fail(heard.error());
  }
  if (outlet.stop.stop_requested()) return fail(ErrorCode::kUnavailable, "the feed was closed");
  return {};
}

Result<std::size_t> Feed::read_records(Lsn from, Lsn until, ByteSpan buffer,
                                       std::unique_ptr<LogSource>& archive, const std::stop_token& stop) {
  auto local = log_.read(from, until, buffer);
  if (local && *local == 0) return fail(ErrorCode::kInvalid, "no record ends between {} and {}", from, until);
  if (local || !options_.open_archive) return local;
  const bool deleted = local.error().code == ErrorCode::kNotFound;
  if (!archive) archive = options_.open_archive(stop);
  auto archived = archive->read(from, until, buffer);
  const auto absent = [&] {
    return archived ? *archived == 0 : archived.error().code == ErrorCode::kNotFound;
  };
  // That verdict costs a resync. It may rest on a listing of an old copy, whose mount was put right just
  // then.
  if (absent()) {
    archive = options_.open_archive(stop);
    archived = archive->read(from, until, buffer);
  }
  if (archived && *archived > 0) return archived;
  return fail(deleted && absent() ? ErrorCode::kNotFound : ErrorCode::kUnavailable, "{}; the archive: {}",
              local.error().message, archived ? "it ends there" : archived.error().message);
}

}  // namespace tideline
