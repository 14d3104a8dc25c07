// Objects as files. They are written in `incoming/` and renamed into place, with direct I/O, so that a
// backup neither floods the kernel's cache nor leaves dirty pages for someone else's sync to wait on.
#include "repo/store/folder_store.h"

#include <charconv>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "base/ids.h"
#include "repo/store/names.h"
#include "runtime/fault.h"
#include "runtime/mounts.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

constexpr const char* kIncoming = "incoming";
constexpr std::size_t kSmallFileBytes = 128 * kKiB;  // Not worth allocating beforehand.
constexpr std::size_t kMaxRememberedFolders = 1024;
constexpr std::size_t kUploadNonceBytes = 8;
constexpr int kLooksAtAName = 3;  // One that stays listed and leads nowhere is a broken link.
// Large objects are bulk work. Small ones must not pass for cache misses: they are slower beside the archive,
// and the device would shut its window on the archive for their sake.
constexpr Urgency kUnawaited = Urgency::kUpkeep;

std::atomic<std::size_t> abandoned_calls = 0;

// Set once the caller has run out of patience. It goes on, and may reuse its memory and its keys.
using GivenUp = std::atomic<bool>;
// Raised by a call that takes many steps. The caller's patience begins anew with each.
using Progress = std::atomic<std::uint64_t>;

// A system call on a dead network mount cannot be interrupted, so it runs on a thread that the caller can
// walk away from. While other calls end, the folder is only slow, and gets much longer.
class Calls {
 public:
  Calls(Path root, Duration silence) : root_(std::move(root)), step_(silence / kSilentSteps) {}

  [[nodiscard]] bool hang() const { return shared_->hangs; }

  // `work` must own all that it uses.
  template <class Work, class Outcome = std::invoke_result_t<Work, const GivenUp&>>
  Outcome run(const std::stop_token& stop, Work work, const Progress* progress = nullptr) {
    struct Call {
      Mutex mutex;
      CondVar finished;
      std::optional<Outcome> outcome;
      bool abandoned = false;
      GivenUp given_up = false;
    };
    if (stop.stop_requested()) return fail(ErrorCode::kStopped, "stopped");
    if (shared_->hangs && shared_->given_up >= kMostGivenUp) {
      return fail(ErrorCode::kUnavailable,
                  "{} does not answer; if it has been mounted anew, restart this node", root_.string());
    }
    const auto call = std::make_shared<Call>();
    start_task("repo-io", [call, shared = shared_, work = std::move(work)](const std::stop_token&) mutable {
      auto outcome = work(call->given_up);
      const std::lock_guard lock(call->mutex);
      ++shared->ended;
      shared->hangs = false;
      call->outcome.emplace(std::move(outcome));
      call->finished.notify_one();
      if (call->given_up) --shared->given_up;
      if (call->abandoned) --abandoned_calls;
    }).detach();
    std::unique_lock lock(call->mutex);
    // It counts in steps, so that a stall of this process does not use the time up.
    for (int steps = 0, silent = 0; steps < kMostSteps && silent < kSilentSteps && !stop.stop_requested();
         ++steps) {
      const std::uint64_t ended = shared_->ended;
      const std::uint64_t done = progress != nullptr ? progress->load() : 0;
      if (call->finished.wait_for(lock, stop, step_, [&] { return call->outcome.has_value(); }))
        return *std::move(call->outcome);
      silent = shared_->ended == ended ? silent + 1 : 0;
      if (progress != nullptr && *progress != done) steps = silent = 0;
    }
    if (call->outcome) return *std::move(call->outcome);  // It ended before the first wait.
    call->abandoned = true;
    ++abandoned_calls;
    if (stop.stop_requested()) return fail(ErrorCode::kStopped, "stopped");
    call->given_up = true;
    ++shared_->given_up;
    shared_->hangs = true;
    return fail(ErrorCode::kUnavailable, "{} does not answer; check its mount", root_.string());
  }

 private:
  static constexpr int kSilentSteps = 30;
  static constexpr int kMostSteps = 20 * kSilentSteps;
  static constexpr std::size_t kMostGivenUp = 512;  // Each holds a thread.

  struct Shared {
    std::atomic<std::uint64_t> ended = 0;
    std::atomic<std::size_t> given_up = 0;  // And still under way.
    std::atomic<bool> hangs = false;
  };

