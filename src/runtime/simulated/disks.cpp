#include "runtime/simulated/disks.h"
#include "base/memory.h"

#include <fcntl.h>

#include <cerrno>

#include "runtime/simulated/machine.h"

namespace tideline::simulated {
namespace {

constexpr std::uint64_t kBytesPerMicrosecond = 1000;

int refuse(int number) {
  errno = number;
  return -1;
}

constexpr std::size_t kLeastReadBytes = 512;

class Disks final : public FileSystem {
 public:
  explicit Disks(Scheduler& scheduler) : scheduler_(scheduler) {}

  int open(const Path& path, int flags) override {
    Mount* const mount = mount_of(path);
    if (mount == nullptr) return refuse(ENOENT);
    Volume& volume = mount->disk->volume;
    std::shared_ptr<Entry> entry = volume.find(path);
    // device_load() opens folders under a lock that all machines share, so that must not wait.
    if (entry ? !entry->folder : (flags & O_CREAT) != 0) {
      if (!reach(*mount)) return refuse(EIO);
      entry = volume.find(path);
    }
    if (entry && (flags & O_EXCL) != 0) return refuse(EEXIST);
    if (!entry) {
      const Volume::Place place = place_of(volume, path);
      if ((flags & O_CREAT) == 0 || !place.folder) return refuse(ENOENT);
      volume.move(entry = std::make_shared<Entry>(), {}, place);
    }
    const int number = static_cast<int>(scheduler_.next_number());
    files_.emplace(number, Open{mount, mount->disk, entry, (flags & O_RDWR) != 0});
    scheduler_.process().handles[number] = [this, number](bool) { release(number); };
    return number;
  }
  void close(int file) override {
    scheduler_.process().handles.erase(file);
    release(file);
  }
  bool bypass_cache(int file) override { return files_.at(file).direct = true; }
  std::size_t sector_bytes(int /*file*/) override { return kLeastReadBytes; }
  Device& device_of(int file) override { return *files_.at(file).mount->device; }

  ssize_t read(int file, ByteSpan into) override {
    const ssize_t got = pread(file, into, files_.at(file).position);
    files_.at(file).position += std::max<ssize_t>(got, 0);
    return got;
  }
  ssize_t pread(int file, ByteSpan into, std::uint64_t offset) override {
    const Open& open = files_.at(file);
    if (!work(open, into.size())) return refuse(EIO);
    return read_now(open, into, offset);
  }
  // Others may see, and a crash may leave, the first blocks without the rest.
  ssize_t pwrite(int file, ByteView bytes, std::uint64_t offset) override {
    const Open& open = files_.at(file);
    if (!reach(*open.mount)) return refuse(EIO);
    const std::size_t early = dice().below(bytes.size() / kDirectAlignment + 1) * kDirectAlignment;
    if (write_now(open, bytes.substr(0, early), offset) < 0) return -1;
    if (!work(open, bytes.size())) return refuse(EIO);
    return write_now(open, bytes.substr(early), offset + early) < 0 ? -1 : std::ssize(bytes);
  }
  void transfer(std::span<const Transfer> transfers, bool writing, std::span<int> results) override {
    const std::size_t first = dice().below(transfers.size());
    const std::size_t early = dice().below(transfers.size() + 1);
    const Open& any = files_.at(transfers.front().file->descriptor());
    bool sound = reach(*any.mount);
    for (std::size_t step = 0; step <= transfers.size(); ++step) {
      if (step == early) sound = sound && work(any, bytes_to_charge(*any.disk, transfers));
      const std::size_t index = (first + step) % transfers.size();
      if (step < transfers.size()) results[index] = sound ? transfer_now(transfers[index], writing) : -1;
    }
  }

