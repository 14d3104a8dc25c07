// The one way to the file system. Files and folders are private to their owner (0600, 0700).
#pragma once

#include <sys/uio.h>

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace tideline {

using Path = std::filesystem::path;

// Offsets, sizes and addresses of direct I/O are multiples of this.
inline constexpr std::size_t kDirectAlignment = 4096;

constexpr std::uint64_t round_up_to_block(std::uint64_t bytes) {
  return (bytes + kDirectAlignment - 1) / kDirectAlignment * kDirectAlignment;
}

class Device;

// How work shares the disk; see Device.
enum class Urgency : std::uint8_t {
  kCommit,
  kMiss,        // A client waits for it. So counts whatever is small, and all that a short request does.
  kCatchingUp,  // Must outrun the log, however busy the disk.
  kBulk,
  kUpkeep,  // Only watched: other syncs, taking or freeing space, and small transfers of such a file.
};

// Makes the transfers of this task at least so urgent, until the next call.
void set_disk_urgency(Urgency urgency);

struct OpenMode {
  bool write = false;
  bool create = false;
  bool exclusive = false;  // With `create`: kExists if the file is there.
  Urgency urgency = Urgency::kBulk;
  bool direct = false;  // Bypass the kernel's cache where the file system can.
};

// Thread-safe. A full disk is kDiskFull, a missing file kNotFound.
class File {
 public:
  static Result<File> open(const Path& path, OpenMode mode = {});
  File() = default;
  File(File&& other) noexcept;
  File& operator=(File&& other) noexcept;
  ~File();

  // Gives fewer bytes than asked for only at the end of the file.
  [[nodiscard]] Result<std::size_t> read_at(std::uint64_t offset, ByteSpan into) const;
  [[nodiscard]] Result<> write_at(std::uint64_t offset, ByteView bytes) const;
  // Never retry a failed sync: the kernel may have dropped the data.
  [[nodiscard]] Result<> sync() const;
  // sync() for a cached file with much to write, which the kernel would hand to the disk all at once.
  [[nodiscard]] Result<> sync_in_pieces(std::uint64_t from = 0, std::uint64_t until = UINT64_MAX) const;
  [[nodiscard]] Result<std::uint64_t> size() const;
  // Where the file system cannot, as on NFS before 4.2, it writes zeros past the end of the file.
  [[nodiscard]] Result<> allocate(std::uint64_t offset, std::uint64_t length) const;
  // Only a hint.
  void expect_size(std::uint64_t size) const;
  [[nodiscard]] Result<> truncate(std::uint64_t size) const;
  // Held until the file closes; kConflict when another process has it.
  [[nodiscard]] Result<> lock() const;

  [[nodiscard]] int descriptor() const { return descriptor_; }
  [[nodiscard]] bool direct() const { return direct_; }
  // A file that is only read may allow less than kDirectAlignment.
  [[nodiscard]] std::size_t read_alignment() const { return read_alignment_; }
  [[nodiscard]] Device& device() const { return *device_; }
  // Of a transfer by the calling task.
  [[nodiscard]] Urgency urgency_of(std::size_t bytes) const;
  [[nodiscard]] const Path& path() const { return path_; }

 private:
  int descriptor_ = -1;
  bool direct_ = false;
  Urgency urgency_ = Urgency::kBulk;
  std::uint16_t read_alignment_ = kDirectAlignment;
  Device* device_ = nullptr;
  Path path_;
};

// One contiguous stretch of a file, scattered over memory.
struct Transfer {
  const File* file;
  std::uint64_t offset;
  std::span<const iovec> parts;
};

// Run many transfers at once, through io_uring unless the kernel refuses it or TIDELINE_IO=sync.
// What lies past the end of a file reads as zeros.
[[nodiscard]] Result<> read_all(std::span<const Transfer> transfers);
[[nodiscard]] Result<> write_all(std::span<const Transfer> transfers);

[[nodiscard]] Result<Bytes> read_file(const Path& path);
// Atomic and durable: a crash leaves the old contents or the new.
[[nodiscard]] Result<> replace_file(const Path& path, ByteView contents);
// Durable, parents included.
[[nodiscard]] Result<> make_directories(const Path& path);
[[nodiscard]] Result<> sync_directory(const Path& path);
// Sorted names.
[[nodiscard]] Result<std::vector<std::string>> list_directory(const Path& path);
[[nodiscard]] bool path_exists(const Path& path);  // False only if it is known to be absent.
struct PathFacts {
  bool folder = false;
  std::uint64_t bytes = 0;
};
[[nodiscard]] Result<PathFacts> examine(const Path& path);

// These are durable only after sync_directory(). Removing what is absent succeeds.
[[nodiscard]] Result<> rename_file(const Path& from, const Path& to);
[[nodiscard]] Result<> rename_file_if_absent(const Path& from, const Path& to);  // Else kExists.
[[nodiscard]] Result<> remove_file(const Path& path);
[[nodiscard]] Result<> remove_tree(const Path& path);
// False if it holds anything, or is absent.
bool remove_empty_directory(const Path& path);
// One folder, with the permissions of `model`, or else private. Finding it there is success.
[[nodiscard]] Result<> make_directory(const Path& path, const Path& model = {});

struct DiskSpace {
  std::uint64_t total_bytes;
  std::uint64_t free_bytes;
};
[[nodiscard]] Result<DiskSpace> disk_space(const Path& path);

// The error for a failed system call on a file.
[[nodiscard]] Error file_error(int number, std::string_view doing, const Path& path);

}  // namespace tideline
