// Files are opened by name, and a name can come to lead elsewhere, as when a volume is mounted over it.
#pragma once

#include <memory>

#include "runtime/file.h"

namespace tideline {

// While this lives, whatever names a path in the folder fails if the name leads to another folder, or to
// none.
class HeldFolder {
 public:
  static Result<std::unique_ptr<HeldFolder>> hold(const Path& folder);
  HeldFolder(const HeldFolder&) = delete;
  HeldFolder& operator=(const HeldFolder&) = delete;
  ~HeldFolder();

 private:
  explicit HeldFolder(File folder) : folder_(std::move(folder)) {}
  File folder_;  // Open, so that no other folder gets its number.
};

// Whether the name of a held folder, at or below this one, is known to lead to another folder, or to none.
[[nodiscard]] bool was_replaced(const Path& folder);

// For this folder. False, with errno set, if `path` is in a held folder and may not lead there.
[[nodiscard]] bool stays_in_held_folder(const Path& path);

}  // namespace tideline
