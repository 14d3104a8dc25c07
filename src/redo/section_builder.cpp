#include "redo/section_builder.h"

#include "pages/body_check.h"
#include "pages/pending.h"

namespace tideline {
namespace {

using State = Section::Page::State;

std::size_t index_in(const Section& section, PageId page) {
  return number_of(page) - number_of(section.range.first);
}

}  // namespace

SectionBuilder::SectionBuilder(PageFiles& files, const Origin& origin, std::uint64_t section_pages)
    : files_(files), origin_(origin), pages_(section_pages * kPageBytes) {}

Result<> SectionBuilder::advance(Section& section, std::span<const ByteView> lists) {
  if (section.pages.empty()) {
    section.pages.resize(section.range.count);
    for (std::size_t index = 0; index < section.pages.size(); ++index)
      section.pages[index].position =
          origin_.kept.of(section.range.first + index).value_or(origin_.base_position);
    if (!section.in_files) TRY(load_base(section));
  }
  if (section.in_files || number_of(section.range.first) < origin_.used_pages)
    TRY(load_edited(section, lists));
  apply(section, lists);
  return {};
}

Result<> SectionBuilder::load_base(Section& section) {
  const auto take = [&](const PageBuffer& base) {
    const std::size_t index = index_in(section, base.id);
    Section::Page& page = section.pages.at(index);
    std::memcpy(page_at(section, index), base.page, kPageBytes);
    page = {.position = std::max(page.position, page_position(base.page)), .state = State::kFromBase};
  };
  const std::uint64_t slice_pages = origin_.kept.slice_pages;
  for (std::size_t first = 0; first < section.pages.size(); first += slice_pages) {
    if (origin_.kept.of(section.range.first + first)) continue;
    TRY(origin_.base({section.range.first + first, slice_pages}, take));
    for (std::size_t index = first; index < first + slice_pages; ++index) {
      if (section.pages[index].state != State::kAway ||
          number_of(section.range.first) + index >= origin_.used_pages)
        continue;
      clear_page(page_at(section, index));
      section.pages[index].state = State::kFromBase;
    }
  }
  return {};
}

Result<> SectionBuilder::load_edited(Section& section, std::span<const ByteView> lists) {
  std::vector<PageBuffer> reads;
  for (const ByteView list : lists) {
    for_each_copied(list, [&](const Edit& edit, Lsn position) {
      const std::size_t index = index_in(section, edit.page);
      Section::Page& page = section.pages[index];
      if (page.state != State::kAway || position <= page.position) return;
      page.state = State::kAsInFiles;
      if (!edit.clears) reads.push_back({edit.page, page_at(section, index)});
    });
  }
  std::ranges::sort(reads, {}, &PageBuffer::id);
  TRY(files_.read(reads));
  for (const auto [id, bytes] : reads) {
    const std::size_t index = index_in(section, id);
    const bool intact = page_is_intact(id, bytes);
    const bool written_torn = !section.torn.empty() && section.torn[index];
    section.pages[index].was_torn = !intact || written_torn;
    if (intact) {
      section.pages[index].position = std::max(section.pages[index].position, page_position(bytes));
    } else if (!origin_.kept.of(id) && !written_torn) {
      return fail(ErrorCode::kIo, "page {} did not read back as it was written; check the disk",
                  number_of(id));
    }
  }
  return {};
}

void SectionBuilder::apply(Section& section, std::span<const ByteView> lists) {
  for (const ByteView list : lists) {
    for_each_copied(list, [&](const Edit& edit, Lsn position) {
      const std::size_t index = index_in(section, edit.page);
      Section::Page& page = section.pages[index];
      if (position <= page.position) return;
      if (page.state == State::kAway && !edit.clears) clear_page(page_at(section, index));
      (void)overwrite_body(page_at(section, index), edit);  // A malformed one shows in the checksum.
      page = {position, edit.body_crc, State::kEdited,
              page.was_torn && !passes_body_check(page_at(section, index), edit)};
    });
  }
}

Result<> SectionBuilder::write(Section& section) {
  std::vector<PageBuffer> writes;
  for (std::size_t index = 0; index < section.pages.size(); ++index) {
    const auto [position, body_crc, state, was_torn] = section.pages[index];
    if (state == State::kAway || state == State::kAsInFiles) continue;
    const auto [id, page] = writes.emplace_back(section.range.first + index, page_at(section, index));
    if (state == State::kFromBase) continue;
    stamp_page(page, {.page = id, .body_crc = body_crc}, position);
    // The last edit's checksum covers all that came before it.
    const bool torn = was_torn || compute_body_crc(page) != body_crc;
    if (torn) section.torn.resize(section.pages.size());
    if (!section.torn.empty()) section.torn[index] = torn;
    seal_page(id, page);
  }
  section.pages = std::vector<Section::Page>();  // Gives the memory back.
  section.in_files = true;
  return files_.write(writes);
}

}  // namespace tideline