  const Path root_;
  const Duration step_;
  const std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

// The blocking calls.
class Folder {
 public:
  Folder(Path root, Urgency read_urgency)
      : root_(std::move(root)), read_urgency_(read_urgency == Urgency::kBulk ? kUnawaited : read_urgency) {}

  Result<> create() {
    TRY(fault_point("repo.store"));
    return make_directories(root_ / kIncoming);
  }

  // The disk may have gone since the caller read the identity, and `incoming/` would let puts succeed there.
  Result<> prepare() {
    TRY(fault_point("repo.store"));
    TRY(require_fresh_lookups(root_));
    if (path_exists(root_ / kIncoming)) return {};
    if (path_exists(root_ / kIdentityKey)) return make_folder(kIncoming);
    return unmounted();
  }

  Result<> put(const std::string& key, const Blob& contents, Pace pace, const GivenUp& given_up) {
    TRY(fault_point("repo.store"));
    const Path temporary = root_ / new_upload();
    auto stored = write(temporary, contents, pace);
    if (given_up) stored = fail(ErrorCode::kStopped, "stopped");
    if (stored) stored = publish(temporary, key);
    if (stored) return fault_point("repo.store.after_put");
    (void)remove_file(temporary);
    if (stored.error().code != ErrorCode::kNotFound) return stored;
    return fail(ErrorCode::kUnavailable, "{}; is the repository's disk mounted?", stored.error().message);
  }

  // The descriptor holds the folder while others are mounted over it. If what is behind the descriptor
  // changes, as when a file server fails over to a copy, the upload is not there to be renamed.
  Result<> put_beside(const std::string& witness, const std::string& key, const Blob& contents) {
    TRY(fault_point("repo.store"));
    const Path upload = new_upload();
    const auto stored = [&]() -> Result<> {
      TRY(write(root_ / upload, contents, Pace::kFlatOut));
      TRY(fault_point("repo.store.before_holding"));
      const File held = TRY(File::open(root_));
      const Path root = lasting_path_of(held);
      TRY(examine(root / witness));
      TRY(fault_point("repo.store.before_rename"));
      TRY(rename_file_if_absent(root / upload, root / key));
      return sync_directory((root / key).parent_path());
    }();
    if (stored) return fault_point("repo.store.after_put");
    (void)remove_file(root_ / upload);
    return fail(stored.error().context(fmt::format("storing {} in {}", key, root_.string())));
  }

  Result<Blob> get(const std::string& key, Blob into, ByteRange range) {
    TRY(fault_point("repo.store"));
    const File file = TRY(File::open(root_ / key, {.urgency = read_urgency_, .direct = true}));
    const std::uint64_t size = TRY(file.size());
    if (size > kMaxObjectBytes) return fail(ErrorCode::kCorrupt, "{} is damaged: it is too large", key);
    const std::uint64_t from = std::min(range.offset, size) / kDirectAlignment * kDirectAlignment;
    into.resize(0);
    into.resize(std::min(range.end(), size) - from);
    const Result<> readable = fault_point("repo.store.read");
    const Result<std::size_t> got =
        readable ? file.read_at(from, into.padded_span()) : fail(readable.error());
    // Repository tells a bad sector from a disk that has gone.
    if (!got && got.error().code == ErrorCode::kIo)
      return fail(ErrorCode::kCorrupt, "{} is damaged: {}", key, got.error().message);
    if (TRY(got) != std::min(into.padded_span().size(), size - from))
      return fail(ErrorCode::kIo, "{} changed while it was read", file.path().string());
    into.cut_to({range.offset - from, range.bytes});
    return into;
  }

  Result<std::optional<std::uint64_t>> size_of(const std::string& key) {
    TRY(fault_point("repo.store"));
    const Result<PathFacts> facts = examine(root_ / key);
    if (!facts && facts.error().code != ErrorCode::kNotFound) return fail(facts.error());
    return facts ? std::optional(facts->bytes) : std::nullopt;
  }

