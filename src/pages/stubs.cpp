#include "pages/stubs.h"

#include "base/checksum.h"
#include "base/logging.h"
#include "pages/body_check.h"
#include "pages/parts.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

// Rewritten pages take at most a quarter of the log. This includes the page itself.
constexpr std::uint64_t kLogForARewrite = 4 * kPageBytes;

// What precedes the content in the store.
struct [[gnu::packed]] StubHead {
  std::uint32_t checksum;  // Of all that follows, and of the page's number.
  std::uint32_t body_crc;
  std::uint64_t position;
  std::uint32_t body_check;
};
using StoredStub = std::array<char, sizeof(StubHead) + Stub::kMostContentBytes>;

std::uint32_t checksum_of(PageId page, ByteView stored) {
  return crc32c(stored.substr(sizeof StubHead::checksum), static_cast<std::uint32_t>(number_of(page)));
}

// A change is in a frame, or else among the pending edits, or else in the files. Nothing here trusts that
// stubs have heard of it.
bool is_at(PageCache::Parts& parts, const PendingEdits::Slot& slot, PageId page, Lsn position) {
  if (parts.table.find(page) || !slot.is_inherited()) return false;
  if (slot.bytes() != 0) return slot.newest() == position;
  const Result<PageVersion> version = parts.files->version_of(page);
  return version && version->exact && version->position == position;
}

}  // namespace

Stubs::Stubs(PageCache::Parts& parts, const PageOptions& options)
    : parts_(parts),
      rules_(options.stub_rules),
      checked_(options.checks_stubs),
      store_(FrameTable::capacity_within(options.cache_bytes), options.pending_bytes() / 2) {}

bool Stubs::load(PageId page, Stub& stub) {
  StoredStub stored;  // NOLINT(*-member-init)
  const std::size_t size = store_.get(page, stored);
  if (size == 0) return false;
  const auto head = tideline::load<StubHead>(stored.data());
  if (size < sizeof head || head.checksum != checksum_of(page, {stored.data(), size})) {
    note_wrong(page);
    return false;
  }
  stub.position = Lsn(head.position);
  stub.body_crc = head.body_crc;
  stub.body_check = head.body_check;
  stub.size = size - sizeof head;
  std::copy_n(stored.data() + sizeof head, stub.size, stub.content.data());
  return true;
}

bool Stubs::load_or_note_lack(PageId page, Stub& stub) {
  if (!empty() && load(page, stub)) return true;
  parts_.stub_maker.note_lack(page);
  return false;
}

void Stubs::keep(PageId page, const Stub& stub, bool spoil) {
  StoredStub stored;  // NOLINT(*-member-init)
  store(stored.data(), StubHead{0, stub.body_crc, stub.position.offset(), stub.body_check});
  const ByteView whole(stored.data(), store_raw(stored.data() + sizeof(StubHead), stub.view()));
  store(stored.data(), checksum_of(page, whole));
  if (spoil) stored[stub.body_crc % whole.size()] ^= 1;
  store_.put(page, whole);
}

void Stubs::drop(PageId page) {
  if (!empty()) store_.put(page, {});
}

void Stubs::note_wrong(PageId page) {
  drop(page);
  // Ever more seldom, since bad memory may spoil many.
  if (std::has_single_bit(++wrong_)) {
    report_warning("stubs.wrong", "the stub of page {} was wrong, and was not used; check this node's memory",
                   number_of(page));
  }
}

bool Stubs::may_serve(PageId page) const {
  return store_.wants(page) && parts_.position.writable && parts_.table.guess(page) == nullptr;
}

bool Stubs::find(PageId page, Stub& stub) { return may_serve(page) && load_or_note_lack(page, stub); }

bool Stubs::is_current(PageId page, const Stub& stub, Bytes* edits) {
  const PendingEdits::Slot slot(parts_.pending, page);
  if (!is_at(parts_, slot, page, stub.position)) return false;
  if (edits != nullptr) *edits = slot.copy();
  return true;
}

bool Stubs::takes_edits() const { return parts_.pending.has_room(); }

