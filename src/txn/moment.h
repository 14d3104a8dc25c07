#pragma once

#include <string>
#include <variant>

#include "base/ids.h"
#include "runtime/clock.h"

namespace tideline::txn {

// As the target of a restore: every commit that ends at or before a position; every commit before the first
// that is later than a time; or all before the restore point of a name.
using Moment = std::variant<Lsn, WallTime, std::string>;

// The earliest moment from which all later ones can be read.
struct HistoryStart {
  Lsn position;
  WallTime time;
  bool short_of_room = false;  // The window has given way.
};

}  // namespace tideline::txn
