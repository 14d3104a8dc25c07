// The system calls behind file.h. For this folder.
#pragma once

#include <sys/types.h>

#include "runtime/file.h"

namespace tideline {

// As the calls of the same names: a failure gives -1 and sets errno.
class FileSystem {
 public:
  // The operating system's, or the stand-in's.
  static FileSystem& current();
  virtual ~FileSystem() = default;

  virtual int open(const Path& path, int flags) = 0;
  virtual void close(int file) = 0;
  virtual bool bypass_cache(int file) = 0;
  // What the offsets, sizes and addresses of its direct reads must be multiples of.
  virtual std::size_t sector_bytes(int file) = 0;
  virtual Device& device_of(int file) = 0;
  virtual ssize_t read(int file, ByteSpan into) = 0;
  virtual ssize_t pread(int file, ByteSpan into, std::uint64_t offset) = 0;
  virtual ssize_t pwrite(int file, ByteView bytes, std::uint64_t offset) = 0;
  // Runs them all at once. Each result is a count of bytes, or negative.
  virtual void transfer(std::span<const Transfer> transfers, bool writing, std::span<int> results) = 0;
  virtual int fdatasync(int file) = 0;
  virtual int fsync(int file) = 0;
  virtual int sync_file_range(int file, std::uint64_t offset, std::uint64_t length) = 0;
  virtual off_t size(int file) = 0;
  virtual int fallocate(int file, std::uint64_t offset, std::uint64_t length) = 0;
  virtual int punch_hole(int file, std::uint64_t offset, std::uint64_t length) = 0;
  virtual off_t occupied(int file) = 0;
  virtual int ftruncate(int file, std::uint64_t size) = 0;
  virtual int flock(int file) = 0;

  virtual int stat(const Path& path, PathFacts& facts) = 0;
  virtual int statvfs(const Path& path, DiskSpace& space) = 0;
  virtual int list(const Path& folder, std::vector<std::string>& names) = 0;
  // With the permissions of `model`, or else private.
  virtual int mkdir(const Path& path, const Path& model) = 0;
  virtual int rename(const Path& from, const Path& to, bool replace) = 0;
  virtual int unlink(const Path& path) = 0;
  virtual int rmdir(const Path& path) = 0;
  virtual int remove_tree(const Path& path) = 0;
};

// The operating system's FileSystem::transfer().
void transfer_natively(std::span<const Transfer> transfers, bool writing, std::span<int> results);

}  // namespace tideline
