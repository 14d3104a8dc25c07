// Change, of pages/access.h.
#include <algorithm>
#include <bit>

#include "pages/body_check.h"
#include "pages/parts.h"

namespace tideline {
namespace {

// An Encoder that stores in room that was measured, or that only measures.
template <bool kStores>
class Placer {
 public:
  explicit Placer(char* start = nullptr) : start_(start) {}

  template <Plain T>
  Placer& put(const T& value) {
    if constexpr (kStores) store(start_ + size_, value);
    size_ += sizeof value;
    return *this;
  }
  Placer& put_varint(std::uint64_t value) {
    encode_varint(value, [this](char byte) { put(byte); });
    return *this;
  }
  Placer& put_raw(ByteView bytes) {
    if constexpr (kStores) store_raw(start_ + size_, bytes);
    size_ += bytes.size();
    return *this;
  }
  [[nodiscard]] std::size_t size() const { return size_; }

 private:
  char* start_;
  std::size_t size_ = 0;
};

// Whole pages and long values are compared so many bytes at a time.
constexpr std::size_t kStretchBytes = 32;
using Quad = std::uint32_t __attribute__((vector_size(kStretchBytes / 2)));

template <class Vector>
bool is_zero(Vector lanes) {
  const auto [low, high] = std::bit_cast<std::array<std::uint64_t, 2>>(lanes);
  return (low | high) == 0;
}

bool are_equal(const char* one, const char* other) {
  return is_zero((load<Quad>(one) ^ load<Quad>(other)) |
                 (load<Quad>(one + sizeof(Quad)) ^ load<Quad>(other + sizeof(Quad))));
}

// In every four bytes.
bool all_differ(const char* one, const char* other) {
  return is_zero((load<Quad>(one) == load<Quad>(other)) |
                 (load<Quad>(one + sizeof(Quad)) == load<Quad>(other + sizeof(Quad))));
}

ByteView stretch_of(const Frame& frame, std::size_t begin, std::size_t end) {
  return {page_body(frame.page) + begin, end - begin};
}

}  // namespace

Change::Change(PageCache& cache) : cache_(cache) {}  // NOLINT(*-member-init)

Change::~Change() {
  // An edit that is in a page and not in the log would make the nodes differ.
  if (page_count_ != 0) panic("a page was edited, and the change not committed");
}

std::uint16_t Change::index_of(const WriteLatch& page) {
  for (std::size_t index = 0; index < page_count_; ++index) {
    if (pages_[index].frame == &page.frame()) return index;
  }
  CHECK(page_count_ < kMaxPages && (page_count_ > 0 || cache_.writable()));
  pages_[page_count_] = {.frame = &page.frame()};
  return page_count_++;
}

// Adds the stretches in which `wanted` differs from the page at `offset`.
void Change::find_differences(std::uint16_t page, std::size_t offset, ByteView wanted) {
  const char* const present = page_body(pages_[page].frame->page) + offset;
  const std::size_t size = wanted.size();
  const auto difference = [&](std::size_t at) {
    return load<std::uint64_t>(present + at) ^ load<std::uint64_t>(wanted.data() + at);
  };
  for (std::size_t at = 0;;) {
    while (at + 8 <= size && difference(at) == 0) {
      at += 8;
      while (at + kStretchBytes <= size && are_equal(present + at, wanted.data() + at)) at += kStretchBytes;
    }
    if (at + 8 <= size) {
      at += std::countr_zero(difference(at)) / 8;
    } else {
      while (at < size && present[at] == wanted[at]) ++at;
    }
    if (at == size) return;
    const std::size_t begin = at;
    while (at + 8 <= size && difference(at) != 0) {
      at += 8;
      while (at + kStretchBytes <= size && all_differ(present + at, wanted.data() + at)) at += kStretchBytes;
    }
    if (at + 8 > size) at = size;
    std::size_t end = at;
    while (present[end - 1] == wanted[end - 1]) --end;
    runs_.push_back(
        {page, static_cast<std::uint16_t>(offset + begin), static_cast<std::uint16_t>(offset + end)});
  }
}

void Change::write(const WriteLatch& page, std::size_t offset, ByteView bytes) {
  CHECK(offset + bytes.size() <= kPageBodyBytes && page.frame().ready());
  const std::size_t had = runs_.size();
  find_differences(index_of(page), offset, bytes);
  if (runs_.size() == had) return;
  const std::size_t begin = runs_[had].begin;
  patch_checked_body(page.frame().page, begin, bytes.substr(begin - offset, runs_.back().end - begin));
}

void Change::clear(const WriteLatch& page) {
  const std::uint16_t index = index_of(page);
  pages_[index].cleared = true;
  runs_.erase(std::ranges::remove(runs_, index, &Run::page).begin(), runs_.end());
  cache_.parts().loader.clear(page.frame());
}

void Change::stamp_position(const WriteLatch& page, std::size_t offset) {
  CHECK(stamped_ == nullptr && offset + sizeof(Lsn) <= kPageBodyBytes && page.frame().ready());
  stamped_ = &page.frame();
  stamp_offset_ = offset;
  runs_.push_back(
      {index_of(page), static_cast<std::uint16_t>(offset), static_cast<std::uint16_t>(offset + sizeof(Lsn))});
}

// Sorts, and joins runs that overlap or are closer than a run's own header.
void Change::merge_runs() {
  if (runs_.size() < 2) return;
  const std::span runs(runs_.data(), runs_.size());
  const auto place = [](const Run& run) { return std::uint32_t{run.page} << 16 | run.begin; };
  if (!std::ranges::is_sorted(runs, {}, place)) std::ranges::sort(runs, {}, place);
  std::size_t last = 0;
  for (const Run run : runs.subspan(1)) {
    if (run.page == runs[last].page && run.begin <= runs[last].end + 3) {
      runs[last].end = std::max(runs[last].end, run.end);
    } else {
      runs[++last] = run;
    }
  }
  runs_.resize(last + 1);
}

template <bool kWithRuns, class Out>
void Change::encode(Out& out) {
  const Run* run = runs_.data();
  for (const Page& page : touched()) {
    if (!page.cleared && page.run_count == 0) continue;
    const Frame& frame = *page.frame;
    put_edit_head(out, frame.id.load(std::memory_order_relaxed), stated_body_crc(frame.page), page.cleared,
                  page.run_bytes + (page.cleared ? 0 : kBodyCheckBytes));
    if (!page.cleared) put_body_check(out, kept_body_check(frame.page));
    for (const Run* const past = run + page.run_count; kWithRuns && run != past; ++run)
      put_run(out, run->begin, stretch_of(frame, run->begin, run->end));
  }
  if (included_ == nullptr) return;
  put_edit_head(out, included_->page, included_->body_crc, false, included_->runs.size());
  out.put_raw(included_->runs);
}

Lsn Change::commit(RecordKind kind, ByteView note) {
  const std::size_t edit_bytes = prepare_edits();
  return fill(cache_.parts().log.reserve(note.size(), edit_bytes), kind, note, edit_bytes);
}

Lsn Change::commit_transaction(Bytes& payload) {
  const std::size_t edit_bytes = prepare_edits();
  WallTime time;
  const Reservation place = cache_.parts().log.reserve_with_time(payload.size(), edit_bytes, time);
  CommitPayload::set_time(payload, time);
  return fill(place, RecordKind::kCommit, payload, edit_bytes);
}

std::size_t Change::prepare_edits() {
  PageCache::Parts& parts = cache_.parts();
  CHECK(parts.position.writable);
  merge_runs();
  for (const Page& page : touched()) {
    // Dirty before logged, so that a checkpoint that covers the record also finds the page (I4).
    ChangedBlocks& changed =
        page.frame->dirty() ? page.frame->changed : parts.table.begin_edit(*page.frame, parts.log.end());
    if (page.cleared) changed.add_all();
  }
  Placer<false> measured;
  for (const Run run : runs_) {
    Page& page = pages_[run.page];
    page.frame->changed.add(run.begin, run.end);
    const std::size_t before = measured.size();
    put_run(measured, run.begin, stretch_of(*page.frame, run.begin, run.end));
    page.run_bytes += measured.size() - before;
    ++page.run_count;
  }
  encode<false>(measured);
  return measured.size();
}

Lsn Change::fill(const Reservation& place, RecordKind kind, ByteView note, std::size_t edit_bytes) {
  PageCache::Parts& parts = cache_.parts();
  if (stamped_ != nullptr) patch_checked_body(stamped_->page, stamp_offset_, bytes_of(place.end));
  parts.log.fill(place, kind, note, [this, &place](char* start) {
    Placer<true> out(start);
    encode<true>(out);
    if (page_count_ != 1 || !pages_[0].cleared || included_ != nullptr) return;
    Decoder edits({start, out.size()});
    if (cache_.parts().logged.suits({Edit::decode(edits).value_or(Edit()), place.start, place.end}))
      pages_[0].frame->value_at = place.end;
  });
  for (const Page& page : touched()) {
    if (page.cleared || page.run_count != 0) store(page.frame->page, place.end);
    if (page.cleared && page_count_ == 1) parts.table.note_started(*page.frame, edit_bytes);
  }
  page_count_ = 0;
  included_ = nullptr;
  stamped_ = nullptr;
  runs_.clear();
  return place.end;
}

Result<> start_page(PageCache& cache, PageId id, ByteView contents) {
  const PagePin pin = TRY(cache.pin_new(id));
  const WriteLatch page(pin);
  Change change(cache);
  change.clear(page);
  change.write(page, 0, contents);
  change.commit();
  return {};
}

}  // namespace tideline
