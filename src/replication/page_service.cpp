// Each request begins with the id of the service that answered begin(). What begin() promised holds
// only for that one: a node that has restarted or rewound since may be further back.
#include "replication/page_service.h"

#include <algorithm>
#include <list>

#include "base/memory.h"
#include "log/record.h"
#include "pages/page.h"
#include "pages/vacant.h"
#include "runtime/sync.h"

namespace tideline {
namespace {

// 2 and 3 are retired.
enum Request : MessageType {
  kBegin = 1,
  kDigest = 4,
  kChangedInBrief = 5,
  kReadInBrief = 6,
  kLoggedAt = 7,  // Only a node with a gap asks for these two, so every member knows them.
  kReadRecords = 8,
};

constexpr std::size_t kPagesPerRead = 1024;
constexpr std::size_t kRecordsPerRead = kPagesPerRead * kPageBytes / kMostValueRecordBytes;
constexpr std::uint64_t kPagesPerDigest = 16'384;
constexpr Duration kAnswerTime = 60s;

template <Plain T>
ByteView bytes_of_all(std::span<const T> values) {
  return {reinterpret_cast<const char*>(values.data()), values.size_bytes()};
}

std::unexpected<Error> malformed() { return fail(ErrorCode::kInvalid, "malformed page message"); }

template <Plain T>
Result<std::vector<T>> decode_all(ByteView bytes) {
  if (bytes.size() % sizeof(T) != 0) return malformed();
  std::vector<T> values(bytes.size() / sizeof(T));
  store_raw(reinterpret_cast<char*>(values.data()), bytes);
  return values;
}

// Scattered pages take two or three bytes each, so one message holds a tenth of those of 2 TB.
Bytes encode_in_brief(std::span<const PageRange> ranges) {
  Bytes bytes;
  Encoder out(bytes);
  std::uint64_t end = 0;
  for (const auto [first, count] : ranges) {
    out.put_varint(number_of(first) - end).put_varint(count);
    end = number_of(first) + count;
  }
  return bytes;
}

Result<std::vector<PageRange>> decode_in_brief(ByteView bytes) {
  std::vector<PageRange> ranges;
  std::uint64_t end = 0;
  for (Decoder in(bytes); !in.finished();) {
    const std::uint64_t first = end + in.get_varint();
    ranges.push_back({PageId{first}, in.get_varint()});
    if (!in.ok()) return malformed();
    end = first + ranges.back().count;
  }
  return ranges;
}

// The ranges may cover more than changed, so too many for one message are joined in pairs.
Bytes encode_ranges(std::vector<PageRange> ranges) {
  while (true) {
    Bytes bytes = encode_in_brief(ranges);
    if (bytes.size() <= kMaxMessageBytes) return bytes;
    for (std::size_t i = 0; i < ranges.size(); i += 2) {
      const PageRange last = ranges[std::min(i + 1, ranges.size() - 1)];
      ranges[i / 2] = {ranges[i].first, number_of(last.first) + last.count - number_of(ranges[i].first)};
    }
    ranges.resize((ranges.size() + 1) / 2);
  }
}

// A page that is vacant or was never written follows from its position, so only that is sent.
struct LeftOut {
  std::uint64_t index;  // Among those that were asked for.
  Lsn position;
};

// Moves the other pages to the front, and gives those.
ByteSpan leave_out_free(std::span<const PageId> pages, ByteSpan all, Encoder& out) {
  std::size_t kept = 0;
  for (std::size_t i = 0; i < pages.size(); ++i) {
    const char* const page = &all[i * kPageBytes];
    if (is_empty_page(pages[i], page)) {
      out.put(LeftOut{i, page_position(page)});
    } else if (kept++ != i) {
      std::memcpy(&all[(kept - 1) * kPageBytes], page, kPageBytes);
    }
  }
  return all.first(kept * kPageBytes);
}

// Undoes that, for the `sent_bytes` at the front of `room`, and checks the pages that were sent.
Result<> put_back_free(std::span<const PageId> pages, std::span<const LeftOut> left_out, ByteSpan room,
                       std::size_t sent_bytes) {
  if (sent_bytes + left_out.size() * kPageBytes != room.size()) return malformed();
  for (std::size_t i = pages.size(); i-- > 0;) {
    char* const page = &room[i * kPageBytes];
    if (!left_out.empty() && left_out.back().index == i) {
      make_empty_page(pages[i], page, left_out.back().position);
      left_out = left_out.first(left_out.size() - 1);
      continue;
    }
    if (left_out.size() > i) return malformed();
    if (!left_out.empty()) std::memcpy(page, page - left_out.size() * kPageBytes, kPageBytes);
    if (!page_is_intact(pages[i], page))
      return fail(ErrorCode::kUnavailable, "page {} arrived damaged", number_of(pages[i]));
  }
  return {};
}

// Where a record lies in the bulk.
struct Place {
  std::uint32_t offset;
  std::uint32_t size;
};

// Gives the part of `bulk` that they fill.
ByteSpan put_places(std::span<const ByteView> records, ByteSpan bulk, Encoder& out) {
  std::size_t used = 0;
  for (const ByteView record : records) {
    const std::size_t offset = record.empty() ? 0 : record.data() - bulk.data();
    out.put(Place{static_cast<std::uint32_t>(offset), static_cast<std::uint32_t>(record.size())});
    used = std::max(used, offset + record.size());
  }
  return bulk.first(used);
}

Result<> answer(PeerConnection& connection, PageSource& source, std::uint64_t service_id,
                const Message& request, ByteSpan buffer) {
  Decoder in(request.payload);
  if (const auto expected = in.get<std::uint64_t>(); expected != 0 && expected != service_id) {
    return fail(ErrorCode::kUnavailable, "it has restarted or changed its role since the copy began");
  }
  Bytes reply;
  ByteSpan bulk;
  if (request.type == kBegin && in.rest().size() == sizeof(Lsn)) {
    const CopyStart start = TRY(source.begin(in.get<Lsn>()));
    Encoder(reply)
        .put(service_id)
        .put(start.replay_start)
        .put(start.page_count)
        .put_raw(start.history.encode());
  } else if (request.type == kChangedInBrief && in.rest().size() == sizeof(Lsn)) {
    reply = encode_ranges(TRY(source.changed_since(in.get<Lsn>())));
  } else if (request.type == kReadInBrief && in.rest().size() <= kPagesPerRead * sizeof(PageId)) {
    const auto pages = TRY(decode_all<PageId>(in.rest()));
    bulk = buffer.first(pages.size() * kPageBytes);
    Encoder out(reply);
    out.put(TRY(source.read(pages, bulk)));
    bulk = leave_out_free(pages, bulk, out);
  } else if (request.type == kLoggedAt && in.rest().size() <= kPagesPerRead * sizeof(PageId)) {
    const auto pages = TRY(decode_all<PageId>(in.rest()));
    const std::vector<Lsn> ends = TRY(source.logged_at(pages));
    reply = bytes_of_all<Lsn>(ends);
  } else if (request.type == kReadRecords && in.rest().size() <= kRecordsPerRead * sizeof(Lsn)) {
    const auto ends = TRY(decode_all<Lsn>(in.rest()));
    Encoder out(reply);
    bulk = put_places(TRY(source.read_records(ends, buffer)), buffer, out);
  } else if (request.type == kDigest && in.rest().size() == sizeof(PageRange)) {
    const auto range = in.get<PageRange>();
    if (range.count > kPagesPerDigest) return malformed();
    const auto digests = TRY(source.digest(range));
    reply = bytes_of_all<PageSource::Digest>(digests);
  } else {
    return malformed();
  }
  return connection.send_with_bulk(request.type, reply, view_of(bulk), now() + kAnswerTime);
}

class PooledPages final : public RemotePages {
 public:
  PooledPages(PeerIdentity self, Address node, const RemotePageOptions& options)
      : self_(std::move(self)), node_(std::move(node)), options_(options) {}

