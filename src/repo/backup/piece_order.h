// In a piece with frames the large values come last, so that the trees can be fetched without them.
#pragma once

#include "repo/backup/manifest.h"
#include "repo/store/stored_object.h"

namespace tideline::repo {

// Reorders the pages and their places alike, and gives the piece's note.
[[nodiscard]] Bytes put_values_last(char* pages, std::span<Piece::PagePlace> places, Pace pace);

// Where each page lies in a piece.
struct OpenPiece {
  using Slot = std::uint16_t;
  static constexpr Slot kLacking = 0xFFFF;

  StoredObject object;
  std::vector<Slot> slots;      // By place in the slice.
  std::size_t first_value = 0;  // In a piece that is held whole, none counts as one.

  static Result<OpenPiece> of(StoredObject object, std::uint64_t slice_pages);
  [[nodiscard]] std::size_t memory_bytes() const {
    return object.memory_bytes() + slots.size() * sizeof(Slot);
  }
};

}  // namespace tideline::repo
