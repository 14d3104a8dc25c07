#include "repair/damaged_pages.h"

#include "base/checksum.h"
#include "base/logging.h"
#include "base/memory.h"
#include "log/data_folder.h"
#include "pages/files.h"
#include "pages/loader.h"
#include "pages/patches.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TLDAMAGE", 1};
constexpr std::uint64_t kNeighbourhoodPages = 512;

Result<> store_pages(const Control& control, std::string_view reason, std::span<const PageId> pages) {
  Bytes payload;
  Encoder out(payload);
  out.put_sized(reason);
  for (const PageId page : pages) out.put(page);
  return replace_file(control.data_dir() / data_folder::kDamagedPages, kFormat.seal(payload));
}

}  // namespace

std::string describe_damage(std::span<const PageId> pages) {
  std::string text;
  for (const PageId page : pages)
    text += fmt::format("{}page {} is damaged", text.empty() ? "" : ", ", number_of(page));
  return text;
}

void mark_unusable(Control& control, const Error& damage, std::span<const PageId> pages) {
  const auto report = [](const Result<>& stored) {
    if (!stored) report_error("node.unusable", "{}", stored.error().message);
  };
  if (!pages.empty()) report(store_pages(control, damage.message, pages));
  report(control.update([&](ControlState& state) {
    state.condition = Condition::kUnusable;
    state.unusable_because = damage.message;
  }));
}

std::vector<PageId> damaged_pages(const Control& control) {
  const std::string reason = control.state().unusable_because;
  if (reason.empty()) return {};
  const Bytes sealed = read_file(control.data_dir() / data_folder::kDamagedPages).value_or(Bytes());
  Decoder in(kFormat.open(sealed).value_or(ByteView()));
  std::vector<PageId> pages;
  if (in.get_sized() != reason) return pages;
  while (in.rest().size() >= sizeof(PageId)) pages.push_back(in.get<PageId>());
  return pages;
}

Result<std::vector<PageId>> survey_damage(Control& control) {
  const ControlState state = control.state();
  std::vector<PageId> pages = damaged_pages(control);
  if (pages.empty()) return pages;
  const std::uint64_t first =
      number_of(pages.front()) - std::min(number_of(pages.front()), kNeighbourhoodPages / 2);
  const AlignedBuffer buffer(kNeighbourhoodPages * kPageBytes);
  std::vector<PageBuffer> reads;
  const auto files = TRY(PageFiles::open(control, state.page_count));
  for (std::uint64_t i = 0; i < kNeighbourhoodPages; ++i) {
    if (files->absent() == nullptr || !TRY(files->absent()->is_absent(PageId{first + i})))
      reads.push_back({PageId{first + i}, buffer.data() + i * kPageBytes});
  }
  TRY(files->read(reads));
  std::vector<PageId> patched;
  TRY(add_patched_pages(control, patched));
  for (const auto [id, page] : reads) {
    // One that was written after the last checkpoint is ahead of its version, and replay or its patches mend
    // it.
    const bool recent = state.redo < page_position(page) && page_position(page) <= state.ceiling;
    if (!page_is_intact(id, page) && !recent && !std::ranges::binary_search(patched, id)) pages.push_back(id);
  }
  sort_and_deduplicate(pages);
  return pages;
}

// No checkpoint is recorded while a page is damaged, so this leaves the folder as a crash just before
// mark_unusable() would have.
Result<bool> retract_damage(Control& control) {
  const ControlState before = control.state();
  const std::vector<PageId> pages = damaged_pages(control);
  if (pages.size() != 1 || before.unusable_because != Loader::damaged_page(pages[0]).message) return false;
  const AlignedBuffer buffer(kPageBytes, AlignedBuffer::Pages::kSmall);
  const PageBuffer read{pages[0], buffer.data()};
  TRY(TRY(PageFiles::open(control, before.page_count))->read({&read, 1}));
  if (!page_is_intact(read.id, read.page) || page_position(read.page) == Lsn()) return false;
  TRY(control.update([](ControlState& state) {
    state.condition = Condition::kSound;
    state.unusable_because.clear();
  }));
  return true;
}

Result<> begin_mending(Control& control, std::span<const PageId> pages) {
  TRY(store_pages(control, control.state().unusable_because, pages));
  return control.update([&](ControlState& state) {
    state.condition = Condition::kRewinding;
    state.rewind_from = Lsn::max();
    state.promised = std::max(state.promised, state.history.newest());  // It has copied no older pages.
  });
}

}  // namespace tideline