  Result<CopyStart> begin(Lsn at_least) override {
    // Connections that were kept may lead to a service that has ended. A failed call drops them.
    const bool may_be_stale = has_idle();
    Result<Bytes> answer = call(kBegin, bytes_of(at_least));
    if (!answer && may_be_stale) answer = call(kBegin, bytes_of(at_least));
    const Bytes reply = TRY(std::move(answer));
    Decoder in(reply);
    const auto service_id = in.get<std::uint64_t>();
    CopyStart start{in.get<Lsn>(), in.get<std::uint64_t>()};
    auto history = History::decode(in.rest());
    if (!history) return malformed();
    start.history = *std::move(history);
    service_id_ = service_id;
    return start;
  }

  Result<std::vector<PageRange>> changed_since(Lsn since) override {
    return decode_in_brief(TRY(call(kChangedInBrief, bytes_of(since))));
  }

  Result<Lsn> read(std::span<const PageId> pages, ByteSpan into) override {
    Lsn newest;
    for (std::size_t done = 0; done < pages.size(); done += kPagesPerRead) {
      const auto batch = pages.subspan(done, std::min(kPagesPerRead, pages.size() - done));
      const ByteSpan room = into.subspan(done * kPageBytes, batch.size() * kPageBytes);
      ByteSpan sent = room;
      const Bytes reply = TRY(call(kReadInBrief, bytes_of_all(batch), &sent));
      if (reply.size() < sizeof(Lsn)) return malformed();
      newest = std::max(newest, load<Lsn>(reply.data()));
      const auto left_out = TRY(decode_all<LeftOut>(ByteView(reply).substr(sizeof(Lsn))));
      if (const Result<> whole = put_back_free(batch, left_out, room, sent.size()); !whole)
        return fail(whole.error().context("reading pages from " + node_.to_string()));
    }
    return newest;
  }

