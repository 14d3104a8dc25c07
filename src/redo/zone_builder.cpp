#include "redo/zone_builder.h"

#include "redo/edit_lists.h"

namespace tideline {
namespace {

using State = Zone::Page::State;

std::size_t index_in(const Zone& zone, PageId page) { return number_of(page) - number_of(zone.range.first); }

}  // namespace

ZoneBuilder::ZoneBuilder(PageFiles& files, const Origin& origin, std::uint64_t zone_pages)
    : files_(files), origin_(origin), pages_(zone_pages * kPageBytes) {}

Result<> ZoneBuilder::advance(Zone& zone, std::span<const ByteView> lists) {
  if (zone.pages.empty()) {
    zone.pages.resize(zone.range.count);
    for (std::size_t index = 0; index < zone.pages.size(); ++index)
      zone.pages[index].position = origin_.kept.of(zone.range.first + index).value_or(origin_.base_position);
    if (!zone.in_files) TRY(load_base(zone));
  }
  if (zone.in_files || number_of(zone.range.first) < origin_.used_pages) TRY(load_edited(zone, lists));
  apply(zone, lists);
  return {};
}

Result<> ZoneBuilder::load_base(Zone& zone) {
  const auto take = [&](const PageBuffer& base) {
    const std::size_t index = index_in(zone, base.id);
    Zone::Page& page = zone.pages.at(index);
    std::memcpy(page_at(zone, index), base.page, kPageBytes);
    page = {.position = std::max(page.position, page_position(base.page)), .state = State::kFromBase};
  };
  const std::uint64_t slice_pages = origin_.kept.slice_pages;
  for (std::size_t first = 0; first < zone.pages.size(); first += slice_pages) {
    if (origin_.kept.of(zone.range.first + first)) continue;
    TRY(origin_.base({zone.range.first + first, slice_pages}, take));
    for (std::size_t index = first; index < first + slice_pages; ++index) {
      if (zone.pages[index].state != State::kAway ||
          number_of(zone.range.first) + index >= origin_.used_pages)
        continue;
      clear_page(page_at(zone, index));
      zone.pages[index].state = State::kFromBase;
    }
  }
  return {};
}

Result<> ZoneBuilder::load_edited(Zone& zone, std::span<const ByteView> lists) {
  std::vector<PageBuffer> reads;
  for (const ByteView list : lists) {
    for_each_listed(list, [&](const Edit& edit, Lsn position) {
      const std::size_t index = index_in(zone, edit.page);
      Zone::Page& page = zone.pages[index];
      if (page.state != State::kAway || position <= page.position) return;
      page.state = State::kAsInFiles;
      if (!edit.clears) reads.push_back({edit.page, page_at(zone, index)});
    });
  }
  std::ranges::sort(reads, {}, &PageBuffer::id);
  TRY(files_.read(reads));
  for (const auto [id, bytes] : reads) {
    const std::size_t index = index_in(zone, id);
    if (page_is_intact(id, bytes)) {
      zone.pages[index].position = std::max(zone.pages[index].position, page_position(bytes));
    } else if (!origin_.kept.of(id) && (zone.torn.empty() || !zone.torn[index])) {
      return fail(ErrorCode::kIo, "page {} did not read back as it was written; check the disk",
                  number_of(id));
    }
  }
  return {};
}

void ZoneBuilder::apply(Zone& zone, std::span<const ByteView> lists) {
  for (const ByteView list : lists) {
    for_each_listed(list, [&](const Edit& edit, Lsn position) {
      const std::size_t index = index_in(zone, edit.page);
      Zone::Page& page = zone.pages[index];
      if (position <= page.position) return;
      if (page.state == State::kAway && !edit.clears) clear_page(page_at(zone, index));
      (void)overwrite_body(page_at(zone, index), edit);  // A malformed one shows in the checksum.
      page = {position, edit.body_crc, State::kEdited};
    });
  }
}

Result<> ZoneBuilder::write(Zone& zone) {
  std::vector<PageBuffer> writes;
  for (std::size_t index = 0; index < zone.pages.size(); ++index) {
    const auto [position, body_crc, state] = zone.pages[index];
    if (state == State::kAway || state == State::kAsInFiles) continue;
    const auto [id, page] = writes.emplace_back(zone.range.first + index, page_at(zone, index));
    if (state == State::kFromBase) continue;
    stamp_page(page, {.page = id, .body_crc = body_crc}, position);
    // The last edit's checksum covers all that came before it.
    const bool torn = compute_body_crc(page) != body_crc;
    if (torn) zone.torn.resize(zone.pages.size());
    if (!zone.torn.empty()) zone.torn[index] = torn;
    seal_page(id, page);
  }
  zone.pages = std::vector<Zone::Page>();  // Gives the memory back.
  zone.in_files = true;
  return files_.write(writes);
}

}  // namespace tideline
