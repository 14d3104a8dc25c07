// Loaded into a node with LD_PRELOAD. It makes disk, repository and wall clock misbehave as the
// control file says, and journals what is not yet synced, so that disk.py can undo it after a kill.
//
// A journal is named "<inode>.<generation>". A sync starts a new generation, and removes the older
// ones when it succeeds. Journals outlive the process, as unsynced writes do. Since they decide
// what survives, the real disk is spared direct I/O and syncs, and many shards can share it.
//
// After a failed sync of a cached file, its blocks stay readable though the disk lacks them. A file named
// "unstored-<inode>-<offset>" then holds what the disk has, until that block is written or leaves the cache.
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstdarg>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <map>
#include <mutex>
#include <ranges>
#include <set>
#include <string>
#include <thread>
#include <utility>
#include <vector>

// The C library's own function.
#define REAL(name)                                                                         \
  [] {                                                                                     \
    static const auto real = reinterpret_cast<decltype(&(name))>(dlsym(RTLD_NEXT, #name)); \
    return real;                                                                           \
  }()

namespace {

namespace fs = std::filesystem;

constexpr useconds_t kSyncMicroseconds = 200;
constexpr off_t kBlockBytes = 4096;
constexpr std::string_view kUnstored = "unstored-";

// In the order of disk.KNOBS.
struct Control {
  std::atomic<std::int64_t> disk_full;
  std::atomic<std::int64_t> failing_sync;  // Counts down; the sync that takes it to zero fails.
  std::atomic<std::int64_t> delay_microseconds;
  std::atomic<std::int64_t> bytes_per_second;  // For page writes; 0 is no limit.
  std::atomic<std::int64_t> clock_seconds;
  std::atomic<std::int64_t> repository_errno;
  std::atomic<std::int64_t> repository_hangs;
  std::atomic<std::int64_t> repository_elsewhere;  // Its path leads to "<path>.decoy".
  std::atomic<std::int64_t> log_stalls;
  std::atomic<std::int64_t> disk_stalls;
  std::atomic<std::int64_t> bad_inode;  // With the next: a block that cannot be read until it is written.
  std::atomic<std::int64_t> bad_offset;
  std::atomic<std::int64_t> evicts_at_once;  // What a failed sync leaves in the cache.
  std::atomic<std::int64_t> journaling;
  std::atomic<std::int64_t> generation;
};

enum class Kind : std::uint8_t { kWrite, kCreate, kRename, kRemove };

// Followed by `length` bytes: what a write replaced, or three paths that each end in NUL.
struct Entry {
  std::int64_t kind;
  std::int64_t offset;
  std::int64_t old_size;
  std::int64_t length;
};

struct Journal {
  std::mutex mutex;                // Held across an operation and its entry.
  std::vector<std::string> files;  // Oldest first, with the victims that they keep alive.
  std::string current;
  bool direct = false;
  std::set<off_t> unstored;  // Blocks.
};

std::string setting(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr ? value : "";
}

struct State {
  State() {
    const int file = REAL(open)((journals + "/control").c_str(), O_RDWR | O_CLOEXEC);
    void* shared = mmap(nullptr, sizeof(Control), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (shared == MAP_FAILED) std::abort();
    close(file);
    control = static_cast<Control*>(shared);
    for (const std::string& folder : {journals, victims}) {
      for (const fs::path& path : fs::directory_iterator(folder)) {
        if (const std::string name = path.filename(); name.starts_with(kUnstored)) {
          char* rest = nullptr;
          const ino_t inode = std::strtoull(name.c_str() + kUnstored.size(), &rest, 10);
          by_inode[inode].unstored.insert(std::strtoll(rest + 1, nullptr, 10));
          continue;
        }
        by_inode[std::strtoull(path.filename().c_str(), nullptr, 10)].files.push_back(path);
      }
    }
    for (auto& [inode, journal] : by_inode) std::ranges::sort(journal.files);
  }

  const std::string data = setting("TORTURE_DATA");
  const std::string repository = setting("TORTURE_REPOSITORY");
  const std::string journals = setting("TORTURE_JOURNALS");
  const std::string victims = setting("TORTURE_VICTIMS");  // On the data's file system, for hard links.
  int (*const real_clock)(clockid_t, timespec*) = REAL(clock_gettime);
  Control* control;
  std::mutex mutex;  // Guards what follows. The map's items never go.
  std::map<ino_t, Journal> by_inode;
  std::chrono::steady_clock::time_point busy_until;
};

// Null until the library is initialised, since sanitizers call in before that.
State* state = nullptr;
[[gnu::constructor]] void initialise() { state = new State; }

bool within(std::string_view path, std::string_view folder) {
  return path.starts_with(folder) && (path.size() == folder.size() || path[folder.size()] == '/');
}

std::string path_of(int descriptor) {
  std::error_code unknown;
  return fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor), unknown);
}

bool is_data(std::string_view path) { return state != nullptr && within(path, state->data); }

int failure(std::int64_t number) {
  errno = static_cast<int>(number);
  return -1;
}

// Sets errno when true.
bool repository_fails(std::string_view path) {
  if (state == nullptr || !within(path, state->repository)) return false;
  while (state->control->repository_hangs != 0) usleep(10'000);
  const std::int64_t number = state->control->repository_errno;
  return number != 0 && failure(number) != 0;
}

class Mounted {
 public:
  explicit Mounted(const char* path) : path_(path) {
    if (state == nullptr || state->control->repository_elsewhere == 0) return;
    if (path != state->repository && !within(path, state->repository)) return;
    path_ = (decoy_ = std::string(path).insert(state->repository.size(), ".decoy")).c_str();
  }
  [[nodiscard]] const char* path() const { return path_; }

 private:
  std::string decoy_;
  const char* path_;
};

struct stat facts_of(int descriptor) {
  struct stat facts{};
  fstat(descriptor, &facts);
  return facts;
}

ino_t inode_of(const fs::path& path) {
  struct stat facts{};
  return lstat(path.c_str(), &facts) == 0 ? facts.st_ino : 0;
}

Journal& journal_of(ino_t inode) {
  const std::lock_guard lock(state->mutex);
  return state->by_inode[inode];
}

std::string new_name(const std::string& folder, ino_t inode) {
  constexpr std::int64_t kSameWidth = 1'000'000'000'000;
  return folder + "/" + std::to_string(inode) + "." +
         std::to_string(kSameWidth + ++state->control->generation);
}

void append(Journal& journal, ino_t inode, Entry entry, std::string_view bytes) {
  if (state->control->journaling == 0) return;
  if (journal.current.empty()) journal.files.push_back(journal.current = new_name(state->journals, inode));
  const int file = REAL(open)(journal.current.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  entry.length = std::ssize(bytes);
  const std::array<iovec, 2> parts{{{&entry, sizeof entry}, {const_cast<char*>(bytes.data()), bytes.size()}}};
  if (writev(file, parts.data(), 2) != static_cast<ssize_t>(sizeof entry + bytes.size())) std::abort();
  close(file);
  // A kill can cut an entry short, so the next process starts a file of its own.
}

void forget(const std::vector<std::string>& files) {
  for (const std::string& file : files) REAL(unlink)(file.c_str());
}

std::string unstored_name(ino_t inode, off_t block) {
  return state->journals + "/" + std::string(kUnstored) + std::to_string(inode) + "-" + std::to_string(block);
}

std::string contents_of(const std::string& file) {
  std::ifstream in(file, std::ios::binary);
  return {std::istreambuf_iterator<char>(in), {}};
}

bool meets_bad_block(int descriptor, off_t offset, std::size_t length) {
  if (state == nullptr || state->control->bad_inode == 0) return false;
  const std::int64_t bad = state->control->bad_offset;
  return length > 0 && offset < bad + kBlockBytes && bad < offset + static_cast<off_t>(length) &&
         std::cmp_equal(facts_of(descriptor).st_ino, state->control->bad_inode.load());
}

std::size_t length_of(const iovec* parts, int count) {
  std::size_t length = 0;
  for (int part = 0; part < count; ++part) length += parts[part].iov_len;
  return length;
}

void slow_down(std::string_view path, std::int64_t bytes) {
  while (state->control->disk_stalls != 0 || (state->control->log_stalls != 0 && path.ends_with(".log"))) {
    usleep(10'000);
  }
  if (const std::int64_t delay = state->control->delay_microseconds; delay > 0) usleep(delay);
  if (const std::int64_t rate = state->control->bytes_per_second; rate > 0 && path.ends_with(".pages")) {
    std::unique_lock lock(state->mutex);
    const auto done = state->busy_until = std::max(state->busy_until, std::chrono::steady_clock::now()) +
                                          std::chrono::nanoseconds(bytes * 1'000'000'000 / rate);
    lock.unlock();
    std::this_thread::sleep_until(done - std::chrono::milliseconds(1));  // Shorter sleeps overshoot.
  }
}

// Runs `change`, which overwrites `length` bytes at `offset` and makes the file at least `end` long.
template <class Change>
auto change_file(int descriptor, off_t offset, std::size_t length, off_t end, Change change)
    -> decltype(change()) {
  const std::string path = state != nullptr ? path_of(descriptor) : "";
  if (repository_fails(path)) return -1;
  if (!is_data(path)) return change();
  slow_down(path, static_cast<std::int64_t>(length));
  if (state->control->disk_full != 0 && end > facts_of(descriptor).st_size) return failure(ENOSPC);
  if (meets_bad_block(descriptor, offset, length)) state->control->bad_inode = 0;
  if (state->control->journaling == 0) return change();
  const ino_t inode = facts_of(descriptor).st_ino;
  Journal& journal = journal_of(inode);
  const std::lock_guard lock(journal.mutex);
  // A write makes its whole blocks dirty again.
  for (auto block = journal.unstored.upper_bound(offset - kBlockBytes);
       length > 0 && block != journal.unstored.end() && *block < offset + static_cast<off_t>(length);
       block = journal.unstored.erase(block)) {
    const std::string stored = contents_of(unstored_name(inode, *block));
    append(journal, inode, {static_cast<int>(Kind::kWrite), *block, facts_of(descriptor).st_size, 0}, stored);
    forget({unstored_name(inode, *block)});
  }
  std::string old(length, '\0');
  if (REAL(pread)(descriptor, old.data(), length, offset) < 0) return change();  // Which fails as well.
  append(journal, inode, {static_cast<int>(Kind::kWrite), offset, facts_of(descriptor).st_size, 0}, old);
  return change();
}

// Runs `change`, which gives `to` a new file or none, and may take the name `from` away.
template <class Change>
int change_folder(Kind kind, const char* from, const char* to, Change change) {
  if (repository_fails(to)) return -1;
  if (!is_data(to) || state->control->journaling == 0) return change();
  const ino_t folder = inode_of(fs::path(to).parent_path());
  Journal& journal = journal_of(folder);
  const std::lock_guard lock(journal.mutex);
  std::string victim;
  if (inode_of(to) != 0) {
    if (kind == Kind::kCreate) return change();
    journal.files.push_back(victim = new_name(state->victims, folder));
    if (link(to, victim.c_str()) != 0) return change();
  }
  const int outcome = change();
  if (outcome < 0) return outcome;
  append(journal, folder, {static_cast<int>(kind), 0, 0, 0},
         std::string(from) + '\0' + to + '\0' + victim + '\0');
  return outcome;
}

// Calls `undo` with the offset of each write and what it replaced, newest first.
template <class Undo>
void for_each_unsynced(const std::vector<std::string>& files, Undo undo) {
  for (const std::string& file : files | std::views::reverse) {
    const std::string text = contents_of(file);
    std::vector<std::pair<Entry, const char*>> entries;
    for (std::size_t at = 0; at + sizeof(Entry) <= text.size();) {
      Entry entry{};
      std::memcpy(&entry, &text[at], sizeof entry);
      at += sizeof entry + entry.length;
      if (at <= text.size()) entries.emplace_back(entry, &text[at - entry.length]);
    }
    for (const auto& [entry, bytes] : entries | std::views::reverse)
      undo(entry.offset, std::string_view(bytes, entry.length));
  }
}

// As Linux does after a failed write-back: the disk lacks the data, the cache keeps it as clean, and the next
// sync succeeds.
void drop_unsynced(int descriptor, Journal& journal, const std::vector<std::string>& files) {
  if (journal.direct || state->control->evicts_at_once != 0) {
    return for_each_unsynced(files, [&](off_t offset, std::string_view old) {
      REAL(pwrite)(descriptor, old.data(), old.size(), offset);
    });
  }
  std::map<off_t, std::string> blocks;
  for_each_unsynced(files, [&](off_t offset, std::string_view old) {
    while (!old.empty()) {
      const auto [block, is_new] = blocks.try_emplace(offset / kBlockBytes * kBlockBytes, kBlockBytes, '\0');
      if (is_new) REAL(pread)(descriptor, block->second.data(), kBlockBytes, block->first);
      const off_t skipped = offset - block->first;
      const std::size_t copied = old.copy(&block->second[skipped], kBlockBytes - skipped);
      old.remove_prefix(copied);
      offset += static_cast<off_t>(copied);
    }
  });
  for (const auto& [offset, stored] : blocks) {
    std::ofstream(unstored_name(facts_of(descriptor).st_ino, offset), std::ios::binary) << stored;
    journal.unstored.insert(offset);
  }
}

void empty_cache(int descriptor) {
  const struct stat facts = facts_of(descriptor);
  Journal& journal = journal_of(facts.st_ino);
  const std::lock_guard lock(journal.mutex);
  for (const off_t block : std::exchange(journal.unstored, {})) {
    const std::string name = unstored_name(facts.st_ino, block);
    const std::string stored = contents_of(name).substr(0, std::max<off_t>(facts.st_size - block, 0));
    REAL(pwrite)(descriptor, stored.data(), stored.size(), block);
    forget({name});
  }
}

int sync_file(int descriptor, int (*real)(int)) {
  const std::string path = state != nullptr ? path_of(descriptor) : "";
  if (repository_fails(path)) return -1;
  if (!is_data(path)) return real(descriptor);
  const struct stat facts = facts_of(descriptor);
  Journal& journal = journal_of(facts.st_ino);
  std::unique_lock lock(journal.mutex);
  journal.current.clear();
  const std::vector<std::string> covered = journal.files;
  const bool fails = state->control->failing_sync > 0 && --state->control->failing_sync == 0;
  if (fails && S_ISDIR(facts.st_mode)) return failure(EIO);
  if (fails) {
    drop_unsynced(descriptor, journal, covered);
  } else {
    lock.unlock();
    slow_down(path, 0);
    usleep(kSyncMicroseconds);
    lock.lock();
  }
  forget(covered);
  std::erase_if(journal.files,
                [&](const std::string& file) { return std::ranges::count(covered, file) > 0; });
  return fails ? failure(EIO) : 0;
}

// A new file may have the inode of one that was removed unsynced.
void forget_inode(ino_t inode) {
  Journal& journal = journal_of(inode);
  const std::lock_guard lock(journal.mutex);
  forget(std::exchange(journal.files, {}));
  journal.current.clear();
  journal.direct = false;
  for (const off_t block : std::exchange(journal.unstored, {})) forget({unstored_name(inode, block)});
}

template <class Create>
int create(const char* path, Create real) {
  const bool is_new = is_data(path) && inode_of(path) == 0;
  if (is_new && state->control->disk_full != 0) return failure(ENOSPC);
  const int outcome = change_folder(Kind::kCreate, "", path, real);
  if (is_new && outcome >= 0) forget_inode(inode_of(path));
  return outcome;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int open(const char* path, int flags, ...) {
  if ((flags & O_CREAT) == 0 && (flags & O_TMPFILE) != O_TMPFILE) {
    return repository_fails(path) ? -1 : REAL(open)(Mounted(path).path(), flags);
  }
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = va_arg(rest, mode_t);
  va_end(rest);
  return create(path, [&] { return REAL(open)(Mounted(path).path(), flags, mode); });
}

// The C++ library lists a folder through one of these two.
DIR* opendir(const char* path) { return REAL(opendir)(Mounted(path).path()); }
int openat(int folder, const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, mode_t) : 0;
  va_end(rest);
  return REAL(openat)(folder, Mounted(path).path(), flags, mode);
}

int stat(const char* path, struct stat* facts) { return REAL(stat)(Mounted(path).path(), facts); }
int rmdir(const char* path) { return REAL(rmdir)(Mounted(path).path()); }

int fcntl(int descriptor, int command, ...) {
  va_list rest;
  va_start(rest, command);
  long argument = va_arg(rest, long);
  va_end(rest);
  if (command == F_SETFL && (argument & O_DIRECT) != 0 && state != nullptr) {
    Journal& journal = journal_of(facts_of(descriptor).st_ino);
    const std::lock_guard lock(journal.mutex);
    journal.direct = true;
  }
  if (command == F_SETFL) argument &= ~O_DIRECT;
  return REAL(fcntl)(descriptor, command, argument);
}

int mkdir(const char* path, mode_t mode) {
  return create(path, [&] { return REAL(mkdir)(Mounted(path).path(), mode); });
}

int rename(const char* from, const char* to) {
  return change_folder(Kind::kRename, from, to, [&] { return REAL(rename)(from, to); });
}

int renameat2(int from_folder, const char* from, int to_folder, const char* to, unsigned flags) {
  return change_folder(Kind::kRename, from, to, [&] {
    return REAL(renameat2)(from_folder, Mounted(from).path(), to_folder, Mounted(to).path(), flags);
  });
}

int unlink(const char* path) {
  return change_folder(Kind::kRemove, "", path, [&] { return REAL(unlink)(Mounted(path).path()); });
}

ssize_t pread(int descriptor, void* bytes, size_t length, off_t offset) {
  return meets_bad_block(descriptor, offset, length) ? failure(EIO)
                                                     : REAL(pread)(descriptor, bytes, length, offset);
}

ssize_t preadv(int descriptor, const iovec* parts, int count, off_t offset) {
  if (meets_bad_block(descriptor, offset, length_of(parts, count))) return failure(EIO);
  return REAL(preadv)(descriptor, parts, count, offset);
}

int posix_fadvise(int descriptor, off_t offset, off_t length, int advice) {
  if (advice == POSIX_FADV_DONTNEED && state != nullptr && is_data(path_of(descriptor)))
    empty_cache(descriptor);
  return REAL(posix_fadvise)(descriptor, offset, length, advice);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t length, off_t offset) {
  // The kernel reads a block to write a part of it.
  const off_t end = offset + static_cast<off_t>(length);
  if ((offset % kBlockBytes != 0 && meets_bad_block(descriptor, offset, 1)) ||
      (end % kBlockBytes != 0 && meets_bad_block(descriptor, end - 1, 1)))
    return failure(EIO);
  return change_file(descriptor, offset, length, end,
                     [&] { return REAL(pwrite)(descriptor, bytes, length, offset); });
}

ssize_t pwritev(int descriptor, const iovec* parts, int count, off_t offset) {
  const std::size_t length = length_of(parts, count);
  return change_file(descriptor, offset, length, offset + static_cast<off_t>(length),
                     [&] { return REAL(pwritev)(descriptor, parts, count, offset); });
}

// A write that syncs itself is taken as a write and then a sync.
ssize_t pwritev2(int descriptor, const iovec* parts, int count, off_t offset, int flags) {
  const ssize_t written = pwritev(descriptor, parts, count, offset);
  return written >= 0 && (flags & (RWF_DSYNC | RWF_SYNC)) != 0 && fdatasync(descriptor) != 0 ? -1 : written;
}

int posix_fallocate(int descriptor, off_t offset, off_t length) {
  const int outcome = change_file(descriptor, offset, 0, offset + length, [&] {
    const int number = REAL(posix_fallocate)(descriptor, offset, length);
    return number == 0 ? 0 : failure(number);
  });
  return outcome == 0 ? 0 : errno;
}

int ftruncate(int descriptor, off_t size) {
  const off_t cut = std::max<off_t>(facts_of(descriptor).st_size - size, 0);
  return change_file(descriptor, size, cut, 0, [&] { return REAL(ftruncate)(descriptor, size); });
}

int fsync(int descriptor) { return sync_file(descriptor, REAL(fsync)); }
int fdatasync(int descriptor) { return sync_file(descriptor, REAL(fdatasync)); }

int statvfs(const char* path, struct statvfs* facts) {
  const int outcome = REAL(statvfs)(path, facts);
  if (outcome == 0 && is_data(path) && state->control->disk_full != 0) facts->f_bavail = facts->f_bfree = 0;
  return outcome;
}

int clock_gettime(clockid_t clock, timespec* time) {
  // A sanitizer's allocator reads the clock, and looking a function up allocates.
  if (state == nullptr) return static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  const int outcome = state->real_clock(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += state->control->clock_seconds;
  return outcome;
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
