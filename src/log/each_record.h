#pragma once

#include <functional>

#include "log/record.h"
#include "log/source.h"

namespace tideline {

[[nodiscard]] Result<> for_each_record(LogSource& log, Lsn from, Lsn end,
                                       const std::function<Result<>(const Record&)>& visit);

}  // namespace tideline
