#include "pages/edit.h"

#include "pages/body_check.h"

namespace tideline {

void Edit::encode(Bytes& out) const {
  Encoder encoder(out);
  put_edit_head(encoder, page, body_crc, clears, runs.size());
  encoder.put_raw(runs);
}

bool overwrite_body(char* page, const Edit& edit) {
  if (edit.clears) clear_page(page);
  return for_each_run(edit, [&](std::size_t offset, ByteView bytes) {
    std::memcpy(page_body(page) + offset, bytes.data(), bytes.size());
  });
}

void stamp_page(char* page, const Edit& edit, Lsn position) {
  store(page, position);
  state_body_crc(page, edit.body_crc);
  forget_body_check(page);
}

bool apply_edit(char* page, bool torn, const Edit& edit, Lsn position) {
  if (!torn && page_position(page) >= position) return true;
  const bool recompute = torn || edit.clears;
  const auto patch = [&](std::size_t offset, ByteView bytes) {
    if (!bytes.empty()) patch_body(page, offset, bytes);
  };
  if (!(recompute ? overwrite_body(page, edit) : for_each_run(edit, patch))) return false;
  const std::uint32_t actual = recompute ? compute_body_crc(page) : stated_body_crc(page);
  stamp_page(page, edit, position);
  if (actual != edit.body_crc) return false;
  if (torn) return passes_body_check(page, edit);
  adopt_body_check(page, edit);
  return true;
}

}  // namespace tideline
