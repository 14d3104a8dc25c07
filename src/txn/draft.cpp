#include "txn/draft.h"

namespace tideline::txn {
namespace {

// Leaves whose rows lose this much are worth merging: the fewer there are, the fewer get dirty.
constexpr std::size_t kShrinkageToTidy = 256;

}  // namespace

void VersionDraft::compose(const LaneWriter& lane, Waypoints& waypoints, const Place& place,
                           const NewVersion& version) {
  const bool replaces = !place.present.empty();
  const RowHeader old_header = replaces ? header_of(place.present) : RowHeader();
  const ByteView old_value = replaces ? value_of(place.present) : ByteView();
  const ByteView new_value = version.value.value_or(old_value);
  const bool revives = old_header.has(RowHeader::kErased);

  RowHeader header{lane.id(), lane.next(), version.flags, old_header.life};
  header.undo.offset = static_cast<std::uint16_t>(header.undo.offset + place.records_before);
  if (!replaces) header.flags |= RowHeader::kFirst;
  if (revives && header.life != kCountlessLives) ++header.life;
  if (old_header.writer == header.writer && old_header.bars_key_sharers())
    header.flags |= RowHeader::kKeysLocked;
  if (!version.value) header.flags |= old_header.flags & RowHeader::kLarge;
  stored.clear();
  stored.resize_and_overwrite(sizeof header + new_value.size(), [&](char* bytes, std::size_t) {
    store(bytes, header);
    return store_raw(bytes + sizeof header, new_value) - bytes;
  });
  leaf_room = replaces ? room_to_replace(old_value.size(), new_value.size())
                       : entry_bytes(place.key.size(), stored.size());

  row_.status = lane.status();
  row_.write_number = place.write_number;
  row_.tree = place.tree;
  row_.key = place.key;
  if (!replaces) {
    row_.previous.reset();
  } else if (version.value) {
    row_.previous = EarlierVersion::between(place.present, new_value);
  } else {
    row_.previous.emplace(EarlierVersion{header_of(place.present), old_value.size()});
  }
  const bool untidy =
      revives || header.has(RowHeader::kErased) || new_value.size() + kShrinkageToTidy <= old_value.size();
  if (untidy) ++chores;
  row_.encode(untidy ? RecordType::kRowToTidy : RecordType::kRow, record);

  rank_ = replaces ? Waypoints::rank_of(header.writer, place.write_number, old_header.writer) : 0;
  if (rank_ > 0) waypoints.append_shortcut(place.tree, place.key, rank_, stored, record);
  record_bytes += record.size();
}

}  // namespace tideline::txn
