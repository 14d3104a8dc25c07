#pragma once

namespace tideline {

// How many cores this process gets while one of its threads does some hundredths of a second of work. A node
// that has little to do wakes on time even on a crowded machine, so only this tells.
[[nodiscard]] double try_processor();

}  // namespace tideline
