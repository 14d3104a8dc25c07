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
  TRY(zone.in_files ? load_edited(zone) : load_base(zone));
  for (std::size_t index = 0; index < work_.size(); ++index) {
    Work& work = work_[index];
    if (work.last == Lsn() || work.cleared) continue;
    if (!work.in_memory) clear_page(page_at(index));
    work.first = page_position(page_at(index)) + 1;
  }
  apply(zone, lists);

  std::vector<PageBuffer> writes;
  for (std::size_t index = 0; index < work_.size(); ++index) {
    if (work_[index].to_write) writes.push_back({zone.range.first + index, page_at(index)});
  }
  zone.in_files = true;
  return files_.write(writes);
}

Result<> ZoneBuilder::load_base(const Zone& zone) {
  return base_(zone.range, [&](const PageBuffer& base) {
    const std::size_t index = index_in(zone, base.id);
    CHECK(index < work_.size());
    Work& work = work_[index];
    if (work.cleared) return;
    std::memcpy(page_at(index), base.page, kPageBytes);
    work.in_memory = work.to_write = true;
  });
}

Result<> ZoneBuilder::load_edited(const Zone& zone) {
  std::vector<PageBuffer> reads;
  for (std::size_t index = 0; index < work_.size(); ++index) {
    Work& work = work_[index];
    work.in_memory = work.last != Lsn() && !work.cleared;
    if (work.in_memory) reads.push_back({zone.range.first + index, page_at(index)});
  }
  TRY(files_.read(reads));
  for (const auto [id, page] : reads) {
    if (page_is_intact(id, page) || (!zone.torn.empty() && zone.torn[index_in(zone, id)])) continue;
    return fail(ErrorCode::kIo, "page {} did not read back as it was written; check the disk", number_of(id));
  }
  return {};
}

// Only a page's last edit is checked: the checksum that it carries covers all that came before.
void ZoneBuilder::apply(Zone& zone, std::span<const ByteView> lists) {
  for (const ByteView list : lists) {
    for_each_listed(list, [&](const Edit& edit, Lsn position) {
      const std::size_t index = index_in(zone, edit.page);
      Work& work = work_[index];
      if (position < work.first) return;
      if (position < work.last) {
        (void)overwrite_body(page_at(index), edit);
        return;
      }
      const bool whole = apply_edit(page_at(index), true, edit, position);
      if (!whole) zone.torn.resize(work_.size());
      if (!zone.torn.empty()) zone.torn[index] = !whole;
      seal_page(edit.page, page_at(index));
      work.to_write = true;
    });
  }
}

}  // namespace tideline
