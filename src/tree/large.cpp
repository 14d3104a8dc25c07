#include "tree/large.h"

#include "base/fault.h"

namespace tideline {
namespace {

using ValueSize = std::uint32_t;

constexpr std::size_t kPayloadOffset = sizeof(PageKind);
constexpr std::size_t kPayloadBytes = kPageBodyBytes - kPayloadOffset;
constexpr std::size_t kMaxListedPages = 64;

constexpr std::size_t list_bytes(std::size_t value_bytes) {
  return (value_bytes + kPayloadBytes - 1) / kPayloadBytes * sizeof(PageNumber);
}
constexpr bool is_indirect(std::size_t value_bytes) {
  return list_bytes(value_bytes) > kMaxListedPages * sizeof(PageNumber);
}

Result<> write_pages(Space& space, Owner owner, ByteView bytes, Bytes& list,
                     const std::function<Result<>(Space::Claim&)>& record) {
  for (std::size_t at = 0; at < bytes.size(); at += kPayloadBytes) {
    TRY(fault_point("tree.large.before_page"));
    Space::Claim claim = TRY(space.reserve(owner));
    TRY(record(claim));
    // A record of its own keeps the copying out from under the map's latch.
    const WriteLatch page(claim.page());
    Change change(space.cache());
    change.clear(page);
    change.set(page, 0, PageKind::kLargeValue);
    change.write(page, kPayloadOffset, bytes.substr(at, kPayloadBytes));
    change.commit();
    Encoder(list).put(claim.number());
  }
  return {};
}

void append_pages(ByteView list, std::vector<PageNumber>& pages) {
  for (Decoder in(list); !in.rest().empty();) pages.push_back(in.get<PageNumber>());
}

Result<> read_pages(PageCache& cache, ByteView list, std::size_t size, Bytes& bytes) {
  bytes.clear();
  bytes.reserve(size);
  std::array<PageId, kMaxListedPages> batch;  // NOLINT(*-member-init)
  for (Decoder in(list); !in.rest().empty();) {
    std::size_t count = 0;
    while (count < batch.size() && !in.rest().empty()) batch[count++] = page_id(in.get<PageNumber>());
    if (count > 1) cache.prefetch({batch.data(), count});
    for (const PageId id : std::span(batch.data(), count)) {
      const PagePin pin = TRY(cache.pin(id));
      const ReadLatch page(pin);
      if (kind_of(page.body()) != PageKind::kLargeValue) {
        return fail(ErrorCode::kCorrupt, "page {} is not part of a large value; resync this node",
                    number_of(id));
      }
      bytes.append(page.body() + kPayloadOffset, std::min(kPayloadBytes, size - bytes.size()));
    }
  }
  return {};
}

}  // namespace

Result<> write_large_value(Space& space, Owner owner, ByteView value, Bytes& reference,
                           const std::function<Result<>(Space::Claim&)>& record) {
  CHECK(!is_indirect(list_bytes(value.size())));
  reference = bytes_of(static_cast<ValueSize>(value.size()));
  if (!is_indirect(value.size())) return write_pages(space, owner, value, reference, record);
  Bytes list;
  TRY(write_pages(space, owner, value, list, record));
  return write_pages(space, owner, list, reference, record);
}

Result<> read_large_value(PageCache& cache, ByteView reference, Bytes& value) {
  Decoder in(reference);
  const auto size = in.get<ValueSize>();
  if (!is_indirect(size)) return read_pages(cache, in.rest(), size, value);
  Bytes list;
  TRY(read_pages(cache, in.rest(), list_bytes(size), list));
  return read_pages(cache, list, size, value);
}

Result<> list_large_value(PageCache& cache, ByteView reference, std::vector<PageNumber>& pages) {
  Decoder in(reference);
  const auto size = in.get<ValueSize>();
  pages.clear();
  append_pages(in.rest(), pages);
  if (!is_indirect(size)) return {};
  Bytes list;
  TRY(read_pages(cache, in.rest(), list_bytes(size), list));
  append_pages(list, pages);
  return {};
}

}  // namespace tideline