  int fdatasync(int file) override { return fsync(file); }
  int fsync(int file) override {
    const Open& open = files_.at(file);
    const std::uint64_t through = open.disk->volume.last_change();
    if (!work(open, 0)) return refuse(EIO);
    open.disk->volume.sync(*open.entry, through);
    return 0;
  }
  int sync_file_range(int file, std::uint64_t /*offset*/, std::uint64_t length) override {
    return work(files_.at(file), length) ? 0 : refuse(EIO);
  }
  off_t size(int file) override { return static_cast<off_t>(files_.at(file).entry->contents.size()); }
  int fallocate(int file, std::uint64_t offset, std::uint64_t length) override {
    const Open& open = files_.at(file);
    if (!work(open, 0)) return refuse(EIO);
    if (!has_room(open, offset + length)) return refuse(ENOSPC);
    if (offset + length > open.entry->contents.size()) open.disk->volume.resize(*open.entry, offset + length);
    return 0;
  }
  // It is torn and lost like a write, but makes no room.
  int punch_hole(int file, std::uint64_t offset, std::uint64_t length) override {
    const AlignedBuffer zeros(length, AlignedBuffer::Pages::kSmall);
    std::ranges::fill(zeros.span(), 0);
    return pwrite(file, {zeros.data(), length}, offset) < 0 ? -1 : 0;
  }
  off_t occupied(int file) override { return size(file); }
  int ftruncate(int file, std::uint64_t size) override {
    const Open& open = files_.at(file);
    if (!work(open, 0)) return refuse(EIO);
    open.disk->volume.resize(*open.entry, size);
    return 0;
  }
  int flock(int file) override {
    Open& open = files_.at(file);
    if (open.entry->locked && !open.locks) return refuse(EWOULDBLOCK);
    open.entry->locked = open.locks = true;
    return 0;
  }

  int stat(const Path& path, PathFacts& facts) override {
    return with_entry(path, [&](Volume&, const std::shared_ptr<Entry>& entry) {
      facts = {entry->folder, entry->contents.size()};
      return 0;
    });
  }
  int statvfs(const Path& path, DiskSpace& space) override {
    const Mount* const mount = mount_of(path);
    if (mount == nullptr || !mount->disk->volume.find(path)) return refuse(ENOENT);
    space = {mount->disk->capacity, free_bytes(*mount->disk)};
    return 0;
  }
  int list(const Path& folder, std::vector<std::string>& names) override {
    return with_entry(folder, [&](Volume&, const std::shared_ptr<Entry>& entry) {
      for (const auto& [name, child] : entry->names) names.push_back(name);
      return entry->folder ? 0 : refuse(ENOTDIR);
    });
  }
  int mkdir(const Path& path, const Path& /*model*/) override {
    return with_volume(path, [&](Volume& volume) {
      if (volume.find(path)) return refuse(EEXIST);
      const Volume::Place place = place_of(volume, path);
      if (!place.folder) return refuse(ENOENT);
      volume.move(std::make_shared<Entry>(Entry{.folder = true}), {}, place);
      return 0;
    });
  }
  int rename(const Path& from, const Path& to, bool replace) override {
    if (mount_of(from) != mount_of(to)) return refuse(EXDEV);
    return with_entry(from, [&](Volume& volume, const std::shared_ptr<Entry>& entry) {
      const Volume::Place place = place_of(volume, to);
      if (!place.folder) return refuse(ENOENT);
      if (const auto old = volume.find(to); old && (!replace || !old->names.empty()))
        return refuse(replace ? ENOTEMPTY : EEXIST);
      volume.move(entry, place_of(volume, from), place);
      return 0;
    });
  }
  int unlink(const Path& path) override {
    return remove(path, [](const Entry& entry) { return entry.folder ? EISDIR : 0; });
  }
  int rmdir(const Path& path) override {
    return remove(path, [](const Entry& entry) {
      return !entry.folder ? ENOTDIR : entry.names.empty() ? 0 : ENOTEMPTY;
    });
  }
  int remove_tree(const Path& path) override {
    std::vector<std::string> names;
    if (list(path, names) != 0) return errno == ENOTDIR ? unlink(path) : errno == ENOENT ? 0 : -1;
    for (const std::string& name : names) {
      if (remove_tree(path / name) != 0) return -1;
    }
    return rmdir(path);
  }

 private:
  struct Open {
    Mount* mount;
    std::shared_ptr<Disk> disk;
    std::shared_ptr<Entry> entry;
    bool writable;
    bool direct = false;
    bool locks = false;
    std::uint64_t position = 0;
  };

  Dice& dice() const { return scheduler_.dice(); }

  Mount* mount_of(const Path& path) const {
    const std::string& text = path.native();
    auto& mounts = scheduler_.process().machine->mounts;
    const auto found =
        text.starts_with('/') ? mounts.find(text.substr(1, text.find('/', 1) - 1)) : mounts.end();
    return found != mounts.end() ? &found->second : nullptr;
  }
  static Volume::Place place_of(const Volume& volume, const Path& path) {
    if (!path.has_filename()) return place_of(volume, path.parent_path());
    return {volume.find(path.parent_path()), path.filename()};
  }
  static std::uint64_t free_bytes(const Disk& disk) {
    return disk.capacity - std::min(disk.capacity, disk.volume.used_bytes());
  }
  static bool has_room(const Open& open, std::uint64_t size) {
    const std::uint64_t present = open.entry->contents.size();
    return size <= present || open.disk->capacity >= kGiB || size - present <= free_bytes(*open.disk);
  }