  // A name that cannot be found may have been replaced, or have gone with its disk. So the names are read
  // again, until all of one reading have been examined.
  Result<Listing> list(const std::string& folder, Progress& progress) {
    TRY(fault_point("repo.store"));
    std::map<std::string, PathFacts> examined;
    std::map<std::string, int> misses;
    while (true) {
      Listing listing;
      bool whole = true;
      for (const std::string& name : TRY(names_in(root_ / folder))) {
        if (folder.empty() && name == kIncoming) continue;
        if (!examined.contains(name)) {
          TRY(fault_point("repo.store.listed_name"));
          const Result<PathFacts> facts = examine(root_ / folder / name);
          if (!facts && facts.error().code == ErrorCode::kNotFound) {
            if (++misses[name] < kLooksAtAName) whole = false;
            continue;
          }
          examined[name] = TRY(facts);
          ++progress;
        }
        const PathFacts& facts = examined[name];
        facts.folder ? listing.folders.push_back(name) : listing.objects.push_back({name, facts.bytes});
      }
      if (whole) return listing;
    }
  }

  Result<std::uint64_t> remove(const std::vector<std::string>& keys, const GivenUp& given_up) {
    TRY(fault_point("repo.store"));
    std::set<Path> folders;
    const auto remove_each = [&]() -> Result<> {
      for (const std::string& key : keys) {
        if (given_up) return fail(ErrorCode::kStopped, "stopped");
        TRY(remove_file(root_ / key));
        folders.insert(Path(key).parent_path());
      }
      return {};
    };
    TRY(remove_each());
    TRY(fault_point("repo.store.after_remove"));
    // A file is absent from a disk that is not mounted, too.
    if (!examine(root_ / kIncoming) && !examine(root_ / kIdentityKey)) return unmounted();
    TRY(remove_each());
    for (Path folder : folders) {
      // As in S3, a folder goes with its last object.
      while (!folder.empty() && remove_empty_directory(root_ / folder)) folder = folder.parent_path();
      const Result<> synced = sync_directory(root_ / folder);
      if (!synced && synced.error().code != ErrorCode::kNotFound) return fail(synced.error());
    }
    return 0;
  }

  [[nodiscard]] Result<std::uint64_t> free_bytes() const {
    const Result<DiskSpace> disk = disk_space(root_);
    if (!disk) return unmounted();
    return disk->free_bytes;
  }

  Result<> sweep(WallTime before) {
    for (const std::string& name : TRY(names_in(root_ / kIncoming))) {
      WallTime::rep began = 0;
      const auto [rest, error] = std::from_chars(name.data(), name.data() + name.size(), began);
      const std::string_view nonce(rest);
      if (error != std::errc() || !nonce.starts_with('-') || !numbers_in<1>(nonce.substr(1))) continue;
      if (began < before.time_since_epoch().count()) TRY(remove_file(root_ / kIncoming / name));
    }
    return {};
  }

 private:
  [[nodiscard]] std::unexpected<Error> unmounted() const {
    return fail(ErrorCode::kUnavailable, "{} holds no repository; is its disk mounted?", root_.string());
  }

  static Path new_upload() {
    return Path(kIncoming) /
           fmt::format("{}-{}", wall_now().time_since_epoch().count(), random_hex(kUploadNonceBytes));
  }

  static Result<std::vector<std::string>> names_in(const Path& folder) {
    auto names = list_directory(folder);
    if (!names && names.error().code == ErrorCode::kNotFound) return {};
    return names;
  }

  static Result<> write(const Path& path, const Blob& contents, Pace pace) {
    const File file =
        TRY(File::open(path, {.create = true, .exclusive = true, .urgency = kUnawaited, .direct = true}));
    const ByteView padded = view_of(contents.padded_span());
    if (padded.size() > kSmallFileBytes) file.expect_size(padded.size());
    TRY(transfer_in_steps(padded.size(), pace, [&](std::size_t offset, std::size_t bytes) {
      return file.write_at(offset, padded.substr(offset, bytes));
    }));
    TRY(file.truncate(contents.size()));
    return file.sync();
  }

  Result<> publish(const Path& temporary, const std::string& key) {
    TRY(fault_point("repo.store.before_rename"));
    const Path folder = Path(key).parent_path();
    Result<> renamed;
    // Expiry may remove an empty folder at any moment.
    for (int attempt = 0; attempt < 8; ++attempt) {
      const bool known = attempt == 0 && remembers(folder);
      if (!known)
        TRY(examine(temporary));  // Else the disk has gone, and folders would litter its mount point.
      renamed = known ? Result<>() : make_folder(folder);
      if (renamed) renamed = rename_file_if_absent(temporary, root_ / key);
      if (renamed || renamed.error().code != ErrorCode::kNotFound) break;
    }
    // The caller may rely on an object that it found there, whose writer has not synced it yet.
    if (renamed || renamed.error().code == ErrorCode::kExists) TRY(sync_directory(root_ / folder));
    return renamed;
  }