// The slot is held from before the record has a place in the log until the edit is pending. A load ends under
// it, and a checkpoint takes it after it has picked its goal, so neither misses the edit (I4).
bool Stubs::commit(PageCache& cache, const Edit& edit, Stub& after, bool useful,
                   const std::function<void(Change&)>& also) {
  PendingEdits::Slot slot(parts_.pending, edit.page);
  if (!slot.takes_more() || !is_at(parts_, slot, edit.page, after.position)) return false;
  Change change(cache);
  also(change);
  change.include(edit);
  after.position = change.commit();
  slot.append(edit, after.position);
  slot.count_stubbed();
  useful ? keep(edit.page, after) : drop(edit.page);
  edits_.fetch_add(1, std::memory_order_relaxed);
  return true;
}

bool Stubs::take_turn_to_rewrite() {
  const Lsn end = parts_.log.end();
  Lsn due = next_rewrite_.load();
  if (end < due || !next_rewrite_.compare_exchange_strong(due, end + kLogForARewrite)) return false;
  ++rewrites_;
  return true;
}

Result<> Stubs::check(PageCache& cache, PageId page, const Stub& stub) {
  const Lsn asked_at = cache.applied();
  const bool current = is_current(page, stub);
  Frame* frame = nullptr;
  {
    const PagePin pin = TRY(cache.pin(page));
    const ReadLatch latch(pin);
    frame = &pin.frame();
    const bool right = latch.position() == stub.position
                           ? stub.body_crc == compute_body_crc(frame->page) &&
                                 same_body_check(stub.body_check, compute_body_check(frame->page)) &&
                                 rules_->is_true_of(latch.body(), stub)
                           : latch.position() > (current ? std::max(asked_at, stub.position) : stub.position);
    if (!right)
      panic(fmt::format("the stub of page {} at {} differs from it", number_of(page), stub.position));
  }
  parts_.table.evict(*frame);
  return {};
}

void Stubs::turn_out(PageId page) {
  PagePin pin = parts_.table.find(page);
  if (!pin || !store_.wants(page) || !pin.frame().ready() ||
      !parts_.pending.shelve(pin, EditBudget::kMostPageBytes))
    return;
  Frame& frame = pin.frame();
  pin = {};
  parts_.table.evict(frame);
}

void Stubs::note_leaving(const PagePin& pin) {
  if (rules_ == nullptr) return;
  store_.turn_clock();
  if (!store_.wants(pin.id()) || !pin.frame().loaded()) return;
  const bool spoil = !fault_point("stubs.intact");
  const ReadLatch latch(pin);
  if (!any_left_.load(std::memory_order_relaxed)) any_left_ = true;
  pin.frame().ready() ? renew(pin.id(), pin.frame().page, spoil) : drop(pin.id());
}

void Stubs::offer(PageId id, const char* page) {
  if (rules_ == nullptr) return;
  store_.turn_clock();
  if (store_.wants(id)) renew(id, page, false);
}

void Stubs::renew(PageId id, const char* page, bool spoil) {
  // Until replay is consistent it may take a page back, and so give one position to two of its versions.
  // So it may a copy for a gap, which can be ahead of it.
  if (!parts_.position.consistent() || parts_.base.gap() != nullptr) return;
  Stub stub;
  const bool had = load(id, stub);
  if (had && stub.position > page_position(page)) return;
  if (had && stub.position == page_position(page)) {
    if (stub.body_crc != stated_body_crc(page)) {
      note_wrong(id);
    } else if (!rules_->is_worn(stub)) {
      return;
    }
  }
  if (!rules_->describe(page + sizeof(PageHeader), stub)) {
    if (had) drop(id);
    return;
  }
  stub.position = page_position(page);
  stub.body_crc = stated_body_crc(page);
  stub.body_check = body_check_of(page);
  // A stub would carry a bit that has flipped in the frame into the log, where no write of it would show.
  if (compute_body_crc(page) != stub.body_crc) return drop(id);
  keep(id, stub, spoil);
}

// The edit's two checksums prove that the stub was of the version that the primary changed.
bool Stubs::follow(const Edit& edit, Lsn position) {
  Stub stub;
  if (!store_.wants(edit.page) || !load_or_note_lack(edit.page, stub)) return false;
  const bool follows = position > stub.position && has_body_check(edit) && rules_->advance(stub, edit) &&
                       stub.body_crc == edit.body_crc && same_body_check(stub.body_check, stated_check(edit));
  stub.position = position;
  follows ? keep(edit.page, stub) : drop(edit.page);
  return follows;
}

StubStatistics Stubs::statistics() const {
  return {.count = store_.count(),
          .bytes = memory(),
          .edits = edits_,
          .reads = reads_,
          .rewrites = rewrites_,
          .wrong = wrong_};
}

}  // namespace tideline
