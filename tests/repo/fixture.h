// A shard's storage with a repository, and a record of what its pages held at each commit.
#pragma once

#include <map>
#include <mutex>
#include <random>

#include "base/checksum.h"
#include "log/fixture.h"
#include "repo/archive/archiver.h"
#include "repo/archive/presence.h"
#include "repo/backup/backup.h"
#include "repo/restore/restore.h"
#include "repo/store/folder_store.h"
#include "runtime/fault.h"
#include "support/storage.h"

namespace tideline::repo {

using Phase = BackupProgress::Phase;
using PageSums = std::vector<std::uint32_t>;

inline constexpr std::uint64_t kPages = 400;
inline constexpr ArchiveOptions kSmallChunks{.chunk_bytes = 512 * kKiB, .max_delay = 5ms, .threads = 3};
// No lease lapses or is renewed, and no wait for the archive ends, however slow the machine is.
inline constexpr BackupOptions kSmallPieces{
    .threads = 3, .piece_bytes = 32 * kPageBytes, .lease = 1h, .archive_patience = 1h};

inline PageSums sums_of(PageCache& cache) {
  PageSums sums;
  for (std::uint64_t page = 0; page < kPages; ++page) {
    const PagePin pin = must(cache.pin(PageId{page}));
    sums.push_back(crc32c({ReadLatch(pin).body(), kPageBodyBytes}));
  }
  return sums;
}

// A folder may go with its last object at any moment.
inline std::vector<std::string> keys_in(const Path& root, std::string_view containing = "") {
  std::vector<std::string> keys;
  for (std::vector<Path> folders{root}; !folders.empty();) {
    std::error_code error;
    const std::filesystem::directory_iterator entries(folders.back(), error);
    CHECK(!error || (folders.back() != root && error == std::errc::no_such_file_or_directory));
    folders.pop_back();
    for (const auto& entry : entries) {
      const std::string key = entry.path().lexically_relative(root);
      if (entry.is_directory()) folders.push_back(entry.path());
      if (entry.is_regular_file() && key.contains(containing)) keys.push_back(key);
    }
  }
  std::ranges::sort(keys);
  return keys;
}

inline std::vector<std::string> chunks_in(const Path& root) {
  std::vector<std::string> keys = keys_in(root, "log/");
  std::erase_if(keys, [](const std::string& key) { return std::ranges::count(key, '/') < 3; });
  return keys;
}

// Makes a fault point fail for as long as it lives.
inline ArmedFault failing(const std::string& name, ErrorCode code = ErrorCode::kUnavailable) {
  return {name, [code]() -> Result<> { return fail(code, "injected"); }};
}

// Holds up every thread that reaches a fault point, until it is opened or destroyed.
class Gate {
 public:
  explicit Gate(const std::string& name)
      : fault_(name, [state = state_]() -> Result<> {
          state->reached = true;
          state->open.wait(false);
          return {};
        }) {}
  Gate(const Gate&) = delete;
  Gate& operator=(const Gate&) = delete;
  ~Gate() { open(); }

  void await_visitor() const {
    CHECK(eventually([&] { return state_->reached.load(); }));
  }
  void open() const {
    state_->open = true;
    state_->open.notify_all();
  }

 private:
  struct State {
    std::atomic<bool> reached = false;
    std::atomic<bool> open = false;
  };
  std::shared_ptr<State> state_ = std::make_shared<State>();
  ArmedFault fault_;
};

// A put or a removal that was under way at a stop goes on in the background, for any length of time.
struct EndWholly {
  EndWholly() = default;
  template <class T>
  EndWholly(std::default_delete<T> /*plain*/) {}  // NOLINT(google-explicit-constructor)