  Result<std::vector<Lsn>> logged_at(std::span<const PageId> pages) override {
    const auto ends = TRY(decode_all<Lsn>(TRY(call(kLoggedAt, bytes_of_all(pages)))));
    if (ends.size() != pages.size()) return malformed();
    return ends;
  }

  Result<std::vector<ByteView>> read_records(std::span<const Lsn> ends, ByteSpan into) override {
    const auto places = TRY(decode_all<Place>(TRY(call(kReadRecords, bytes_of_all(ends), &into))));
    if (places.size() != ends.size()) return malformed();
    std::vector<ByteView> records;
    for (const auto [offset, size] : places) {
      if (std::uint64_t{offset} + size > into.size()) return malformed();
      records.push_back(view_of(into).substr(offset, size));
    }
    return records;
  }

  Result<std::vector<Digest>> digest(PageRange range) override {
    std::vector<Digest> all;
    for (std::uint64_t done = 0; done < range.count; done += kPagesPerDigest) {
      const PageRange batch{range.first + done, std::min(kPagesPerDigest, range.count - done)};
      const auto digests = TRY(decode_all<Digest>(TRY(call(kDigest, bytes_of(batch)))));
      if (digests.size() != batch.count) return malformed();
      all.insert(all.end(), digests.begin(), digests.end());
    }
    return all;
  }

  void interrupt() override { interrupted_.request_stop(); }

 private:
  // `bulk` is the room for pages, and is narrowed to what came.
  Result<Bytes> call(Request type, ByteView arguments, ByteSpan* bulk = nullptr) {
    ByteSpan no_bulk;
    auto reply = exchange(type, arguments, bulk != nullptr ? *bulk : no_bulk);
    if (reply) return reply;
    forget_idle();
    if (interrupted_.stop_requested()) return fail(ErrorCode::kStopped, "reading pages was interrupted");
    // The source's own damage or shutdown says nothing about the caller, who can try another.
    const bool lasting = reply.error().code == ErrorCode::kDenied ||
                         reply.error().code == ErrorCode::kUnsupported ||
                         (options_.reports_damage && reply.error().code == ErrorCode::kCorrupt);
    return fail(lasting ? reply.error().code : ErrorCode::kUnavailable, "reading pages from {}: {}",
                node_.to_string(), reply.error().message);
  }

  Result<Bytes> exchange(Request type, ByteView arguments, ByteSpan& bulk) {
    if (interrupted_.stop_requested()) return fail(ErrorCode::kStopped, "interrupted");
    auto connection = TRY(borrow());
    Bytes request;
    Encoder(request).put<std::uint64_t>(type == kBegin ? 0 : service_id_.load()).put_raw(arguments);
    Message reply;
    {
      const OnStop on_interrupt(interrupted_.get_token(), [&] { connection->shutdown(); });
      const Instant deadline = now() + options_.request_timeout;
      TRY(connection->send(type, request, deadline));
      reply = TRY(connection->receive_with_bulk(bulk, deadline));
    }
    if (reply.type != type) return malformed();
    const std::lock_guard lock(mutex_);
    idle_.push_back(std::move(connection));
    return std::move(reply.payload);
  }

  Result<std::unique_ptr<PeerConnection>> borrow() {
    if (const std::lock_guard lock(mutex_); !idle_.empty()) {
      auto connection = std::move(idle_.front());
      idle_.pop_front();
      return connection;
    }
    return PeerConnection::connect(self_, node_, Purpose::kPages, now() + options_.connect_timeout);
  }

  bool has_idle() {
    const std::lock_guard lock(mutex_);
    return !idle_.empty();
  }

  void forget_idle() {
    const std::lock_guard lock(mutex_);
    idle_.clear();
  }

  const PeerIdentity self_;
  const Address node_;
  const RemotePageOptions options_;
  std::atomic<std::uint64_t> service_id_ = 0;
  std::stop_source interrupted_;
  Mutex mutex_;
  std::list<std::unique_ptr<PeerConnection>> idle_;  // Guarded by mutex_.
};

}  // namespace

std::unique_ptr<PeerService> serve_pages(PeerServer& server, PageSource& source) {
  const std::uint64_t service_id = random_id() | 1;
  return server.serve(
      Purpose::kPages, [&source, service_id](PeerConnection& connection, const std::stop_token&) -> Result<> {
        const AlignedBuffer buffer(kPagesPerRead * kPageBytes);
        while (true) {
          TRY(answer(connection, source, service_id, TRY(connection.receive()), buffer.span()));
        }
      });
}

std::unique_ptr<RemotePages> RemotePages::at(PeerIdentity self, Address node,
                                             const RemotePageOptions& options) {
  return std::make_unique<PooledPages>(std::move(self), std::move(node), options);
}

}  // namespace tideline
