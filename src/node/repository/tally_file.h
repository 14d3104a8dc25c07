// What a node remembers of its repositories' counts over a restart.
#pragma once

#include "log/history.h"
#include "runtime/file.h"

namespace tideline {

struct TallyFile {
  // How much of a timeline's log its primary has seen in the repository; see repo::SecondLook.
  struct Seen {
    Timeline timeline;
    Lsn before;
    auto operator<=>(const Seen&) const = default;
  };

  std::uint64_t count = 0;
  Seen seen;
  std::uint32_t second_url_checksum = 0;
  std::uint64_t second_count = 0;
  bool notes_boots = false;  // 0.5.0 did not; see Boot.

  static Result<TallyFile> read(const Path& data_dir);
  [[nodiscard]] Result<> store(const Path& data_dir) const;
  [[nodiscard]] bool has_second(const std::string& url) const;
  // Zero if the node had another second repository, or none.
  [[nodiscard]] std::uint64_t count_of_second(const std::string& url) const;
  bool operator==(const TallyFile&) const = default;
};

}  // namespace tideline