  template <class T>
  void operator()(T* work) const {
    std::default_delete<T>()(work);
    CHECK(eventually([] { return !has_abandoned_calls(); }));
  }
};

// Once it is reset, none of its calls changes the repository or visits a fault point any more.
template <class T>
using Running = std::unique_ptr<T, EndWholly>;

// As a node that still leads its shard.
inline Presence::Primary primary_on(TestStorage& node) {
  return {.history = node.log->history(),
          .interval = 50ms,
          .saved = [&node] { return node.log->saved().get(); },
          .members_need = [] { return Lsn::max(); },
          .confirm_role = [](const std::stop_token&) -> Result<> { return {}; }};
}

class Shard {
 public:
  explicit Shard(RepositoryOptions given = {}) : options(std::move(given)) {
    if (options.url.empty()) options.url = root();
    options.shard_id = "shard-" + random_hex(4);
    repository = must(Repository::open(options));
    lead(first);
    CHECK(archiver->drain(kNever));
  }

  [[nodiscard]] Path root() const { return dir.path() / "repo"; }

  void lead(TestStorage& node) {
    archiver.reset();
    primary = &node;
    node.lead();
    start_archiver();
    const std::lock_guard lock(mutex_);
    sums_ = sums_of(*node.cache);
  }
  void start_archiver() { archiver = Archiver::start(repository, *primary->log, kSmallChunks); }

  [[nodiscard]] Running<Presence> start_presence(const Presence::Primary& of) const {
    return std::make_unique<Presence>(repository, of);
  }

  // One commit that changes two pages below `pages`. Thread-safe.
  Lsn commit(std::uint64_t pages = kPages, WallTime time = wall_now()) {
    const std::lock_guard lock(mutex_);
    const std::uint64_t low = random_() % (pages - 1);
    const std::array pins{must(primary->cache->pin_new(PageId{low})),
                          must(primary->cache->pin_new(PageId{low + 1}))};
    const std::array loaded{must(primary->cache->pin(pins[0].id())), must(primary->cache->pin(pins[1].id()))};
    const std::array latches{WriteLatch(loaded[0]), WriteLatch(loaded[1])};
    Change change(*primary->cache);
    for (const WriteLatch& latch : latches) {
      Bytes bytes(1 + random_() % 3000, '\0');
      std::ranges::generate(bytes, [&] { return static_cast<char>('a' + random_() % 16); });
      change.write(latch, random_() % (kPageBodyBytes - bytes.size()), bytes);
      sums_[number_of(latch.id())] = crc32c({latch.body(), kPageBodyBytes});
    }
    Bytes note;
    CommitPayload{.time = time, .transaction = states_.size() + 1}.encode(note);
    const Lsn end = change.commit(RecordKind::kCommit, note);
    states_[end] = sums_;
    return end;
  }

  // Gives the last one's position, once it is saved.
  Lsn commit_many(int count, std::uint64_t pages = kPages) {
    Lsn end;
    for (int i = 0; i < count; ++i) end = commit(pages);
    CHECK(primary->log->saved().wait(end));
    return end;
  }

  Lsn archive_all() const {
    const Lsn end = primary->log->end();
    CHECK(primary->log->saved().wait(end) && archiver->drain(kNever));
    return end;
  }

  std::jthread start_load() {
    return std::jthread([this](const std::stop_token& stop) {
      while (sleep_for(200us, stop)) commit();
    });
  }

  Running<BackupRunner> runner_on(TestStorage& node, const BackupOptions& with = kSmallPieces) const {
    const auto checkpoint = [&node](Duration spread, const std::stop_token& stop) {
      return node.cache->checkpoint(spread, stop);
    };
    const auto takes_commits = [&node] { return node.cache->writable(); };
    return BackupRunner::create(repository, {&node.cache->source(), checkpoint, {}, takes_commits}, with);
  }

  BackupProgress run_backup(const BackupRequest& request, TestStorage* node = nullptr) const {
    const auto runner = runner_on(node != nullptr ? *node : *primary);
    must(runner->start(request));
    return must(runner->wait(request.id, {}));
  }

