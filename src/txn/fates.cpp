#include "txn/fates.h"

#include "txn/meta.h"
#include "txn/state.h"

namespace tideline::txn {
namespace {

constexpr unsigned kTold = 1;
constexpr unsigned kCommitted = 2;
constexpr std::uint64_t kNumbersPerByte = 4;
constexpr std::uint64_t kNumbersPerLeap = std::uint64_t{1} << 36;  // Twenty days at 40,000 a second.

// The directory has the ring's page numbers after it, and a page of the ring its bits.
struct FatesHead {
  PageKind kind = PageKind::kFates;
  std::array<char, 7> unused{};
  std::uint64_t round = 0;  // Of the ring.
};
static_assert(sizeof(FatesHead) + Fates::kPages * sizeof(PageNumber) <= kPageBodyBytes);
static_assert(sizeof(FatesHead) + Fates::kNumbersPerPage / kNumbersPerByte <= kPageBodyBytes);

struct FatePlace {
  explicit FatePlace(std::uint64_t number) : round(number / Fates::kNumbersKept) {
    const std::uint64_t in_stripe = number % Fates::kNumbersKept / Fates::kStripes;
    const std::uint64_t page =
        in_stripe / Fates::kNumbersPerPage * Fates::kStripes + number % Fates::kStripes;
    in_directory = sizeof(FatesHead) + page * sizeof(PageNumber);
    in_page = sizeof(FatesHead) + in_stripe % Fates::kNumbersPerPage / kNumbersPerByte;
    shift = in_stripe % kNumbersPerByte * 2;
  }

  [[nodiscard]] bool is_in(const char* body) const { return load<FatesHead>(body).round == round; }
  void set(Change& change, const WriteLatch& page, unsigned bit) const {
    change.set(page, in_page,
               static_cast<std::uint8_t>(load<std::uint8_t>(page.body() + in_page) | bit << shift));
  }

