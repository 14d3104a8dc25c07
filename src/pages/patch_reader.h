#pragma once

#include <functional>
#include <span>
#include <stop_token>
#include <vector>

#include "base/memory.h"
#include "pages/patch_format.h"

namespace tideline {

// Reads the patch files that count, class by class. A group has a small piece in many spills, and to visit it
// costs more than to take one. So each group gets all its pieces together. Thread-safe once it is open.
//
// Errors are kCorrupt if a file is missing, damaged, or not the one that the control state names.
class PatchReader {
 public:
  // Gets the pieces of one class, sorted by group, and each group's oldest first. False if one is malformed.
  using Take = std::function<bool(std::size_t group_class, std::span<const GroupEdits::Piece>)>;

  // More would only contend for the heap's growth.
  static constexpr std::size_t kMostThreads = 8;

  // Reads only the spills' contents, unless the files are small or lack those.
  [[nodiscard]] static Result<PatchReader> open(const Path& folder, std::vector<PatchFile> files,
                                                const std::stop_token& stop = {});
  // Reads every byte of one file.
  [[nodiscard]] static Result<> check(const Path& folder, const PatchFile& file);

  // The classes are read in so many equal runs, each worth its transfers.
  [[nodiscard]] std::size_t parts() const { return parts_; }
  [[nodiscard]] std::size_t part_of(std::size_t group_class) const {
    return group_class * parts_ / kGroupClasses;
  }
  [[nodiscard]] std::size_t threads() const;
  // Calls `take` for each class of the part. It enlarges `buffer` as needed.
  [[nodiscard]] Result<> read(std::size_t part, AlignedBuffer& buffer, const Take& take) const;
  // The same for these parts, on several threads.
  [[nodiscard]] Result<> read(std::span<const std::size_t> parts, const Take& take) const;
  [[nodiscard]] bool has_version_1() const { return has_version_1_; }

 private:
  PatchReader() = default;

  Path folder_;
  std::vector<PatchFile> named_;
  std::vector<File> files_;
  std::size_t parts_ = 1;
  std::vector<std::vector<patch_format::Slice>> slices_;  // By part, oldest first.
  bool has_version_1_ = false;
  Bytes converted_;  // The pieces for all edits of version 1.
};

// Calls `visit` with each group's run of these sorted pieces, until it gives false.
template <class Visit>
bool for_each_group(std::span<const GroupEdits::Piece> pieces, Visit visit) {
  for (auto first = pieces.begin(), end = first; first != pieces.end(); first = end) {
    while (end != pieces.end() && end->group == first->group) ++end;
    if (!visit(std::span(first, end))) return false;
  }
  return true;
}

}  // namespace tideline