  BackupInfo back_up(BackupRequest request = {}, TestStorage* node = nullptr) const {
    if (request.id.empty()) request.id = new_backup_id();
    const BackupProgress progress = run_backup(request, node);
    if (progress.phase != Phase::kComplete) panic(progress.failure);
    return listed(request.id);
  }

  [[nodiscard]] BackupInfo listed(const std::string& id) const {
    const std::vector<BackupInfo> backups = must(list_backups(*repository, {}));
    const auto found = std::ranges::find(backups, id, &BackupInfo::id);
    CHECK(found != backups.end());
    return *found;
  }

  [[nodiscard]] Result<RestorePlan> plan(const RestoreTarget& target = {}) const {
    return plan_restore(*repository, target, {});
  }

  [[nodiscard]] Result<> restore_into(const Path& data_dir, const RestorePlan& plan) const {
    Progress progress;
    return restore(repository, plan, data_dir, {.cache_bytes = 2 * kMiB, .threads = 3}, progress, {});
  }

  // Whether a restore gives exactly what the pages held after the last commit up to `expected`.
  testing::AssertionResult restores(const RestoreTarget& target, Lsn expected) {
    const auto planned = plan(target);
    if (!planned) return testing::AssertionFailure() << planned.error().message;
    TestStorage copy;
    copy.close();
    must(remove_tree(copy.dir.path()));
    if (auto done = restore_into(copy.dir.path(), *planned); !done) {
      return testing::AssertionFailure() << done.error().message;
    }
    copy.open();
    const ControlState state = copy.control->state();
    if (state.condition != Condition::kSound || !state.shard_id.empty() ||
        copy.log->end() != planned->target) {
      return testing::AssertionFailure() << "the restored folder is not ready for a new shard";
    }
    copy.lead();
    const std::lock_guard lock(mutex_);
    const auto& [position, sums] = *std::prev(states_.upper_bound(expected));
    if (planned->last_commit && planned->last_commit->position != position) {
      return testing::AssertionFailure() << "the plan names another last commit";
    }
    if (sums_of(*copy.cache) == sums) return testing::AssertionSuccess();
    return testing::AssertionFailure() << "the pages differ from those at " << position.to_string();
  }

  // After a forced failover.
  void forget_commits_past(Lsn fork) { states_.erase(states_.upper_bound(fork), states_.end()); }

  ScratchDir dir;
  RepositoryOptions options;
  std::shared_ptr<Repository> repository;
  TestStorage first{{.cache_bytes = 2 * kMiB}};
  TestStorage second;
  TestStorage* primary = nullptr;
  Running<Archiver> archiver;

 private:
  std::mutex mutex_;
  std::mt19937_64 random_{7};
  PageSums sums_;
  std::map<Lsn, PageSums> states_;
};

inline std::vector<std::string> ids_of(const std::vector<BackupInfo>& backups) {
  std::vector<std::string> ids(backups.size());
  std::ranges::transform(backups, ids.begin(), &BackupInfo::id);
  return ids;
}

// A backup, after some chunks of log.
inline void take(Shard& shard, const std::string& id, bool incremental = false) {
  for (int i = 0; i < 3; ++i) {
    shard.commit_many(20);
    shard.archive_all();
  }
  shard.back_up({.id = id, .incremental = incremental});
}

inline void commit_at(Shard& shard, std::initializer_list<WallTime> times, bool in_one_chunk) {
  if (in_one_chunk) shard.archiver.reset();
  for (const WallTime time : times) {
    shard.commit(kPages, time);
    if (!in_one_chunk) shard.archive_all();
  }
  if (in_one_chunk) shard.start_archiver();
  shard.archive_all();
}

inline void turn_a_bit(const Path& path) {
  Bytes bytes = must(read_file(path));
  bytes[bytes.size() / 2] ^= 1;
  must(replace_file(path, bytes));
}

}  // namespace tideline::repo