  void release(int file) {
    if (const Open& open = files_.at(file); open.locks) open.entry->locked = false;
    files_.erase(file);
  }

  // False if the call fails.
  bool reach(const Mount& mount) {
    const auto resumes = [&] { return std::max(mount.hung_until, mount.disk->stalled_until); };
    // A stall may be ended early.
    while (scheduler_.time() < resumes())
      scheduler_.sleep_until(std::min(resumes(), scheduler_.time() + 200ms));
    return scheduler_.time() >= mount.failing_until;
  }
  static std::uint64_t bytes_to_charge(const Disk& disk, std::span<const Transfer> transfers) {
    if (disk.bytes_per_second == 0) return transfers.size() * 2 * kDirectAlignment;
    std::uint64_t bytes = 0;
    for (const Transfer& transfer : transfers) {
      for (const iovec& part : transfer.parts) bytes += part.iov_len;
    }
    return bytes;
  }
  bool work(const Open& open, std::uint64_t bytes) {
    const Duration usual = open.disk->latency + open.disk->slowness.at(scheduler_.time());
    const Duration takes =
        dice().one_in(200) ? dice().spread(usual, usual + 30ms) : dice().between(usual / 2, usual);
    Time begins = scheduler_.time();
    if (Disk& disk = *open.disk; disk.bytes_per_second != 0) {
      begins = disk.busy_until = std::max(begins, disk.busy_until) +
                                 std::chrono::microseconds(bytes * 1'000'000 / disk.bytes_per_second);
    }
    scheduler_.sleep_until(begins + takes + std::chrono::microseconds(bytes / kBytesPerMicrosecond));
    return reach(*open.mount);
  }

  static bool aligned(const Open& open, ByteView memory, std::uint64_t offset, std::size_t unit) {
    const auto address = reinterpret_cast<std::uintptr_t>(memory.data());
    return !open.direct || memory.empty() || (address | memory.size() | offset) % unit == 0;
  }
  static ssize_t read_now(const Open& open, ByteSpan into, std::uint64_t offset) {
    if (!aligned(open, view_of(into), offset, kLeastReadBytes)) return refuse(EINVAL);
    if (open.entry->folder) return refuse(EISDIR);
    return static_cast<ssize_t>(open.entry->contents.read(offset, into));
  }
  static ssize_t write_now(const Open& open, ByteView bytes, std::uint64_t offset) {
    if (!open.writable) return refuse(EBADF);
    if (!aligned(open, bytes, offset, kDirectAlignment)) return refuse(EINVAL);
    if (!has_room(open, offset + bytes.size())) return refuse(ENOSPC);
    open.disk->volume.write(*open.entry, offset, bytes);
    return std::ssize(bytes);
  }
  int transfer_now(const Transfer& transfer, bool writing) {
    const Open& open = files_.at(transfer.file->descriptor());
    std::uint64_t done = 0;
    for (const iovec& part : transfer.parts) {
      const ByteSpan memory(static_cast<char*>(part.iov_base), part.iov_len);
      const ssize_t moved = writing ? write_now(open, view_of(memory), transfer.offset + done)
                                    : read_now(open, memory, transfer.offset + done);
      done += std::max<ssize_t>(moved, 0);
      if (moved != std::ssize(memory)) break;
    }
    return static_cast<int>(done);
  }

  int with_volume(const Path& path, const std::function<int(Volume&)>& use) {
    Mount* const mount = mount_of(path);
    if (mount == nullptr) return refuse(ENOENT);
    scheduler_.maybe_preempt();
    return reach(*mount) ? use(mount->disk->volume) : refuse(EIO);
  }
  int with_entry(const Path& path, const std::function<int(Volume&, const std::shared_ptr<Entry>&)>& use) {
    return with_volume(path, [&](Volume& volume) {
      const auto entry = volume.find(path);
      return entry ? use(volume, entry) : refuse(ENOENT);
    });
  }
  int remove(const Path& path, int (*objection)(const Entry&)) {
    return with_entry(path, [&](Volume& volume, const std::shared_ptr<Entry>& entry) {
      if (const int number = objection(*entry)) return refuse(number);
      volume.move(entry, place_of(volume, path), {});
      return 0;
    });
  }

  Scheduler& scheduler_;
  std::map<int, Open> files_;
};

}  // namespace

std::unique_ptr<FileSystem> simulate_file_system(Scheduler& scheduler) {
  return std::make_unique<Disks>(scheduler);
}

}  // namespace tideline::simulated
