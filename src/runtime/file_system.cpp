#include "runtime/file_system.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>

#include "runtime/device.h"
#include "runtime/held_folder.h"
#include "runtime/ownership.h"
#include "runtime/stand_in.h"

namespace tideline {
namespace {

int status_of(const std::error_code& error) {
  errno = error.value();
  return error ? -1 : 0;
}

class NativeFileSystem final : public FileSystem {
 public:
  int open(const Path& path, int flags) override {
    if (!stays_in_held_folder(path)) return -1;
    const AsOwner owner((flags & O_CREAT) != 0 ? path : Path());
    const int file = ::open(path.c_str(), flags, 0600);
    // Again, since what is open is used for long.
    if (stays_in_held_folder(path)) return file;
    const int number = errno;
    if (file >= 0) ::close(file);
    errno = number;
    return -1;
  }
  void close(int file) override { ::close(file); }
  bool bypass_cache(int file) override { return fcntl(file, F_SETFL, O_DIRECT) == 0; }
  std::size_t sector_bytes(int file) override {
    struct statx facts{};
    const bool known = statx(file, "", AT_EMPTY_PATH, STATX_DIOALIGN, &facts) == 0 &&
                       (facts.stx_mask & STATX_DIOALIGN) != 0 && facts.stx_dio_offset_align != 0;
    const std::size_t bytes = std::max(facts.stx_dio_offset_align, facts.stx_dio_mem_align);
    return known && kDirectAlignment % bytes == 0 ? bytes : kDirectAlignment;
  }
  Device& device_of(int file) override { return Device::of_file(file); }
  ssize_t read(int file, ByteSpan into) override { return ::read(file, into.data(), into.size()); }
  ssize_t pread(int file, ByteSpan into, std::uint64_t offset) override {
    return ::pread(file, into.data(), into.size(), offset);
  }
  ssize_t pwrite(int file, ByteView bytes, std::uint64_t offset) override {
    return ::pwrite(file, bytes.data(), bytes.size(), offset);
  }
  void transfer(std::span<const Transfer> transfers, bool writing, std::span<int> results) override {
    transfer_natively(transfers, writing, results);
  }
  int fdatasync(int file) override { return ::fdatasync(file); }
  int fsync(int file) override { return ::fsync(file); }
  int sync_file_range(int file, std::uint64_t offset, std::uint64_t length) override {
    return ::sync_file_range(file, offset, length, SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
  }
  off_t size(int file) override {
    struct stat facts{};
    return fstat(file, &facts) == 0 ? facts.st_size : -1;
  }
  int fallocate(int file, std::uint64_t offset, std::uint64_t length) override {
    return ::fallocate(file, 0, offset, length);
  }
  int punch_hole(int file, std::uint64_t offset, std::uint64_t length) override {
    return ::fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length);
  }
  off_t occupied(int file) override {
    struct stat status{};
    return ::fstat(file, &status) == 0 ? status.st_blocks * S_BLKSIZE : -1;
  }
  int ftruncate(int file, std::uint64_t size) override { return ::ftruncate(file, size); }
  int flock(int file) override { return ::flock(file, LOCK_EX | LOCK_NB); }

  int stat(const Path& path, PathFacts& facts) override {
    if (!stays_in_held_folder(path)) return -1;
    struct stat found{};
    const int status = ::stat(path.c_str(), &found);
    facts = {S_ISDIR(found.st_mode), static_cast<std::uint64_t>(found.st_size)};
    return status;
  }
  int statvfs(const Path& path, DiskSpace& space) override {
    if (!stays_in_held_folder(path)) return -1;
    struct statvfs found{};
    const int status = ::statvfs(path.c_str(), &found);
    space = {found.f_blocks * found.f_frsize, found.f_bavail * found.f_frsize};
    return status;
  }
  int list(const Path& folder, std::vector<std::string>& names) override {
    if (!stays_in_held_folder(folder)) return -1;
    names.clear();
    std::error_code error;
    for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    return status_of(error);
  }
  int mkdir(const Path& path, const Path& model) override {
    if (!stays_in_held_folder(path)) return -1;
    const AsOwner owner(path);
    struct stat wanted{};
    if (!model.empty() && ::stat(model.c_str(), &wanted) != 0) return -1;
    return ::mkdir(path.c_str(), model.empty() ? 0700 : wanted.st_mode);
  }
  int rename(const Path& from, const Path& to, bool replace) override {
    if (!stays_in_held_folder(from)) return -1;
    if (replace) return std::rename(from.c_str(), to.c_str());
    if (renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), RENAME_NOREPLACE) == 0) return 0;
    // Network file systems lack the flag; a link is exclusive there too.
    if (errno != EINVAL || link(from.c_str(), to.c_str()) != 0) return -1;
    return unlink(from) == 0 || errno == ENOENT ? 0 : -1;
  }
  int unlink(const Path& path) override { return stays_in_held_folder(path) ? ::unlink(path.c_str()) : -1; }
  int rmdir(const Path& path) override { return stays_in_held_folder(path) ? ::rmdir(path.c_str()) : -1; }
  int remove_tree(const Path& path) override {
    if (!stays_in_held_folder(path)) return -1;
    std::error_code error;
    std::filesystem::remove_all(path, error);
    return status_of(error);
  }
};

}  // namespace

FileSystem& FileSystem::current() {
  static auto* const native = new NativeFileSystem;  // Abandoned calls outlive main().
  return stand_in != nullptr ? stand_in->file_system() : *native;
}

}  // namespace tideline