  std::uint64_t round;
  std::size_t in_directory = 0;
  std::size_t in_page = 0;
  unsigned shift = 0;
};

Result<PageNumber> read_link(PageCache& cache, PageId page, std::size_t offset) {
  const PagePin pin = TRY(cache.pin_written(page));
  return load<PageNumber>(ReadLatch(pin).body() + offset);
}

Result<unsigned> read_bits(PageCache& cache, std::uint64_t number) {
  const FatePlace place(number);
  PageNumber page = TRY(read_link(cache, kMetaPage, offsetof(Meta, fates_directory)));
  if (page != 0) page = TRY(read_link(cache, page_id(page), place.in_directory));
  if (page == 0) return 0U;
  const PagePin pin = TRY(cache.pin_written(page_id(page)));
  const ReadLatch latch(pin);
  if (kind_of(latch.body()) != PageKind::kFates)
    return fail(ErrorCode::kCorrupt, "page {} is listed as one of transactions' fates, but is none", page);
  if (!place.is_in(latch.body())) return 0U;
  return static_cast<unsigned>(load<std::uint8_t>(latch.body() + place.in_page) >> place.shift) &
         (kTold | kCommitted);
}

bool holds_a_lane(Lanes& lanes, std::uint64_t number) {
  if (number == 0) return false;  // That is what an idle lane shows.
  for (std::size_t lane = 0; lane < lanes.count(); ++lane) {
    if (lanes[lane].active.load() == make_transaction_id(number, lane)) return true;
  }
  return false;
}

}  // namespace

// Gives the page that `parent` names at `offset`, which it adds if there is none.
Result<PageNumber> Fates::add_page(PageId parent, std::size_t offset) {
  PageCache& cache = space_.cache();
  if (const PageNumber page = TRY(read_link(cache, parent, offset)); page != 0) return page;
  const MutexLock lock(adding_);
  if (const PageNumber page = TRY(read_link(cache, parent, offset)); page != 0) return page;
  const PagePin parent_pin = TRY(cache.pin_written(parent));
  Space::Claim claim = TRY(space_.reserve(kFatesPageOwner));
  const WriteLatch added(claim.page());
  const WriteLatch link(parent_pin);
  Change change(cache);
  change.clear(added);
  change.set(added, 0, FatesHead());
  change.set(link, offset, claim.number());
  const WriteLatch map(claim.map());
  claim.record(change, map);
  change.commit();
  return claim.number();
}

Result<PagePin> Fates::store_told(std::uint64_t number) {
  const FatePlace place(number);
  const PageNumber directory = TRY(add_page(kMetaPage, offsetof(Meta, fates_directory)));
  PagePin pin =
      TRY(space_.cache().pin_written(page_id(TRY(add_page(page_id(directory), place.in_directory)))));
  {
    const WriteLatch page(pin);
    const std::uint64_t round = load<FatesHead>(page.body()).round;
    // Otherwise the transaction has been open for a whole round, and its place is another's.
    if (round <= place.round) {
      Change change(space_.cache());
      if (round < place.round) {
        change.clear(page);
        change.set(page, 0, FatesHead{.round = place.round});
      }
      place.set(change, page, kTold);
      change.commit();
    }
  }
  return pin;
}

void Fates::store_commit(Change& change, const WriteLatch& page, std::uint64_t number) {
  if (const FatePlace place(number); place.is_in(page.body())) place.set(change, page, kCommitted);
}

Result<> leap_past_lost_ids(PageCache& cache, Timeline loss, std::uint32_t shard_mark) {
  const std::uint64_t loss_mark = loss.number ^ loss.id;
  const Meta found = TRY(read_meta(cache)).meta;
  const bool follows_loss = loss != Timeline() && found.leapt_for != loss_mark;
  if (!follows_loss && found.shard_mark == shard_mark) return {};
  const bool is_restored = found.shard_mark != 0 && found.shard_mark != shard_mark;
  TRY(update_meta(cache, [&](Meta& meta) {
    meta.leapt_for = loss_mark;
    meta.shard_mark = shard_mark;
    // An earlier leap from here may be lost too. Both ids are random, so this one ends elsewhere.
    if (follows_loss || is_restored)
      meta.transaction_count += kNumbersPerLeap + (loss.id ^ shard_mark) % kNumbersPerLeap;
  }));
  return {};
}

Result<TransactionId> Transaction::tell_id() {
  const TransactionId id = TRY(claim_id());
  if (!has_told_id()) state_->fates_page = TRY(TRY(state_->primary())->fates->store_told(number_of(id)));
  depend_on(state_->database.cache.log().end());
  return id;
}

bool Transaction::has_told_id() const { return static_cast<bool>(state_->fates_page); }

Result<Fate> Transaction::fate_of(std::uint64_t number) {
  PageCache& cache = state_->database.cache;
  Primary* const primary = state_->database.primary.load();
  const Meta meta = TRY(read_meta(cache)).meta;
  const TransactionId next =
      primary != nullptr ? primary->lanes->next_id() : make_transaction_id(meta.transaction_count, 0);
  // A commit sets its bit before it leaves its lane, and before it is decided. So the bit is read last.
  const bool is_open = primary != nullptr ? holds_a_lane(*primary->lanes, number)
                                          : number >= number_of(meta.first_undecided());
  const unsigned bits = TRY(read_bits(cache, number));
  // Once this primary has saved anything, no later one can have a commit of earlier ones that it lacks.
  if (primary != nullptr) depend_on(cache.log().end());
  state_->looked = true;
  if (number >= number_of(next)) return Fate::kNotBegun;
  if ((bits & kCommitted) != 0) return Fate::kCommitted;
  if (is_open && (primary != nullptr || bits != 0)) return Fate::kOpen;
  return bits != 0 ? Fate::kAborted : Fate::kUnknown;
}

}  // namespace tideline::txn
