#pragma once

namespace tideline {

// Left alone, glibc lets each of its heaps keep 64 MiB that is free, and has eight heaps for each processor.
// Threads that come and go with large buffers fill one after another. Call it before any thread starts.
void keep_heaps_small();

}  // namespace tideline
