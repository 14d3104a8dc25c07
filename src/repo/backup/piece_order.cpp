#include "repo/backup/piece_order.h"

namespace tideline::repo {

static_assert(kMaxSlicePages < OpenPiece::kLacking);

// The note is the slot of the first value, and then each slot's place.
Bytes put_values_last(char* pages, std::span<Piece::PagePlace> places, Pace pace) {
  constexpr std::size_t kSwapsInAStep = 32;
  const auto page = [&](std::size_t slot) { return pages + slot * kPageBytes; };
  const auto is_value = [&](std::size_t slot) { return *page_body(page(slot)) == kLargeValueMark; };
  std::size_t trees = 0;
  for (std::size_t slot = 0; slot < places.size(); ++slot) trees += is_value(slot) ? 0 : 1;
  std::array<char, kPageBytes> spare;
  for (std::size_t early = 0, late = trees, swaps = 0; early < trees; ++early) {
    if (!is_value(early)) continue;
    while (is_value(late)) ++late;
    std::memcpy(spare.data(), page(early), kPageBytes);
    std::memcpy(page(early), page(late), kPageBytes);
    std::memcpy(page(late), spare.data(), kPageBytes);
    std::swap(places[early], places[late]);
    if (++swaps % kSwapsInAStep == 0) end_step(pace);
  }
  Bytes note;
  Encoder out(note);
  out.put(static_cast<OpenPiece::Slot>(trees));
  for (const Piece::PagePlace place : places) out.put(static_cast<OpenPiece::Slot>(place));
  return note;
}

Result<OpenPiece> OpenPiece::of(StoredObject object, std::uint64_t slice_pages) {
  const std::size_t count = object.size() / Piece::kBytesPerPage;
  OpenPiece piece{std::move(object), std::vector(slice_pages, kLacking), count};
  const bool whole = piece.object.is_held_whole();
  const auto note_places = [&](std::size_t, ByteView places) -> Result<> {
    Decoder in(places);
    if (!whole) piece.first_value = in.get<Slot>();
    for (std::size_t slot = 0; slot < count; ++slot) {
      const std::size_t place = whole ? in.get<Piece::PagePlace>() : in.get<Slot>();
      if (place >= slice_pages || std::exchange(piece.slots[place], slot) != kLacking)
        return piece.object.damaged("it lists a page twice, or one of another slice");
    }
    return in.finished() ? Result<>() : piece.object.damaged("its list of pages has the wrong length");
  };
  const ByteRange last{count * kPageBytes, piece.object.size() - count * kPageBytes};
  TRY(whole ? piece.object.read({&last, 1}, 0, note_places, {}) : note_places(0, piece.object.note()));
  return piece;
}

}  // namespace tideline::repo
