#include "node/parts/settings_keeper.h"

#include "base/checksum.h"
#include "base/logging.h"
#include "log/data_folder.h"
#include "node/parts/links.h"
#include "repo/archive/claim.h"
#include "repo/archive/fence.h"
#include "runtime/memory_limit.h"

namespace tideline {
namespace {

constexpr Format kCopyFormat{"TLSHSETS", 1};
constexpr Duration kGap = 2s;
constexpr Duration kGapBetweenLooks = 1min;
// Among the files' values of a node's copy, and among the values of its answer.
constexpr const char* kFolderKey = "(folder)";

StoredSettings read_copy(const Path& data_dir) {
  const Bytes sealed = read_file(data_dir / data_folder::kShardSettings).value_or(Bytes());
  return StoredSettings::from_json(kCopyFormat.open(sealed).value_or(ByteView())).value_or(StoredSettings());
}

Result<> write_copy(const Path& data_dir, const StoredSettings& settings) {
  return replace_file(data_dir / data_folder::kShardSettings, kCopyFormat.seal(settings.to_json()));
}

}  // namespace

Config with_shard_settings(Config from_file) {
  from_file.file_values = from_file.shared_values();
  const SettingValues values =
      values_at_start(read_copy(from_file.data_dir), from_file.name, from_file.file_values);
  if (const Result<> fits = check_memory(values, from_file.file_values, memory_limit()); !fits)
    report_warning("settings.too_large", "keeping the file's sizes, and not the shard's: {}",
                   fits.error().message);
  const SettingValues fitting = within_memory(values, from_file.file_values, memory_limit());
  return with_values(std::move(from_file), fitting);
}

Result<SettingValues> inherit_schedule(repo::Repository& repository, const Path& data_dir) {
  const StoredSettings settings = inherited_from(TRY(repo::load_settings(repository, {})));
  if (!settings.values.empty()) TRY(write_copy(data_dir, settings));
  return settings.values;
}

Result<> keep_shard_settings(repo::Repository& repository, const Path& data_dir) {
  const Result<StoredSettings> settings = repo::load_settings(repository, {});
  if (settings || settings.error().code != ErrorCode::kCorrupt) return write_copy(data_dir, TRY(settings));
  // Only a primary can mend them, so this must not keep the shard from getting one.
  report_warning("settings.damaged", "{}; give the shard's settings again with `tideline settings set`",
                 settings.error().message);
  return {};
}

SettingsKeeper::SettingsKeeper(const Config& config)
    : config_(config), copy_(read_copy(config.data_dir)), shard_(copy_), file_(config.file_values) {
  shard_.files.erase(kFolderKey);
}

Config SettingsKeeper::current() const { return with_values(config_, view().running); }

SettingsView SettingsKeeper::view() const {
  std::unique_lock lock(mutex_);
  SettingsView view{shard_, file_};
  lock.unlock();
  view.at_next_start =
      within_memory(values_at_start(view.shard, config_.name, view.file), view.file, memory_limit());
  view.at_next_start.insert(view.file.begin(), view.file.end());
  view.running = config_.shared_values();
  for (auto& [key, value] : view.running) {
    if (scope_of(key) == Scope::kSchedule)
      value = (view.shard.values.contains(key) ? view.shard.values : view.file)[key];
  }
  return view;
}

void SettingsKeeper::reload(const Config& from_file) {
  const std::scoped_lock lock(mutex_);
  file_ = from_file.shared_values();
}

Result<Bytes> SettingsKeeper::answer(ByteView told) {
  accept(TRY(StoredSettings::from_json(told)));
  return StoredSettings{.values = {{kFolderKey, folder_id()}}, .files = view().file}.to_json();
}

std::string SettingsKeeper::folder_id() {
  const std::scoped_lock copying(copying_);
  if (!copy_.files.contains(kFolderKey)) store_copy(copy_);
  return copy_.files.contains(kFolderKey) ? copy_.files.at(kFolderKey) : "";
}

void SettingsKeeper::store_copy(StoredSettings copy) {
  copy.files[kFolderKey] =
      copy_.files.contains(kFolderKey) ? copy_.files.at(kFolderKey) : fmt::format("{:x}", random_id());
  if (copy_ != copy && write_copy(config_.data_dir, copy)) copy_ = std::move(copy);
}

void SettingsKeeper::accept(const StoredSettings& shard) {
  const std::scoped_lock copying(copying_);
  {
    const std::scoped_lock lock(mutex_);
    if (shard.version < shard_.version || shard.version == 0) return;
    for (const auto& [key, value] : shard.values) {
      if (shard_.version != 0 && shard_.values[key] != value)
        report_info("settings.changed", "the shard's {} is \"{}\"", key, value);
    }
    shard_ = shard;
  }
  store_copy(shard);
}

SettingsKeeper::Lead::Lead(Links& links, History history)
    : links_(links),
      history_(std::move(history)),
      task_(start_task("settings", [this](const std::stop_token& stop) { run(stop); })) {}

// Only primaries write the settings, so it looks again only for damage, or when a file changes. Others report
// a repository that is away.
void SettingsKeeper::Lead::run(const std::stop_token& stop) {
  for (Instant next_look; !stop.stop_requested(); sleep_for(kGap, stop)) {
    const MemberFiles files = exchange(stop);
    const StoredSettings shard = links_.settings.view().shard;
    if (now() < next_look && follow_files(shard, files) == shard) continue;
    if (!settle(files, {}, stop)) continue;
    next_look = now() + kGapBetweenLooks;
    exchange(stop);
  }
}

Result<> SettingsKeeper::Lead::change(const SettingChanges& changes, const std::stop_token& stop) {
  const SettingsView own = links_.settings.view();
  const SettingValues wanted = TRY(with_changes(own.shard, changes)).values;
  const auto sets = [&](const char* key) { return changes.contains(key) && changes.at(key); };
  if (sets("cache_size") || sets("log_buffer")) TRY(check_memory(wanted, own.file, memory_limit()));
  const MemberFiles files = exchange(stop);
  Result<StoredSettings> settled;
  do {
    settled = settle(files, changes, stop);
  } while (!settled && settled.error().code == ErrorCode::kExists);
  TRY(std::move(settled));
  exchange(stop);
  return {};
}

Result<std::optional<repo::Keep>> SettingsKeeper::Lead::retention(WhichRepo which,
                                                                  const std::stop_token& stop) {
  TRY(repo::require_unfenced(*links_.repo.one(which), history_.newest(), stop));
  const MemberFiles files = exchange(stop);
  std::optional<repo::Keep> keep = TRY(tideline::retention(TRY(settle(files, {}, stop)), files, which));
  if (keep) keep->other = which == WhichRepo::kFirst ? links_.config.second_repo : links_.config.repo;
  return keep;
}

MemberFiles SettingsKeeper::Lead::exchange(const std::stop_token& stop) {
  const std::vector<Member> members = links_.records.known()->members;
  const SettingsView own = links_.settings.view();
  MemberFiles files{.known = {{links_.config.name, own.file}}};
  files.folders[links_.config.name] = links_.settings.folder_id();
  Mutex mutex;
  (void)parallel_for("settings-ask", members.size(), members.size(), [&](std::size_t index) -> Result<> {
    if (members[index].name == links_.config.name) return {};
    const auto reply = links_.peers->call(members[index], Request::kSettings, own.shard.to_json(),
                                          now() + links_.config.failover_timeout, stop);
    auto theirs = reply ? StoredSettings::from_json(*reply) : fail(reply.error());
    const std::scoped_lock lock(mutex);
    if (theirs) {
      files.known[members[index].name] = theirs->files;
      files.folders[members[index].name] = theirs->values[kFolderKey];
    } else {
      files.silent.push_back(members[index].name);
    }
    return {};
  });
  return files;
}

Result<StoredSettings> SettingsKeeper::Lead::settle(const MemberFiles& files, const SettingChanges& changes,
                                                    const std::stop_token& stop) {
  repo::Repository& repository = *links_.repo.repository();
  const StoredSettings copy = links_.settings.view().shard;
  const StoredSettings stored = TRY(repo::load_settings_to_mend(repository, stop));
  const bool is_blank = stored.values.empty() && stored.files.empty();
  if (is_blank && stored.version > copy.version && changes.empty()) {
    return fail(ErrorCode::kCorrupt,
                "the shard's settings are damaged in the repository, and this node has older ones; give them "
                "again with `tideline settings set`");
  }
  // A repository that is new or an old copy, or whose settings are damaged, gets the node's.
  const bool outdated = stored.version < copy.version || is_blank;
  StoredSettings next = follow_files(outdated ? copy : stored, files);
  next = follow_files(TRY(with_changes(std::move(next), changes)), files);
  if (next != stored) {
    // A copy of the shard must not set the original's retention.
    TRY(repo::require_admitted(repository, history_, stop));
    TRY(repo::sole_pulse(repository, stop));
    next.version = std::max(stored.version, copy.version) + 1;
    TRY(repo::store_settings(repository, next, stop));
  }
  links_.settings.accept(next);
  return next;
}

}  // namespace tideline
