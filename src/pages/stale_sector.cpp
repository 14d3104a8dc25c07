#include "pages/stale_sector.h"

#include "pages/body_check.h"
#include "pages/pending.h"

namespace tideline {
namespace {

constexpr std::size_t kSectorBytes = 512;

// Whether a sector that the edit writes to is now as the disk has it. The first is of the header's version.
bool arrives_at_a_stored_sector(const Edit& edit, ByteView replayed, ByteView stored) {
  bool arrives = false;
  for_each_run(edit, [&](std::size_t offset, ByteView bytes) {
    if (bytes.empty()) return;
    const std::size_t begin = sizeof(PageHeader) + offset;
    for (std::size_t at = std::max<std::size_t>(begin / kSectorBytes, 1) * kSectorBytes;
         at < begin + bytes.size(); at += kSectorBytes)
      arrives = arrives || replayed.substr(at, kSectorBytes) == stored.substr(at, kSectorBytes);
  });
  return arrives;
}

}  // namespace

bool fails_only_its_digest(PageId id, const char* page) {
  const auto header = load<PageHeader>(page);
  if (header.position == Lsn() || header.body_crc != compute_body_crc(page)) return false;
  Bytes sealed(page, kPageBytes);
  seal_page(id, sealed.data());
  return std::memcmp(sealed.data(), page, offsetof(PageHeader, header_crc)) == 0;
}

// If no sector is newer than the header, the edits up to the header's position make the seal right. Otherwise
// a later edit leads to what one sector holds already.
bool could_be_torn(PageId id, const char* page, ByteView edits, Lsn consistent_at) {
  std::vector<std::pair<Lsn, Edit>> ordered;
  for_each_copied(edits, [&](const Edit& edit, Lsn position) { ordered.emplace_back(position, edit); });
  std::ranges::stable_sort(ordered, {}, &std::pair<Lsn, Edit>::first);
  Bytes replayed(page, kPageBytes);
  for (const auto& [position, edit] : ordered) {
    if (edit.clears || !overwrite_body(replayed.data(), edit)) return true;
    if (has_body_check(edit) && passes_body_check(replayed.data(), edit)) return true;
    if (page_is_intact(id, replayed.data())) return true;
    const bool may_be_stored = page_position(page) < position && position <= consistent_at;
    if (may_be_stored && arrives_at_a_stored_sector(edit, replayed, {page, kPageBytes})) return true;
  }
  return false;
}

}  // namespace tideline
