#include "redo/zone_builder.h"

#include "redo/sorted_log.h"

namespace tideline {
namespace {

std::size_t index_in(const Zone& zone, PageId page) { return number_of(page) - number_of(zone.range.first); }

}  // namespace

ZoneBuilder::ZoneBuilder(PageFiles& files, BaseReader base, std::uint64_t zone_pages)
    : files_(files), base_(std::move(base)), pages_(zone_pages * kPageBytes) {}

Result<> ZoneBuilder::advance(Zone& zone, std::span<const ByteView> lists) {
  work_.assign(zone.range.count, {});
  for (const ByteView list : lists) {
    for_each_listed(list, [&](const Edit& edit, Lsn position) {
      Work& work = work_[index_in(zone, edit.page)];
      work.last = position;
      if (edit.clears) work = {.first = position, .last = position, .cleared = true};
    });
  }
  if (zone.pages.empty()) {
    zone.pages.resize(zone.range.count);
    TRY(zone.in_files ? load_edited(zone) : load_base(zone));
  }
  for (std::size_t index = 0; index < work_.size(); ++index) {
    if (!work_[index].needs_contents()) continue;
    if (zone.pages[index] == Zone::Page::kAbsent) clear_page(page_at(zone, index));
    work_[index].first = page_position(page_at(zone, index)) + 1;
  }
  apply(zone, lists);
  return {};
}

Result<> ZoneBuilder::load_base(Zone& zone) {
  return base_(zone.range, [&](const PageBuffer& base) {
    const std::size_t index = index_in(zone, base.id);
    CHECK(index < work_.size());
    if (work_[index].cleared) return;
    std::memcpy(page_at(zone, index), base.page, kPageBytes);
    zone.pages[index] = Zone::Page::kLoaded;
  });
}

Result<> ZoneBuilder::load_edited(Zone& zone) {
  std::vector<PageBuffer> reads;
  for (std::size_t index = 0; index < work_.size(); ++index) {
    if (!work_[index].needs_contents()) continue;
    reads.push_back({zone.range.first + index, page_at(zone, index)});
    zone.pages[index] = Zone::Page::kLoaded;
  }
  TRY(files_.read(reads));
  for (const auto [id, page] : reads) {
    if (page_is_intact(id, page) || (!zone.torn.empty() && zone.torn[index_in(zone, id)])) continue;
    return fail(ErrorCode::kIo, "page {} did not read back as it was written; check the disk", number_of(id));
  }
  return {};
}

void ZoneBuilder::apply(Zone& zone, std::span<const ByteView> lists) {
  for (const ByteView list : lists) {
    for_each_listed(list, [&](const Edit& edit, Lsn position) {
      const std::size_t index = index_in(zone, edit.page);
      if (position < work_[index].first) return;
      (void)overwrite_body(page_at(zone, index), edit);  // A malformed one shows in the checksum.
      if (position < work_[index].last) return;
      stamp_page(page_at(zone, index), edit, position);
      zone.pages[index] = Zone::Page::kEdited;
    });
  }
}

Result<> ZoneBuilder::write(Zone& zone) {
  std::vector<PageBuffer> writes;
  for (std::size_t index = 0; index < zone.pages.size(); ++index) {
    if (zone.pages[index] == Zone::Page::kAbsent) continue;
    const auto [id, page] = writes.emplace_back(zone.range.first + index, page_at(zone, index));
    if (zone.pages[index] == Zone::Page::kLoaded) continue;
    // The last edit's checksum covers all that came before it.
    const bool torn = compute_body_crc(page) != stated_body_crc(page);
    if (torn) zone.torn.resize(zone.pages.size());
    if (!zone.torn.empty()) zone.torn[index] = torn;
    seal_page(id, page);
  }
  zone.pages = std::vector<Zone::Page>();  // Gives the memory back.
  zone.home = nullptr;
  zone.in_files = true;
  return files_.write(writes);
}

}  // namespace tideline
