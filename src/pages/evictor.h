#pragma once

#include <vector>

#include "pages/writer.h"
#include "runtime/task.h"

namespace tideline {

// Writes the dirty pages that are leaving the cache. Whoever needs a frame chooses them, and frees the rest.
class Evictor {
 public:
  Evictor(FrameTable& table, PageWriter& writer, const CachePosition& position);

 private:
  void write_with_neighbours(std::span<Frame* const> leaving, PageWriter::Unsaved unsaved, ByteSpan staging,
                             const std::stop_token& stop);
  void run(const std::stop_token& stop);

  FrameTable& table_;
  PageWriter& writer_;
  const CachePosition& position_;
  std::vector<Task> threads_;
};

}  // namespace tideline
