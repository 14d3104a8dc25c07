#pragma once

#include "cli/restore.h"

namespace tideline::cli {

// A read-only copy of a shard on this machine, which fetches only what is read. It is removed with this
// object.
class PassingCopy {
 public:
  // It gets a new folder inside `work_dir`.
  explicit PassingCopy(const Path& work_dir);
  PassingCopy(const PassingCopy&) = delete;
  PassingCopy& operator=(const PassingCopy&) = delete;
  ~PassingCopy();

  // `target` is options of `restore`. Gives the conninfo.
  [[nodiscard]] Result<std::string> start(const Config& shard, const std::vector<std::string>& target,
                                          std::uint64_t first_port) const;

 private:
  [[nodiscard]] Result<> cluster(std::vector<std::string> words, const std::stop_token& stop) const;

  Path dir_;
};

}  // namespace tideline::cli
