#include "runtime/run_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

#include "runtime/file.h"
#include "runtime/ownership.h"
#include "runtime/run_folder.h"
#include "runtime/stand_in.h"

namespace tideline {
namespace {

bool is_writable(const char* folder) { return faccessat(AT_FDCWD, folder, W_OK | X_OK, AT_EACCESS) == 0; }

// On a disk, a store into a mapped file can wait for that disk, or end the process once it is full.
bool is_usable_memory(const char* folder) {
  struct statfs facts{};
  return statfs(folder, &facts) == 0 && facts.f_type == TMPFS_MAGIC && is_writable(folder);
}

struct Places {
  const char* variable;
  Path usual;
  bool (*is_usable)(const char* folder);
  const char* shared;  // Any user may make a folder there.
};

// It does not depend on what systemd or a login sets, so a node that is started by hand finds the service's.
Result<Path> choose_folder(const Places& places) {
  const char* chosen = std::getenv(places.variable);  // NOLINT(concurrency-mt-unsafe)
  if (chosen != nullptr && *chosen != '\0') {
    TRY(make_directories(chosen));
    return chosen;
  }
  if (places.is_usable(places.usual.parent_path().c_str())) (void)mkdir(places.usual.c_str(), S_IRWXU);
  if (places.is_usable(places.usual.c_str())) return places.usual;

  const Path own = fmt::format("{}/tideline-{}", places.shared, geteuid());
  struct stat facts{};
  if ((mkdir(own.c_str(), S_IRWXU) != 0 && errno != EEXIST) || lstat(own.c_str(), &facts) != 0)
    return fail(file_error(errno, "making", own));
  if (!S_ISDIR(facts.st_mode) || facts.st_uid != geteuid())
    return fail(ErrorCode::kDenied, "{} is not this user's folder", own.string());
  return own;
}

Result<Path> run_folder() {
  return choose_folder({"TIDELINE_RUN_DIR", "/run/tideline", is_usable_memory, "/dev/shm"});
}

// What root makes in the service's folder must stay the service's.
bool hand_to_owner(int descriptor, const Path& folder) {
  struct stat facts{};
  return geteuid() != 0 ||
         (stat(folder.c_str(), &facts) == 0 && fchown(descriptor, facts.st_uid, facts.st_gid) == 0);
}

Result<void*> map(int descriptor, const Path& path, RunFileUse use) {
  // The lock lasts as long as the mapping.
  if (use == RunFileUse::kExclusive && flock(descriptor, LOCK_EX | LOCK_NB) != 0)
    return fail(file_error(errno, "locking", path));
  if (const int number = posix_fallocate(descriptor, 0, sizeof(RunFile)); number != 0)
    return fail(file_error(number, "making room for", path));
  void* const words = mmap(nullptr, sizeof(RunFile), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (words == MAP_FAILED) return fail(file_error(errno, "mapping", path));
  return words;
}

}  // namespace

Result<std::shared_ptr<RunFile>> open_run_file(const std::string& name, RunFileUse use) {
  if (stand_in != nullptr) {
    std::shared_ptr<RunFile>& file = stand_in->run_files()[name];
    if (!file) file = std::make_shared<RunFile>();
    return file;
  }
  const Path path = TRY(run_folder()) / name;
  constexpr int kFlags = O_RDWR | O_CLOEXEC | O_NOFOLLOW;
  int descriptor = open(path.c_str(), kFlags | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR);
  const bool made = descriptor >= 0;
  if (!made && errno == EEXIST) descriptor = open(path.c_str(), kFlags);
  if (descriptor < 0) return fail(file_error(errno, "opening", path));
  const Result<void*> words = !made || hand_to_owner(descriptor, path.parent_path())
                                  ? map(descriptor, path, use)
                                  : fail(file_error(errno, "handing over", path));
  close(descriptor);
  return std::shared_ptr<RunFile>(static_cast<RunFile*>(TRY(words)),
                                  [](RunFile* file) { munmap(file, sizeof(RunFile)); });
}

bool is_run_folder_in_memory() {
  if (stand_in != nullptr) return true;
  const Result<Path> folder = run_folder();
  return folder && is_usable_memory(folder->c_str());
}

Result<Path> mark_folder() {
  if (stand_in != nullptr) return "/marks";
  Path folder = TRY(choose_folder({"TIDELINE_MARK_DIR", "/var/lib/tideline-marks", is_writable, "/var/tmp"}));
  TRY(keep_owner_of(folder));
  return folder;
}

void remove_run_file(const std::string& name) {
  if (stand_in != nullptr) {
    stand_in->run_files().erase(name);
  } else if (const Result<Path> folder = run_folder()) {
    (void)unlink((*folder / name).c_str());
  }
}

}  // namespace tideline