  bool remembers(const Path& folder) {
    const std::lock_guard lock(mutex_);
    return durable_folders_.contains(folder);
  }

  // Syncs each level even if it exists: its maker may not have done so yet.
  Result<> make_folder(const Path& folder) {
    Path path = root_;
    for (const Path& name : folder) {
      TRY(make_directory(path / name, root_));
      TRY(sync_directory(path));
      path /= name;
    }
    const std::lock_guard lock(mutex_);
    if (durable_folders_.size() >= kMaxRememberedFolders) durable_folders_.clear();
    durable_folders_.insert(folder);
    return {};
  }

  const Path root_;
  const Urgency read_urgency_;
  Mutex mutex_;
  std::set<Path> durable_folders_;  // Guarded by mutex_.
};

class FolderStore final : public Store {
 public:
  FolderStore(const Path& root, Urgency read_urgency, Duration silence)
      : folder_(std::make_shared<Folder>(root, read_urgency)), calls_(root, silence) {}

  bool hangs() const override { return calls_.hang(); }
  Result<> create(const std::stop_token& stop) override {
    return calls_.run(stop, [folder = folder_](const GivenUp&) { return folder->create(); });
  }
  Result<> prepare(const std::stop_token& stop) override {
    return calls_.run(stop, [folder = folder_](const GivenUp&) { return folder->prepare(); });
  }
  Result<> put_at_pace(const std::string& key, const Blob& contents, const std::stop_token& stop,
                       Pace pace) override {
    return calls_.run(stop, [=, folder = folder_](const GivenUp& given_up) {
      return folder->put(key, contents, pace, given_up);
    });
  }
  Result<> get_range(const std::string& key, Blob& into, const std::stop_token& stop,
                     std::optional<ByteRange> range) override {
    into = TRY(
        calls_.run(stop, [key, range, memory = std::exchange(into, {}), folder = folder_](const GivenUp&) {
          return folder->get(key, memory, range.value_or(ByteRange{0, kMaxObjectBytes}));
        }));
    return {};
  }
  Result<> put_beside(const std::string& witness, const std::string& key, const Blob& contents,
                      const std::stop_token& stop) override {
    return calls_.run(
        stop, [=, folder = folder_](const GivenUp&) { return folder->put_beside(witness, key, contents); });
  }
  Result<std::optional<std::uint64_t>> find_size(const std::string& key,
                                                 const std::stop_token& stop) override {
    return calls_.run(stop, [key, folder = folder_](const GivenUp&) { return folder->size_of(key); });
  }
  Result<Listing> list_in_shares(const std::string& name, const std::stop_token& stop,
                                 std::span<const std::string> /*shares*/) override {
    const auto progress = std::make_shared<Progress>();
    return calls_.run(
        stop, [name, progress, folder = folder_](const GivenUp&) { return folder->list(name, *progress); },
        progress.get());
  }
  Result<std::uint64_t> remove_all(std::span<const std::string> keys, const std::stop_token& stop) override {
    return calls_.run(stop, [keys = std::vector(keys.begin(), keys.end()), folder = folder_](
                                const GivenUp& given_up) { return folder->remove(keys, given_up); });
  }
  Result<std::uint64_t> free_bytes(const std::stop_token& stop) override {
    return calls_.run(stop, [folder = folder_](const GivenUp&) { return folder->free_bytes(); });
  }
  Result<> sweep(WallTime before, const std::stop_token& stop) override {
    return calls_.run(stop, [before, folder = folder_](const GivenUp&) { return folder->sweep(before); });
  }

 private:
  std::shared_ptr<Folder> folder_;
  Calls calls_;
};

}  // namespace

bool has_abandoned_calls() { return abandoned_calls != 0; }

std::unique_ptr<Store> open_folder_store(const Path& root, Urgency read_urgency, Duration silence) {
  return std::make_unique<FolderStore>(root, read_urgency, silence);
}

}  // namespace tideline::repo
