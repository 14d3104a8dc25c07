// The pages that a node is unusable for. They are kept in the file `damaged-pages`, with the reason that the
// control file gives, so a mending that is cut short still knows them. Should that file be lost or old, the
// node waits for a resync.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "log/control.h"

namespace tideline {

// More in one place are a sign of a disk that needs an operator, and a resync.
inline constexpr std::size_t kMostPagesMended = 8;

// For people.
[[nodiscard]] std::string describe_damage(std::span<const PageId> pages);

// I14. Best effort: damage that cannot be recorded is found again after a restart. `pages` is empty where the
// damage is not of pages.
void mark_unusable(Control& control, const Error& damage, std::span<const PageId> pages = {});
[[nodiscard]] std::vector<PageId> damaged_pages(const Control& control);

// Those, and their neighbours that fail their checksums. The cache must be closed.
[[nodiscard]] Result<std::vector<PageId>> survey_damage(Control& control);
// Makes an unusable folder sound if the page that it could not read is whole now, as when its file was put
// back. Gives whether it did. The cache must be closed.
[[nodiscard]] Result<bool> retract_damage(Control& control);
// Turns an unusable folder into one whose rewind is unfinished, and will copy these pages too.
[[nodiscard]] Result<> begin_mending(Control& control, std::span<const PageId> pages);

}  // namespace tideline
