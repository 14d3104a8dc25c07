#include "runtime/file.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>
#include <optional>
#include <system_error>

#include "base/ids.h"
#include "base/memory.h"
#include "runtime/device.h"
#include "runtime/fault.h"
#include "runtime/file_system.h"
#include "runtime/holds.h"
#include "runtime/holes.h"
#include "runtime/task.h"
#include "runtime/task_local.h"
#include "runtime/worker.h"

namespace tideline {
namespace {

FileSystem& calls() {
  note_blocking_call();
  return FileSystem::current();
}

// Runs a system call until no signal interrupts it. Never inlined, since errno's address is the thread's.
template <class Call>
[[gnu::noinline]] Result<std::size_t> call_here(std::string_view doing, const Path& path, Call call) {
  while (true) {
    const auto outcome = call();
    if (outcome >= 0) return static_cast<std::size_t>(outcome);
    if (errno != EINTR) return fail(file_error(errno, doing, path));
  }
}

// Any of them may wait for the disk.
template <class Call>
Result<std::size_t> system_call(std::string_view doing, const Path& path, Call call) {
  Result<std::size_t> outcome;
  const auto work = [&] { outcome = call_here(doing, path, call); };
  run_aside(std::cref(work));
  return outcome;
}

Result<> only_status(Result<std::size_t> outcome) {
  if (!outcome) return fail(std::move(outcome).error());
  return {};
}

// For a call that keeps the disk busy.
template <class Call>
Result<> slow_system_call(std::string_view doing, const File& file, Call call) {
  const Device::Turn turn(file.device(), Urgency::kUpkeep, 0);
  return only_status(system_call(doing, file.path(), call));
}

Result<> sync_with(int (FileSystem::*call)(int), const File& file) {
  const bool commits = file.urgency_of(0) == Urgency::kCommit;
  const Device::Turn turn(file.device(), commits ? Urgency::kCommit : Urgency::kUpkeep, 0);
  int number = 0;
  run_aside([&] { number = (calls().*call)(file.descriptor()) == 0 ? 0 : errno; });
  if (number == 0) return {};
  // Never kDiskFull, which would invite a retry.
  return fail(Error{ErrorCode::kIo, file_error(number, "syncing", file.path()).message});
}

Result<std::size_t> read_some(const File& file, ByteSpan into, std::uint64_t offset) {
  LightStrand* const light = Strand::current().light();
  if (light != nullptr && (file.direct() || !light->aside())) {
    int result = 0;
    light->run_requests({&result, 1}, [&](std::size_t, io_uring_sqe& request) {
      io_uring_prep_read(&request, file.descriptor(), into.data(), into.size(), offset);
    });
    // A ring may fail where the plain call would not, as with EAGAIN from a SCSI disk.
    if (result >= 0) return result;
  }
  return system_call("reading", file.path(), [&] { return calls().pread(file.descriptor(), into, offset); });
}

struct DiskUse {
  Urgency urgency = Urgency::kBulk;
};

bool is_folder(const Path& path) { return examine(path).value_or(PathFacts()).folder; }

Path parent_of(const Path& path) { return path.has_parent_path() ? path.parent_path() : Path("."); }

}  // namespace

Error file_error(int number, std::string_view doing, const Path& path) {
  const ErrorCode code = number == ENOSPC || number == EDQUOT ? ErrorCode::kDiskFull
                         : number == ENOENT                   ? ErrorCode::kNotFound
                         : number == EEXIST                   ? ErrorCode::kExists
                                                              : ErrorCode::kIo;
  return {code, fmt::format("{} {}: {}", doing, path.string(), std::generic_category().message(number))};
}

Result<File> File::open(const Path& path, OpenMode mode) {
  const int flags = O_CLOEXEC | (mode.write || mode.create ? O_RDWR : O_RDONLY) |
                    (mode.create ? O_CREAT : 0) | (mode.exclusive ? O_EXCL : 0);
  File file;
  file.path_ = path;
  file.urgency_ = mode.urgency;
  TRY(system_call("opening", path, [&] {
    file.descriptor_ = calls().open(path, flags);
    if (file.descriptor_ < 0) return -1;
    // A file system without direct I/O refuses this, and the file stays cached.
    file.direct_ = mode.direct && calls().bypass_cache(file.descriptor_);
    if (file.direct_ && (flags & O_RDWR) == 0) file.read_alignment_ = calls().sector_bytes(file.descriptor_);
    file.device_ = &calls().device_of(file.descriptor_);
    return 0;
  }));
  return file;
}

File::File(File&& other) noexcept
    : descriptor_(std::exchange(other.descriptor_, -1)),
      direct_(other.direct_),
      urgency_(other.urgency_),
      read_alignment_(other.read_alignment_),
      device_(other.device_),
      path_(std::move(other.path_)) {}

File& File::operator=(File&& other) noexcept {
  std::swap(descriptor_, other.descriptor_);
  std::swap(direct_, other.direct_);
  std::swap(urgency_, other.urgency_);
  std::swap(read_alignment_, other.read_alignment_);
  std::swap(device_, other.device_);
  std::swap(path_, other.path_);
  return *this;
}

File::~File() {
  if (descriptor_ >= 0) run_aside([this] { calls().close(descriptor_); });
}

void set_disk_urgency(Urgency urgency) { task_local<DiskUse>().urgency = urgency; }

// What the kernel caches reaches the disk only later, so holding it back would spare nobody.
Urgency File::urgency_of(std::size_t bytes) const {
  constexpr std::size_t kSmallBytes = 64 * kKiB;
  const LightStrand* const light = Strand::current().light();
  const bool awaited = !direct_ || bytes <= kSmallBytes || (light != nullptr && !light->aside());
  if (awaited && urgency_ == Urgency::kUpkeep) return urgency_;
  return std::min({urgency_, task_local<DiskUse>().urgency, awaited ? Urgency::kMiss : Urgency::kBulk});
}

Result<std::size_t> File::read_at(std::uint64_t offset, ByteSpan into) const {
  const Urgency urgency = urgency_of(into.size());
  std::size_t done = 0;
  while (done < into.size()) {
    const ByteSpan piece = into.subspan(done, std::min(into.size() - done, device_->piece_bytes(urgency)));
    std::optional<Device::Turn> turn;
    if (direct_) turn.emplace(*device_, urgency, piece.size());
    const std::size_t got = TRY(read_some(*this, piece, offset + done));
    done += got;
    // Direct I/O refuses to go on from an unaligned end of file.
    if (got == 0 || (got < piece.size() && offset + done == TRY(size()))) break;
  }
  return done;
}

Result<> File::write_at(std::uint64_t offset, ByteView bytes) const {
  const Urgency urgency = urgency_of(bytes.size());
  for (std::size_t done = 0; done < bytes.size();) {
    const std::size_t piece = std::min(bytes.size() - done, device_->piece_bytes(urgency));
    std::optional<Device::Turn> turn;
    if (direct_) turn.emplace(*device_, urgency, piece);
    done += TRY(system_call("writing", path_, [&] {
      return calls().pwrite(descriptor_, bytes.substr(done, piece), offset + done);
    }));
  }
  return {};
}

Result<> File::sync() const {
  TRY(fault_point("file.sync"));
  return sync_with(&FileSystem::fdatasync, *this);
}

Result<> File::sync_in_pieces(std::uint64_t from, std::uint64_t until) const {
  const std::uint64_t end = std::min(until, TRY(size()));
  for (std::uint64_t at = from, piece = 0; at < end; at += piece) {
    piece = device_->piece_bytes(Urgency::kBulk);
    const Device::Turn turn(*device_, Urgency::kBulk, piece);
    if (calls().sync_file_range(descriptor_, at, piece) == 0) continue;
    if (errno == ENOSYS) break;
    // The kernel reports a failed write only once, so the sync would not.
    return fail(Error{ErrorCode::kIo, file_error(errno, "syncing", path_).message});
  }
  return sync();
}

Result<std::uint64_t> File::size() const {
  return system_call("examining", path_, [&] { return calls().size(descriptor_); });
}

Result<> File::allocate(std::uint64_t offset, std::uint64_t length) const {
  bool supported = true;
  TRY(slow_system_call("allocating space for", *this, [&] {
    const int status = calls().fallocate(descriptor_, offset, length);
    supported = status == 0 || (errno != EOPNOTSUPP && errno != ENOSYS);
    return supported ? status : 0;
  }));
  if (supported) return {};
  // posix_fallocate() would write single bytes, which direct I/O refuses.
  const auto aligned = [&](std::uint64_t at) { return direct_ ? round_up_to_block(at) : at; };
  const std::uint64_t end = aligned(offset + length);
  const AlignedBuffer zeros(kMiB);
  std::ranges::fill(zeros.span(), 0);
  for (std::uint64_t at = aligned(std::max(offset, TRY(size()))); at < end; at += kMiB) {
    TRY(write_at(at, {zeros.data(), std::min(kMiB, end - at)}));
  }
  return {};
}

Result<bool> punch_hole(const File& file, std::uint64_t offset, std::uint64_t length) {
  bool supported = true;
  TRY(slow_system_call("freeing space in", file, [&] {
    const int status = calls().punch_hole(file.descriptor(), offset, length);
    supported = status == 0 || (errno != EOPNOTSUPP && errno != ENOSYS);
    return supported ? status : 0;
  }));
  return supported;
}

std::uint64_t occupied_bytes(const File& file) {
  return std::max<off_t>(calls().occupied(file.descriptor()), 0);
}

void File::expect_size(std::uint64_t size) const { (void)calls().fallocate(descriptor_, 0, size); }

Result<> File::truncate(std::uint64_t size) const {
  return slow_system_call("truncating", *this, [&] { return calls().ftruncate(descriptor_, size); });
}

Result<> File::lock() const {
  if (calls().flock(descriptor_) == 0) return {};
  if (errno == EWOULDBLOCK) return fail(ErrorCode::kConflict, "another process holds {}", path_.string());
  return fail(file_error(errno, "locking", path_));
}

Result<Bytes> read_file(const Path& path) {
  const File file = TRY(File::open(path));
  Bytes contents;
  // The size is a hint only: pipes and files under /proc report none.
  for (const std::size_t room = TRY(file.size()) + 4 * kKiB;;) {
    const std::size_t had = contents.size();
    contents.resize(had < room ? room : had + 4 * kKiB);
    const std::size_t got = TRY(system_call(
        "reading", path, [&] { return calls().read(file.descriptor(), ByteSpan(contents).subspan(had)); }));
    contents.resize(had + got);
    if (got == 0) return contents;
  }
}

Result<> replace_file(const Path& path, ByteView contents) {
  const Path temporary = fmt::format("{}.{}.tmp", path.string(), random_hex(4));
  auto written = [&]() -> Result<> {
    const File file = TRY(File::open(temporary, {.create = true, .exclusive = true}));
    TRY(file.write_at(0, contents));
    TRY(file.sync());
    return rename_file(temporary, path);
  }();
  if (!written) {
    (void)remove_file(temporary);
    return written;
  }
  return sync_directory(parent_of(path));
}

Result<> make_directory(const Path& path, const Path& model) {
  if (calls().mkdir(path, model) == 0) return {};
  const int number = errno;
  if (is_folder(path)) return {};
  return fail(file_error(number, "creating folder", path));
}

Result<> make_directories(const Path& path) {
  const Result<PathFacts> found = examine(path);
  if (found && found->folder) return {};
  if (!found && found.error().code != ErrorCode::kNotFound) return fail(found.error());
  if (parent_of(path) != path) TRY(make_directories(parent_of(path)));
  TRY(make_directory(path));
  return sync_directory(parent_of(path));
}

Result<> sync_directory(const Path& path) { return sync_with(&FileSystem::fsync, TRY(File::open(path))); }

Result<std::vector<std::string>> list_directory(const Path& path) {
  std::vector<std::string> names;
  TRY(system_call("listing", path, [&] { return calls().list(path, names); }));
  std::ranges::sort(names);
  return names;
}

bool path_exists(const Path& path) {
  PathFacts facts;
  return system_call("examining", path, [&] {
           if (calls().stat(path, facts) == 0) return 1;
           return errno == ENOENT || errno == ENOTDIR ? 0 : -1;
         }).value_or(1) == 1;
}

Result<PathFacts> examine(const Path& path) {
  PathFacts facts;
  TRY(system_call("examining", path, [&] { return calls().stat(path, facts); }));
  return facts;
}

Result<> rename_file(const Path& from, const Path& to) {
  return only_status(system_call("renaming", from, [&] { return calls().rename(from, to, true); }));
}

Result<> rename_file_if_absent(const Path& from, const Path& to) {
  return only_status(system_call("creating", to, [&] { return calls().rename(from, to, false); }));
}

Result<> remove_file(const Path& path) {
  return only_status(
      system_call("removing", path, [&] { return calls().unlink(path) == 0 || errno == ENOENT ? 0 : -1; }));
}

Result<> remove_tree(const Path& path) {
  return only_status(system_call("removing", path, [&] { return calls().remove_tree(path); }));
}

bool remove_empty_directory(const Path& path) { return calls().rmdir(path) == 0; }

Result<DiskSpace> disk_space(const Path& path) {
  DiskSpace space{};
  TRY(system_call("measuring the disk of", path, [&] { return calls().statvfs(path, space); }));
  return space;
}

}  // namespace tideline
