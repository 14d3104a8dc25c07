#include "tree/large.h"

#include <algorithm>

#include "pages/edit.h"
#include "runtime/fault.h"
#include "tree/large_copy.h"

namespace tideline {
namespace {

using ValueSize = std::uint32_t;

static_assert(static_cast<char>(PageKind::kLargeValue) == kLargeValueMark);

constexpr std::size_t kPayloadOffset = sizeof(PageKind);
constexpr std::size_t kPayloadBytes = kPageBodyBytes - kPayloadOffset;
constexpr std::size_t kMaxListedPages = 64;

constexpr std::size_t list_bytes(std::size_t value_bytes) {
  return (value_bytes + kPayloadBytes - 1) / kPayloadBytes * sizeof(PageNumber);
}
constexpr bool is_indirect(std::size_t value_bytes) {
  return list_bytes(value_bytes) > kMaxListedPages * sizeof(PageNumber);
}

void append_pages(ByteView list, std::vector<PageNumber>& pages) {
  for (Decoder in(list); !in.rest().empty();) pages.push_back(in.get<PageNumber>());
}

Result<> read_pages(PageCache& cache, std::span<const PageNumber> pages, std::size_t size, Bytes& bytes) {
  bytes.clear();
  bytes.reserve(size);
  std::array<PageId, kMaxListedPages> batch;  // NOLINT(*-member-init)
  while (!pages.empty()) {
    const std::span ids(batch.data(), std::min(batch.size(), pages.size()));
    std::ranges::transform(pages.first(ids.size()), ids.begin(), page_id);
    pages = pages.subspan(ids.size());
    if (ids.size() > 1) cache.prefetch(ids);
    for (const PageId id : ids) {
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

// The pages that hold the value's own bytes.
Result<> list_payload_pages(PageCache& cache, ByteView reference, std::vector<PageNumber>& pages) {
  Decoder in(reference);
  const auto size = in.get<ValueSize>();
  pages.clear();
  append_pages(in.rest(), pages);
  if (!is_indirect(size)) return {};
  Bytes list;
  TRY(read_pages(cache, pages, list_bytes(size), list));
  pages.clear();
  append_pages(list, pages);
  return {};
}

}  // namespace

Result<> LargeValue::read(PageCache& cache, ByteView reference) {
  TRY(list_payload_pages(cache, reference, pages));
  return read_pages(cache, pages, Decoder(reference).get<ValueSize>(), bytes);
}

Result<> list_large_value(PageCache& cache, ByteView reference, std::vector<PageNumber>& pages) {
  TRY(list_payload_pages(cache, reference, pages));
  Decoder in(reference);
  if (is_indirect(in.get<ValueSize>())) append_pages(in.rest(), pages);
  return {};
}

std::optional<Bytes> read_copied_value(ByteView reference,
                                       const std::function<const char*(PageId)>& page_of) {
  Decoder in(reference);
  const auto size = in.get<ValueSize>();
  if (is_indirect(size) || in.rest().size() != list_bytes(size)) return std::nullopt;
  Bytes bytes;
  while (bytes.size() < size) {
    const char* page = page_of(page_id(in.get<PageNumber>()));
    if (page == nullptr || kind_of(page + sizeof(PageHeader)) != PageKind::kLargeValue) return std::nullopt;
    bytes.append(page + sizeof(PageHeader) + kPayloadOffset, std::min(kPayloadBytes, size - bytes.size()));
  }
  return bytes;
}

// Runs of zeros are not logged.
Result<> append_logged_page(ByteView edits, std::size_t size, Bytes& out) {
  Decoder in(edits);
  const std::optional<Edit> edit = Edit::decode(in);
  std::array<char, kPageBodyBytes> body{};
  const auto fill = [&](std::size_t offset, ByteView bytes) { store_raw(body.data() + offset, bytes); };
  if (!edit || !edit->clears || size > kPayloadBytes || !for_each_run(*edit, fill) ||
      kind_of(body.data()) != PageKind::kLargeValue)
    return fail(ErrorCode::kCorrupt, "a log record lacks its page of a large value");
  out.append(body.data() + kPayloadOffset, size);
  return {};
}

Result<> LargeWriter::write(ByteView value, const LargeValue* earlier, Bytes& reference) {
  CHECK(!is_indirect(list_bytes(value.size())));
  if (annotate_) earlier = nullptr;
  reference = bytes_of(static_cast<ValueSize>(value.size()));
  if (!is_indirect(value.size())) return write_pages(value, earlier, reference);
  Bytes list;
  TRY(write_pages(value, earlier, list));
  annotate_ = nullptr;
  return write_pages(list, nullptr, reference);
}

Result<> LargeWriter::write_pages(ByteView bytes, const LargeValue* earlier, Bytes& list) {
  for (std::size_t index = 0; index * kPayloadBytes < bytes.size(); ++index) {
    const std::size_t at = index * kPayloadBytes;
    const ByteView payload = bytes.substr(at, kPayloadBytes);
    const bool same = earlier != nullptr && index < earlier->pages.size() &&
                      ByteView(earlier->bytes).substr(at, kPayloadBytes) == payload;
    if (same) shared_.push_back(earlier->pages[index]);
    Encoder(list).put(same ? earlier->pages[index] : TRY(write_page(payload)));
  }
  return {};
}

Result<PageNumber> LargeWriter::write_page(ByteView payload) {
  TRY(fault_point("tree.large.before_page"));
  Space::Claim claim = TRY(space_.reserve(owner_, Space::Use::kValue));
  TRY(record_(claim));
  // A record of its own keeps the copying out from under the map's latch.
  const WriteLatch page(claim.page());
  Change change(space_.cache());
  change.clear(page);
  change.set(page, 0, PageKind::kLargeValue);
  change.write(page, kPayloadOffset, payload);
  change.commit(RecordKind::kPages, annotate_ ? annotate_(payload.size()) : ByteView());
  return claim.number();
}

std::vector<PageNumber> LargeWriter::take_shared_pages() {
  std::ranges::sort(shared_);
  return std::move(shared_);
}

}  // namespace tideline
