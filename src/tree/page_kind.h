#pragma once

#include <cstdint>

#include "base/ids.h"
#include "tree/ids.h"

namespace tideline {

// The first byte of every page body. A stale pointer may lead to any page, so look before reading on.
enum class PageKind : std::uint8_t {
  kBlank,
  kSpaceMap,
  kNode,
  kLargeValue,
  kVersions,
  kMeta,
  kLanes,
  kReceipt,
  kFates
};

inline PageKind kind_of(const char* body) { return static_cast<PageKind>(body[0]); }
constexpr PageId page_id(PageNumber page) { return PageId{page}; }

}  // namespace tideline
