// Shows a test which files and folders are synced. It replaces two functions of the C library, so only one
// file of a program may include it.
#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <vector>

#include "runtime/fault.h"
#include "runtime/file.h"

namespace tideline {

// Gives `check` what a thread has synced on its way from one fault point to another.
class SyncWatch {
 public:
  SyncWatch(std::string from, std::string until, std::function<void(const std::vector<Path>&)> check)
      : from_(std::move(from), []() -> Result<> { return synced().emplace(), Result<>(); }),
        until_(std::move(until), [check = std::move(check)]() -> Result<> {
          if (const auto paths = std::exchange(synced(), std::nullopt)) check(*paths);
          return {};
        }) {}

  static int sync(int call, int file) {
    if (synced())
      synced()->push_back(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file)).filename());
    return static_cast<int>(syscall(call, file));
  }

 private:
  static std::optional<std::vector<Path>>& synced() {
    static thread_local std::optional<std::vector<Path>> names;
    return names;
  }

  ArmedFault from_;
  ArmedFault until_;
};

}  // namespace tideline

// NOLINTBEGIN(misc-definitions-in-headers,readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int file) { return tideline::SyncWatch::sync(SYS_fsync, file); }
extern "C" int fdatasync(int file) { return tideline::SyncWatch::sync(SYS_fdatasync, file); }
// NOLINTEND(misc-definitions-in-headers,readability-inconsistent-declaration-parameter-name)
