#pragma once

#include <cstddef>

namespace tideline {

// For the first call on a stack of that size.
void note_top_of_stack(std::size_t stack_bytes);
// Gives back the memory that deep calls have left in such a stack. It is cheap if there were none.
void trim_stack();

}  // namespace tideline
